package backup

import (
	"context"
	"fmt"
	"maps"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/frontend/courier"
	"github.com/drover-mq/drover/internal/queue"
)

// A restore sends each part of a saved queue as the dead letters of a source of its own. The queue takes only the next
// number of a round, and keeps a receipt in its replicated state. That receipt says where a repeat goes on.
//
// A round's Count is how many messages of the part came before it. Its Term only has to grow. lossy.go says
// what it means if messages that cannot be read are passed over.

// A request takes no more messages once it has reached one of these.
const (
	BatchMessages = 2048
	batchBytes    = 2 << 20
)

// sourceBit is set in no real group.
const sourceBit = 1 << 63

// IsSource reports whether a restore may stamp messages with a group.
func IsSource(g ident.Group) bool { return g&sourceBit != 0 }

func (r *restoring) sourceOf(t *target, p queue.Part) ident.Group {
	return ident.Group(checksum(fmt.Append(nil, r.report.ID, " ", uint64(t.saved.Group), " ", uint8(p))) | sourceBit)
}

func position(r queue.Receipt) uint64 { return r.Round.Count + r.Taken }

// refill sends one part of a saved queue.
type refill struct {
	*restoring
	target *target
	part   queue.Part
	round  queue.Round
	// next is the position of the first message that the queue is not known to have.
	next uint64
	// exact is the position that a round without loss had reached before this run.
	exact uint64
	// passesLimit says that the saved queue had these messages under the same limit.
	passesLimit bool
	// keepsAll says that the queue is another than the saved one, and lacks its route for dead letters.
	// So those become ready, and no message keeps its TTL.
	keepsAll bool
}

// limits are the settings that bound a queue's length.
type limits struct {
	messages, bytes queue.Limit
	dropsHead       bool
}

func limitsOf(q *queue.Queue) limits {
	s, _, _ := q.Settings()
	return limitsIn(s)
}

func limitsIn(s queue.Settings) limits {
	return limits{s.MaxLength, s.MaxBytes, s.Overflow == queue.DropHead}
}

// fail notes a gap, and leaves the queue alone from here on.
func (r *restoring) fail(t *target, reason string) {
	t.failed = true
	r.gaps.add(t.gap(reason))
}

func (r *restoring) restorePart(ctx context.Context, t *target, p queue.Part) error {
	if p == queue.Queued {
		defer r.Progress.Queues.Add(1)
	}
	if t.failed || t.awaitsRoute && t.lacksLeaving {
		return nil
	}
	saved, err := r.newReader(ctx, t.saved)
	if err == nil {
		maps.Copy(saved.lost, t.lost)
	}
	switch {
	case err != nil:
	case !t.exists() && !r.DryRun:
		r.fail(t, "the queue does not exist, and the definitions did not make it")
	case !r.DryRun && t.heldAs != t.Group:
		r.fail(t, "the queue does not answer")
	default:
		t.savedOutlet, t.hasResults = outletOf(t.name.VHost, saved.state.LetterSettings()), saved.state.Store().HasResults()
		t.lacksLeaving = position(t.receipts[queue.Leaving]) < uint64(saved.count(queue.Leaving))
		if p == queue.Queued && r.lacksKeys(t, saved.state) {
			return nil
		}
		if err = r.resume(ctx, t, p, saved); err == nil && !t.failed {
			t.stage++
		}
	}
	return err
}

// resume sends what the queue's receipt does not cover.
func (r *restoring) resume(ctx context.Context, t *target, p queue.Part, saved *reader) error {
	f := r.refillOf(t, p, saved)
	if p == queue.Queued && f.keepsAll { // The letters that become ready are the older messages.
		if err := r.refillOf(t, queue.Leaving, saved).sendUntil(ctx, saved, isResult); err != nil || t.failed {
			return err
		}
	}
	if f.next >= uint64(saved.count(p)) {
		r.Progress.Bytes.Add(t.saved.Bytes / int64(t.saved.Messages) * int64(saved.count(p)))
		return nil
	}
	if f.DryRun && !f.mayReachLimit() && !f.isMarked && len(t.lost) == 0 { // No message need be read.
		f.sent.Add(int64(saved.count(p)) - int64(f.next))
		return nil
	}
	return f.sendUntil(ctx, saved, func(queue.Exported) bool { return false })
}

func isResult(m queue.Exported) bool { return m.Died != nil && *m.Died == queue.Committed }

// refillOf begins at the queue's receipt, the first time that it is called for a part.
func (r *restoring) refillOf(t *target, p queue.Part, saved *reader) *refill {
	if t.refills[p] != nil {
		return t.refills[p]
	}
	receipt := t.receipts[p]
	f := &refill{restoring: r, target: t, part: p, round: receipt.Round, next: position(receipt)}
	f.passesLimit = t.limits == limitsOf(saved.state) && t.messages <= t.had()
	f.keepsAll = r.Into != "" && t.savedOutlet != nil && (t.outlet == nil || *t.outlet != *t.savedOutlet)
	if !isLossy(receipt) {
		f.exact = f.next
	}
	if receipt.Round.Term == 0 || receipt.Refused || lossOf(receipt) != t.loss() {
		f.round = queue.Round{Term: termAfter(max(f.round.Term, t.staleTerm), t.loss()), Count: f.next}
	}
	r.earlier.Add(int64(f.next))
	t.refills[p] = f
	return f
}

func (f *refill) sendUntil(ctx context.Context, saved *reader, isEnd func(queue.Exported) bool) error {
	var batch []queue.Exported
	bytes, skip := 0, f.next
	for m := range saved.messages(f.part, f.target.unixMillis) {
		if saved.damage != nil && skip > 0 && f.next-skip < f.exact {
			f.fail(f.target, fmt.Sprintf("the backup is now %v, before the place that an earlier run has reached. Mend it and repeat, or give the restore up. %s", saved.damage, startOverAdvice))
			return nil
		}
		if saved.hasNewDamage || isEnd(m) {
			break
		}
		if skip > 0 {
			f.Progress.Bytes.Add(int64(len(m.Payload)))
			skip--
			continue
		}
		if f.keepsAll && !isResult(m) {
			m.TTLMillis, m.Died = nil, nil
		}
		if settings, _, _ := saved.state.Settings(); settings.Order != f.target.order {
			m.Priority = nil
		}
		if batch, bytes = append(batch, m), bytes+len(m.Payload); len(batch) < BatchMessages && bytes < batchBytes {
			continue
		}
		if err := f.send(ctx, batch); err != nil || f.target.failed {
			return err
		}
		batch, bytes = nil, 0
	}
	if saved.err != nil {
		return saved.err
	}
	err := f.send(ctx, batch)
	switch {
	case saved.damage == nil:
	case f.AcceptLoss && !saved.hasNewDamage:
		f.target.hasLoss = true
		f.gaps.add(saved.gap())
	default:
		f.fail(f.target, fmt.Sprintf("it stopped after %d messages, since the backup is %v. Repeat it with --accept-loss to pass over what cannot be read", f.next, saved.damage))
	}
	return err
}

// send gives the queue the messages from next on, or gives up on the queue.
func (f *refill) send(ctx context.Context, batch []queue.Exported) error {
	t := f.target
	advance := func(n int) {
		for _, m := range batch[:n] {
			f.Progress.Bytes.Add(int64(len(m.Payload)))
		}
		batch, f.next = batch[n:], f.next+uint64(n)
		f.sent.Add(int64(n))
	}
	for progressAt := f.Cluster.Now(); len(batch) > 0 && !t.failed; {
		stamp := queue.Stamp{Source: f.sourceOf(t, f.part), Round: f.round, Number: f.next - f.round.Count + 1, Ticket: t.receipts[f.part].Ticket}
		answer, err := f.offer(ctx, stamp, batch)
		if advance(min(max(answer.Taken, 0), len(batch))); err != nil || len(batch) == 0 {
			return err
		}
		if answer.Taken > 0 {
			progressAt = f.Cluster.Now()
		}
		switch isLate := f.Cluster.Now().Sub(progressAt) >= f.Patience; {
		case answer.Full:
			f.fail(t, fmt.Sprintf("it reached its length limit after %d messages. Raise that, or consume some, and repeat the restore", f.next))
		case isLate && answer.NoRoom:
			f.fail(t, fmt.Sprintf("its disks had no more room after %d messages. Make room, and repeat the restore", f.next))
		case isLate:
			f.fail(t, fmt.Sprintf("it stopped taking messages after %d. See `drover status`, and repeat the restore", f.next))
		default:
			if err = f.Cluster.Sleep(ctx, pauseMax); err == nil {
				err = f.review(ctx)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (f *refill) offer(ctx context.Context, stamp queue.Stamp, batch []queue.Exported) (courier.Restored, error) {
	t := f.target
	if f.DryRun {
		return f.predictAnswer(batch), nil
	}
	return f.Cluster.Restore(ctx, &courier.Restoration{VHost: t.name.VHost, Group: t.Group, Stamp: stamp, Messages: batch, PassesLimit: f.passesLimit})
}

// review takes a new snapshot of the queue, for a fresh ticket.
func (f *refill) review(ctx context.Context) error {
	t := f.target
	err := f.watch(ctx, []*target{t}, nil)
	if t.deleted {
		f.fail(t, "the queue was deleted during the restore")
	}
	return err
}

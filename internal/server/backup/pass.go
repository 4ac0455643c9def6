package backup

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/queue/queuehost"
)

// This file makes one pass. passes.go says why, and how many.

// mark is what a queue's leader said of it when a pass began.
type mark struct {
	queuehost.QueueEnd
	plans                plans
	hasLetters, isSealed bool
}

func (q *tracked) answers() bool { return !q.failed && !q.deleted }

// pass reports whether it needed the queues for longer than its hold, although every one answered at once.
func (t *taking) pass(ctx context.Context, p *passes) (overran bool, _ error) {
	for _, q := range t.queues {
		q.hasLeaked = q.answers()
	}
	if p.free == 0 { // If nothing has ever left a queue, a new one has only new messages. Otherwise there is another pass.
		return false, t.captureEach(ctx, t.queues, 0)
	}
	if _, err := t.trackNew(ctx); err != nil {
		return false, err
	}
	if p.hold > 0 {
		return t.heldPass(ctx, p)
	}
	busy, quiet, err := t.markAll(ctx, func(queues []*tracked) error { return t.markEach(ctx, queues, 0) })
	if err != nil {
		return false, err
	}
	return false, t.captureEach(ctx, slices.Concat(busy, quiet), 0)
}

// heldPass has the leaders freeze each queue twice, for its mark and for its capture, and fetches those after the release.
// So no client waits for a snapshot to be sent, for a slow store, or for a rate.
func (t *taking) heldPass(ctx context.Context, p *passes) (overran bool, _ error) {
	marks := checksum(fmt.Append(nil, t.summary.ID, p.held))
	captures, began, retries := marks+1, t.Cluster.Now(), t.retries.Load()
	isFrozen := map[ident.Group]bool{}
	holderOf := map[ident.Group]*remote{} // Captures may follow other leaders.
	var reading time.Duration
	busy, quiet, err := t.markAll(ctx, func(queues []*tracked) error {
		err := t.freeze(ctx, queues, queuehost.BackupQuestion{Frozen: marks, Marks: true, Hold: p.hold}, isFrozen)
		if err == nil {
			err = t.markEach(ctx, where(queues, func(q *tracked) bool { return !isFrozen[q.Group] }), p.hold)
		}
		for _, q := range queues {
			holderOf[q.Group] = &remote{Queue: q.Queue}
		}
		return err
	})
	if err != nil {
		return false, err
	}
	// Every queue has its mark by now. So the busy ones may go on as soon as they are captured, however many quiet ones follow.
	ends, isHasty := map[ident.Group]queuehost.QueueEnd{}, p.held < hastyPasses
	queues, parts := slices.Concat(busy, quiet), [][]*tracked{busy, quiet}
	if p.hasDoubled {
		parts = [][]*tracked{queues}
	}
	for _, part := range parts {
		if err := t.freeze(ctx, part, queuehost.BackupQuestion{Frozen: captures}, map[ident.Group]bool{}); err != nil {
			return false, err
		}
		overran = overran || t.Cluster.Now().Sub(began)-reading > p.hold && t.retries.Load() == retries
		if readingSince := t.Cluster.Now(); !isHasty {
			err = t.captureEach(ctx, part, captures)
			reading += t.Cluster.Now().Sub(readingSince)
		}
		if err := cmp.Or(err, t.release(ctx, holdersOf(part, holderOf), ends)); err != nil {
			return false, err
		}
	}
	if isHasty {
		if err := t.captureEach(ctx, queues, captures); err != nil {
			return false, err
		}
	}
	holders := holdersOf(queues, holderOf)
	err = t.fetchMarks(ctx, where(holders, func(h *remote) bool { return isFrozen[h.Group] && t.byGroup[h.Group].hasLeaked }), marks)
	t.acquit(queues, ends)
	return overran, err
}

// holdersOf leaves out a queue that was declared too late to be marked.
func holdersOf(queues []*tracked, holderOf map[ident.Group]*remote) (holders []*remote) {
	for _, q := range queues {
		if h := holderOf[q.Group]; h != nil {
			holders = append(holders, h)
		}
	}
	return holders
}

// markAll marks the quiet queues, and then the busy ones.
// Queues that are declared meanwhile are marked too, except for the last few. Those have leaked if anything has ever left them.
func (t *taking) markAll(ctx context.Context, mark func([]*tracked) error) (busy, quiet []*tracked, _ error) {
	const listingsMax = 2
	quiet = where(t.queues, func(q *tracked) bool { return q.answers() && !q.isBusy })
	busy = where(t.queues, func(q *tracked) bool { return q.answers() && q.isBusy })
	err := cmp.Or(mark(quiet), mark(busy))
	for listings := 1; err == nil; listings++ {
		var added []*tracked
		added, err = t.trackNew(ctx)
		if busy = append(busy, added...); len(added) == 0 || listings == listingsMax {
			break
		}
		err = mark(added)
	}
	return busy, quiet, err
}

// markEach asks for a snapshot of each queue. One that is deleted before that has done no harm.
func (t *taking) markEach(ctx context.Context, queues []*tracked, hold time.Duration) error {
	for _, q := range queues {
		q.hasLeaked = false
	}
	note := func(_ context.Context, _ ident.Node, snapshots []snapshot) error {
		for _, s := range snapshots {
			q := t.byGroup[s.Group]
			q.mark, q.hasLeaked, q.done = markOf(s), !s.state.Sealed(), true
		}
		return nil
	}
	return inTurn(func(queues []*remote) error { return t.sweep(ctx, queues, queuehost.BackupQuestion{Hold: hold}, note) }, queues)
}

// captureEach takes snapshots of some queues until it has all that one of each refers to. The first is the frozen one with some number, if there is any.
func (t *taking) captureEach(ctx context.Context, queues []*tracked, frozen uint64) error {
	return inTurn(func(queues []*remote) error {
		return t.sweep(ctx, queues, queuehost.BackupQuestion{Frozen: frozen}, t.capture)
	}, queues)
}

func markOf(s snapshot) mark {
	return mark{queuehost.QueueEnd{Term: s.given.Term, Departed: s.state.Departed()}, plansOf(s.state), s.state.Stats().Dead > 0, s.state.Sealed()}
}

// differsFrom reports whether anything has left the queue between a mark and its latest capture.
func (q *tracked) differsFrom(m mark) bool {
	return q.departed != m.Departed || q.hasLetters && q.plans != m.plans
}

func (t *taking) freeze(ctx context.Context, queues []*tracked, how queuehost.BackupQuestion, isFrozen map[ident.Group]bool) error {
	return each(ctx, t.Parallel, byLeader(remotesOf(queues), queuehost.BackupHeldMax), func(ctx context.Context, batch []*remote) error {
		question := Question{batch[0].Leader, how}
		question.Freeze = groupsOf(batch)
		answer, err := t.Cluster.Ask(ctx, question)
		t.mu.Lock()
		defer t.mu.Unlock()
		for _, g := range answer.Frozen {
			isFrozen[g] = true
		}
		return err
	})
}

// release ends the hold on some queues, and notes the ends of those that were sealed under it.
func (t *taking) release(ctx context.Context, holders []*remote, ends map[ident.Group]queuehost.QueueEnd) error {
	return each(ctx, t.Parallel, byLeader(holders, queuehost.BackupHeldMax), func(ctx context.Context, batch []*remote) error {
		answer, err := t.Cluster.Ask(ctx, Question{batch[0].Leader, queuehost.BackupQuestion{Release: groupsOf(batch)}})
		t.mu.Lock()
		defer t.mu.Unlock()
		maps.Copy(ends, answer.Ends)
		return err
	})
}

func (t *taking) fetchMarks(ctx context.Context, holders []*remote, number uint64) error {
	question := queuehost.BackupQuestion{Frozen: number, Marks: true}
	return t.round(ctx, holders, queuehost.BackupItemsMax, question, func(_ context.Context, _ ident.Node, snapshots []snapshot) error {
		for _, s := range where(snapshots, func(s snapshot) bool { return s.spell.Run != 0 }) { // A node that has gone back to v0.4.0 sends a new one.
			t.byGroup[s.Group].mark = markOf(s)
		}
		return nil
	})
}

// acquit finds the queues that were captured as they were marked, or whose holders saw them end so.
func (t *taking) acquit(queues []*tracked, ends map[ident.Group]queuehost.QueueEnd) {
	for _, q := range where(queues, func(q *tracked) bool { return q.hasLeaked }) {
		if end, hasEnded := ends[q.Group]; q.deleted {
			q.hasLeaked = !q.mark.isSealed && (!hasEnded || end != q.mark.QueueEnd || q.mark.hasLetters)
		} else {
			q.hasLeaked = q.differsFrom(q.mark)
		}
	}
}

// trackNew finds the queues that have been declared since its last call. Each counts as having leaked.
func (t *taking) trackNew(ctx context.Context) ([]*tracked, error) {
	// Clients may wait for this list, so it leaves out the queues that existed when the previous one began.
	query := Query{VHost: t.summary.VHost, NewerThan: t.allUpTo, WithClosed: true}
	for _, q := range t.queues {
		t.allUpTo = max(t.allUpTo, q.Group)
	}
	catalog, err := t.Cluster.Queues(ctx, query)
	if err != nil {
		return nil, err
	}
	added := t.track(catalog)
	for _, q := range added {
		q.hasLeaked = true
	}
	return added, t.dropReplaced(ctx, added)
}

func remotesOf(queues []*tracked) (remotes []*remote) {
	for _, q := range queues {
		remotes = append(remotes, q.remote)
	}
	return remotes
}

// inTurn sweeps each list of queues, and notes those that the sweep has given up on.
func inTurn(sweep func([]*remote) error, lists ...[]*tracked) error {
	for _, queues := range lists {
		queues = where(queues, (*tracked).answers)
		if err := sweep(remotesOf(queues)); err != nil {
			return err
		}
		for _, q := range queues {
			q.failed = !q.done && !q.deleted
		}
	}
	return nil
}

// dropReplaced forgets the queues whose names some new ones have taken, unless they are closed.
func (t *taking) dropReplaced(ctx context.Context, added []*tracked) error {
	successors := map[meta.Name]*tracked{}
	for _, q := range added {
		successors[q.Name] = q
	}
	for _, q := range t.queues {
		if next := successors[q.Name]; next != nil && next != q && !q.deleted {
			closed, err := t.find(ctx, q.remote)
			if err != nil {
				return err
			}
			if q.deleted = closed == nil; !q.deleted {
				q.Name = closed.Name
			}
		}
	}
	return nil
}

package backup

import (
	"context"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/queue/queuehost"
)

// This file makes one pass. passes.go says why, and how many.

// mark is what a queue's leader said of it when a pass began.
type mark struct {
	queuehost.QueueEnd
	plans plans
	// holder is that leader if it was asked to hold the letters, and none was on its way.
	holder ident.Node
}

func (q *tracked) answers() bool { return !q.failed && !q.deleted }

// pass reports whether its snapshots took longer than its hold, although every queue answered at once.
func (t *taking) pass(ctx context.Context, p *passes) (overran bool, _ error) {
	for _, q := range t.queues {
		q.hasLeaked = p.free == 0
	}
	if p.free == 0 { // If nothing has ever left a queue, a new one has only new messages. Otherwise there is another pass.
		return false, t.captureFresh(ctx, t.queues)
	}
	if _, err := t.trackNew(ctx); err != nil {
		return false, err
	}
	began, retries := t.Cluster.Now(), t.retries.Load()
	quiet, busy, err := t.markAll(ctx, p.hold)
	if err != nil {
		return false, err
	}
	if p.hold == 0 {
		return false, t.captureFresh(ctx, append(busy, quiet...))
	}
	var endedAt time.Time
	missed, err := t.captureHeld(ctx, [][]*tracked{busy, quiet}, p.held < hastyPasses, func() {
		if t.retries.Load() == retries {
			endedAt = t.Cluster.Now()
		}
	})
	if err != nil {
		return false, err
	}
	if err = t.captureFresh(ctx, missed); err == nil && p.held >= hastyPasses {
		err = t.release(ctx, remotesOf(where(t.queues, (*tracked).answers)), nil)
	}
	if err != nil {
		return false, err
	}
	return endedAt.Sub(began) > p.hold, t.acquitDeleted(ctx, t.queues)
}

// markAll returns the queues that have lately neither lost a message nor had one from another, and the others. Those are held last and released first.
// Queues that are declared meanwhile are marked too, except for the last few. Those have leaked if anything has ever left them.
func (t *taking) markAll(ctx context.Context, hold time.Duration) (quiet, busy []*tracked, _ error) {
	const listingsMax = 2
	mark := func(queues []*remote) error {
		return t.look(ctx, queues, hold, func(s snapshot) { t.byGroup[s.Group].setMark(s, hold > 0) })
	}
	quiet, busy = where(t.queues, func(q *tracked) bool { return !q.isBusy }), where(t.queues, func(q *tracked) bool { return q.isBusy })
	err := inTurn(mark, quiet, busy)
	for listings := 1; err == nil; listings++ {
		var added []*tracked
		added, err = t.trackNew(ctx)
		if busy = append(busy, added...); len(added) == 0 || listings == listingsMax {
			break
		}
		err = inTurn(mark, added)
	}
	return quiet, busy, err
}

// captureFresh takes new snapshots of some queues until it has all that one of each refers to.
func (t *taking) captureFresh(ctx context.Context, queues []*tracked) error {
	return inTurn(func(queues []*remote) error { return t.sweep(ctx, queues, 0, t.capture) }, queues)
}

// captureHeld asks once for a snapshot of each queue in some lists, and reads messages only beside or after that. So neither
// a slow store nor a rate makes a client wait. It calls taken after the last snapshot, and returns the queues that it has missed.
func (t *taking) captureHeld(ctx context.Context, lists [][]*tracked, isHasty bool, taken func()) (missed []*tracked, _ error) {
	if len(lists) == 0 {
		taken()
		return nil, nil
	}
	queues := where(lists[0], (*tracked).answers)
	var answered []*remote
	var batches [][]snapshot
	err := t.round(ctx, remotesOf(queues), queuehost.BackupItemsMax, 0, func(ctx context.Context, _ ident.Node, batch []snapshot) error {
		if len(batch) == 0 {
			return nil
		}
		t.mu.Lock()
		defer t.mu.Unlock()
		for i := range batch {
			batch[i].isUrgent, answered = true, append(answered, batch[i].remote)
		}
		batches = append(batches, batch)
		return nil
	})
	if err == nil && isHasty {
		err = t.release(ctx, answered, nil)
	}
	if err != nil {
		return nil, err
	}
	goOn := func(ctx context.Context) (err error) {
		missed, err = t.captureHeld(ctx, lists[1:], isHasty, taken)
		return err
	}
	readAll := func(ctx context.Context) error {
		return each(ctx, t.Parallel, batches, func(ctx context.Context, batch []snapshot) error {
			return t.capture(ctx, batch[0].Leader, batch)
		})
	}
	err = each(ctx, t.Parallel, []func(context.Context) error{goOn, readAll}, func(ctx context.Context, do func(context.Context) error) error { return do(ctx) })
	return append(missed, where(queues, func(q *tracked) bool { return !q.done })...), err
}

// setMark takes a queue to have leaked, until its capture or its holder shows otherwise.
func (q *tracked) setMark(s snapshot, isHeld bool) {
	hasLetters := s.state.Stats().Dead > 0
	q.mark = mark{QueueEnd: queuehost.QueueEnd{Term: s.given.Term, Departed: s.state.Departed()}, plans: plansOf(s.state)}
	if isHeld && !hasLetters {
		q.mark.holder = q.Leader
	}
	q.hasLeaked = !s.state.Sealed()
}

// acquitDeleted asks the holders of the queues that were deleted after their marks whether those ended as they were marked.
func (t *taking) acquitDeleted(ctx context.Context, queues []*tracked) error {
	var held []*remote
	for _, q := range where(queues, func(q *tracked) bool { return q.deleted && q.hasLeaked && q.mark.holder != 0 }) {
		q.Leader, held = q.mark.holder, append(held, q.remote)
	}
	return t.release(ctx, held, func(q *tracked, end queuehost.QueueEnd) { q.hasLeaked = end != q.mark.QueueEnd })
}

// release ends the hold on some queues. It tells ended, unless that is nil, of those that were sealed under it.
func (t *taking) release(ctx context.Context, queues []*remote, ended func(*tracked, queuehost.QueueEnd)) error {
	return each(ctx, t.Parallel, byLeader(queues, queuehost.BackupItemsMax), func(ctx context.Context, batch []*remote) error {
		answer, err := t.Cluster.Ask(ctx, Question{batch[0].Leader, queuehost.BackupQuestion{Release: groupsOf(batch)}})
		for _, g := range groupsOf(batch) {
			if end, isKnown := answer.Ends[g]; isKnown && ended != nil {
				ended(t.byGroup[g], end)
			}
		}
		return err
	})
}

// trackNew finds the queues that have been declared since its last call. Each counts as having leaked.
func (t *taking) trackNew(ctx context.Context) ([]*tracked, error) {
	// Clients may wait for this list, so it leaves out the queues that existed when the previous one began.
	query := Query{VHost: t.summary.VHost, NewerThan: t.allUpTo}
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
	t.dropReplaced(added)
	return added, nil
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

// dropReplaced forgets the queues whose names some new ones have taken.
func (t *taking) dropReplaced(added []*tracked) {
	successors := map[meta.Name]*tracked{}
	for _, q := range added {
		successors[q.Name] = q
	}
	for _, q := range t.queues {
		if next := successors[q.Name]; next != nil && next != q {
			q.deleted = true
		}
	}
}

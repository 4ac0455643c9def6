package backup

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/queue/queuehost"
)

// Queues are captured at different moments. So a message, or a job's result, could reach one queue after its capture, and the
// message or the job could leave another before that one's. A pass therefore first marks every queue with how many messages have
// left it, and only then captures them. If no count has changed, the captures have all that was in any queue between the two steps.
// Otherwise there is another pass, which copies only what is new. In the first pass all counts are taken to be zero.

const (
	// Free passes hold nothing. They copy the backlog, and then what has arrived meanwhile, for as long as that is much and gets less.
	freePassesMin, freePassesMax = 2, 12
	shortPass                    = time.Second
	// passesMax bounds those that hold the queues.
	passesMax = 16
	// firstHold is the longest that a client waits. It doubles, up to holdMax, only if the snapshots alone take longer without any fault.
	firstHold, holdMax = 2 * time.Second, 16 * time.Second
	// The first hastyPasses of them release a queue before its new messages are read, which fails if those are freed very soon.
	hastyPasses = 3
)

// mark is what a queue's leader said of it when a pass began.
type mark struct {
	queuehost.QueueEnd
	planChanges uint64
	// holder is that leader if it was asked to hold the letters, and none was on its way.
	holder ident.Node
}

// passes chooses how each pass is made.
type passes struct {
	free, held int
	hold, took time.Duration
}

// after follows a pass that has taken so long. overran says that it was too slow for its hold.
func (p *passes) after(took time.Duration, overran bool) {
	if p.hold > 0 {
		p.held++
	} else {
		p.free++
	}
	isCatchingUp := p.free < freePassesMin || p.free < freePassesMax && took > shortPass && took < p.took*9/10
	switch p.took = took; {
	case p.hold == 0 && !isCatchingUp:
		p.hold = firstHold
	case overran:
		p.hold = min(2*p.hold, holdMax)
	}
}

// captureAll also exports the definitions that go with the captures. It returns what those may lack.
func (t *taking) captureAll(ctx context.Context) (gaps []Gap, _ error) {
	var unsettled map[string]string
	for p := new(passes); p.free == 0 || len(unsettled) > 0 && p.held < passesMax; {
		if err := t.prepare(ctx, p); err != nil {
			return nil, err
		}
		began := t.Cluster.Now()
		overran, err := t.pass(ctx, p)
		if p.after(t.Cluster.Now().Sub(began), overran); err == nil {
			unsettled, err = t.review(ctx, p.held == passesMax)
		}
		if err != nil {
			return nil, err
		}
	}
	for _, vhost := range slices.Sorted(maps.Keys(unsettled)) {
		gaps = append(gaps, Gap{VHost: vhost, Reason: unsettled[vhost]})
	}
	for _, q := range where(t.queues, func(q *tracked) bool { return q.failed && !q.deleted }) {
		gaps = append(gaps, Gap{q.Name.VHost, q.Name.Name, "it could not be read: it has no leader, is damaged, or changes faster than the backup copies"})
	}
	return gaps, nil
}

// prepare lets clients catch up between two holds, and renews the definitions after a long pass.
func (t *taking) prepare(ctx context.Context, p *passes) (err error) {
	if p.held > 0 {
		err = t.Cluster.Sleep(ctx, min(p.took, p.hold))
	}
	if err == nil && p.took > shortPass {
		t.defined, err = t.export(ctx)
	}
	return err
}

// review says why each vhost needs another pass, if any does. Unless it is sure of another, it exports the definitions.
// They come last so that they have every queue which a message may have gone to, but they must still have the routes to those.
func (t *taking) review(ctx context.Context, isLast bool) (unsettled map[string]string, err error) {
	unsettled = map[string]string{}
	for _, q := range where(t.queues, func(q *tracked) bool { return q.hasLeaked && !q.failed }) {
		unsettled[q.Name.VHost] = "its queues could not be held, so messages that were on their way to others may be missing"
	}
	if len(unsettled) > 0 && !isLast {
		return unsettled, nil
	}
	before := t.defined
	if t.defined, err = t.export(ctx); err != nil {
		return nil, err
	}
	for _, q := range t.rerouted(before) {
		unsettled[q.Name.VHost] = "the routes of its dead or delayed messages kept changing, so some may be missing"
	}
	return unsettled, nil
}

// rerouted returns the queues whose captured messages may need something of earlier definitions that the latest lack.
func (t *taking) rerouted(before *definitions) []*tracked {
	then, now, hasOtherPolicies := before.routes(), t.defined.routes(), before.changedPolicies(t.defined)
	sources, byHop := where(t.queues, func(q *tracked) bool { return q.answers() && q.outlet != nil }), map[hop]*tracked{}
	for _, q := range sources {
		byHop[hopTo(q.Name.VHost, q.Name.Name)] = q
	}
	retired := then.check(func(h hop) bool {
		if q := byHop[h.destination()]; h.isQueue && now.count[h.destination()] == 0 {
			// What had reached a deleted queue counts as consumed, unless that passes messages on. It stays in the backup if it has any.
			return q != nil && (q.saved == nil || h.source != "")
		}
		return now.count[h] < then.count[h]
	})
	for h, q := range byHop {
		retired.beyond[h] = q.outlet
	}
	return where(sources, func(q *tracked) bool {
		isDelayed := !hopTo(q.Name.VHost, q.Name.Name).isQueue // A transaction's messages may be on their way to it.
		return (q.saved != nil || isDelayed) && (hasOtherPolicies[q.Name.VHost] || retired.faultFrom(q.outlet) != nil)
	})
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
	if err := t.captureFresh(ctx, missed); err != nil {
		return false, err
	}
	return endedAt.Sub(began) > p.hold, t.acquitDeleted(ctx, t.queues)
}

// markAll returns the queues from which nothing was seen to leave lately, and the others. Those are held last and released first.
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
	releaseIf := func(ctx context.Context, isDue bool, batch []snapshot) (err error) {
		var groups []ident.Group
		for _, s := range batch {
			groups = append(groups, s.Group)
		}
		if isDue {
			_, err = t.Cluster.Ask(ctx, release(batch[0].Leader, groups))
		}
		return err
	}
	var batches [][]snapshot
	err := t.round(ctx, remotesOf(queues), queuehost.BackupItemsMax, 0, func(ctx context.Context, _ ident.Node, batch []snapshot) error {
		if len(batch) == 0 {
			return nil
		}
		for i := range batch {
			batch[i].isUrgent = true
		}
		t.mu.Lock()
		batches = append(batches, batch)
		t.mu.Unlock()
		return releaseIf(ctx, isHasty, batch)
	})
	if err != nil {
		return nil, err
	}
	goOn := func(ctx context.Context) (err error) {
		missed, err = t.captureHeld(ctx, lists[1:], isHasty, taken)
		return err
	}
	readAll := func(ctx context.Context) error {
		return each(ctx, t.Parallel, batches, func(ctx context.Context, batch []snapshot) error {
			return cmp.Or(t.capture(ctx, batch[0].Leader, batch), releaseIf(ctx, !isHasty, batch))
		})
	}
	err = each(ctx, t.Parallel, []func(context.Context) error{goOn, readAll}, func(ctx context.Context, do func(context.Context) error) error { return do(ctx) })
	return append(missed, where(queues, func(q *tracked) bool { return !q.done })...), err
}

// setMark takes a queue to have leaked, until its capture or its holder shows otherwise.
func (q *tracked) setMark(s snapshot, isHeld bool) {
	hasLetters := s.state.Stats().Dead > 0
	q.mark = mark{QueueEnd: queuehost.QueueEnd{Term: s.given.Term, Departed: s.state.Departed()}, planChanges: planChanges(s.state)}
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
	return each(ctx, t.Parallel, byLeader(held, queuehost.BackupItemsMax), func(ctx context.Context, batch []*remote) error {
		answer, err := t.Cluster.Ask(ctx, release(batch[0].Leader, groupsOf(batch)))
		for _, g := range groupsOf(batch) {
			end, isKnown := answer.Ends[g]
			t.byGroup[g].hasLeaked = !isKnown || end != t.byGroup[g].mark.QueueEnd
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

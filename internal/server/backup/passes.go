package backup

import (
	"context"
	"maps"
	"slices"
	"time"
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
	// firstHold is the longest that a client waits. It doubles, up to holdMax, only if the freezing alone takes longer without any fault.
	firstHold, holdMax = 2 * time.Second, 16 * time.Second
	// The first hastyPasses of them release the queues before their new messages are read, which fails if those are freed first.
	hastyPasses = 3
	// After exactPasses a backup may have a message both in its source and in its target, since that loses nothing.
	exactPasses = 10
)

// passes chooses how each pass is made.
type passes struct {
	free, held int
	hold, took time.Duration
	// hasDoubled says that a busy queue has passed something on to a quiet one after its early release. It is then held until all are frozen.
	hasDoubled bool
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
			unsettled, err = t.review(ctx, p)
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
func (t *taking) review(ctx context.Context, p *passes) (unsettled map[string]string, err error) {
	unsettled = map[string]string{}
	for _, q := range where(t.queues, func(q *tracked) bool { return q.hasLeaked && !q.failed }) {
		unsettled[q.Name.VHost] = "its queues could not be held, so messages that were on their way to others may be missing"
	}
	for _, q := range where(t.queues, func(q *tracked) bool { return q.answers() && p.held < exactPasses && t.isAhead(q) }) {
		q.isBusy, unsettled[q.Name.VHost] = true, "some messages are there twice"
		p.hasDoubled = p.held > 0
	}
	if len(unsettled) > 0 && p.held < passesMax {
		return unsettled, nil
	}
	before := t.defined
	if t.defined, err = t.export(ctx); err != nil {
		return nil, err
	}
	if err := t.findOutletsOfUnused(before); err != nil {
		return nil, err
	}
	hasOtherPolicies := before.changedPolicies(t.defined)
	for _, q := range where(t.queues, func(q *tracked) bool {
		return q.answers() && q.hasKeys && q.saved != nil && hasOtherPolicies[q.Name.VHost]
	}) {
		unsettled[q.Name.VHost] = "its policies kept changing, so the one that gave some messages their keys may be missing"
	}
	for _, q := range t.rerouted(before) {
		unsettled[q.Name.VHost] = "the routes of its dead or delayed messages kept changing, so some may be missing"
	}
	return unsettled, nil
}

// findOutletsOfUnused takes them from some definitions, unless no other queue could pass anything on to those.
func (t *taking) findOutletsOfUnused(d *definitions) error {
	unused := where(t.queues, func(q *tracked) bool { return q.isUnused })
	if len(unused) == 0 || !slices.ContainsFunc(t.queues, (*tracked).mayPassOn) {
		return nil
	}
	e, err := d.effects()
	if err != nil {
		return err
	}
	for _, q := range unused {
		q.outlet = e.outletOf(hop{Name: q.Name, isQueue: true})
	}
	return nil
}

// mayPassOn reports whether it has an outlet, and messages for that. A transaction's messages may be on their way to a delayed exchange.
func (q *tracked) mayPassOn() bool {
	return q.outlet != nil && (q.saved != nil || !hopTo(q.Name.VHost, q.Name.Name).isQueue)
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
		return q.mayPassOn() && (hasOtherPolicies[q.Name.VHost] || retired.faultFrom(q.outlet) != nil)
	})
}

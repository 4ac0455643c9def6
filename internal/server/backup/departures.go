package backup

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/queue"
)

// checkRoutes follows the queues' backlogs. It keeps each queue still whose messages would otherwise be dropped for want of
// a route that the backup has, or would pass the older ones of their target.
func (r *restoring) checkRoutes(ctx context.Context) error {
	existing, present, err := r.surveyOutlets(ctx)
	if err != nil {
		return err
	}
	now, lacksBacklog := existing.routes(), r.lackingBacklogs()
	saved := r.withoutGoneSubscribers(r.former, now).routes()
	isMissing := func(h hop) bool { return now.count[h] < saved.count[h] }
	lacksPolicy := func(h hop) bool {
		isLessSafe := r.report.Definitions.lacksPolicy[h.VHost] && keepsLess(r.former.settings[h], present.settings[h])
		return h.source == "" && (isLessSafe || r.needsPolicy(h, r.former.outletOf(h), present.outletOf(h)))
	}
	check := saved.check(func(h hop) bool { return isMissing(h) || lacksBacklog[h] || lacksPolicy(h) })
	for h := range present.settings {
		if present.passesOnUnasked(h) {
			check.beyond[h] = present.outletOf(h)
		}
	}
	for _, t := range where(r.targets, func(t *target) bool { return !t.failed }) {
		fault := check.faultFrom(t.outlet)
		if fault == nil && t.hasResults {
			if fault, err = r.faultyAddressee(ctx, t, check); err != nil {
				return err
			}
		}
		switch own := (hop{Name: t.name, isQueue: true}); {
		case fault != nil && isMissing(*fault):
			r.awaitRoute(t, fmt.Sprintf("%v, which is missing. Restore the whole vhost, or make that and repeat", fault))
		case fault != nil && lacksPolicy(*fault):
			r.awaitRoute(t, fmt.Sprintf("%v to have %s", fault, leftOut))
		case fault != nil:
			r.awaitRoute(t, fmt.Sprintf("%v, which lacks some of its own. Finish the restore of that", fault))
		case r.needsPolicy(own, t.savedOutlet, t.outlet), r.lacksStrategy(own, t.defined):
			r.awaitRoute(t, leftOut)
		}
	}
	return nil
}

// surveyOutlets reads the cluster's definitions. It adds the outlets that an imported policy has given targets since their snapshots.
func (r *restoring) surveyOutlets(ctx context.Context) (*definitions, *effects, error) {
	existing, err := r.presentDefinitions(ctx)
	if err != nil {
		return nil, nil, err
	}
	present, err := existing.effects()
	if err != nil {
		return nil, nil, err
	}
	intended, err := existing.with(r.defined.filter(isPolicy).lists).effects()
	if err != nil {
		return nil, nil, err
	}
	has := map[string]map[identity]json.RawMessage{"policies": existing.byIdentity("policies"), "parameters": existing.byIdentity("parameters")}
	isMissing := func(section string, it item) bool { return isPolicy(section, it) && has[section][it.identity] == nil }
	completed, err := existing.with(r.defined.filter(isMissing).lists).effects()
	if err != nil {
		return nil, nil, err
	}
	for _, t := range where(r.targets, func(t *target) bool { return t.name.Name != meta.QuarantineQueue }) {
		h := hop{Name: t.name, isQueue: true}
		t.outlet = cmp.Or(t.outlet, present.outletOf(h))
		t.defined, t.intended, t.completed = present.settings[h], intended.settings[h], completed.settings[h]
	}
	return existing, present, nil
}

// withoutGoneSubscribers returns the backup's definitions without the bindings of the queues that have ended with their clients,
// and had nothing to keep or pass on. In another cluster, a queue that is missing may only be waiting for its restore.
func (r *restoring) withoutGoneSubscribers(former *effects, now *routes) *definitions {
	hadMessages := map[meta.Name]bool{}
	for _, q := range r.allSaved {
		hadMessages[q.Name] = true
	}
	return r.defined.filter(func(_ string, it item) bool {
		h := hop{Name: meta.Name{VHost: it.VHost, Name: it.Destination}, isQueue: it.DestinationType == "queue"}
		hasGone := r.isSameCluster && former.endsUnused[h] && now.count[h] == 0
		return !hasGone || hadMessages[h.Name] || former.passesOnUnasked(h) && former.outletOf(h) != nil
	})
}

// lackingBacklogs returns the queues that this restore, or another of the same backup, has begun on and not filled.
func (r *restoring) lackingBacklogs() map[hop]bool {
	lacking := map[hop]bool{}
	for _, q := range r.allSaved {
		if past := r.past[q.Group]; past.Holds && past.Stage == meta.Filling && r.Into == "" {
			lacking[hopTo(q.Name.VHost, q.Name.Name)] = true
		}
	}
	for _, t := range r.targets {
		lacking[hopTo(t.name.VHost, t.name.Name)] = t.failed
	}
	return lacking
}

// faultyAddressee looks at the queues for which a target has transactions' messages.
func (r *restoring) faultyAddressee(ctx context.Context, t *target, check *routeCheck) (*hop, error) {
	saved, err := r.newReader(ctx, t.saved)
	if err != nil {
		return nil, err
	}
	for m := range saved.messages(queue.Leaving, 0) {
		address, _ := amqp.Message(m.Payload).CutEnvelope()
		for _, to := range queue.ReadAddress(address).To {
			h := hopTo(t.name.VHost, to.Name)
			if check.isFaulty(h) {
				return &h, nil
			}
			if fault := check.faultFrom(check.beyond[h]); fault != nil {
				return fault, nil
			}
		}
	}
	return nil, saved.err
}

func (r *restoring) awaitRoute(t *target, need string) {
	switch t.awaitsRoute = !r.AcceptLoss; {
	case r.AcceptLoss:
		r.gaps.add(t.gap("messages that leave it may be dropped, or out of order. They need " + need))
	case t.lacksLeaving:
		r.gaps.add(t.gap("the messages that were about to leave it are not restored yet. They need " + need + otherwise))
	default:
		r.report.Waiting = append(r.report.Waiting, t.gap("its dead letters need "+need+otherwise))
	}
}

package backup

import (
	"cmp"
	"context"
	"fmt"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/queue"
)

// checkRoutes follows the queues' backlogs. It keeps a queue still while the backup has more of its route than the cluster, or while
// a target lacks its own older messages. That only keeps letters in order and out of the quarantine: none could be dropped.
func (r *restoring) checkRoutes(ctx context.Context) error {
	existing, err := r.presentDefinitions(ctx)
	if err != nil {
		return err
	}
	now, lacksBacklog := existing.routes(), r.lackingBacklogs()
	saved := r.withoutGoneSubscribers(now).routes()
	isMissing := func(h hop) bool { return now.count[h] < saved.count[h] }
	lacksKeys := func(h hop) bool {
		return r.report.Definitions.lacksPolicy[h.VHost] && losesKeys(r.former.settings[h], r.present.settings[h])
	}
	check := saved.check(func(h hop) bool { return isMissing(h) || lacksBacklog[h] || lacksKeys(h) })
	for _, t := range where(r.targets, func(t *target) bool { return !t.failed }) {
		fault := check.faultFrom(t.outlet)
		if fault == nil && t.hasResults {
			if fault, err = r.faultyAddressee(ctx, t, check); err != nil {
				return err
			}
		}
		switch {
		case fault == nil:
		case isMissing(*fault):
			r.awaitRoute(t, fmt.Sprintf("%v, which is missing. Restore the whole vhost, or make that and repeat", fault))
		case lacksKeys(*fault):
			r.awaitRoute(t, fmt.Sprintf("%v, whose keys need %s", fault, leftOut))
		default:
			r.awaitRoute(t, fmt.Sprintf("%v, which lacks some of its own. Finish the restore of that", fault))
		}
	}
	return nil
}

// surveySettings reads what the cluster's definitions make of the targets, since an imported policy may be newer than their snapshots.
func (r *restoring) surveySettings(ctx context.Context) error {
	existing, err := r.presentDefinitions(ctx)
	if err != nil {
		return err
	}
	if r.present, err = existing.effects(); err != nil {
		return err
	}
	if r.former, err = r.defined.effects(); err != nil {
		return err
	}
	for _, t := range where(r.targets, func(t *target) bool { return t.name.Name != meta.QuarantineQueue }) {
		h := hop{Name: t.name, isQueue: true}
		t.outlet, t.defined = cmp.Or(t.outlet, r.present.outletOf(h)), r.present.settings[h]
	}
	return nil
}

// withoutGoneSubscribers returns the backup's definitions without the bindings of the queues that were empty, and have ended with their clients.
// In another cluster, a queue that is missing may only be waiting for its restore.
func (r *restoring) withoutGoneSubscribers(now *routes) *definitions {
	hadMessages := map[meta.Name]bool{}
	for _, q := range r.allSaved {
		hadMessages[q.Name] = true
	}
	return r.defined.filter(func(_ string, it item) bool {
		h := hop{Name: meta.Name{VHost: it.VHost, Name: it.Destination}, isQueue: it.DestinationType == "queue"}
		s := r.former.settings[h]
		hasGone := r.isSameCluster && (s.AutoDelete || s.Expires > 0) && now.count[h] == 0
		return !hasGone || hadMessages[h.Name]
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
			if h := hopTo(t.name.VHost, to.Name); check.isFaulty(h) {
				return &h, nil
			}
		}
	}
	return nil, saved.err
}

func (r *restoring) awaitRoute(t *target, need string) {
	switch t.awaitsRoute = !r.AcceptLoss; {
	case r.AcceptLoss:
		r.gaps.add(t.gap("messages that leave it may go to the quarantine, or be out of order. They need " + need))
	case t.lacksLeaving:
		r.gaps.add(t.gap("the messages that were about to leave it are not restored yet. They need " + need + otherwise))
	default:
		r.report.Waiting = append(r.report.Waiting, t.gap("its dead letters need "+need+otherwise))
	}
}

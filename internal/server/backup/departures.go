package backup

import (
	"context"
	"fmt"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/queue"
)

// checkRoutes follows the queues' backlogs. It keeps each queue still whose messages would otherwise be dropped for want of
// a route that the backup has, or would pass the older ones of their target.
func (r *restoring) checkRoutes(ctx context.Context) error {
	existing, err := exportDefinitions(ctx, r.Cluster)
	if err != nil {
		return err
	}
	saved, now, lacksBacklog := r.defined.routes(), existing.routes(), r.lackingBacklogs()
	isMissing := func(h hop) bool { return now.count[h] < saved.count[h] }
	check := saved.check(func(h hop) bool { return isMissing(h) || lacksBacklog[h] })
	for _, t := range where(r.targets, func(t *target) bool { return !t.failed }) {
		fault := check.faultFrom(t.outlet)
		if fault == nil && t.hasResults {
			if fault, err = r.faultyAddressee(ctx, t, check.isFaulty); err != nil {
				return err
			}
		}
		switch {
		case fault != nil && isMissing(*fault):
			r.awaitRoute(t, fmt.Sprintf("%v, which is missing. Restore the whole vhost, or make that and repeat", fault))
		case fault != nil:
			r.awaitRoute(t, fmt.Sprintf("%v, which lacks some of its own. Finish the restore of that", fault))
		case t.savedOutlet != nil && (t.outlet == nil || *t.outlet != *t.savedOutlet) && r.report.Definitions.lacksPolicy[t.name.VHost]:
			r.awaitRoute(t, "a policy that was left out. Set that, or add --overwrite-definitions")
		}
	}
	return nil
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
func (r *restoring) faultyAddressee(ctx context.Context, t *target, isFaulty func(hop) bool) (*hop, error) {
	saved, err := r.newReader(ctx, t.saved)
	if err != nil {
		return nil, err
	}
	for m := range saved.messages(queue.Leaving, 0) {
		address, _ := amqp.Message(m.Payload).CutEnvelope()
		for _, to := range queue.ReadAddress(address).To {
			if h := hopTo(t.name.VHost, to.Name); isFaulty(h) {
				return &h, nil
			}
		}
	}
	return nil, saved.err
}

func (r *restoring) awaitRoute(t *target, need string) {
	const otherwise = ". With --accept-loss they go on without it"
	switch t.awaitsRoute = !r.AcceptLoss; {
	case r.AcceptLoss:
		r.gaps.add(t.gap("messages that leave it may be dropped, or out of order. They need " + need))
	case t.lacksLeaving:
		r.gaps.add(t.gap("the messages that were about to leave it are not restored yet. They need " + need + otherwise))
	default:
		r.report.Waiting = append(r.report.Waiting, t.gap("its dead letters need "+need+otherwise))
	}
}

package backup

import (
	"context"
	"maps"
	"reflect"
	"slices"
	"strings"

	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/queue"
)

// A restore leaves out a policy that could harm the queues which are there. Without it the quarantine may get some
// restored messages, and none is dropped. Only order by key has to wait for that policy.

const (
	leftOut   = "a policy that was left out. Set that, or add --overwrite-definitions"
	otherwise = ". With --accept-loss they go on without it"
)

// listLeftOut names what is withheld of some wanted definitions. outcome is what the cluster has after the import of the rest.
// A restore of one queue is whole without those items, unless they would change that queue or its exchanges.
func (r *restoring) listLeftOut(wanted, outcome *definitions) error {
	c := &r.report.Definitions
	if r.Queue != "" && len(c.withheld) > 0 {
		if differs, err := wanted.differsBetween(outcome, outcome.overlaid(c.withheld)); err != nil || !differs {
			return err
		}
	}
	for _, section := range slices.Sorted(maps.Keys(c.withheld)) {
		for _, it := range c.withheld[section] {
			c.LeftOut = append(c.LeftOut, it.describe(section))
		}
	}
	return nil
}

// noteDeclined follows the import. A policy that it has not taken counts as one that was left out.
func (r *restoring) noteDeclined(ctx context.Context, wanted *definitions) error {
	if len(r.report.Skipped) == 0 {
		return nil
	}
	present, err := r.presentDefinitions(ctx)
	if err != nil {
		return err
	}
	for section, policies := range wanted.filter(isPolicy).lists {
		has := present.byIdentity(section)
		for _, it := range where(policies, func(it item) bool { return has[it.identity] == nil || !it.declares(has[it.identity]) }) {
			r.report.Definitions.lacksPolicy[it.VHost] = true
		}
	}
	return nil
}

// differsBetween reports whether a queue of d, or an exchange that d binds, behaves otherwise under a than under b.
func (d *definitions) differsBetween(a, b *definitions) (bool, error) {
	one, err := a.effects()
	if err != nil {
		return false, err
	}
	other, err := b.effects()
	if err != nil {
		return false, err
	}
	differs := func(h hop) bool {
		return one.settings[h] != other.settings[h] || !reflect.DeepEqual(one.outletOf(h), other.outletOf(h))
	}
	return slices.ContainsFunc(d.lists["queues"], func(q item) bool { return differs(hopTo(q.VHost, q.Name)) }) ||
		slices.ContainsFunc(d.lists["bindings"], func(b item) bool { return differs(hop{Name: meta.Name{VHost: b.VHost, Name: b.Source}}) }), nil
}

// lacksKeys gives up on a queue whose order by key came from a policy that was left out, or forgotten. A message gets its key only as it is stored.
func (r *restoring) lacksKeys(t *target, saved *queue.Queue) bool {
	settings, _, _ := saved.Settings()
	former, isDefined := r.former.settings[hopTo(t.saved.Name.VHost, t.saved.Name.Name)]
	isForgotten := isDefined && losesKeys(settings, former) && r.Into == "" && !strings.HasPrefix(t.name.Name, standInPrefix)
	switch isLeftOut := r.report.Definitions.lacksPolicy[t.name.VHost]; {
	case !losesKeys(settings, t.defined), !isLeftOut && !isForgotten:
	case r.AcceptLoss:
		r.gaps.add(t.gap("its messages have lost their keys, which came from a policy that the cluster lacks"))
	case isLeftOut:
		r.fail(t, "its messages are not restored yet. Their keys need "+leftOut+otherwise)
	default:
		r.fail(t, "its messages are not restored yet. Their keys came from a policy that the backup lacks, as after a recovery of the metadata. Set that, and repeat"+otherwise)
	}
	return t.failed
}

func losesKeys(was, is queue.Settings) bool {
	old, now := was.Work.Rules(), is.Work.Rules()
	return old.OrdersByKey() && (old.KeyHeader != now.KeyHeader || old.KeyIsRoutingKey != now.KeyIsRoutingKey)
}

package backup

import (
	"context"
	"maps"
	"reflect"
	"slices"

	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/queue"
)

// A restore leaves out a policy that could harm the queues which are there. This file decides what must then wait for that policy.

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

// mayLackPolicy reports whether one that was left out can be why a queue or an exchange has the outlet that it now has.
func (r *restoring) mayLackPolicy(h hop, is *outlet) bool {
	return r.report.Definitions.lacksPolicy[h.VHost] && (is != nil || !r.former.declaresRoute[h])
}

// lacksKeys gives up on a queue whose order by key came from a policy that was left out. A message gets its key only as it is stored.
func (r *restoring) lacksKeys(t *target, saved *queue.Queue) bool {
	settings, _, _ := saved.Settings()
	if !r.report.Definitions.lacksPolicy[t.name.VHost] || !losesKeys(settings, t.defined) {
		return false
	}
	if r.AcceptLoss {
		r.gaps.add(t.gap("its messages have lost their keys, which came from a policy that was left out"))
	} else {
		r.fail(t, "its messages are not restored yet. Their keys need "+leftOut+otherwise)
	}
	return t.failed
}

// lacksRoute gives up on a queue whose messages could expire, if a policy that was left out may be all that its route lacks.
// Whether they may keep their TTLs is not known until that is set.
func (r *restoring) lacksRoute(t *target, saved *queue.Queue) bool {
	if r.mayRegainRoute(t) && saved.HasExpiring() {
		r.fail(t, "its messages are not restored yet. Their TTLs need "+leftOut+otherwise)
	}
	return t.failed
}

// lacksLooserLimits gives up on a queue that could drop what it kept, and would keep again under a policy that was left out.
// To hold it still would not do, since it would go on serving its clients.
func (r *restoring) lacksLooserLimits(t *target) bool {
	was := r.former.settings[hop{Name: t.name, isQueue: true}]
	// A policy that is there, and has only a lower number, is the operator's choice.
	wouldKeepMore := dropsMoreRestored(t.completed, t.defined) || dropsMoreRestored(withNumbersOf(t.intended, t.defined), t.defined)
	if !r.report.Definitions.lacksPolicy[t.name.VHost] || !dropsMoreRestored(was, t.defined) || !wouldKeepMore {
		return false
	}
	if r.AcceptLoss {
		r.gaps.add(t.gap("its limits may drop messages that were kept by a policy that was left out"))
	} else {
		r.fail(t, "its messages are not restored yet. Its limits could drop them without "+leftOut+otherwise)
	}
	return t.failed
}

// withNumbersOf returns s with the other's value for each limit on length or deliveries that both have.
func withNumbersOf(s, other queue.Settings) queue.Settings {
	take := func(own *queue.Limit, others queue.Limit) {
		if own.Set && others.Set {
			*own = others
		}
	}
	take(&s.MaxLength, other.MaxLength)
	take(&s.MaxBytes, other.MaxBytes)
	take(&s.DeliveryLimit, other.DeliveryLimit)
	return s
}

// dropsMoreRestored leaves out the TTL, which a restored message does not take, and the route, which checkRoutes judges.
func dropsMoreRestored(was, is queue.Settings) bool {
	loosest := is.LoosenedTo(was)
	evicts := is.Overflow == queue.DropHead && (is.MaxLength.Set || is.MaxBytes.Set)
	evictsMore := evicts && (loosest.Overflow != is.Overflow || loosest.MaxLength != is.MaxLength || loosest.MaxBytes != is.MaxBytes)
	return evictsMore || loosest.Expires != is.Expires || loosest.DeliveryLimit != is.DeliveryLimit
}

func (r *restoring) mayRegainRoute(t *target) bool {
	return t.savedOutlet != nil && t.outlet == nil && !r.AcceptLoss && r.mayLackPolicy(hop{Name: t.name, isQueue: true}, nil)
}

func (r *restoring) needsPolicy(h hop, was, is *outlet) bool {
	return was != nil && (is == nil || *is != *was) && r.mayLackPolicy(h, is)
}

// lacksStrategy reports whether a queue has kept the letters that had no route, by a policy that may have been left out.
func (r *restoring) lacksStrategy(h hop, is queue.Settings) bool {
	return r.report.Definitions.lacksPolicy[h.VHost] && is.DeadLetter && r.former.settings[h].KeepUnroutable && !is.KeepUnroutable
}

// keepsLess reports whether a queue could now drop letters that reach it, or lose their order, where it did not.
func keepsLess(was, is queue.Settings) bool { return is.LoosenedTo(was) != is || losesKeys(was, is) }

func losesKeys(was, is queue.Settings) bool {
	old, now := was.Work.Rules(), is.Work.Rules()
	return old.OrdersByKey() && (old.KeyHeader != now.KeyHeader || old.KeyIsRoutingKey != now.KeyIsRoutingKey)
}

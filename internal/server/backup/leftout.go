package backup

import "github.com/drover-mq/drover/internal/queue"

// A restore leaves out a policy that could harm the queues which are there. This file decides what must then wait for that policy.

const (
	leftOut   = "a policy that was left out. Set that, or add --overwrite-definitions"
	otherwise = ". With --accept-loss they go on without it"
)

// mayLackPolicy reports whether one that was left out can be why a queue or an exchange has the outlet that it now has.
func (r *restoring) mayLackPolicy(h hop, is *outlet) bool {
	return r.report.Definitions.lacksPolicy[h.VHost] && (is != nil || !r.former.declaresRoute[h])
}

// lacksKeys gives up on a queue whose order by key came from a policy that was left out. A message gets its key only as it is stored.
func (r *restoring) lacksKeys(t *target, saved *queue.Queue) bool {
	settings, _, _ := saved.Settings()
	was, is := settings.Work.Rules(), t.defined.Work.Rules()
	if !r.report.Definitions.lacksPolicy[t.name.VHost] || !was.OrdersByKey() || was.KeyHeader == is.KeyHeader && was.KeyIsRoutingKey == is.KeyIsRoutingKey {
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

func (r *restoring) mayRegainRoute(t *target) bool {
	return t.savedOutlet != nil && t.outlet == nil && !r.AcceptLoss && r.mayLackPolicy(hop{Name: t.name, isQueue: true}, nil)
}

func (r *restoring) needsPolicy(h hop, was, is *outlet) bool {
	return was != nil && (is == nil || *is != *was) && r.mayLackPolicy(h, is)
}

// dropsWhatWaited reports whether a queue has had letters wait, for a route or for room, where it would now drop a message.
func dropsWhatWaited(was, is queue.Settings) bool {
	return was.DeadLetter && was.KeepUnroutable && !is.KeepUnroutable ||
		was.Overflow != queue.DropHead && is.Overflow == queue.DropHead && (is.MaxLength.Set || is.MaxBytes.Set)
}

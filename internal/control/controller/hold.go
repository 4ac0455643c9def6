package controller

import (
	"slices"

	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/control/meta"
)

// releaser takes each hold whose import has committed through its remaining phases: see meta.HoldPhase. It keeps
// nothing, so a new leader begins the present phase again. No timer ends a phase, however long a queue is down.
type releaser struct{ *answerer }

// entered follows a change of a hold's phase.
func (r *releaser) entered(vhost string) {
	hold := r.state.Hold(vhost)
	if hold.Phase == meta.Building {
		return
	}
	r.matcher.resume(vhost)
	if !hold.Active() {
		return
	}
	r.whenMatched([]string{vhost}, func() {
		r.lessor.whenKnownIn([]string{vhost}, func() {
			r.tracker.whenAllAreKnown(func() { r.advance(hold, r.awaited(hold)) })
		})
	})
}

// advance ends the phase once some queues have applied their settings.
func (r *releaser) advance(hold meta.Hold, queues []*meta.Queue) {
	for len(queues) > 0 && r.tracker.hasApplied(queues[0]) {
		queues = queues[1:]
	}
	switch {
	case r.state.Hold(hold.VHost).Step != hold.Step:
	case len(queues) > 0:
		r.after(waitPoll, func() { r.advance(hold, queues) })
	default:
		r.proposer.propose(meta.AdvanceHold{VHost: hold.VHost, Step: hold.Step}, nil)
	}
}

// awaited returns the queues that a phase waits for. A file that changes no queue's settings need wait for none.
func (a *answerer) awaited(hold meta.Hold) []*meta.Queue {
	if !hold.SetsPolicies() && len(a.matcher.heldBack[hold.VHost]) == 0 {
		return nil
	}
	return a.tracker.laggardsIn(func(vhost string) bool { return vhost == hold.VHost })
}

// whenMatched spares a cluster that has never had a policy the matcher's pass over all names.
func (a *answerer) whenMatched(vhosts []string, done func()) {
	if a.state.HadPolicies {
		a.matcher.whenMatched(vhosts, done)
	} else {
		done()
	}
}

// whenUnheld calls done once the records of some vhosts have their final settings, or with an error if
// an import that has stopped holds one of them. It gives up in silence once the timer has fired.
func (a *answerer) whenUnheld(vhosts []string, timer *loop.Timer, done func(*meta.Error)) {
	holds := func() (all []meta.Hold) {
		for _, vhost := range vhosts {
			all = append(all, a.state.Hold(vhost))
		}
		return all
	}
	before := holds()
	again := func() { a.whenUnheld(vhosts, timer, done) }
	switch {
	case !timer.Pending():
	case slices.ContainsFunc(before, func(h meta.Hold) bool { return h.Phase == meta.Building && h.Stalled(a.loop.Wall()) }):
		done(a.whyHeld(vhosts))
	case slices.ContainsFunc(before, meta.Hold.Active):
		a.after(holdPoll, again)
	default:
		a.whenMatched(vhosts, func() {
			if timer.Pending() && slices.EqualFunc(before, holds(), func(a, b meta.Hold) bool { return a.Step == b.Step }) {
				done(nil)
			} else {
				again() // A hold has begun meanwhile, and may have kept names back.
			}
		})
	}
}

// holdPoll is short because every import's answer waits for it.
const holdPoll = waitPoll / 4

// whyHeld says what keeps a change from the queues of the first of some vhosts that is held. It is nil if none is.
func (a *answerer) whyHeld(vhosts []string) *meta.Error {
	for _, vhost := range vhosts {
		hold := a.state.Hold(vhost)
		if hold.Phase == meta.Building {
			return meta.Errorf(meta.Incomplete, "the change is saved, but the queues and exchanges of vhost '%s' keep their settings while an import holds it. "+
				"If that import has stopped: %s", vhost, meta.HoldAdvice)
		}
		if !hold.Active() {
			continue
		}
		const ends = "It ends by itself once they have, and has once `drover status` says converged"
		if queues := slices.DeleteFunc(a.awaited(hold), a.tracker.hasApplied); len(queues) > 0 {
			return meta.Errorf(meta.Incomplete, "the change is saved, but an import holds vhost '%s' until these queues have confirmed their settings: %s. %s", vhost, nameQueues(queues), ends)
		}
		return meta.Errorf(meta.Incomplete, "the change is saved, but an import holds vhost '%s' until its queues have confirmed their settings. %s", vhost, ends)
	}
	return nil
}

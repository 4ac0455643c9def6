package controller

import (
	"slices"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
)

// whenDelaysFollow calls done once the queues of a command's auto-delete delayed exchanges know whether they are to end.
// Such a queue may have sealed itself just before a declare or a bind told it to stay. That command is then refused, so its
// sender repeats it. An unbind waits too, so that an exchange without messages is gone by its answer, but it does not fail.
func (a *answerer) whenDelaysFollow(cmd meta.Command, out meta.Outcome, done func(*meta.Error)) {
	groups := a.endingDelays(cmd, out)
	if len(groups) == 0 {
		done(nil)
		return
	}
	isGone := func(g ident.Group) bool { return a.state.Queues.Record(g) == nil }
	conclude := func(lags *meta.Error) {
		if _, unbinds := cmd.(meta.Unbind); unbinds || lags == nil && !slices.ContainsFunc(groups, isGone) {
			done(nil)
		} else {
			done(meta.Errorf(meta.Unavailable, "the queue of an auto-delete delayed exchange has not confirmed that it stays: see `drover status`"))
		}
	}
	a.tracker.whenAllAreKnown(func() {
		var records []*meta.Queue
		for _, g := range groups {
			if !isGone(g) {
				records = append(records, a.state.Queues.Record(g))
			}
		}
		a.awaitQueues(records, a.loop.Now()+policyPatience, a.loop.Now()+policyPatience, conclude)
	})
}

// endingDelays returns those queues.
func (a *answerer) endingDelays(cmd meta.Command, out meta.Outcome) (groups []ident.Group) {
	add := func(x meta.Exchange, _ uint64) {
		if x.AutoDelete && x.DelayQueue != 0 {
			groups = append(groups, x.DelayQueue)
		}
	}
	if out.Result.Exchange != nil {
		add(*out.Result.Exchange, 0)
	}
	imported, _ := cmd.(meta.Import)
	for _, x := range imported.Definitions.Exchanges {
		add(a.state.VHosts.Exchange(meta.Name{VHost: x.VHost, Name: x.Name}))
	}
	for _, b := range imported.Definitions.Bindings {
		add(a.state.VHosts.Exchange(meta.Name{VHost: b.VHost, Name: b.Source}))
	}
	return groups
}

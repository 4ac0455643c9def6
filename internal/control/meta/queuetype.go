package meta

import (
	"strings"

	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/mqtt"
)

// IsDeclaredQuorum reports whether the queue's arguments make it a quorum queue.
func (q *Queue) IsDeclaredQuorum() bool { return declaration(q).IsDeclaredQuorum() }

// ShowsAttempts reports whether the queue's redeliveries have the header x-delivery-count, with or without a delivery limit.
func (q *Queue) ShowsAttempts(hasLimit bool) bool {
	if declaration(q).IsUntyped() {
		return !q.HidesAttempts || hasLimit
	}
	return q.IsDeclaredQuorum()
}

// takeUpThird gives a new queue what its type means since version.Third.
func (s *State) takeUpThird(q *Queue) {
	if s.Upgrade.Active >= version.Third {
		q.HidesAttempts, q.Settings.ActiveYields = declaration(q).IsUntyped(), q.mayYield()
	}
}

func (q *Queue) mayYield() bool { return q.Settings.SingleActiveConsumer && q.IsDeclaredQuorum() }

// raiseQueuesToThird follows the raise to version.Third. It is for the queues that exist then.
func (s *State) raiseQueuesToThird() {
	for _, old := range s.Queues.Records() {
		if old.mayYield() || declaration(old).IgnoredBeforeThird() != "" {
			q := *old
			q.Settings.ActiveYields = old.mayYield()
			q.Settings.Work = s.VHosts.Policies(q.VHost).Resolve(declaration(old), q.Match).Settings.Work
			s.putQueue(q)
		}
	}
}

// raiseQueuesToFourth has the queues that are not durable sync their logs, and asks for their other copies. The planner adds those.
// It also has all queues matched again, for the policies that theirs have displaced.
func (s *State) raiseQueuesToFourth() {
	s.VHosts.rematchAll()
	for _, old := range s.Queues.Records() {
		if old.GoesWithItsNode() {
			q := *old
			q.Replicated, q.Settings.Transient = true, false
			q.Copies = s.VHosts.Policies(q.VHost).Resolve(declaration(&q), q.Match).Copies
			s.putQueue(q)
		}
	}
}

// rematchAll has the leader apply their policies to all queues again.
func (t *VHostTable) rematchAll() {
	for _, vhost := range sortedKeys(t.PolicySets()) {
		t.step.changes.Policies = append(t.step.changes.Policies, PolicyChange{VHost: vhost, All: true})
	}
}

// IsServerNamedAndLasts reports whether the server has named the queue, and it outlives its clients. Backups take it.
func (q *Queue) IsServerNamedAndLasts() bool {
	return strings.HasPrefix(q.Name, "amq.gen-") && q.Durable && !q.AutoDelete && !q.Exclusive()
}

// raiseSessionsToSeventh has the leader go over all queues, so that MQTT's sessions lose what they have taken from their vhost's defaults.
// A session has a binding from MQTT's exchange. HadPolicies has a later leader finish that.
func (s *State) raiseSessionsToSeventh() {
	for _, name := range sortedKeys(s.VHosts.vhosts) {
		if x := s.VHosts.exchange(Name{name, mqtt.Exchange}); x != nil && x.bindings.Len() > 0 {
			s.changes.Policies, s.HadPolicies = append(s.changes.Policies, PolicyChange{VHost: name, All: true}), true
		}
	}
}

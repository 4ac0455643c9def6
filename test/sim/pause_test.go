package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
)

// The majority of the queue, and that of the metadata, needs the node that was paused.
func TestLeadersAreElectedSoonAfterAPauseBesideADeadNode(t *testing.T) {
	stage(t, 30, 3, 3, func(s scene) {
		s.traffic()
		dead := s.leader(pick(s.cluster, s.group, ident.MetaGroup))
		others := slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return n == dead })
		resume := s.freeze(pick(s.cluster, others...))
		s.pass(s.between(0, time.Second))
		s.kill(dead)
		s.pass(pick(s.cluster, 4*time.Second, 14*time.Second, 47*time.Second))
		resume(reconnectMax)
		s.pass(reconnectMax)
		s.confirm(s.queue, others[0], 1, 4*time.Second)
		s.await("the metadata has a leader", time.Second, func() bool { return s.leader(ident.MetaGroup) != nil })
		s.start(dead)
	})
}

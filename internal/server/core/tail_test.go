package core

import (
	"slices"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/queue/session"
	"github.com/drover-mq/drover/internal/raft/member"
)

// saturated is a queue whose publisher sends as fast as it is confirmed, over a slow network, and whose consumer falls behind.
type saturated struct {
	*rig
	record             *meta.Queue
	queue              *session.Queue
	gateway, leader    *machine
	followers, targets []*machine
}

func (s *saturated) send()                      { s.queue.Publish(make([]byte, 1000), 1000, queue.Terms{}, s, 0) }
func (s *saturated) Deliver(d session.Delivery) { d.Settle(queue.Ack) }
func (s *saturated) Cancelled(err error)        { s.Error(err) }

func (s *saturated) Confirm(_ uint64, err error) {
	s.must(err)
	s.send()
}

func newSaturated(t *testing.T) *saturated { return newWindowed(t, 1000) }

// newWindowed keeps so many publishes on their way. The consumer keeps up with a few dozen.
func newWindowed(t *testing.T, window int) *saturated {
	s := &saturated{rig: newRig(t, 1, 6, func(c *Config) { c.SegmentBytes = 8 << 20 })}
	s.record = s.declare(s.nodes[0], "busy")
	s.converge(s.nodes[0])
	with, without := s.holders(s.record.Group)
	at := slices.IndexFunc(with, func(n *machine) bool { return n.Raft.Replica(s.record.Group).Leading() })
	s.leader, s.gateway, s.targets = with[at], without[0], without[1:]
	s.followers = slices.Delete(with, at, at+1)
	s.do(s.gateway, meta.SetMaintenance{Selection: selectionOf(without[:1]), On: true})
	s.net.Delay = func(_, _ string) time.Duration { return 13 * ms }
	s.queue = s.gateway.Sessions.Queue(s.record.Group, s.record.Desired)
	s.gateway.loop.Post(func() {
		s.queue.Consume(session.ConsumeOptions{Prefetch: 64}, s, s.must)
		for range window {
			s.send()
		}
	})
	return s
}

func TestAFollowerThatIsAMomentBehindNeedsNoSnapshotFromANewLeader(t *testing.T) {
	t.Parallel()
	s := newSaturated(t)
	late := s.followers[0]
	s.net.Delay = func(from, to string) time.Duration {
		if to == late.name && from != s.gateway.name {
			return 250 * ms
		}
		return 13 * ms
	}
	s.RunFor(3 * time.Second)
	s.crash(s.leader)
	heir := s.followers[1]
	offers := heir.Raft.Stats().Offers
	s.await("the other follower leads", heir.Raft.Replica(s.record.Group).Leading)
	if s.RunFor(time.Second); heir.Raft.Stats().Offers > offers {
		t.Error("the new leader has sent a snapshot")
	}
}

func TestATargetThatCannotKeepUpWithABusyQueueIsSoonReplaced(t *testing.T) {
	t.Parallel()
	s := newSaturated(t)
	s.RunFor(10 * time.Second)
	leaver, g := s.followers[0], s.leader.Raft.Replica(s.record.Group)
	s.do(s.gateway, meta.Drain{Selection: selectionOf([]*machine{leaver})})
	s.await("a learner is added", func() bool { return len(g.Config().Members) > 3 })
	learner := g.Config().Members[3]
	target := s.targets[slices.IndexFunc(s.targets, func(n *machine) bool { return n.Mesh.Self() == learner.Node })]
	s.await("it has nearly all of the backlog", func() bool {
		h := g.Health(learner.Replica)
		return h.Filling && h.Bytes < 32<<20
	})
	s.net.Rate = func(_, to string) int {
		if to == target.name {
			return 4 << 20
		}
		return 0
	}
	s.await("it has fetched the rest", func() bool { return !g.Health(learner.Replica).Filling })
	began := s.Now()
	s.await("another target is tried", func() bool {
		return slices.ContainsFunc(g.Config().Members, func(m member.Member) bool { return m.Replica > learner.Replica })
	})
	if took := s.Now() - began; took > 6*time.Second {
		t.Errorf("that took %v, with a backlog of %d MiB", took, g.Bytes()>>20)
	}
}

// The leader takes the first target for the slow one, since its other links carry the load.
func TestAMoveEndsUnderAnotherLeaderIfTheFirstIsSlowToReachEveryTarget(t *testing.T) {
	t.Parallel()
	s := newWindowed(t, 20)
	isTarget := func(name string) bool {
		return slices.ContainsFunc(s.targets, func(n *machine) bool { return n.name == name })
	}
	s.net.Rate = func(from, to string) int {
		if isTarget(to) && (from == s.leader.name || s.leader.Raft.Replica(s.record.Group).Leading()) { // No detour is any quicker.
			return 128 << 10
		}
		return 0
	}
	leaver := s.followers[0]
	s.RunFor(time.Second)
	s.do(s.gateway, meta.Drain{Selection: selectionOf([]*machine{leaver})})
	if !s.RunUntil(10*time.Second, func() bool { return !leaver.Raft.Has(s.record.Group) }) {
		t.Error("the copy has not moved")
	}
}

func TestADrainNeedNotUndoAPlanThatWasEveningOut(t *testing.T) {
	t.Parallel()
	f := newRacks(t, 1, 24, 3000)
	f.slowDown(8 * ms)
	first, copies := f.nodes[0], 0
	placings := func() (sum uint64) {
		for _, q := range f.listQueues(first) {
			sum += q.Record.Generation
		}
		return sum
	}
	for _, n := range f.leavers {
		copies += n.Raft.Copies()
	}
	before := placings()
	first.loop.Post(func() {
		first.Feed.Do(meta.SetMaintenance{Selection: selectionOf(f.newcomers)}, func(_ meta.Result, err error) { f.must(err) })
	})
	f.RunFor(25 * ms)
	if f.replace(); placings()-before > uint64(copies*11/8) {
		t.Errorf("for %d copies, queues were placed anew %d times", copies, placings()-before)
	}
}

package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/raft/member"
)

// These scenes are the ways in which a copy that is filling could cost a body its majority.
// The audit in bodies.go is their judge, and test/planted shows that it notices.

func (s scene) limitMoves(bytesPerSecond int64) {
	s.order(meta.SetMoves{BytesPerSecond: &bytesPerSecond})
	s.pass(time.Second)
}

// stockUp has a backlog confirmed through a node.
func (s scene) stockUp(through *node, bytes int) {
	p := s.flood(through, bytes, "", s.queue)
	s.await("the backlog is confirmed", time.Minute, func() bool { return p.unanswered == 0 })
}

func (s scene) fills(n *node) bool {
	g := n.Raft.Replica(s.group)
	return g != nil && g.Filling()
}

func TestTwoCopiesOfABacklogMoveAtOnce(t *testing.T) {
	stage(t, 3, 6, 6, func(s scene) {
		leader, followers := s.copies()
		s.stockUp(leader, 1<<20)
		s.pass(5 * time.Second)
		s.limitMoves(32 << 10)
		s.drain(followers...)
		s.awaitDrained(followers[0], 3*time.Minute)
		s.awaitDrained(followers[1], 3*time.Minute)
		s.consume(s.queue, leader)
	})
}

// One follower misses some messages, and the other has them only in its log. If the first helped
// to commit their spill while it was filling, the second would drop them for the leader's snapshot.
func TestBothFollowersFallBehindInTurn(t *testing.T) {
	stage(t, 3, 3, 3, func(s scene) {
		leader, followers := s.copies()
		s.limitMoves(64)
		// The first absence uses up what the limit allows, so nothing is fetched after the second.
		for range 2 {
			mend := s.isolate(followers[0])
			s.pass(3 * time.Second)
			s.stockUp(leader, 1<<20)
			s.pass(5 * time.Second)
			s.stockUp(leader, 96<<10) // too little to be spilled
			mend()
			s.pass(3 * time.Second)
			s.expect(s.fills(followers[0]), "%s is not filling", followers[0].name)
		}
		mend := s.isolate(followers[1])
		s.pass(3 * time.Second)
		s.flood(leader, 1<<20, "", s.queue)
		s.pass(10 * time.Second)
		mend()
		s.pass(10 * time.Second)
		s.limitMoves(0)
		s.await("both are whole", time.Minute, func() bool { return !slices.ContainsFunc(followers, s.fills) })
		s.consume(s.queue, leader)
	})
}

func TestLiftingTheLimitOnMovesTakesEffectAtOnce(t *testing.T) {
	stage(t, 1, 4, 4, func(s scene) {
		leader, followers := s.copies()
		s.stockUp(leader, 1<<20)
		s.pass(5 * time.Second)
		s.limitMoves(64) // One request now takes minutes to pay for.
		s.drain(followers[0])
		s.pass(5 * time.Second)
		s.limitMoves(0)
		s.awaitDrained(followers[0], 10*time.Second)
		s.consume(s.queue, leader)
	})
}

// The leader keeps a bounded log for its followers. The bound is on how far one is behind,
// and not on how much has passed while it was always a little behind.
func TestAFollowerThatIsSteadilyBehindNeedsNoSnapshot(t *testing.T) {
	stage(t, 1, 3, 3, func(s scene) {
		leader, followers := s.copies()
		followers[0].slowness = 200 * time.Millisecond
		s.consume(s.queue, leader)
		offers := leader.Raft.Stats().Offers
		p := s.flood(leader, 0, "", s.queue)
		p.bodyBytesMax = 512 << 10
		for range 1200 { // 300 MiB
			p.publish()
			s.pass(20 * time.Millisecond)
		}
		offers = leader.Raft.Stats().Offers - offers
		s.expect(offers == 0, "the leader has offered %d snapshots", offers)
		followers[0].slowness = 0
	})
}

// A new era ends every spell of filling, since the whole copies may be gone. Here they are not.
func TestANewEraPromotesNoCopyThatLacksBodies(t *testing.T) {
	stage(t, 3, 6, 6, func(s scene) {
		leader, followers := s.copies()
		s.stockUp(leader, 1<<20)
		s.pass(5 * time.Second)
		s.limitMoves(64)
		s.drain(leader, followers[0])
		s.pass(5 * time.Second)
		s.scrapOf(followers[1])
		s.blackout(nil)
		s.lookAfter()
		s.await("a new era", time.Minute, func() bool { return member.Era(s.config().Version) > 0 })
		s.pass(20 * time.Second)
		s.limitMoves(0)
		s.awaitDrained(leader, time.Minute)
		s.consume(s.queue, leader)
	})
}

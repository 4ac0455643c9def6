package sim

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
)

// A newcomer meets a voter, whose disk then goes back and catches up. The voter misses the newcomer's joining, and so only lags.
func TestAVoterThatHasMissedAJoinKeepsItsFiles(t *testing.T) {
	for name, meetAgain := range map[string]bool{"they meet again before it joins": true, "they meet again after it joins": false} {
		t.Run(name, func(t *testing.T) {
			stage(t, 4, 3, 3, func(s scene) {
				voter, others := s.nodes[0], s.nodes[1:3:3]
				disk, backup := voter.identity, s.snapshotOf(voter)
				s.confirm(s.queue, voter, 5, time.Second)
				s.kill(others[0])
				s.kill(others[1])
				s.pass(5 * time.Second)
				newcomer := s.addNode()
				s.pass(5 * time.Second)
				s.cutPower(voter)
				s.restore(backup)
				if meetAgain {
					s.start(voter)
					s.pass(5 * time.Second)
				}
				mendVoter, mendOthers := s.sever([]*node{newcomer}, []*node{voter}), s.sever([]*node{newcomer}, others)
				s.startAll(nil)
				s.await("the voter is whole", time.Minute, func() bool { return !disk.failed })
				s.pass(2 * time.Second)
				s.expect(!newcomer.Joined() && voter.Raft.Replica(ident.MetaGroup).IsUpToDate(), "the scene has missed its case")

				mend := s.sever([]*node{voter}, others)
				s.pass(5 * time.Second)
				mendOthers()
				s.await("the newcomer joins", time.Minute, newcomer.Joined)
				mendVoter()
				s.pass(10 * time.Second)
				s.expect(voter.identity == disk, "the voter has set its files aside")
				mend()
				s.newConsumer(s.queue).start()
			})
		})
	}
}

// The answer to the claim of one run is the first thing that the next run hears.
func TestANodeThatRestartsWhileItJoinsIsRecordedWithItsPresentRun(t *testing.T) {
	stage(t, 8, 3, 3, func(s scene) {
		s.shape.netDelay = 50 * time.Millisecond
		for _, voter := range s.nodes { // So that nothing else is on the way by then.
			voter.stalledUntil = s.Now() + 500*time.Millisecond
		}
		n := s.addNode()
		for _, known := s.record(n); !known; _, known = s.record(n) {
			s.expect(s.Now()-n.startedAt < time.Minute, "the node does not join")
			s.pass(time.Millisecond)
		}
		s.kill(n)
		s.start(n)
		s.pass(10 * time.Second)
		m, _ := s.record(n)
		s.expect(m.Boot == n.Mesh.Boot(), "the metadata has an earlier run of the node")
	})
}

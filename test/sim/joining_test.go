package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/net/peer/memnet"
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

// withholder keeps the frames that reach a node.
type withholder struct {
	memnet.Receiver
	frames [][]byte
}

func (w *withholder) Receive(frame []byte) { w.frames = append(w.frames, slices.Clone(frame)) }

// The same, but the last frames of the voter's lost run reach the newcomer only once it is a member.
func TestALateFrameOfALostRunCostsAVoterNoFiles(t *testing.T) {
	for _, lateBy := range []time.Duration{0, time.Second} {
		t.Run(fmt.Sprint(lateBy, " after it joins"), func(t *testing.T) {
			stage(t, 4, 3, 3, func(s scene) {
				voter, others := s.nodes[0], s.nodes[1:3:3]
				disk, backup := voter.identity, s.snapshotOf(voter)
				s.confirm(s.queue, voter, 5, time.Second)
				s.kill(others[0])
				s.kill(others[1])
				s.pass(5 * time.Second)
				newcomer := s.addNode()
				s.pass(5 * time.Second)
				late := &withholder{Receiver: newcomer.Mesh}
				newcomer.port.Receiver = late
				s.await("a frame of the voter's", time.Minute, func() bool { return len(late.frames) > 0 })
				s.cutPower(voter)
				newcomer.port.Receiver = newcomer.Mesh
				s.restore(backup)
				s.net.NoRelays = true
				mendVoter, mendOthers := s.sever([]*node{newcomer}, []*node{voter}), s.sever([]*node{newcomer}, others)
				s.startAll(nil)
				s.await("the voter is whole", time.Minute, func() bool { return !disk.failed })
				s.pass(2 * time.Second)
				s.expect(!newcomer.Joined() && voter.Raft.Replica(ident.MetaGroup).IsUpToDate(), "the scene has missed its case")

				mend := s.sever([]*node{voter}, others)
				s.pass(5 * time.Second)
				mendOthers()
				s.expect(s.RunUntil(time.Minute, func() bool { return newcomer.Mesh.Cluster() != 0 }), "the newcomer does not join")
				s.pass(lateBy)
				for _, frame := range late.frames {
					newcomer.loop.Post(func() { newcomer.Mesh.Receive(frame) })
				}
				mendVoter()
				s.pass(10 * time.Second)
				s.expect(voter.identity == disk, "the voter has set its files aside")
				s.net.NoRelays = false
				mend()
				s.newConsumer(s.queue).start()
			})
		})
	}
}

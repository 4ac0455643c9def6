package multiraft

import (
	"slices"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/net/peer"
	"github.com/drover-mq/drover/internal/raft/member"
)

// transferScene has a state of about 40 parts on its way to a learner.
type transferScene struct {
	*testCluster
	from, to *testNode
	learner  ident.Replica
}

func duringTransfer(t *testing.T, test func(transferScene)) {
	for seed := range uint64(5) {
		c := newCluster(t, seed, 4)
		for range 10 {
			c.commit(1000, 0)
		}
		s := transferScene{c, c.leader(), c.nodes[3], c.leader().group().Config().NextReplica}
		c.propose(member.Change{Op: member.AddLearner, Node: s.to.id()})
		c.await("some parts", time.Second, func() bool { return s.inflow() != nil && s.inflow().stored() > 0 })
		test(s)
	}
}

func (s transferScene) inflow() *inflow { return s.to.transfers.in[testGroup] }

// finish checks that the learner gets the state, and that nothing is left of any transfer.
func (s transferScene) finish() {
	s.Helper()
	s.await("the copy", 40*time.Second, func() bool { return s.to.group() != nil && s.leader().group().Health(s.learner).CaughtUp })
	s.agree(s.to)
	s.checkTidy()
}

func (s transferScene) checkTidy() {
	s.Helper()
	s.RunFor(transferPatience + partPatience.Most)
	for _, n := range s.nodes {
		surplus := n.log.Stats().LiveBytes
		if r := n.group(); r != nil {
			surplus -= r.stream.Bytes()
		}
		if left := len(n.transfers.in) + len(n.transfers.out) + len(n.decoding); !n.down && (left > 0 || surplus > 400) {
			s.Fatalf("%s keeps %d ends of transfers, and %d bytes beside its copy", n.addr, left, surplus)
		}
	}
}

func TestATransferHoldsOnlyAWindowOfParts(t *testing.T) {
	duringTransfer(t, func(s transferScene) {
		s.to.stalled = new([]func())
		s.RunFor(time.Second)
		out, in := s.from.transfers.out[testGroup][s.to.id()], s.inflow()
		if out.hasLast || len(out.kept) > partsWindow || in.taken+uint64(len(in.arrived)) > in.synced+partsWindow {
			s.Fatalf("the sender keeps %d parts, and the receiver has taken %d and synced %d", len(out.kept), in.taken, in.synced)
		}
		writes := *s.to.stalled
		s.to.stalled = nil
		for _, write := range writes {
			write()
		}
		s.finish()
	})
}

func TestATransferDoesNotWaitForBusyLoopsAtEachPart(t *testing.T) {
	const turn = 30 * time.Millisecond
	duringTransfer(t, func(s transferScene) {
		s.from.loop.WorkDelay = func() time.Duration { return turn }
		s.to.loop.WorkDelay = s.from.loop.WorkDelay
		began, in := s.Now(), s.inflow()
		stored := in.stored()
		s.await("the copy", 10*time.Second, func() bool { return s.to.group() != nil })
		if turns, parts := uint64((s.Now()-began)/turn), in.count-stored; turns > parts/2 {
			s.Fatalf("%d parts took %d turns", parts, turns)
		}
	})
}

func TestATransferThatBreaksGoesOnWhereItWas(t *testing.T) {
	for name, interrupt := range map[string]func(transferScene){
		"a cut": func(s transferScene) {
			s.cut[s.to.addr] = true
			s.RunFor(10 * time.Second)
			clear(s.cut)
		},
		"a loss that no link reports": func(s transferScene) {
			s.to.mesh.Handle(peer.Raft, func(ident.Node, []byte) {})
			s.RunFor(100 * time.Millisecond)
			s.to.mesh.Handle(peer.Raft, s.to.receive)
		},
	} {
		t.Run(name, func(t *testing.T) {
			duringTransfer(t, func(s transferScene) {
				begun := s.inflow().parts
				if interrupt(s); s.to.group() != nil {
					s.Fatal("the transfer was not interrupted")
				}
				s.await("the copy", 20*time.Second, func() bool { return s.to.group() != nil })
				if s.to.group().stream.Parts() != begun {
					s.Fatal("the transfer has started over")
				}
				s.finish()
			})
		})
	}
}

func TestATransferStartsOverIfEitherEndCrashes(t *testing.T) {
	for name, victim := range map[string]func(transferScene) *testNode{
		"the sender":   func(s transferScene) *testNode { return s.from },
		"the receiver": func(s transferScene) *testNode { return s.to },
	} {
		t.Run(name, func(t *testing.T) {
			duringTransfer(t, func(s transferScene) {
				s.crash(victim(s))
				s.start(victim(s))
				s.finish()
			})
		})
	}
}

func TestATransferEndsWithItsLearner(t *testing.T) {
	duringTransfer(t, func(s transferScene) {
		s.cut[s.to.addr] = true
		s.change(member.Change{Op: member.Remove, Replica: s.learner})
		clear(s.cut)
		if s.checkTidy(); s.to.group() != nil {
			s.Fatal("a removed learner has got a copy")
		}
	})
}

func TestACrashAmidTheWritingOfPartsLeavesTheOldCheckpointOrTheNew(t *testing.T) {
	for seed := range uint64(10) {
		c := newCluster(t, seed, 3)
		n := c.nodes[1]
		for range 10 {
			c.commit(1000, 0)
		}
		c.RunFor(time.Second)
		want := slices.Clone(n.group().machine.(*keeper).live)
		n.group().ShedLog()
		c.await("some parts", time.Second, func() bool {
			f := n.group().checkpoints.saving
			return f != nil && f.checkpoint.Parts != nil && f.checkpoint.Parts.Len() > 3*int(seed)
		})
		c.crash(n)
		c.start(n)
		if c.agree(n); !slices.Equal(n.group().machine.(*keeper).live, want) {
			t.Fatalf("seed %d: the state has changed", seed)
		}
	}
}

func TestNoPartIsStoredOrSentBeforeItsVersion(t *testing.T) {
	c := newCluster(t, 1, 4)
	for _, n := range c.nodes {
		n.opts.AllowsParts = func() bool { return false }
	}
	c.commit(2000, 0)
	c.leader().group().ShedLog()
	c.addLearner(c.nodes[3])
	for _, n := range c.nodes {
		if s := n.group().stream; s.Parts() != nil {
			t.Errorf("%s has a checkpoint in parts", n.addr)
		}
	}
}

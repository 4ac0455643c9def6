package multiraft

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/trust"
	"github.com/drover-mq/drover/internal/base/wire"
	"github.com/drover-mq/drover/internal/net/peer"
	"github.com/drover-mq/drover/internal/raft/member"
	"github.com/drover-mq/drover/internal/raft/multiraft/seat"
)

// newShelvedHerd returns a herd whose groups are all on one shelf.
func newShelvedHerd(t testing.TB, seed uint64, nodes, groups int) *herd {
	h := newHerd(t, seed, nodes, groups)
	h.shelve(h.nodes[0])
	h.run(time.Second)
	h.requireSeats(3 * groups)
	return h
}

func (h *herd) requireSeats(want int) {
	h.Helper()
	if h.seated() != want {
		h.Fatalf("%d copies are seats, and not %d", h.seated(), want)
	}
}

func TestAShelfStandsForExactlyWhatSingleStepsDo(t *testing.T) {
	const groups = 32
	eitherLeaver(t, func(t *testing.T, leaver ident.Replica) {
		play := func(together bool) (state []string, messages uint64) {
			h := newHerd(t, 1, 4, groups, func(c *testCluster) { c.segmentBytes = 1 << 20 })
			h.RunFor(10*time.Second + 100*time.Millisecond) // All have had their checkpoints, and no audit is near.
			before := h.messages()
			if together {
				h.shelve(h.nodes[0])
			}
			h.finish(leaver, func() {})
			h.RunFor(100 * time.Millisecond)
			messages = h.messages() - before
			if h.RunFor(time.Second); together {
				h.requireSeats(3 * groups)
			}
			defer h.agreeAll()
			return h.describe(), messages
		}
		singly, _ := play(false)
		together, messages := play(true)
		for i := range max(len(together), 3*groups) {
			if together[i] != singly[i] {
				t.Fatalf("a shelf differs from single steps:\n%s%s", together[i], singly[i])
			}
		}
		if messages > 3*groups {
			t.Errorf("%d moves took %d messages", groups, messages)
		}
	})
}

// Each mishap strikes each node at each point at which some shelf has changed, from its forming to the end of its move.
func TestAShelfIsSafeToInterruptAnywhere(t *testing.T) {
	skipIfShort(t)
	mishaps := map[string]func(h *herd, n *testNode, id ident.Group){
		"a copy wakes":                  func(_ *herd, n *testNode, id ident.Group) { n.Wake(id) },
		"a copy and the library wake":   func(_ *herd, n *testNode, id ident.Group) { n.Wake(id).Wake() },
		"a power cut":                   func(h *herd, n *testNode, _ ident.Group) { h.cutPower(n); h.start(n) },
		"a copy wakes and power is cut": func(h *herd, n *testNode, id ident.Group) { n.Wake(id); h.cutPower(n); h.start(n) },
		"a copy stands": func(_ *herd, n *testNode, id ident.Group) {
			g := n.Wake(id)
			g.process()
			g.step(raftpb.Message{Type: raftpb.MsgTimeoutNow})
		},
		"a message": func(h *herd, n *testNode, id ident.Group) {
			g := n.Wake(id)
			had := len(g.machine.(*keeper).live)
			if g.Propose([]byte("in mid-step")) == nil {
				h.await("its commit", 50*time.Millisecond, func() bool { return h.check() || len(g.machine.(*keeper).live) > had })
			}
		},
	}
	for name, mishap := range mishaps {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			eitherLeaver(t, func(t *testing.T, leaver ident.Replica) {
				for victim := range 4 {
					for at := 1; interrupt(t, leaver, victim, at, mishap); at++ {
					}
				}
			})
		})
	}
}

// interrupt reports whether the move had as many points.
func interrupt(t *testing.T, leaver ident.Replica, victim, at int, mishap func(*herd, *testNode, ident.Group)) bool {
	h, points, last := newHerd(t, uint64(at), 4, 2), 0, ""
	defer func() {
		if t.Failed() {
			t.Logf("node %d was struck at point %d", victim, at)
		}
	}()
	h.shelve(h.nodes[0])
	h.finish(leaver, func() {
		now := ""
		for _, n := range h.nodes {
			for s := range n.shelves.All() {
				now += fmt.Sprint(n.addr, s.replica.hard, s.replica.LastIndex(), len(s.replica.writer.unsynced))
			}
		}
		if now == last || points == at {
			return
		}
		last, points = now, points+1
		if n := h.nodes[victim]; points == at && n.Has(h.groups[1]) {
			mishap(h, n, h.groups[1])
		}
	})
	h.run(time.Second)
	h.agreeAll()
	return points == at
}

func TestOnlyACopyThatIsWhereItsSeatBeginsBoards(t *testing.T) {
	for name, spoil := range map[string]func(*seat.Seat, *offered){
		"nothing":     func(*seat.Seat, *offered) {},
		"the term":    func(s *seat.Seat, _ *offered) { s.Term++ },
		"the index":   func(s *seat.Seat, _ *offered) { s.Index++ },
		"the history": func(s *seat.Seat, _ *offered) { s.Hash++ },
		"the replica": func(_ *seat.Seat, o *offered) { o.to++ },
	} {
		for _, isSeated := range []bool{false, true} {
			h := newHerd(t, 1, 3, 1)
			n, g := h.nodes[1], h.nodes[1].group()
			s, o := seat.Seat{Group: g.id, Index: g.applied, Term: g.appliedTerm, Hash: g.lineage.hash}, offered{envelope: envelope{to: g.replica}}
			if isSeated {
				h.shelve(h.nodes[0])
				h.run(time.Second)
				g, _ = n.runner(testGroup)
			}
			if spoil(&s, &o); n.shelves.matches(&o, &s) != (name == "nothing") {
				t.Errorf("a seat in which %s differs was misjudged", name)
			}
			g.node.RaiseTerm(g.Term() + 1)
			if g.process(); n.shelves.matches(&o, &s) {
				t.Error("a seat from an earlier term was misjudged")
			}
		}
	}
}

// The seat that the offer lacks may have woken at the leader before the entry was committed, and have lost it since.
func TestAnOfferToMergeCommitsOnlyForTheSeatsThatItNames(t *testing.T) {
	h := newShelvedHerd(t, 1, 3, 2)
	b, named, other := h.nodes[1], h.groups[0], h.groups[1]
	h.cut[b.addr] = true
	old, i := b.shelves.Seat(named)
	r := old.replica
	entry := raftpb.Entry{Index: r.applied + 1, Term: r.hard.Term}
	r.step(raftpb.Message{Type: raftpb.MsgApp, From: 1, To: 2, Term: entry.Term, Index: r.applied, LogTerm: r.appliedTerm, Commit: r.applied, Entries: []raftpb.Entry{entry}})
	r.process()
	if h.RunFor(20 * time.Millisecond); r.LastIndex() != entry.Index || r.hard.Commit == entry.Index {
		t.Fatal("the scene is not set: the shelf has no uncommitted entry")
	}
	st, _ := shelfState{table: old.table, history: append(slices.Clone(old.history), entry)}.current(i)
	table, err := seat.Decode(seat.Encode(seat.Tag{}, []seat.Seat{st}))
	h.must(err)
	o := &offered{envelope: envelope{to: r.replica}, seats: table.All(), decoded: decoded{state: shelfState{table: table}}}
	if !b.shelves.matches(o, &st) {
		t.Error("the named seat may not board")
	}
	if g := b.Wake(other); g.hard.Commit == g.LastIndex() {
		t.Error("the other seat has committed the entry")
	}
}

func TestACopyInDoubtTakesNoSeat(t *testing.T) {
	h := newHerd(t, 1, 4, 3)
	b := h.nodes[1]
	h.cutPower(b)
	h.cut[h.nodes[2].addr] = true // So it cannot finish asking.
	h.start(b)
	h.await("its questions", time.Second, b.group().rejoin.Inquiring)
	g := b.group()
	if g.process(); b.shelves.matches(&offered{envelope: envelope{to: 2}}, &seat.Seat{Group: g.id, Index: g.applied, Term: g.appliedTerm, Hash: g.lineage.hash}) {
		t.Fatal("a copy in doubt may take a seat")
	}
	clear(h.cut)
	h.finish(3, func() {})
	h.agreeAll()
}

func TestASeatWakesWithItsShelfsDoubt(t *testing.T) {
	h := newShelvedHerd(t, 1, 3, 3)
	b := h.nodes[1]
	h.cutPower(b)
	h.cut[b.addr] = true
	h.start(b)
	h.run(time.Second)
	if g := b.Wake(testGroup); g.takesPart() || b.evidence.disk.Of(testGroup).Level == trust.Sound {
		t.Fatal("a copy woke without its shelf's doubt")
	}
	clear(h.cut)
	h.run(10 * time.Second)
	h.requireSeats(6) // The others have rejoined together.
	h.agreeAll()
}

// A crash brings a doubt back if its end had not been written when the copy boarded.
func TestASeatThatWakesWithADoubtOfItsOwnSettles(t *testing.T) {
	for i := range 3 {
		h := newShelvedHerd(t, 1, 3, 2)
		n := h.nodes[i]
		n.evidence.disk.Add(testGroup, trust.Doubt{Level: trust.Doubted})
		n.Wake(testGroup)
		if h.run(5 * time.Second); !n.evidence.Settled() {
			t.Errorf("%s keeps the doubt", n.addr)
		}
		h.agreeAll()
	}
}

func TestALeaderThatWakesCommitsWithoutAnElection(t *testing.T) {
	h := newShelvedHerd(t, 1, 3, 3)
	h.kill(h.nodes[2])
	term := h.nodes[0].shelves.Get(h.leaderOf(testGroup).id).SeatTerm(0)
	g := h.nodes[0].Wake(testGroup)
	h.must(g.Propose([]byte("first")))
	h.await("its commit", 10*time.Millisecond, func() bool { return h.check() || len(g.machine.(*keeper).live) == 1 })
	if h.requireSeats(4); g.Term() != term {
		t.Errorf("the term went from %d to %d", term, g.Term())
	}
}

func TestShelvesMergeWithoutWakingAndLeaveNothingBehind(t *testing.T) {
	h := newShelvedHerd(t, 1, 3, 8)
	for round := range 40 {
		h.must(h.nodes[0].Wake(h.groups[round%8]).Propose([]byte("more")))
		h.run(100 * time.Millisecond)
		h.shelve(h.nodes[0])
		h.run(100 * time.Millisecond)
	}
	for _, n := range h.nodes {
		if wakes := n.Stats().Wakes; wakes != 40 || n.shelves.Len() != 1 || n.log.Tombstones() > 0 {
			t.Errorf("%s has woken %d copies, and has %d shelves and %d tombstones", n.addr, wakes, n.shelves.Len(), n.log.Tombstones())
		}
		h.cutPower(n)
	}
	for _, n := range h.nodes {
		if h.start(n); n.shelves.Len() != 1 || len(n.Replicas()) != 1 {
			t.Errorf("%s has started with %d shelves, and %d replicas in all", n.addr, n.shelves.Len(), len(n.Replicas()))
		}
	}
	h.run(5 * time.Second)
	h.requireSeats(24)
	h.agreeAll()
}

func TestAShelfFormsAndMovesBesideADeadLeaver(t *testing.T) {
	h := newHerd(t, 1, 4, 8)
	leaver := h.nodes[2]
	h.kill(leaver)
	h.run(5 * time.Second)
	h.shelve(h.nodes[0])
	h.finish(3, func() {})
	h.start(leaver)
	h.await("the leaver is empty", 10*time.Second, func() bool { return h.check() || leaver.Copies() == 0 })
	h.requireSeats(24) // What it asked woke nothing.
	h.agreeAll()
}

func TestTheProofOfRemovalErasesOnlyTheSeatsThatItNames(t *testing.T) {
	h := newShelvedHerd(t, 1, 4, 2)
	leaver, stays := h.nodes[2], h.groups[1]
	h.nodes[0].Wake(stays)
	h.groups = h.groups[:1]
	h.finish(3, func() {})
	h.run(time.Second)
	if leaver.Has(testGroup) || !leaver.HasErased(testGroup) || !leaver.Has(stays) {
		t.Errorf("the leaver has %d copies, and %d tombstones", leaver.Copies(), leaver.log.Tombstones())
	}
}

func TestManySeatsWakeOverSeveralTurns(t *testing.T) {
	const groups = 4 * wakeBurst
	h := newHerd(t, 1, 3, 0)
	for i := range ident.Group(groups) {
		for _, n := range h.nodes {
			h.must(n.Bootstrap(testGroup+i, Label{Name: "q"}, member.Initial(h.holders), nil))
		}
	}
	h.RunFor(3 * time.Second)
	s := h.shelve(h.nodes[0])
	h.RunFor(time.Second)
	s.wake(s.aboard.First(groups - 1))
	s.Poke()
	follower, before := h.nodes[1], groups
	h.await("the follower's seats wake", time.Second, func() bool {
		now := follower.shelves.Seats()
		if before-now > wakeBurst {
			t.Fatalf("%d seats woke at once", before-now)
		}
		before = now
		return now == 1
	})
}

// This is turmoil for shelves. They form and merge at any time and make any valid change, and their messages are also repeated and held back.
func TestAnyStepsOfShelvesAreSafe(t *testing.T) {
	skipIfShort(t)
	for seed := range *turmoilSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			h := newHerd(t, seed, 5, 3)
			u := newTurmoil(h.testCluster)
			u.regroups, u.calm = seed%2 == 0, true
			h.onStart = h.muddle
			for _, n := range h.nodes {
				h.muddle(n)
			}
			for range 300 {
				h.act(u)
				h.run(time.Duration(u.Rand().IntN(1<<(8+u.Rand().IntN(13)))) * time.Microsecond)
			}
			u.heal()
			h.RunFor(time.Minute)
			h.agreeAll()
		})
	}
}

func (h *herd) muddle(n *testNode) {
	host, l := n.Host, n.loop
	n.mesh.Handle(peer.Raft, func(from ident.Node, msg []byte) {
		if e, _ := readEnvelope(wire.NewReader(msg), from); e.group.IsShelf() && h.Rand().IntN(8) == 0 {
			again := slices.Clone(msg)
			l.After(time.Duration(h.Rand().IntN(1<<h.Rand().IntN(21)))*time.Microsecond, func() { host.receive(from, again) })
			if h.Rand().IntN(4) == 0 {
				return
			}
		}
		host.receive(from, msg)
	})
}

func (h *herd) act(u *turmoil) {
	n, o, id := u.anyNode(), u.anyNode(), h.groups[u.Rand().IntN(len(h.groups))]
	switch draw := u.Rand().IntN(100); {
	case n.down:
		u.restart(n)
	case draw < 1:
		h.cutPower(n)
	case draw < 8:
		u.heal()
	case draw < 10:
		u.severed[[2]string{n.addr, o.addr}] = n != o
	case draw < 70:
		if draw%2 == 0 {
			h.shelve(n)
		}
		for s := range n.shelves.All() {
			h.stepAtRandom(u, s.replica, draw%3 == 0)
		}
	case !n.Has(id):
	case draw < 85:
		n.Wake(id)
	case draw < 95:
		_ = n.Wake(id).Propose(fmt.Appendf(nil, "%d", draw))
	default:
		if g, _ := n.runner(id); g.takesPart() {
			g.step(raftpb.Message{Type: raftpb.MsgTimeoutNow})
		}
	}
}

func (h *herd) stepAtRandom(u *turmoil, g *Replica, spares bool) {
	members := g.Config().Members
	switch {
	case !g.Leading():
	case u.Rand().IntN(4) == 0:
		g.HandOver(members[u.Rand().IntN(len(members))].Replica)
	default:
		if spares {
			g.Spare(members[0].Replica)
		}
		if ch := u.anyChange(g, g.Config(), u.anyNode().id()); ch.Op != 0 {
			_ = g.Change(ch) // Another may be under way.
		}
	}
}

// The bytes are those that the previous release sends and reads.
func TestAConvoyOfThePreviousReleaseIsRefusedAtOnce(t *testing.T) {
	h := newHerd(t, 1, 3, 1)
	var answers [][]byte
	h.nodes[0].mesh.Handle(peer.Raft, func(_ ident.Node, msg []byte) { answers = append(answers, slices.Clone(msg)) })
	for op := range byte(7) {
		h.nodes[1].receive(h.nodes[0].id(), []byte{16, 7, 1, 2, 0, op + 1, 9, 9, 9, 9, 9, 9, 9, 9, 3, 1, 0, 0, 0, 0})
	}
	h.RunFor(10 * time.Millisecond)
	want := []byte{16, 7, 2, 1, 0, 7, 9, 9, 9, 9, 9, 9, 9, 9, 3, 0, 0, 0, 0, 0}
	if len(answers) != 5 || !slices.Equal(answers[0], want) {
		t.Errorf("the answers were %v", answers)
	}
}

package multiraft

import (
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/wire"
	"github.com/drover-mq/drover/internal/net/peer"
	"github.com/drover-mq/drover/internal/raft/member"
	"github.com/drover-mq/drover/internal/raft/wal"
)

// herd is some groups that begin on the same three nodes, with logs of different lengths. It checks Raft's promises for each.
type herd struct {
	*testCluster
	groups  []ident.Group
	leaders map[[2]uint64]ident.Replica // by group and term
	votes   map[[3]uint64]uint64        // by group, term and voter
	applied map[[2]uint64]uint64        // a checksum of the entry, by group and index
	configs map[[2]uint64]member.Config // by group and version
	// terms are the highest that each replica has been seen to have in its present run.
	terms map[*Replica]uint64
}

func newHerd(t testing.TB, seed uint64, nodes, groups int, options ...func(*testCluster)) *herd {
	h := &herd{
		testCluster: newNodes(t, seed, nodes, options...), leaders: map[[2]uint64]ident.Replica{}, votes: map[[3]uint64]uint64{},
		applied: map[[2]uint64]uint64{}, configs: map[[2]uint64]member.Config{}, terms: map[*Replica]uint64{},
	}
	h.holders = []ident.Node{h.nodes[0].id(), h.nodes[1].id(), h.nodes[2].id()}
	for i := range groups {
		h.groups = append(h.groups, testGroup+ident.Group(i))
		for _, n := range h.nodes[:3] {
			h.must(n.Bootstrap(h.groups[i], Label{VHost: "/", Name: fmt.Sprint("q", i)}, member.Initial(h.holders), nil))
		}
	}
	h.RunFor(time.Second)
	for i, id := range h.groups {
		for range i % 4 {
			h.must(h.nodes[0].Replica(id).Propose(fmt.Appendf(nil, "body of %d", id)))
		}
	}
	h.run(3 * time.Second)
	return h
}

func (h *herd) run(d time.Duration) { h.RunUntil(d, h.check) }

func (h *herd) leaderOf(id ident.Group) (leader *Replica) {
	for _, n := range h.nodes {
		if g := n.Replica(id); !n.down && g != nil && g.Leading() && (leader == nil || g.Term() > leader.Term()) {
			leader = g
		}
	}
	return leader
}

// check runs after every event, and never asks for a stop.
func (h *herd) check() bool {
	for _, n := range h.nodes {
		for _, g := range n.Replicas() {
			if !n.down {
				h.checkCopy(g)
			}
		}
	}
	return false
}

func (h *herd) checkCopy(g *Replica) {
	id, stored := uint64(g.id), g.stream.HardState()
	if g.stopped() || g.Term() < max(h.terms[g], stored.Term) {
		h.Fatalf("replica %d of group %d has stopped, or its term has gone back", g.replica, id)
	}
	h.terms[g] = g.Term()
	if key := [3]uint64{id, stored.Term, uint64(g.replica)}; stored.Vote != 0 && stored.Vote != uint64(g.replica) {
		agreeOn(h, "the vote", h.votes, key, stored.Vote)
	}
	h.configs[[2]uint64{id, g.Config().Version}] = g.Config()
	if leads := g.lead != nil || g.convoy != nil && g.convoy.leader == g.replica; leads && agreeOn(h, "the leader", h.leaders, [2]uint64{id, g.Term()}, g.replica) {
		h.auditMajority(g, "the term", func(s *wal.Stream) bool { return s.HardState().Term >= g.Term() })
	}
	index := g.Applied()
	term, _ := g.stream.Term(index)
	if data, cached := g.stream.Cached(index); cached && index >= g.stream.FirstIndex() {
		if agreeOn(h, "the entry", h.applied, [2]uint64{id, index}, term<<32|uint64(crc32.ChecksumIEEE(data))) {
			h.auditMajority(g, "the entry", func(s *wal.Stream) bool { return s.KnownTerm(index) == term || s.FirstIndex() > index })
		}
	}
}

// agreeOn fails if another value was seen for a key, and reports whether this is the first.
func agreeOn[K, V comparable](h *herd, what string, seen map[K]V, key K, value V) bool {
	other, known := seen[key]
	if seen[key] = value; known && other != value {
		h.Fatalf("%s for %v is both %v and %v", what, key, other, value)
	}
	return !known
}

// auditMajority fails unless something would survive a power cut on a majority, by one of the last few configurations.
func (h *herd) auditMajority(g *Replica, what string, has func(*wal.Stream) bool) {
	survives := map[ident.Node]bool{}
	for _, n := range h.nodes {
		image := n.disk.Clone()
		image.Crash(rand.New(rand.NewPCG(g.Applied(), uint64(h.Now()))))
		log, err := wal.OpenReadOnly(image)
		h.must(err)
		survives[n.id()] = slices.ContainsFunc(log.Streams(), func(s *wal.Stream) bool { return s.Group() == g.id && has(s) })
	}
	for back := range uint64(2) {
		if h.configs[[2]uint64{uint64(g.id), g.Config().Version - back}].Majority(func(m member.Member) bool { return survives[m.Node] }) {
			return
		}
	}
	h.Fatalf("%s of replica %d of group %d is not on a majority of the disks", what, g.replica, g.id)
}

// cutPower also forgets the node's votes, since it may lose one that it has not sent.
func (h *herd) cutPower(n *testNode) {
	h.crash(n)
	clear(h.votes)
}

// move replaces the copy on one node by one on the fourth. It returns the next change, or the heir, or neither at the end.
func (h *herd) move(g *Replica, leaver ident.Replica) (ch member.Change, heir ident.Replica) {
	c := g.Config()
	ch = member.Change{Version: c.Version, Generation: 1}
	switch {
	case c.Version == 1:
		ch.Op, ch.Node, ch.AddedIn = member.AddLearner, h.nodes[3].id(), h.registered[h.nodes[3].id()].Boot
	case c.Version == 2:
		ch.Op, ch.Replica, ch.Successor = member.Demote, leaver, 4
	case c.Version == 3 && g.replica == leaver:
		return member.Change{}, 4
	case c.Version == 3:
		ch.Op, ch.Replica = member.Promote, 4
	case c.Version == 4:
		ch.Op, ch.Replica = member.Remove, leaver
	}
	return ch, 0
}

// convoy forms one of all that a node may lead in it, and takes the steps that next chooses.
func (h *herd) convoy(n *testNode, next func(pilot *Replica) (member.Change, ident.Replica)) {
	var c *Convoy
	probed := false
	steer := func() {
		switch ch, heir := next(c.Pilot()); {
		case ch.Op != 0 && c.Change(ch), heir != 0 && c.HandOver(heir):
		case heir != 0 && !probed:
			probed = true
			c.Probe()
		default:
			c.End()
		}
	}
	for _, g := range n.Replicas() {
		if g.MayLeadConvoy() && c == nil {
			c = g.NewConvoy(steer)
		} else if g.MayLeadConvoy() {
			c.Join(g)
		}
	}
	if c != nil {
		steer()
	}
}

// advance starts the next step of each group's move, in convoys or singly, and reports whether all have arrived.
func (h *herd) advance(leaver ident.Replica, together bool) (arrived bool) {
	arrived = true
	for _, id := range h.groups {
		g := h.leaderOf(id)
		if g != nil && !g.Changing() && g.Config().Version == 5 {
			continue
		}
		if arrived = false; g == nil || g.Changing() || g.Config().Version > 1 && !g.Health(4).CaughtUp {
			continue
		}
		n := h.nodes[g.replica-1]
		switch ch, heir := h.move(g, leaver); {
		case together && g.MayLeadConvoy():
			for _, o := range n.Replicas() {
				if o.MayLeadConvoy() {
					o.Spare(leaver)
				}
			}
			h.convoy(n, func(pilot *Replica) (member.Change, ident.Replica) { return h.move(pilot, leaver) })
		case heir != 0:
			g.HandOver(heir)
		default:
			_ = g.Change(ch) // It is tried again.
		}
	}
	return arrived
}

// finish sees the moves through, and calls each after every event.
func (h *herd) finish(leaver ident.Replica, together bool, each func()) {
	h.Helper()
	h.await("the moves", 30*time.Second, func() bool {
		h.check()
		each()
		return h.advance(leaver, together)
	})
}

// describe lists all that the copies have stored and applied, and whom they follow.
func (h *herd) describe() (lines []string) {
	for _, n := range h.nodes {
		for _, id := range h.groups {
			if g := n.Replica(id); g != nil {
				entries, err := g.stream.ReadEntries(g.stream.FirstIndex(), g.LastIndex()+1, 1<<20)
				h.must(err)
				lines = append(lines, fmt.Sprintln(n.addr, id, g.stream.HardState(), entries, g.lastApplied(), g.lineage.hash, g.members.prior, g.Config(), g.leader, g.machine, g.raft().Status()))
			}
		}
	}
	return lines
}

// agreeAll commits one more entry in each group, and requires every member to have the same history and bodies.
func (h *herd) agreeAll() {
	h.Helper()
	for _, id := range h.groups {
		h.await("a leader", time.Minute, func() bool { return h.check() || h.leaderOf(id) != nil })
		h.must(h.leaderOf(id).Propose([]byte("last")))
	}
	h.run(5 * time.Second)
	for _, id := range h.groups {
		leader := h.leaderOf(id)
		for _, m := range leader.Config().Members {
			g := h.nodes[slices.IndexFunc(h.nodes, func(n *testNode) bool { return n.id() == m.Node })].Replica(id)
			if g == nil || g.convoy != nil || g.applied != leader.LastIndex() || g.lineage.hash != leader.lineage.hash || g.stream.HasHoles() || fmt.Sprint(g.machine) != fmt.Sprint(leader.machine) {
				h.Fatalf("replica %d of group %d differs from its leader", m.Replica, id)
			}
		}
	}
}

func skipIfShort(t *testing.T) {
	if testing.Short() {
		t.Skip("it reads all disks back at each commit, and has one goroutine")
	}
}

func eitherLeaver(t *testing.T, test func(t *testing.T, leaver ident.Replica)) {
	t.Run("a follower leaves", func(t *testing.T) { t.Parallel(); test(t, 3) })
	t.Run("the leader leaves", func(t *testing.T) { t.Parallel(); test(t, 1) })
}

func TestAConvoyStoresExactlyWhatSingleStepsDo(t *testing.T) {
	eitherLeaver(t, func(t *testing.T, leaver ident.Replica) {
		play := func(together bool) (state []string, messages uint64) {
			h := newHerd(t, 1, 4, ConvoyMax, func(c *testCluster) { c.segmentBytes = 1 << 20 })
			h.RunFor(10*time.Second + 100*time.Millisecond) // All have had their checkpoints, and no audit is near.
			before := h.messages()
			h.finish(leaver, together, func() {})
			h.RunFor(100 * time.Millisecond)
			messages = h.messages() - before
			return h.describe(), messages
		}
		singly, _ := play(false)
		together, messages := play(true)
		for i := range max(len(together), 3*ConvoyMax) {
			if together[i] != singly[i] {
				t.Fatalf("a convoy differs from single steps:\n%s%s", together[i], singly[i])
			}
		}
		if messages > 3*ConvoyMax {
			t.Errorf("%d moves took %d messages", ConvoyMax, messages)
		}
	})
}

// Each mishap strikes each node at each point of a move at which some convoy has changed.
func TestAConvoyIsSafeToInterruptAnywhere(t *testing.T) {
	skipIfShort(t)
	mishaps := map[string]func(h *herd, n *testNode, g *Replica){
		"a copy leaves": func(_ *herd, _ *testNode, g *Replica) { g.LeaveConvoy() },
		"a copy leaves and the library wakes": func(_ *herd, _ *testNode, g *Replica) {
			g.LeaveConvoy()
			g.Wake()
		},
		"a copy stands": func(_ *herd, _ *testNode, g *Replica) {
			g.process()
			g.step(raftpb.Message{Type: raftpb.MsgTimeoutNow})
		},
		"a power cut": func(h *herd, n *testNode, _ *Replica) { h.cutPower(n); h.start(n) },
		"a message": func(h *herd, _ *testNode, g *Replica) {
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
func interrupt(t *testing.T, leaver ident.Replica, victim, at int, mishap func(*herd, *testNode, *Replica)) bool {
	h, points, last := newHerd(t, uint64(at), 4, 2), 0, ""
	defer func() {
		if t.Failed() {
			t.Logf("node %d was struck at point %d", victim, at)
		}
	}()
	h.finish(leaver, true, func() {
		now := ""
		for _, n := range h.nodes {
			for _, c := range n.convoys {
				now += fmt.Sprint(n.addr, c.round, c.awaited, c.unsynced)
			}
		}
		if now == last || points == at {
			return
		}
		last, points = now, points+1
		if n := h.nodes[victim]; points == at && n.Replica(h.groups[1]) != nil {
			mishap(h, n, n.Replica(h.groups[1]))
		}
	})
	h.run(time.Second)
	h.agreeAll()
	return points == at
}

func TestOnlyACopyThatIsWhereItsLeaderIsTakesASeat(t *testing.T) {
	for name, spoil := range map[string]func(*ticket, *member.Config){
		"nothing":           func(*ticket, *member.Config) {},
		"the term":          func(k *ticket, _ *member.Config) { k.last.Term++ },
		"the index":         func(k *ticket, _ *member.Config) { k.last.Index++ },
		"the history":       func(k *ticket, _ *member.Config) { k.hash++ },
		"the configuration": func(_ *ticket, c *member.Config) { c.Generation++ },
	} {
		g := newHerd(t, 1, 3, 1).nodes[1].group()
		c, k := &Convoy{self: g.replica, config: g.Config()}, ticket{g.id, g.lastApplied(), g.lineage.hash}
		if spoil(&k, &c.config); c.honours(g, k) != (name == "nothing") {
			t.Errorf("a ticket in which %s differs was misjudged", name)
		}
		g.raft().RaiseTerm(g.Term() + 1)
		if g.process(); c.honours(g, k) {
			t.Error("a ticket from an earlier term was misjudged")
		}
	}
}

func TestACopyInDoubtTakesNoSeat(t *testing.T) {
	h := newHerd(t, 1, 4, 3)
	b := h.nodes[1]
	h.cutPower(b)
	h.cut[h.nodes[2].addr] = true // So it cannot finish asking.
	h.start(b)
	h.await("its questions", time.Second, b.group().rejoin.Inquiring)
	g := h.nodes[0].group()
	if (&Convoy{self: 2, config: g.Config()}).honours(b.group(), ticket{g.id, g.lastApplied(), g.lineage.hash}) || b.group().isAtRest() {
		t.Fatal("a copy in doubt may take a seat")
	}
	clear(h.cut)
	h.finish(3, true, func() {})
	h.agreeAll()
}

// This is turmoil for convoys. They make any valid change, and their messages are also repeated and held back.
func TestAnyStepsInConvoysAreSafe(t *testing.T) {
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
		if e, _ := readEnvelope(wire.NewReader(msg), from); e.kind == kindConvoy && h.Rand().IntN(8) == 0 {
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
	n, o := u.anyNode(), u.anyNode()
	g := n.Replica(h.groups[u.Rand().IntN(len(h.groups))])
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
		for _, g := range n.Replicas() {
			if g.MayLeadConvoy() && draw%3 == 0 {
				g.Spare(g.Config().Members[0].Replica)
			} else if g.lead != nil {
				g.lead.aloneUntil = 0
			}
		}
		h.convoy(n, func(g *Replica) (member.Change, ident.Replica) {
			if members := g.Config().Members; u.Rand().IntN(4) == 0 {
				return member.Change{}, members[u.Rand().IntN(len(members))].Replica
			}
			g.Health(0) // This brings the pilot up to date.
			return u.anyChange(g, g.Config(), u.anyNode().id()), 0
		})
	case g == nil:
	case draw < 85:
		g.LeaveConvoy()
	case draw < 97:
		_ = g.Propose(fmt.Appendf(nil, "%d", draw))
	case g.takesPart():
		g.step(raftpb.Message{Type: raftpb.MsgTimeoutNow})
	}
}

func FuzzAConvoyStepIsSafeToRead(f *testing.F) {
	f.Add((&convoyStep{op: opProbe, round: 1, aboard: 5, boards: true}).appendHead(nil))
	f.Add(member.Initial([]ident.Node{1}).Append((&convoyStep{op: opSeed, round: 1, aboard: 1 << 63, boards: true}).appendHead(nil)))
	f.Fuzz(func(t *testing.T, b []byte) {
		in := wire.NewReader(b)
		if step := readConvoyStep(in); in.Err() == nil && step.boards && step.aboard>>len(step.tickets) != 0 {
			t.Fatal("a seat has no ticket")
		}
	})
}

package multiraft

import (
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/raft/member"
	"github.com/drover-mq/drover/internal/raft/multiraft/seat"
	"github.com/drover-mq/drover/internal/raft/rejoin"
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
	terms map[copyRun]uint64
	seen  map[seatOn]bool
}

type copyRun struct {
	host    *Host
	group   ident.Group
	replica ident.Replica
}

type seatOn struct {
	shelf *Replica
	group ident.Group
}

func newHerd(t testing.TB, seed uint64, nodes, groups int, options ...func(*testCluster)) *herd {
	h := &herd{
		testCluster: newNodes(t, seed, nodes, options...), leaders: map[[2]uint64]ident.Replica{}, votes: map[[3]uint64]uint64{},
		applied: map[[2]uint64]uint64{}, configs: map[[2]uint64]member.Config{}, terms: map[copyRun]uint64{}, seen: map[seatOn]bool{},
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

// runner returns the replica that runs a node's copy of a group, which may be a shelf's, and what turns its indexes and terms into the copy's.
func (n *testNode) runner(id ident.Group) (*Replica, func(rejoin.EntryID) rejoin.EntryID) {
	if s, i := n.shelves.Seat(id); s != nil {
		return s.replica, s.offset(i).id
	}
	return n.Replica(id), func(e rejoin.EntryID) rejoin.EntryID { return e }
}

func (o offset) id(e rejoin.EntryID) rejoin.EntryID {
	return rejoin.EntryID{Index: o.index(e.Index), Term: o.term(e.Term)}
}

// leaderOf returns the replica that leads a group, which may be a shelf's.
func (h *herd) leaderOf(id ident.Group) (leader *Replica) {
	var highest uint64
	for _, n := range h.nodes {
		if g, own := n.runner(id); !n.down && g != nil && g.Leading() && own(rejoin.EntryID{Term: g.Term()}).Term > highest {
			leader, highest = g, own(rejoin.EntryID{Term: g.Term()}).Term
		}
	}
	return leader
}

// check runs after every event, and never asks for a stop.
func (h *herd) check() bool {
	for _, n := range h.nodes {
		for _, id := range h.groups {
			if !n.down && n.Has(id) {
				h.checkCopy(n, id)
			}
		}
	}
	return false
}

func (h *herd) checkCopy(n *testNode, group ident.Group) {
	g, own := n.runner(group)
	id, term, stored := uint64(group), own(rejoin.EntryID{Term: g.Term()}).Term, g.stream.HardState()
	run := copyRun{n.Host, group, g.replica}
	if g.stopped() || g.Term() < stored.Term || term < h.terms[run] {
		h.Fatalf("replica %d of group %d has stopped, or its term has gone back", g.replica, id)
	}
	h.terms[run] = term
	key := [3]uint64{id, own(rejoin.EntryID{Term: stored.Term}).Term, uint64(g.replica)}
	if on := (seatOn{g, group}); g.shelf != nil && !h.seen[on] {
		h.seen[on] = true
		delete(h.votes, key) // To board gives the vote to whoever has won the term.
	}
	if stored.Vote != 0 && stored.Vote != uint64(g.replica) {
		agreeOn(h, "the vote", h.votes, key, stored.Vote)
	}
	h.configs[[2]uint64{id, g.Config().Version}] = g.Config()
	if g.lead != nil && agreeOn(h, "the leader", h.leaders, [2]uint64{id, term}, g.replica) {
		h.auditMajority(group, g, "the term", func(s *wal.Stream, o offset) bool { return o.term(s.HardState().Term) >= term })
	}
	applied := own(g.lastApplied())
	if data, cached := g.stream.Cached(g.applied); cached && g.applied >= g.stream.FirstIndex() {
		if agreeOn(h, "the entry", h.applied, [2]uint64{id, applied.Index}, applied.Term<<32|uint64(crc32.ChecksumIEEE(data))) {
			h.auditMajority(group, g, "the entry", func(s *wal.Stream, o offset) bool {
				index := applied.Index + shelfIndex - o.Index
				return applied.Index <= o.Index || s.FirstIndex() > index || s.KnownTerm(index) != 0 && o.term(s.KnownTerm(index)) == applied.Term
			})
		}
	}
}

// storedCopy returns the stream that stands for a group in a log, if any, and the offset of its seat.
func (h *herd) storedCopy(log *wal.Log, id ident.Group) (*wal.Stream, offset) {
	for _, s := range log.Streams() {
		if groups, _ := s.Seats(); slices.Contains(groups, uint64(id)) {
			c, err := s.ReadCheckpoint()
			h.must(err)
			d := (*Host).decode(nil, s.Group(), wal.Snapshot{Checkpoint: c})
			h.must(d.err)
			table := d.state.(shelfState).table
			i, _ := table.Find(id)
			index, term, _ := table.Head(i)
			return s, offset{Index: index, Term: term}
		}
	}
	return log.Stream(id), offset{Index: shelfIndex, Term: shelfTerm}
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
func (h *herd) auditMajority(id ident.Group, g *Replica, what string, has func(*wal.Stream, offset) bool) {
	survives := map[ident.Node]bool{}
	for _, n := range h.nodes {
		image := n.disk.Clone()
		image.Crash(rand.New(rand.NewPCG(g.Applied(), uint64(h.Now()))))
		log, err := wal.OpenReadOnly(image)
		h.must(err)
		s, o := h.storedCopy(log, id)
		survives[n.id()] = s != nil && has(s, o)
	}
	for back := range uint64(2) {
		if h.configs[[2]uint64{uint64(id), g.Config().Version - back}].Majority(func(m member.Member) bool { return survives[m.Node] }) {
			return
		}
	}
	h.Fatalf("%s of replica %d of group %d is not on a majority of the disks", what, g.replica, id)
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

// shelve forms one shelf of all that a node may put on it, and returns that or nil.
func (h *herd) shelve(n *testNode) *Shelf {
	var pilot *Replica
	var shelves []*Shelf
	var copies []*Replica
	for _, g := range n.Replicas() {
		switch {
		case pilot != nil && !Alike(pilot, g):
		case g.shelf != nil && g.shelf.MayMerge():
			pilot, shelves = g, append(shelves, g.shelf)
		case MayBoard(g):
			pilot, copies = g, append(copies, g)
		}
	}
	return n.shelves.Form(seat.Tag{Placement: 5}, shelves, copies, func(*Replica) []byte { return nil })
}

// seated counts the seats on all nodes that run.
func (h *herd) seated() (seats int) {
	for _, n := range h.nodes {
		if !n.down {
			seats += n.shelves.Seats()
		}
	}
	return seats
}

// advance starts the next step of each group's move, and reports whether all have arrived.
func (h *herd) advance(leaver ident.Replica) (arrived bool) {
	arrived = true
	for _, id := range h.groups {
		g := h.leaderOf(id)
		if g != nil && !g.Changing() && g.Config().Version == 5 {
			continue
		}
		if arrived = false; g == nil || g.Changing() || g.Config().Version > 1 && !g.Health(4).CaughtUp {
			continue
		}
		if ch, heir := h.move(g, leaver); heir != 0 {
			g.HandOver(heir)
		} else {
			g.Spare(leaver)
			_ = g.Change(ch) // It is tried again.
		}
	}
	return arrived
}

// finish sees the moves through, and calls each after every event.
func (h *herd) finish(leaver ident.Replica, each func()) {
	h.Helper()
	h.await("the moves", 30*time.Second, func() bool {
		h.check()
		each()
		return h.advance(leaver)
	})
}

// describe wakes all copies, and lists what they have stored and applied, and whom they follow.
func (h *herd) describe() (lines []string) {
	for _, n := range h.nodes {
		for _, id := range h.groups {
			if g := n.Wake(id); g != nil {
				g.saveCommit() // A single copy writes its commit index only with the next entry.
				lines = append(lines, fmt.Sprintln(n.addr, id, g.hard, g.stream.HardState(), g.lastEntry(), g.lastApplied(), g.lineage.hash, g.members.prior, g.Config(), g.leader, g.machine, g.node.Status()))
			}
		}
	}
	return lines
}

// agreeAll commits one more entry in each group, and requires every member to have the same history and bodies.
func (h *herd) agreeAll() {
	h.Helper()
	for _, id := range h.groups {
		h.await("a leader", time.Minute, func() bool {
			h.check()
			leader := h.leaderOf(id)
			return leader != nil && leader.host.Wake(id).Leading()
		})
		h.must(h.leaderOf(id).Propose([]byte("last")))
	}
	h.run(5 * time.Second)
	for _, id := range h.groups {
		leader := h.leaderOf(id)
		for _, m := range leader.Config().Members {
			g := h.nodes[slices.IndexFunc(h.nodes, func(n *testNode) bool { return n.id() == m.Node })].Replica(id)
			if g == nil || g.applied != leader.LastIndex() || g.lineage.hash != leader.lineage.hash || g.stream.HasHoles() || h.bodiesOf(g) != h.bodiesOf(leader) {
				h.Fatalf("replica %d of group %d differs from its leader", m.Replica, id)
			}
		}
	}
}

func (h *herd) bodiesOf(g *Replica) (all string) {
	live := g.machine.(*keeper).live
	g.Fetch(live, 1<<20, func(data [][]byte, err error) { all = fmt.Sprintf("%d %s %v", live, data, err) })
	h.await("a read", time.Second, func() bool { return all != "" })
	return all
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

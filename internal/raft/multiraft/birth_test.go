package multiraft

import (
	"fmt"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/trust"
	"github.com/drover-mq/drover/internal/raft/member"
	"github.com/drover-mq/drover/internal/raft/multiraft/seat"
	"github.com/drover-mq/drover/internal/raft/rejoin"
	"github.com/drover-mq/drover/internal/raft/wal"
)

// initial names the present runs of the first three nodes.
func (h *herd) initial() member.Config {
	c := member.Initial(h.holders)
	for i := range c.Members {
		c.Members[i].AddedIn = h.nodes[i].mesh.Boot()
	}
	return c
}

func TestOnlyTheRunThatIsNamedLeadsInTheFirstTerm(t *testing.T) {
	for name, c := range map[string]struct {
		before func(*herd)
		node   int
		leads  bool
	}{
		"the first member": {func(*herd) {}, 0, true},
		"another":          {func(*herd) {}, 1, false},
		"a later run":      {func(h *herd) { h.crash(h.nodes[0]); h.start(h.nodes[0]); h.RunFor(time.Second) }, 0, false},
		"one in doubt":     {func(h *herd) { h.nodes[0].Distrust(testGroup) }, 0, false},
	} {
		h := newHerd(t, 1, 3, 0)
		initial := h.initial()
		c.before(h)
		n := h.nodes[c.node]
		if h.must(n.Births().Alone(testGroup, Label{Name: "q"}, initial)); n.group().Leading() != c.leads {
			t.Errorf("%s was misjudged", name)
		}
	}
}

func TestGroupsThatAreBornAboardGoOnWithoutTheirFirstLeader(t *testing.T) {
	for after := time.Duration(0); after < 6*time.Millisecond; after += 500 * time.Microsecond {
		h := newHerd(t, 1, 3, 0)
		a, initial := h.nodes[0], h.initial()
		var newborns []Newborn
		for i := range ident.Group(3) {
			newborns = append(newborns, Newborn{ID: testGroup + i, Label: Label{Name: fmt.Sprint("q", i)}})
			h.groups = append(h.groups, testGroup+i)
		}
		a.Births().Together(seat.Tag{Placement: 5}, initial, newborns)
		h.must(a.Wake(testGroup).Propose([]byte("first")))
		h.RunFor(after)
		h.cutPower(a)
		h.start(a)
		for _, n := range h.nodes {
			for _, g := range newborns {
				h.must(n.Births().Alone(g.ID, g.Label, initial))
			}
		}
		h.RunFor(5 * time.Second)
		h.agreeAll()
	}
}

func TestOnlyACopyThatIsBehindItsSeatIsReplaced(t *testing.T) {
	for name, c := range map[string]struct {
		spoil      func(*seat.Seat)
		isReplaced bool
	}{
		"the same":            {func(*seat.Seat) {}, true},
		"further entries":     {func(s *seat.Seat) { s.Index, s.Term, s.Hash = s.Index+2, s.Term+1, s.Hash+1 }, true},
		"another history":     {func(s *seat.Seat) { s.Hash++ }, false},
		"a shorter log":       {func(s *seat.Seat) { s.Index-- }, false},
		"an earlier term":     {func(s *seat.Seat) { s.Index, s.Term = s.Index+2, s.Term-1 }, false},
		"bodies that are not": {func(s *seat.Seat) { s.Index, s.Bodies = s.Index+2, []byte{1, 1} }, false},
	} {
		h := newHerd(t, 1, 3, 1)
		n, g := h.nodes[1], h.nodes[1].group()
		st := seat.Seat{Group: g.id, Index: g.applied, Term: g.appliedTerm, Hash: g.lineage.hash}
		c.spoil(&st)
		table, err := seat.Decode(seat.Encode(seat.Tag{}, []seat.Seat{st}))
		h.must(err)
		o := &offered{envelope: envelope{to: g.replica, term: shelfTerm}}
		o.Snapshot, o.state = wal.Snapshot{Checkpoint: wal.Checkpoint{Index: shelfIndex, Term: shelfTerm}}, shelfState{table: table}
		if n.shelves.isBehind(o, 0) != c.isReplaced {
			t.Errorf("a seat with %s was misjudged", name)
		}
		g.node.RaiseTerm(st.Term + 1)
		if g.process(); n.shelves.isBehind(o, 0) {
			t.Error("a seat from an earlier term was misjudged")
		}
	}
}

func TestAShelfTakesTheDoubtOfTheCopiesThatItReplaces(t *testing.T) {
	h := newHerd(t, 1, 3, 3)
	a, c := h.nodes[0], h.nodes[2]
	h.cutPower(c)
	h.run(5 * time.Second)
	h.must(a.Replica(testGroup).Propose([]byte("missed")))
	h.run(time.Second)
	h.shelve(a)
	h.run(time.Second)
	h.start(c)
	h.await("its seats", 5*time.Second, func() bool { return h.check() || c.shelves.Seats() > 0 })
	shelf, _ := c.shelves.Seat(testGroup)
	if shelf.replica.Status() == rejoin.Active || c.evidence.disk.Of(shelf.GroupID()).Level == trust.Sound {
		t.Error("the copies have boarded without their doubt")
	}
	h.run(5 * time.Second)
	if h.requireSeats(9); !c.evidence.Settled() || c.evidence.disk.Of(testGroup).Level != trust.Sound {
		t.Error("a doubt is left")
	}
	h.agreeAll()
}

// The copy may have voted in the offer's term, of which the offer has no entry yet. The model boards no such copy.
func TestACopyWhoseTermHasNoEntryInTheOfferKeepsItsVote(t *testing.T) {
	h := newHerd(t, 1, 3, 1)
	n, g := h.nodes[1], h.nodes[1].group()
	st := seat.Seat{Group: g.id, Index: g.applied, Term: g.appliedTerm, Hash: g.lineage.hash}
	table, err := seat.Decode(seat.Encode(seat.Tag{}, []seat.Seat{st}))
	h.must(err)
	o := &offered{envelope: envelope{to: g.replica, term: shelfTerm + 1}}
	o.Snapshot, o.state = wal.Snapshot{Checkpoint: wal.Checkpoint{Index: shelfIndex, Term: shelfTerm}}, shelfState{table: table}
	if !n.shelves.isBehind(o, 0) {
		t.Error("a copy from before the election may not board")
	}
	g.node.RaiseTerm(st.Term + 1)
	if g.process(); n.shelves.isBehind(o, 0) {
		t.Error("a copy that may have voted in the offer's term may board")
	}
}

package sim

import (
	"fmt"
	"slices"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/raft/multiraft"
	"github.com/drover-mq/drover/internal/raft/rejoin"
	"github.com/drover-mq/drover/internal/raft/wal"
)

// This file holds each seat of a shelf to the rules for a copy. A seat has a watcher like any other, but without a machine.

// replicaView is a node's copy of a group. For a seat, Replica is that of the shelf, and the methods here give the seat's own figures.
type replicaView struct {
	*multiraft.Replica
	shelf *multiraft.Shelf // nil unless it is a seat
	seat  int
	group ident.Group
	log   *wal.Log
}

// heldBy returns a node's copy of a group, or nil.
func heldBy(p *process, id ident.Group) *replicaView {
	if shelf, i := p.Raft.Shelves().Seat(id); shelf != nil {
		return &replicaView{shelf.Replica(), shelf, i, id, p.Log}
	}
	if g := p.Raft.Replica(id); g != nil {
		return &replicaView{Replica: g, group: id}
	}
	return nil
}

func (h *replicaView) GroupID() ident.Group { return h.group }
func (h *replicaView) Applied() uint64      { return h.index(h.Replica.Applied()) }
func (h *replicaView) LastIndex() uint64    { return h.index(h.Replica.LastIndex()) }

func (h *replicaView) index(index uint64) uint64 {
	if h.shelf == nil {
		return index
	}
	return h.shelf.SeatIndex(h.seat, index)
}

func (h *replicaView) Term() uint64 {
	if h.shelf == nil {
		return h.Replica.Term()
	}
	return h.shelf.SeatTerm(h.seat)
}

func (h *replicaView) Label() multiraft.Label {
	if h.shelf == nil {
		return h.Replica.Label()
	}
	return h.shelf.SeatLabel(h.seat)
}

func (h *replicaView) lacksBodies() bool {
	if h.shelf == nil {
		return h.Stream().HasHoles() || h.Cold().MissingBytes() > 0
	}
	bodies := h.log.Stream(h.group)
	files := h.shelf.SeatCold(h.seat)
	return bodies != nil && bodies.HasHoles() || files != nil && files.MissingBytes() > 0
}

// reviewSeats follows each turn, and keeps one watcher for each seat that is taken.
func (c *cluster) reviewSeats(p *process) {
	if p.Core == nil || p.Raft == nil {
		return
	}
	shelves := p.Raft.Shelves()
	for _, w := range p.copies {
		if shelf, _ := shelves.Seat(w.group.group); w.group.shelf != nil && !w.erased && shelf != w.group.shelf {
			w.leaveSeat(p.Raft.Has(w.group.group))
			delete(p.seated, w.group.group)
		}
	}
	p.copies = slices.DeleteFunc(p.copies, func(w *watcher) bool { return w.replaced })
	if len(p.seated) == shelves.Seats() {
		return
	}
	if p.seated == nil {
		p.seated = map[ident.Group]bool{}
	}
	for shelf := range shelves.All() {
		for _, id := range shelf.Aboard() {
			if !p.seated[id] {
				p.seated[id] = true
				c.watchSeat(p, heldBy(p, id))
			}
		}
	}
}

func (c *cluster) watchSeat(p *process, seat *replicaView) {
	c.tell("  group %d: %s has replica %d on shelf %x", seat.group, p.owner.name, seat.ID(), seat.shelf.GroupID())
	a := c.accountOf(seat.group)
	w := &watcher{c: c, node: p.owner, group: seat, account: a, dropped: true, checked: seat.index(0)}
	for _, old := range p.copies {
		if old.group.group == seat.group && old.group.ID() >= seat.ID() && !old.replaced {
			w.failf("has a seat after replica %d", old.group.ID())
		}
	}
	if seat.shelf.SeatCold(seat.seat) != nil {
		c.counts[fmt.Sprint("shelves: seats with files, filling: ", seat.Filling())]++
	}
	if seat.Status() == rejoin.Starting {
		delete(a.informed, seat.ID())
	}
	p.copies = append(p.copies, w)
}

// leaveSeat ends the watch on a seat whose copy has woken, has passed to another shelf, or else has been erased.
func (w *watcher) leaveSeat(isStillHeld bool) {
	if w.erased, w.replaced, w.dropped = true, isStillHeld, true; isStillHeld {
		return
	}
	w.c.counts["shelves: seats erased"]++
	w.noteErasure()
}

// checkSeat requires that each entry which a shelf applies is one that the group has, and that carries no command.
func (w *watcher) checkSeat() {
	for a := w.account; w.checked < w.group.Applied() && !a.forked; {
		w.checked++
		if _, isCommand := a.entries[w.checked]; isCommand {
			w.failf("has entry %d from its shelf, where another copy has applied a command", w.checked)
		}
		a.shelved[w.checked] = true
	}
}

// MayBoard implements multiraft.Boarder.
func (w *watcher) MayBoard() bool {
	m, isBoarder := w.Machine.(multiraft.Boarder)
	return isBoarder && m.MayBoard()
}

// SeatNote implements multiraft.Boarder.
func (w *watcher) SeatNote() []byte { return w.Machine.(multiraft.Boarder).SeatNote() }

// Board implements multiraft.Boarder.
func (w *watcher) Board(shelf ident.Group, seat int) {
	w.checkConfig()
	w.erased, w.replaced = true, true
	w.c.counts["shelves: copies that boarded"]++
	w.Machine.(multiraft.Boarder).Board(shelf, seat)
}

// Wake implements multiraft.Boarder.
func (w *watcher) Wake(id ident.Group, note []byte) {
	shelf, when := w.node.Raft.Replica(id), "at rest"
	switch config := shelf.Config(); {
	case shelf.Status() != rejoin.Active:
		when = "before their shelf had rejoined"
	case shelf.Filling():
		when = "while their shelf was filling"
	case len(config.Members) > config.Voters() || shelf.LastIndex() > shelf.Applied():
		when = "in mid-step"
	case shelf.Leader() == 0:
		when = "without a leader"
	}
	if shelf.Leader() != 0 {
		w.account.informed[w.group.ID()] = true
	}
	w.c.counts["shelves: copies that woke "+when]++
	w.c.tell("  group %d: %s wakes replica %d %s", w.group.group, w.node.name, w.group.ID(), when)
	w.Machine.(multiraft.Boarder).Wake(id, note)
}

// disturb wakes a seat now and then, as if something had asked for it. It is likelier to in the middle of a step.
func (c *cluster) disturb(w *watcher) {
	oneIn := 20_000
	if w.group.LastIndex() > w.group.Applied() {
		oneIn = 40
	} else if w.group.Filling() {
		oneIn = 400
	}
	if p := w.node.process; !c.healed && !c.leavesSeatsAlone && c.oneIn(oneIn) {
		p.loop.Post(func() { p.Raft.Wake(w.group.group) })
	}
}

// Mark implements multiraft.Timekeeper.
func (w *watcher) Mark() []byte {
	if m, hasClock := w.Machine.(multiraft.Timekeeper); hasClock {
		return m.Mark()
	}
	return nil
}

// Resume implements multiraft.Timekeeper.
func (w *watcher) Resume(mark []byte) { w.Machine.(multiraft.Timekeeper).Resume(mark) }

package queuehost

import (
	"iter"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/queue"
)

// The world's queue has seat 1 of its shelf. Seat 0 stands for the others, so that the shelf outlasts a wake.
const queueSeat = 1

// seated is the world's queue as it last boarded.
type seated struct {
	id          ident.Group
	state, note []byte
	applied     int
	// otherNote is that of seat 0. It has the same gateways, and waits for nothing.
	otherNote []byte
	// otherState is that of seat 0, if it differs.
	otherState []byte
}

// shelfCopy is a node's ShelfReplica.
type shelfCopy struct {
	*node
	*seated
	keeper *Shelf
	aboard [2]bool
	mark   []byte
}

// board puts the queue on a new shelf, if its leader agrees and all its copies are at rest.
func (w *world) board() bool {
	l := w.leader
	for _, n := range w.nodes[:3] {
		if l == nil || n.machine == nil || n.term != w.term || w.cut[n.addr] || len(w.proposed) > 0 {
			return false
		}
	}
	boards := false
	l.loop.Post(func() {
		if l.machine == nil || l.applied < len(w.log) || len(w.proposed) > 0 || !l.machine.MayBoard() {
			return
		}
		_, encode := l.machine.Snapshot()
		state, _, _ := encode()
		w.form(&seated{state: state, note: l.machine.SeatNote(), applied: l.applied})
		boards = true
	})
	w.RunFor(ms)
	return boards
}

func (w *world) form(s *seated) {
	w.shelves++
	s.id = 1<<62 + w.shelves
	other := readNote(s.note)
	other.dueMillis, other.flags, other.heldBytes = queue.Never, 0, 0
	s.otherNote = other.append(nil)
	for _, n := range w.nodes[:3] {
		join := func() {
			n.takeShelf(s, true)
			n.shelf.keeper.LeaderChanged()
			if m := n.machine; m != nil {
				n.catchUp()
				m.Board(s.id, queueSeat)
				n.machine = nil
			}
		}
		if n == w.leader {
			join()
		} else {
			n.loop.Post(join)
		}
	}
}

// giveUptimes gives the machines the clocks that real ones have, by which a shelf times an outage.
func (w *world) giveUptimes() {
	for i, n := range w.nodes {
		n.uptime = Uptime{Boot: uint64(i + 1), AtStart: time.Hour}
		n.host.options.Uptime = n.uptime
	}
}

// restartAll has all copies down for some time.
func (w *world) restartAll(outage time.Duration) {
	for _, n := range w.nodes[:3] {
		n.kill()
	}
	w.RunFor(outage)
	for _, n := range w.nodes[:3] {
		n.restart()
	}
	w.elect(w.nodes[1])
}

func (w *world) mustBoard() {
	w.t.Helper()
	for end := w.Now() + 30*time.Second; !w.board(); w.RunFor(100 * ms) {
		if w.Now() > end {
			w.t.Fatalf("the queue does not board; it has %+v", w.stats())
		}
	}
	w.RunFor(10 * ms)
}

// merge passes the seat to a new shelf.
func (w *world) merge() {
	w.leader.loop.Post(func() {
		if s := w.leader.shelf; w.isAboard() && s.keeper.MayMerge() {
			w.form(&seated{state: s.state, note: s.keeper.SeatNote(queueSeat), applied: s.seated.applied})
		}
	})
	w.RunFor(10 * ms)
}

func (w *world) isAboard() bool {
	for _, n := range w.nodes[:3] {
		if !n.isSeated() {
			return false
		}
	}
	return true
}

func (n *node) isSeated() bool { return n.shelf != nil && n.shelf.aboard[queueSeat] }

// takeShelf replaces the node's shelf, as a move or a restart would.
func (n *node) takeShelf(s *seated, hasSeat bool) {
	var mark []byte
	switch old := n.shelf; {
	case old == nil:
	case old.keeper.host != n.host:
		mark = old.mark
	default:
		old.keeper.Close()
	}
	if l := n.w.leader; mark == nil && l != nil && l.shelf != nil && l.shelf.seated == s {
		mark = n.host.AdoptMark(l.shelf.keeper.Mark())
	} else if mark == nil {
		mark = n.host.markAt(readNote(s.note).boardedMillis)
	}
	n.shelf = &shelfCopy{node: n, seated: s, aboard: [2]bool{true, hasSeat}, mark: mark}
	n.shelf.keeper = n.host.Shelf(n.shelf)
}

func (n *node) seatOf(ident.Group) (ident.Group, int) {
	if n.isSeated() {
		return n.shelf.id, queueSeat
	}
	return 0, 0
}

func (s *shelfCopy) GroupID() ident.Group { return s.id }
func (s *shelfCopy) FetchSeat(_ int, indexes []uint64, maxBytes int, done func([][]byte, error)) {
	s.node.Fetch(indexes, maxBytes, done)
}

func (s *shelfCopy) StoredMark() []byte { return s.mark }

func (s *shelfCopy) SeatVHost(int) string { return "/" }
func (s *shelfCopy) SeatTerm(int) uint64  { return s.term }

func (s *shelfCopy) SeatState(seat int) []byte {
	if seat != queueSeat && s.otherState != nil {
		return s.otherState
	}
	return s.state
}

func (s *shelfCopy) SeatNote(seat int) []byte {
	return [...][]byte{s.otherNote, s.note}[seat]
}

func (s *shelfCopy) Aboard() iter.Seq2[int, ident.Group] {
	return func(yield func(int, ident.Group) bool) {
		for seat, isAboard := range s.aboard {
			if isAboard && !yield(seat, group+ident.Group(queueSeat-seat)) {
				return
			}
		}
	}
}

// WakeSeat has the other copies wake a moment later, as the next message between them would.
func (s *shelfCopy) WakeSeat(seat int) {
	if s.aboard[seat] = false; seat != queueSeat {
		return
	}
	n, w := s.node, s.w
	state, err := queue.Restore(s.state)
	if err != nil {
		w.t.Fatal(err)
	}
	w.wakes++
	n.machine, n.applied = n.host.Machine(n), s.seated.applied
	n.machine.Restore(state)
	n.machine.Wake(s.id, s.note)
	n.host.Configure(group, 1, queue.Since{}, w.settings)
	n.machine.LeaderChanged()
	for _, other := range w.nodes[:3] {
		w.After(ms/2, func() { other.loop.Post(func() { other.wakeFrom(s.seated) }) })
	}
}

func (n *node) wakeFrom(s *seated) {
	if n.isSeated() && n.shelf.seated == s {
		n.shelf.WakeSeat(queueSeat)
	}
}

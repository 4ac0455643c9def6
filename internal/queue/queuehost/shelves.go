package queuehost

import (
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/base/wire"
	"github.com/drover-mq/drover/internal/queue/session/protocol"
	"github.com/drover-mq/drover/internal/queue/session/sweep"
)

// shelves are a host's.
type shelves struct {
	byID map[ident.Group]*Shelf
	all  *sweep.Set[Shelf]
	// seatOf is Options.SeatOf.
	seatOf  func(ident.Group) (shelf ident.Group, seat int)
	waker   waker
	waiting waitingRoom
}

func newShelves(l loop.Loop, o *Options) shelves {
	all := sweep.NewSet(l, func(s *Shelf) *sweep.Slot { return &s.slot })
	return shelves{byID: make(map[ident.Group]*Shelf), all: all, seatOf: o.SeatOf, waker: waker{loop: l}, waiting: waitingRoom{byQueue: map[ident.Group]*waiters{}}}
}

func (all *shelves) add(s *Shelf) {
	all.byID[s.id] = s
	all.all.Add(s)
}

func (all *shelves) remove(s *Shelf) {
	if all.byID[s.id] == s {
		delete(all.byID, s.id)
	}
	all.all.Remove(s)
}

// find returns the shelf that has a queue aboard, or nil.
func (all *shelves) find(g ident.Group) (_ *Shelf, seat int) {
	if len(all.byID) == 0 {
		return nil, 0
	}
	id, seat := all.seatOf(g)
	return all.byID[id], seat
}

// receive reports whether it has dealt with a message for a group that has no Machine. If not, a seat must wake for it.
func (all *shelves) receive(from ident.Node, head protocol.Header, r wire.Reader) bool {
	if s := all.byID[head.Group]; s != nil && head.Kind == protocol.KindTime {
		if t := protocol.ReadTime(&r); r.Err() == nil {
			s.hearTime(from, t)
		}
		return true
	}
	switch s, seat := all.find(head.Group); {
	case s == nil:
		return false
	case head.Kind == protocol.KindRequest:
		req := protocol.ReadRequest(&r)
		return r.Err() != nil || s.answer(from, head, seat, &req, r)
	case head.Kind == protocol.KindRoll:
		if roll := protocol.ReadRoll(&r); r.Err() == nil {
			s.roll(from, head.Group, seat, roll)
		}
		return true
	case head.Kind == protocol.KindTime:
		if protocol.ReadTime(&r).Asks {
			s.tellSeatTime(from, head.Group, seat)
		}
		return true
	}
	return head.Kind == protocol.KindCensus // It answers a leader that has since boarded.
}

// An urgency says how soon a seat must wake.
type urgency uint8

const (
	staysAboard urgency = iota
	// wakesAtLeisure is for what no client waits for. If one comes, that wakes the queue at once.
	wakesAtLeisure
	wakesAtOnce
)

// wakesInATurn take about a millisecond, with the entries that they cause.
const wakesInATurn = 16

// wakePauses separate those turns. So a node wakes 800 or 4,000 seats a second unasked, and fewer while its loop lags.
var wakePauses = [...]time.Duration{wakesAtLeisure: 20 * time.Millisecond, wakesAtOnce: 4 * time.Millisecond}

// A waker paces the wakes of all the shelves that a node leads, since one dead gateway or one outage concerns nearly all of them.
type waker struct {
	loop  loop.Loop
	lines [wakesAtOnce + 1][]*Shelf
	timer *loop.Timer
}

// add puts a shelf in line, unless it waits with at least that urgency.
func (w *waker) add(s *Shelf, u urgency) {
	if u <= s.lead.waits {
		return
	}
	s.lead.waits, w.lines[u] = u, append(w.lines[u], s)
	if !w.timer.Pending() {
		w.timer = w.loop.After(0, w.step)
	}
}

func (w *waker) step() {
	u := wakesAtOnce
	if len(w.lines[u]) == 0 {
		u = wakesAtLeisure
	}
	if len(w.lines[u]) == 0 {
		return
	}
	pause := wakePauses[u]
	if w.lines[u][0].host.IsCrowded() {
		pause = wakePauses[wakesAtLeisure]
	}
	w.timer = w.loop.After(loop.Yielding(w.loop, pause), w.step)
	for left := wakesInATurn; left > 0 && len(w.lines[u]) > 0; {
		s := w.lines[u][0]
		if s.lead != nil && s.lead.waits == u {
			woken := s.wakeSome(u, left)
			if woken == left {
				return
			}
			left -= max(woken, 1)
			if s.lead != nil { // Its last seat may have left.
				s.lead.waits = staysAboard
				s.reviewSoon()
			}
		}
		w.lines[u] = slices.Delete(w.lines[u], 0, 1)
	}
}

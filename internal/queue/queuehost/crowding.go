package queuehost

import (
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/base/wire"
	"github.com/drover-mq/drover/internal/net/peer"
	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/queue/session/protocol"
)

// A node has room for far more queues asleep than awake, and one broadcast can wake them all. So copies pay into an account.
// As that fills, the vhosts that have their share of it give way in steps:
//
//	from 7/8 of its bound   their queues go back to sleep as soon as they are idle
//	from the bound          a broadcast waits before it wakes a queue
//	from 9/8                so does any other request
//	from 14/8               the wait of a publish has no end, and its gateway gives up
//
// See journal/awake-queues-pay.md.

const (
	// awakeCopyBytes is what a copy takes without any message, with its third of a leader.
	awakeCopyBytes = 9 << 10
	// A seat takes seatBytes, and its state counts so many times, since the log has a place for each of its messages too.
	seatBytes, seatStateWeight = 512, 3
	// crowdedLasts is how long a leader heeds a follower that is crowded.
	crowdedLasts = time.Second
	// wakeWaitMax ends a wait for room, below refusesMessages. The copies may all be in use, or too large for a seat, and the gateway would give up in the end.
	wakeWaitMax = 5 * time.Second
)

// A crowding is a level of the account, in eighths of its bound.
type crowding int64

const (
	hurriesSleep    crowding = 7
	holdsBroadcasts crowding = 8
	holdsAll        crowding = 9
	refusesMessages crowding = 14
)

// A crowd is what a host knows of the copies' memory beyond its account.
type crowd struct {
	// seatsBytes is the part of the account that shelves have.
	seatsBytes int64
	// heedUntil is how long it acts on the word of a follower that is crowded, and toldAt is when it last gave that word to each leader.
	heedUntil time.Duration
	toldAt    map[ident.Node]time.Duration
}

// boundAt returns what the account holds at a level. Seats cannot give way, so a quarter of the bound is always left to the awake copies.
func (h *Host) boundAt(level crowding) int64 {
	most := h.options.CopiesBytesMax
	if most == 0 {
		return 0
	}
	bound := most/8*int64(level) + max(h.crowd.seatsBytes-most/4*3, 0)
	if level < holdsAll && h.loop.Now() < h.crowd.heedUntil {
		return min(bound, h.memory.copies.bytes)
	}
	return bound
}

// crowds reports whether the account has reached a level, and a vhost has its share of it.
func (h *Host) crowds(vhost *vhostUse, level crowding) bool {
	return h.memory.copies.isSpentByVHost(vhost, h.boundAt(level))
}

// IsCrowded reports whether some queues should go back to sleep sooner than usual.
func (h *Host) IsCrowded() bool { return h.memory.copies.isSpent(h.boundAt(hurriesSleep)) }

// tellIfCrowded follows a wake or an entry. A follower cannot refuse either, and only its leaders can put its copies to sleep.
func (m *Machine) tellIfCrowded() {
	h, leader := m.host, m.group.Leader()
	if m.leader != nil || leader == 0 || !h.crowds(m.memory.copies.vhost, holdsAll) || h.options.Version() < version.Seventh {
		return
	}
	if now := h.loop.Now(); now-h.crowd.toldAt[leader] >= crowdedLasts/4 {
		h.crowd.toldAt[leader] = now
		h.mesh.Send(leader, peer.ToQueue, h.begin(protocol.KindCrowded, m.id, queue.Epoch{}))
	}
}

// MustMakeRoom reports whether that is so for the local copy of a queue.
func (h *Host) MustMakeRoom(g ident.Group) bool {
	m := h.machines[g]
	return m != nil && m.mustMakeRoom()
}

func (m *Machine) mustMakeRoom() bool { return m.host.crowds(m.memory.copies.vhost, hurriesSleep) }

// chargeSeats pays for a shelf's table, which keeps the seats that have left too.
func (s *Shelf) chargeSeats() {
	for seat := range s.seats.Aboard() {
		vhost := s.seats.SeatVHost(seat)
		i := slices.IndexFunc(s.memory, func(p part) bool { return p.vhost.name == vhost })
		if i < 0 {
			i, s.memory = len(s.memory), append(s.memory, part{})
		}
		bytes := int64(seatBytes + seatStateWeight*len(s.seats.SeatState(seat)))
		s.host.crowd.seatsBytes += bytes
		s.host.memory.copies.set(&s.memory[i], s.memory[i].bytes+bytes, func() string { return vhost })
	}
}

func (s *Shelf) refundSeats() {
	for i := range s.memory {
		s.host.crowd.seatsBytes -= s.memory[i].bytes
		s.host.memory.copies.set(&s.memory[i], 0, nil)
	}
	s.memory = nil
}

// A waitingRoom has the seats that gateways have asked for, and that wait for memory. It keeps none of their commands:
// the woken queue greets each gateway, which then sends them again.
type waitingRoom struct {
	line    []waitingSeat
	byQueue map[ident.Group]*waiters
	timer   *loop.Timer
}

type waiters struct {
	askers []asker
	// onlyPublish is false once a command may be one that frees memory, such as a consumer's.
	onlyPublish bool
}

type waitingSeat struct {
	group ident.Group
	since time.Duration
}

// defersWake reports whether a request for a seat that this node leads must wait, and then puts it in line.
func (s *Shelf) defersWake(who asker, g ident.Group, seat int, commands wire.Reader) bool {
	h, w := s.host, &s.host.shelves.waiting
	if !h.IsCrowded() {
		return false
	}
	level, waiting := holdsAll, w.byQueue[g]
	isRepeat := commands.Len() == 0 && waiting != nil // A gateway that waits asks again, without its commands.
	if isRepeat || hasOnly(commands, func(c *queue.Command) bool { return c.Options&queue.IsBroadcast != 0 }) {
		level = holdsBroadcasts
	}
	if !h.crowds(h.memory.copies.vhosts[s.seats.SeatVHost(seat)], level) {
		return false
	}
	if waiting == nil {
		waiting = &waiters{onlyPublish: true}
		w.line, w.byQueue[g] = append(w.line, waitingSeat{g, who.at}), waiting
	}
	isFromIt := func(a asker) bool { return a.gateway == who.gateway }
	publishes := isRepeat && slices.ContainsFunc(waiting.askers, isFromIt) || hasOnly(commands, func(c *queue.Command) bool { return c.Verb.AddsMessage() })
	waiting.askers, waiting.onlyPublish = append(slices.DeleteFunc(waiting.askers, isFromIt), who), waiting.onlyPublish && publishes
	if !w.timer.Pending() {
		w.timer = h.loop.After(wakePauses[wakesAtOnce], h.admitWaiting)
	}
	return true
}

// hasOnly reports whether there are commands, and all pass a test.
func hasOnly(commands wire.Reader, passes func(*queue.Command) bool) bool {
	var c queue.Command
	allPass := commands.Len() > 0
	for allPass && commands.Len() > 0 {
		c.Read(&commands)
		allPass = commands.Err() == nil && passes(&c)
	}
	return allPass
}

// admitWaiting wakes the first seats in line, if there is room or they have waited for too long.
func (h *Host) admitWaiting() {
	w, now := &h.shelves.waiting, h.loop.Now()
	for left := 2 * wakesInATurn; left > 0 && len(w.line) > 0; left-- {
		first, waiting := w.line[0], w.byQueue[w.line[0].group]
		s, seat := h.shelves.find(first.group)
		isAsked := waiting != nil && s != nil && s.lead != nil && now-waiting.askers[len(waiting.askers)-1].at < interestLasts
		if isAsked && h.memory.copies.isSpent(h.boundAt(holdsBroadcasts)) && now-first.since < wakeWaitMax {
			break
		}
		switch w.line = w.line[1:]; {
		case !isAsked:
			delete(w.byQueue, first.group)
		case waiting.onlyPublish && h.memory.copies.isSpent(h.boundAt(refusesMessages)):
			w.line = append(w.line, waitingSeat{first.group, now})
		default:
			s.seats.WakeSeat(seat)
			delete(w.byQueue, first.group)
		}
	}
	if len(w.line) > 0 {
		w.timer = h.loop.After(loop.Yielding(h.loop, wakePauses[wakesAtOnce]), h.admitWaiting)
	}
}

// take returns the gateways that wait for a queue which wakes.
func (w *waitingRoom) take(g ident.Group) []asker {
	waiting := w.byQueue[g]
	if waiting == nil {
		return nil
	}
	delete(w.byQueue, g)
	return waiting.askers
}

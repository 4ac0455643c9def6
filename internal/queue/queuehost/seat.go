package queuehost

import (
	"cmp"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/wire"
	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/queue/session/protocol"
)

// An idle queue has no Machine while it is aboard a shelf. Its seat has its state, and a note of all that it still waits for.
// The shelf's leader waits for that in its place (shelf.go), and gateways' sessions with it rest (package session).

const (
	// boardingMin is how far off a queue's deadline must be for it to board.
	boardingMin = 10 * time.Second
	// crowdedBoardingMin takes its place while memory is short.
	crowdedBoardingMin = 500 * time.Millisecond
	// wakeAhead is how long before its deadline it wakes. It then keeps that with a timer of its own, even if thousands wake with it.
	wakeAhead = 3 * time.Second
)

// A note is what a shelf must know of a seat without reading its state. Its times are by the shelf's clock.
type note struct {
	// founder is the run whose loop time that clock started as.
	founder       run
	boardedMillis int64
	// aheadMillis is the queue's time less the shelf's.
	aheadMillis int64
	// dueMillis is when the queue has something to do, or queue.Never.
	dueMillis int64
	heldBytes int64 // see Machine.heldBytes
	flags     noteFlags
	// sessions is a list of seatedSession: those that have consumers or deliveries, or whose consumers are awaited.
	sessions []byte
}

// A run is one of a node.
type run struct {
	node ident.Node
	boot ident.Boot
}

func (h *Host) run() run { return run{h.mesh.Self(), h.mesh.Boot()} }

type noteFlags byte

const (
	// isUnused says that the queue waits for its expiry, so that an outage must start that wait again.
	isUnused noteFlags = 1 << iota
	// feelsAFence says that the end of a session would show at once: the queue has messages, or ends when it is unused.
	feelsAFence
	// sawRestart says that the seat comes from a shelf which was on its founder's disk at a restart.
	sawRestart
	hasConsumer
)

type seatedSession struct {
	gateway ident.Node
	epoch   queue.Epoch
	applied uint64
	// awaitedMillis is the queue's time since which a fenced session's consumers have been awaited, or zero if they are not.
	awaitedMillis int64
}

func (n *note) append(b []byte) []byte {
	waitMillis := int64(0)
	if n.dueMillis != queue.Never {
		waitMillis = n.dueMillis - n.boardedMillis
	}
	b = wire.Uint(wire.Fixed(append(b, byte(n.flags)), n.founder.node), n.founder.boot)
	b = wire.Int(wire.Int(wire.Int(b, n.boardedMillis), n.aheadMillis), waitMillis)
	return append(wire.Int(b, n.heldBytes), n.sessions...)
}

func readNote(b []byte) note {
	r := wire.NewReader(b)
	n := note{flags: noteFlags(r.Byte()), founder: run{ident.Node(r.Fixed()), ident.Boot(r.Uint())}, boardedMillis: r.Int(), aheadMillis: r.Int(), dueMillis: queue.Never}
	if waitMillis := r.Int(); waitMillis != 0 {
		n.dueMillis = n.boardedMillis + waitMillis
	}
	n.heldBytes, n.sessions = r.Int(), r.Take(r.Len())
	return n
}

func (n *note) add(s seatedSession) {
	n.sessions = wire.Int(wire.Uint(s.epoch.Append(wire.Fixed(n.sessions, s.gateway)), s.applied), s.awaitedMillis)
}

func (n *note) eachSession() iter.Seq[seatedSession] {
	return func(yield func(seatedSession) bool) {
		for r := wire.NewReader(n.sessions); r.Len() > 0 && r.Err() == nil; {
			if !yield(seatedSession{ident.Node(r.Fixed()), queue.ReadEpoch(r), r.Uint(), r.Int()}) {
				return
			}
		}
	}
}

// MayBoard reports whether this copy leads a queue that owes nobody anything, and waits for nothing that a shelf could not wait for.
func (m *Machine) MayBoard() bool {
	l := m.leader
	if l == nil || !l.isIdle() || l.isTakingOver() || m.isHeldUp || !m.hasItsSettings() {
		return false
	}
	q := m.state()
	owesEntry := q.Stats().Dead > 0 || q.Inbox().ExpectsResults() || q.Store().InGap() || q.HasExcess()
	isEnding := q.State() != queue.Open || q.Ending() || m.mustClose() || q.UnattendedFromMillis() != queue.Never
	least := boardingMin
	if m.mustMakeRoom() {
		least = crowdedBoardingMin
	}
	hasTime := q.Deadline() == queue.Never || q.Deadline()-l.clock.nowMillis() >= least.Milliseconds()
	return !owesEntry && !isEnding && hasTime && !slices.ContainsFunc(q.Sessions(), l.owesSession)
}

// isIdle reports whether the leader has nothing under way, and every lease that it or a predecessor gave has ended.
func (l *leader) isIdle() bool {
	hasWork := l.stepping || l.log.urgent || len(l.log.ops)+len(l.barrier.line)+l.log.inFlight > 0 || l.letters != nil || l.results != nil || l.passages != nil
	isBackedUp := l.lettersAreHeld() || len(l.host.backups.checks[l.id]) > 0
	return !hasWork && !isBackedUp && l.vigil.isUnbroken(l.host) && l.attendance == attended && l.hasNoLease()
}

// hasNoLease reports whether no lease can matter any more. One matters only for a delivery that is held, or that was taken back.
func (l *leader) hasNoLease() bool {
	return l.now() >= l.leases.end || l.mustMakeRoom() && l.stats().Unacked == 0 && l.now() >= l.leases.repeatsFrom
}

// hasItsSettings is also true of a queue that was never used, and has the default settings. Those take no entry until its first command.
func (m *Machine) hasItsSettings() bool {
	own, revision, configured := m.settings()
	w := m.wanted
	return w != nil && !m.isGivenUp() && revision >= w.since.Latest() && w.over(own, revision, configured) == own
}

// owesSession reports whether a session may have yet to hear something, or its gateway's fate is open.
func (l *leader) owesSession(s *queue.Session) bool {
	if !s.Watched() {
		return false
	}
	k, mesh := l.find(s.Gateway), l.host.mesh
	if k == nil || k.epoch != s.Epoch {
		return true
	}
	if !s.Busy() { // It has been fenced. The shelf wakes the queue if its gateway comes back.
		return mesh.Alive(s.Gateway) || k.awaitedSince == 0 || k.dismissed
	}
	if k.unsure(s) || s.Deferring || s.Congested {
		return true
	}
	for range s.Deliveries(k.sent) {
		return true
	}
	return !mesh.Alive(s.Gateway) || mesh.BootOf(s.Gateway) > s.Epoch.Boot
}

// SeatNote follows MayBoard. All the notes of a shelf must come from one run of one node.
func (m *Machine) SeatNote() []byte {
	q := m.state()
	n := note{founder: m.host.run(), boardedMillis: m.host.loop.Now().Milliseconds(), aheadMillis: m.clock.offsetMillis(), dueMillis: queue.Never}
	if due := q.Deadline(); due != queue.Never {
		n.dueMillis = max(due-n.aheadMillis, n.boardedMillis+1)
	}
	if q.UnusedDeadline() != queue.Never {
		n.flags |= isUnused
	}
	if settings, _, _ := q.Settings(); q.Stats().Ready+q.Stats().Unacked > 0 || settings.AutoDelete || settings.Expires > 0 {
		n.flags |= feelsAFence
	}
	for _, s := range q.Sessions() {
		switch {
		case s.Busy():
			n.add(seatedSession{s.Gateway, s.Epoch, s.Applied, 0})
		case s.Watched():
			waited := m.host.loop.Now() - m.leader.find(s.Gateway).awaitedSince
			n.add(seatedSession{s.Gateway, s.Epoch, s.Applied, cmp.Or(m.clock.nowMillis()-waited.Milliseconds(), 1)})
		}
	}
	if n.heldBytes = m.heldBytes(); q.Stats().Consumers > 0 {
		n.flags |= hasConsumer
	}
	return n.append(nil)
}

// NewbornNote is the note of a queue that is born aboard a shelf which this node forms now. Its time begins at zero.
func (h *Host) NewbornNote() []byte {
	nowMillis := h.loop.Now().Milliseconds()
	n := note{founder: h.run(), boardedMillis: nowMillis, aheadMillis: -nowMillis, dueMillis: queue.Never}
	return n.append(nil)
}

// Board takes the place of Close. It is the shelf that tells the gateways.
func (m *Machine) Board(ident.Group, int) {
	m.stepDown()
	m.askers, m.wanted = nil, nil
	m.Close()
}

// Wake follows the Restore of a copy that leaves a shelf, and precedes any Apply and LeaderChanged.
func (m *Machine) Wake(shelf ident.Group, seatNote []byte) {
	s, n := m.host.shelves.byID[shelf], readNote(seatNote)
	s.uncount(m.vhost(), &n)
	m.leases = leases{} // None outlives boarding, so repeats need not wait.
	m.clock.inherit(&s.clock, &n, m.state().Clock().Term)
	m.outages, m.seatNote, m.askers = s.outages, seatNote, append(s.askers.take(m.id), m.host.shelves.waiting.take(m.id)...)
	m.outages.vouch, m.outages.ledTerm = vouch{}, anyTerm // The shelf's terms are not the queue's.
	if s.lead != nil && (n.flags&isUnused == 0 || s.isUnbroken()) {
		m.outages.vouch = vouch{anyTerm, m.host.loop.Now()}
	}
	if m.volatile() && (s.outages.wasOnDisk || n.flags&sawRestart != 0) { // It may have woken before the crash too, and have lost what it did then.
		m.outages.metLeader = false
	}
}

// resume gives a link what the queue knew of its gateway when it boarded. That gateway has been silent and watched since.
// So a dead one is fenced, or its consumers dismissed, ahead of the command that has woken the queue.
func (k *link) resume(n *note, s *queue.Session) {
	l := k.leader
	k.heardAt -= fenceAfter
	for seated := range n.eachSession() {
		if seated.gateway == k.gateway && seated.awaitedMillis != 0 {
			k.awaitedSince = l.now() - time.Duration(l.clock.nowMillis()-seated.awaitedMillis)*time.Millisecond
		}
	}
	k.judge(s)
}

// inherit sets the clock of a copy that wakes. Nothing was stamped while it was aboard, so any reading of the shelf's is safe.
func (c *clock) inherit(shelf *clock, n *note, term uint64) {
	ahead := time.Duration(n.aheadMillis) * time.Millisecond
	c.offset = max(shelf.offset+ahead, c.offsetOf(max(n.boardedMillis+n.aheadMillis, c.owner.reachedMillis())))
	c.accuracy, c.term, c.started, c.heard = shelf.accuracy, term, true, slices.Clone(shelf.heard)
	c.asOfMillis = max(shelf.asOfMillis, n.boardedMillis) + n.aheadMillis
	if shelf.isSource() {
		c.asOfMillis = c.nowMillis()
	}
	if c.accuracy == protocol.Exact {
		c.askAt = c.loopNow() + readingLasts
	}
}

// awake returns the local copy of a queue, if there is one, and wakes it if it is aboard or unborn.
func (h *Host) awake(g ident.Group) *Machine {
	if m := h.machines[g]; m != nil {
		return m
	}
	if s, seat := h.shelves.find(g); s != nil {
		s.seats.WakeSeat(seat)
	} else if h.options.Summon != nil {
		h.options.Summon(g)
	}
	return h.machines[g]
}

// seatedState returns the state of a copy that is aboard, for reading only, or nil.
func (h *Host) seatedState(g ident.Group) *queue.Queue {
	if s, seat := h.shelves.find(g); s != nil {
		return s.stateOf(seat)
	}
	return nil
}

// seatLags is Lags for a queue that has no Machine here.
func (h *Host) seatLags(g ident.Group, since uint64) bool {
	q := h.seatedState(g)
	if q == nil {
		return true
	}
	_, revision, _ := q.Settings()
	return revision < since
}

func (s *Shelf) stateOf(seat int) *queue.Queue {
	q, err := queue.Restore(s.seats.SeatState(seat))
	if err != nil {
		panic(fmt.Sprintf("shelf %d cannot read its seat %d: %v", s.id, seat, err))
	}
	return q
}

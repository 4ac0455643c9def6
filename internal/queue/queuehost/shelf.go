package queuehost

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/base/room"
	"github.com/drover-mq/drover/internal/base/wire"
	"github.com/drover-mq/drover/internal/net/peer"
	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/queue/session/protocol"
	"github.com/drover-mq/drover/internal/queue/session/sweep"
)

// ShelfReplica is what a Shelf needs of a multiraft.Replica that is one.
type ShelfReplica interface {
	Members
	// Aboard yields the seats that have not left, in order, with their queues.
	Aboard() iter.Seq2[int, ident.Group]
	// SeatNote is what Machine.SeatNote gave, and SeatState the queue's snapshot.
	SeatNote(seat int) []byte
	SeatState(seat int) []byte
	SeatVHost(seat int) string
	// SeatTerm is the queue's present term.
	SeatTerm(seat int) uint64
	// FetchSeat is Replica.Fetch for the entries that a seat's state refers to.
	FetchSeat(seat int, indexes []uint64, maxBytes int, done func(data [][]byte, err error))
	// StoredMark is the mark that the copy was made or opened with.
	StoredMark() []byte
	// WakeSeat gives the queue a Machine again, before it returns.
	WakeSeat(seat int)
}

// Shelf does for a shelf's seats what their copies would do if they were awake. Every copy of it keeps their time, and notes outages.
// Its leader also tells gateways which seats are still aboard, and wakes a seat when its deadline comes, when a gateway of it
// has died, or when an outage has put off its expiry. The queue's own leader then decides what to do, so a needless wake is harmless.
type Shelf struct {
	site
	seats ShelfReplica
	clock clock
	// formedMillis is when the first seat boarded.
	formedMillis int64
	outages      outages
	// owesRest says that this node has formed the shelf, and has yet to tell the seats' sessions.
	owesRest bool
	// held is its seats' part of the vhosts' floors. It may include some that have passed to another shelf, or were erased.
	held room.Bulk
	// memory is its part of the account of copies, for each vhost.
	memory []part
	askers seatAskers
	slot   sweep.Slot
	lead   *shelfLeader // nil unless this copy leads
}

// shelfLeader is one spell of leading a shelf. What it knows of the seats may include some that have left since its last review.
type shelfLeader struct {
	takeover takeover
	// gateways are those of the seats' sessions, in order. They are watched.
	gateways []ident.Node
	// hasUnused says that some seat waits for its expiry, and owesReopen that an outage has put that off.
	hasUnused, owesReopen bool
	vigil                 vigil
	// waits is the line of the host's waker in which it is, if any.
	waits urgency

	timer  *loop.Timer
	tellAt time.Duration
	isDue  bool // a review is deferred
}

// Shelf starts the companion of a shelf's copy, once that has its seats.
func (h *Host) Shelf(r ShelfReplica) *Shelf {
	s := &Shelf{site: site{h, r, r.GroupID()}, seats: r}
	for seat := range r.Aboard() {
		n := readNote(r.SeatNote(seat))
		s.formedMillis, s.owesRest = n.boardedMillis, n.founder == h.run()
		break
	}
	s.clock = clock{site: &s.site, owner: s, asOfMillis: s.formedMillis, started: true}
	s.clock.offset, s.outages.wasOnDisk = s.clock.offsetOf(s.formedMillis), !h.hasStarted
	s.clock.resume(r.StoredMark())
	if s.owesRest {
		s.clock.offset, s.clock.accuracy, s.outages.metLeader = 0, protocol.Exact, true
		s.outages.vouch = vouch{anyTerm, time.Duration(s.formedMillis) * time.Millisecond}
	}
	s.countSeats()
	s.chargeSeats()
	h.shelves.add(s)
	return s
}

func (s *Shelf) countSeats() {
	if s.host.options.Disks == nil {
		return
	}
	for seat := range s.seats.Aboard() {
		if n := readNote(s.seats.SeatNote(seat)); n.heldBytes > 0 {
			s.held.Add(&s.host.floors, s.seats.SeatVHost(seat), n.heldBytes, n.flags&hasConsumer != 0)
		}
	}
}

// uncount follows the wake of a seat, whose Machine counts itself.
func (s *Shelf) uncount(vhost string, n *note) {
	if n.heldBytes > 0 && s.host.options.Disks != nil {
		s.held.Remove(&s.host.floors, vhost, n.heldBytes, n.flags&hasConsumer != 0)
	}
}

// tellAllRest is the founder's first word.
func (s *Shelf) tellAllRest() {
	for seat, g := range s.seats.Aboard() {
		n := readNote(s.seats.SeatNote(seat))
		for session := range n.eachSession() {
			if session.awaitedMillis == 0 {
				s.tellRest(g, seat, session)
			}
		}
	}
}

func (s *Shelf) tellRest(g ident.Group, seat int, to seatedSession) {
	rest := protocol.Rest{Shelf: s.id, Term: s.seats.Term(), Seat: uint64(seat), Applied: to.applied}
	s.host.mesh.Send(to.gateway, peer.ToGateway, rest.Append(s.host.begin(protocol.KindRest, g, to.epoch)))
}

// LeaderChanged is as for a Machine.
func (s *Shelf) LeaderChanged() {
	if l := s.lead; l != nil && l.hasUnused && !l.owesReopen {
		s.passVigil(&l.vigil, &s.outages)
	}
	s.stepDown()
	now, hasLeader := s.host.loop.Now(), s.seats.Leader() != 0
	if s.seats.Leading() {
		s.lead = &shelfLeader{takeover: s.clock.beginTakeover()}
		s.lead.vigil, s.lead.owesReopen = s.beginVigil(&s.outages)
		s.reviewSoon()
	} else if hasLeader {
		s.clock.refresh()
	}
	if s.outages.noteLeader(s.seats, now); hasLeader {
		s.tellAskers()
	}
}

// Close is as for a Machine.
func (s *Shelf) Close() {
	s.stepDown()
	s.held.Clear(&s.host.floors)
	s.refundSeats()
	s.host.shelves.remove(s)
}

func (s *Shelf) stepDown() {
	if l := s.lead; l != nil {
		l.timer.Stop()
		s.watch(nil)
		s.lead = nil
	}
}

func (s *Shelf) reviewSoon() {
	l := s.lead
	if l == nil || l.isDue {
		return
	}
	l.isDue = true
	s.host.loop.Defer(func() {
		if l.isDue = false; s.lead == l {
			s.review()
		}
	})
}

// review reads every note. It runs when the leader begins, on news of a gateway, when a seat is due, and once in a ShelfPeriod.
func (s *Shelf) review() {
	l, now := s.lead, s.host.loop.Now()
	var aboard protocol.Seats
	var gateways []ident.Node
	dueMillis, most := int64(queue.Never), staysAboard
	l.hasUnused, l.owesReopen = false, l.vigil.hasMissedTime(s.host) || l.owesReopen
	isClockSet := l.takeover.finish(s.seats.Term())
	for seat := range s.seats.Aboard() {
		n := readNote(s.seats.SeatNote(seat))
		aboard.Add(seat)
		most, l.hasUnused = max(most, s.urgencyOf(&n)), l.hasUnused || n.flags&isUnused != 0
		if n.dueMillis > s.horizonMillis() {
			dueMillis = min(dueMillis, n.dueMillis)
		}
		for session := range n.eachSession() {
			if i, isKnown := slices.BinarySearch(gateways, session.gateway); !isKnown && !s.hasGivenUp(&n, session) {
				gateways = slices.Insert(gateways, i, session.gateway)
			}
		}
	}
	s.watch(gateways)
	if s.owesRest {
		s.owesRest = false
		s.tellAllRest()
	}
	if !l.hasUnused { // A seat never changes, so no outage matters any more.
		l.owesReopen, l.vigil.vouchBy, l.vigil.isCutOff = false, 0, false
	}
	s.host.shelves.waker.add(s, most)
	if now >= l.tellAt {
		l.tellAt = now + protocol.ShelfPeriod - time.Duration(s.host.loop.Rand().Int64N(int64(protocol.ShelfPeriod/4)))
		s.tellGateways(aboard)
	}
	at := min(cmp.Or(l.vigil.vouchBy, l.tellAt), l.tellAt, s.nextVerdictAt())
	if !isClockSet {
		at = min(at, l.takeover.until)
	} else if millis := dueMillis - s.horizonMillis(); dueMillis != queue.Never && millis < protocol.ShelfPeriod.Milliseconds() {
		at = min(at, now+time.Duration(millis)*time.Millisecond+expiryGrain)
	}
	l.timer.Stop()
	l.timer = s.host.loop.After(at-now, s.reviewSoon)
}

func (s *Shelf) watch(gateways []ident.Node) {
	for _, n := range gateways {
		s.host.mesh.WatchLoosely(n)
	}
	for _, n := range s.lead.gateways {
		s.host.mesh.UnwatchLoosely(n)
	}
	s.lead.gateways = gateways
}

func (s *Shelf) tellGateways(aboard protocol.Seats) {
	news := protocol.Shelf{Term: s.seats.Term(), Members: s.voters(), Aboard: aboard}
	msg := news.Append(s.host.begin(protocol.KindShelf, s.id, queue.Epoch{}))
	for _, n := range s.lead.gateways {
		s.host.mesh.SendUnhurried(n, peer.ToGateway, msg)
	}
}

// nextVerdictAt is when a gateway that is down will have been so for long enough to be fenced, or else far off.
func (s *Shelf) nextVerdictAt() time.Duration {
	mesh, wait := s.host.mesh, protocol.ShelfPeriod
	for _, n := range s.lead.gateways {
		if left := fenceAfter - mesh.Since(n); !mesh.Alive(n) && left > 0 {
			wait = min(wait, left)
		}
	}
	return s.host.loop.Now() + wait
}

// hasGivenUp reports whether a session's consumers would have been dismissed by now. That can wait until the queue wakes.
func (s *Shelf) hasGivenUp(n *note, session seatedSession) bool {
	return session.awaitedMillis != 0 && s.clock.nowMillis()+n.aheadMillis-session.awaitedMillis >= awaitSilent.Milliseconds()
}

// horizonMillis is the latest deadline for which a seat wakes now.
func (s *Shelf) horizonMillis() int64 {
	if s.host.IsCrowded() { // It would go back to sleep before then.
		return s.clock.nowMillis()
	}
	return s.clock.nowMillis() + wakeAhead.Milliseconds()
}

// urgencyOf says how soon a seat must wake.
func (s *Shelf) urgencyOf(n *note) urgency {
	if s.lead.takeover.done && n.dueMillis <= s.horizonMillis() {
		return wakesAtOnce
	}
	mesh, u := s.host.mesh, staysAboard
	for session := range n.eachSession() {
		isDead := !mesh.Alive(session.gateway) && mesh.Since(session.gateway) >= fenceAfter
		hasRestarted := mesh.BootOf(session.gateway) > session.epoch.Boot
		switch {
		case session.awaitedMillis == 0 && (isDead || hasRestarted):
			u = wakesAtLeisure
		case session.awaitedMillis != 0 && !hasRestarted && mesh.Heard(session.gateway) && !s.hasGivenUp(n, session):
			return wakesAtOnce // It must be told of the fence.
		}
	}
	switch {
	case u != staysAboard && n.flags&feelsAFence != 0:
		return wakesAtOnce
	case s.lead.owesReopen && n.flags&isUnused != 0:
		return wakesAtLeisure
	}
	return u
}

// wakeSome wakes up to count seats that have at least some urgency, and returns how many.
func (s *Shelf) wakeSome(least urgency, count int) int {
	var due []int
	for seat := range s.seats.Aboard() {
		n := readNote(s.seats.SeatNote(seat))
		if len(due) < count && s.urgencyOf(&n) >= least {
			due = append(due, seat)
		}
	}
	for _, seat := range due {
		s.seats.WakeSeat(seat)
	}
	return len(due)
}

// answer reports whether it has dealt with a request, so that the queue stays aboard. A leader does if that only checks on a session
// which is as its seat has it, or must wait for memory.
func (s *Shelf) answer(gateway ident.Node, head protocol.Header, seat int, req *protocol.Request, commands wire.Reader) bool {
	if s.lead == nil {
		return s.sendOn(gateway, head, seat, req)
	}
	n, sender := readNote(s.seats.SeatNote(seat)), seatedSession{gateway, head.Epoch, req.Heard, 0}
	isCheck := req.Count == 0 && !req.Waits && slices.Contains(slices.Collect(n.eachSession()), sender)
	if isCheck {
		s.tellRest(head.Group, seat, sender)
	}
	return isCheck || s.defersWake(asker{gateway, head.Epoch, s.host.loop.Now()}, head.Group, seat, commands)
}

// reviewCost is that of a review of a full shelf.
const reviewCost = 10 * sweep.Served

func (s *Shelf) reviewOutages() sweep.Cost {
	l := s.lead
	if l == nil || !l.hasUnused {
		return sweep.Passed
	}
	hasEnded, hasMissedTime := l.vigil.look(&s.site), l.vigil.hasMissedTime(s.host)
	if !hasEnded && !hasMissedTime {
		return lookCost
	}
	l.owesReopen = true
	s.reviewSoon()
	return reviewCost
}

func (s *Shelf) hearNews(news sweep.News) sweep.Cost {
	cost := s.clock.hearNews(news)
	if s.lead != nil && slices.ContainsFunc(s.lead.gateways, news.Has) {
		s.reviewSoon()
		cost += reviewCost
	}
	return cost
}

func (s *Shelf) hearTime(from ident.Node, t protocol.Time) {
	s.clock.receive(from, t)
	if s.lead != nil && !s.lead.takeover.done {
		s.reviewSoon()
	}
}

// tellSeatTime answers a copy that is awake, as the seat would if it woke.
func (s *Shelf) tellSeatTime(to ident.Node, g ident.Group, seat int) {
	t := s.clock.reading()
	t.NowMillis += readNote(s.seats.SeatNote(seat)).aheadMillis
	t.Term = s.stateOf(seat).Clock().Term
	s.host.sendTime(to, g, t)
}

// MayMerge reports whether this copy leads, and knows nothing of its seats that their notes would not say.
func (s *Shelf) MayMerge() bool {
	l, now := s.lead, s.host.loop.Now()
	return l != nil && l.takeover.done && !l.isDue && (!l.hasUnused || s.isUnbroken()) && now >= s.outages.doubtUntil
}

// isUnbroken reports whether the shelf's leader can vouch that its seats could be used ever since they boarded.
func (s *Shelf) isUnbroken() bool { return !s.lead.owesReopen && s.lead.vigil.isUnbroken(s.host) }

// SeatNote follows MayMerge. It restates a seat's note for a new shelf that this node forms.
func (s *Shelf) SeatNote(seat int) []byte {
	n, shiftMillis := readNote(s.seats.SeatNote(seat)), s.clock.offsetMillis()
	n.founder, n.boardedMillis, n.aheadMillis = s.host.run(), s.host.loop.Now().Milliseconds(), n.aheadMillis+shiftMillis
	if n.dueMillis != queue.Never {
		n.dueMillis = max(n.dueMillis-shiftMillis, n.boardedMillis+1)
	}
	if s.outages.wasOnDisk {
		n.flags |= sawRestart
	}
	return n.append(nil)
}

func (s *Shelf) reachedMillis() int64 { return s.formedMillis }
func (s *Shelf) timed() bool          { return true }

func (s *Shelf) takingOver() *takeover {
	if s.lead == nil {
		return nil
	}
	return &s.lead.takeover
}

// lastStamp gives none, so that only the copies' marks time an outage. A seat's stamp is from before it boarded.
// If its queue has lost time since, as in a restart, the other seats would be given that time too.
func (s *Shelf) lastStamp() stampedEntry { return stampedEntry{} }

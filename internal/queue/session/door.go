package session

import (
	"sync/atomic"

	"github.com/drover-mq/drover/internal/base/fair"
)

// Under overload all that a node sends waits in the loops and links of the cluster, and a quiet client's message waits behind it.
// The door keeps that wait short. It lets in as much as the cluster answers in insideTarget, and chooses whose: tenants take turns
// by what they have had, and so do a tenant's senders. The rest waits in the sessions, where it forms batches, which cost far less.
// Only messages wait. While the cluster keeps up, the door is open and only counts. See journal/the-door.md.

// What a request costs is counted in bytes of a message's body.
const (
	// entryCost is for the entry that it causes, on all copies.
	entryCost = 12 << 10
	// messageCost is for each of its messages, beyond their size.
	messageCost = 512
	// messageCostMax keeps one huge message from shutting the door on small ones.
	messageCostMax = 1 << 20
	// burstCost is what a sender that has had less than its share may pass without waiting.
	burstCost = 8 * entryCost
	// batchDiscount divides what messages count towards a sender's share. At their true cost the busiest
	// queues, whose messages are the cheapest, would get so little that the cluster stored far fewer in all.
	batchDiscount = 4
)

// doorCost returns that of a message which has been sent, and that of the entry which it begins, if it does.
func (p *pending) doorCost() (message, entry int64) {
	if p.beginsEntry {
		entry = entryCost
	}
	return min(messageCost+int64(p.sentBytes), messageCostMax), entry
}

type door struct {
	width width
	// isNarrow is width.isNarrow, for other goroutines.
	isNarrow atomic.Bool

	// The rest is empty while the door is open.
	tenants fair.Turns[*doorTenant]
	byName  map[string]*doorTenant
	// isAdmitting says that admit is deferred or under way.
	isAdmitting bool
	// hasCaughtUp says that the line has been empty since reviewDoor last ran.
	hasCaughtUp bool
	// isWatched says that reviewDoor will run.
	isWatched bool
}

type doorTenant struct {
	share   fair.Share
	senders fair.Turns[*Sender]
	// nobody sends the messages that come from no channel, such as dead letters.
	nobody Sender
}

// A doorPlace is a sender's.
type doorPlace struct {
	tenant *doorTenant
	share  fair.Share
	// line has its sessions that wait. Some may have stopped waiting since.
	line []*session
}

// enrol returns the sender that pays for a message, with its place.
func (d *door) enrol(from *Sender, tenant string) *Sender {
	t := d.byName[tenant]
	if t == nil {
		if d.byName == nil {
			d.byName = map[string]*doorTenant{}
		}
		t = new(doorTenant)
		d.byName[tenant] = t
	}
	if from == nil {
		from = &t.nobody
	}
	if from.door.tenant != t {
		from.door = doorPlace{tenant: t}
	}
	return from
}

// isOwed reports whether a sender has had less than those who wait.
func (d *door) isOwed(from *Sender) bool {
	t := from.door.tenant
	if t.senders.Len() == 0 {
		return d.tenants.IsOwed(&t.share)
	}
	return len(from.door.line) == 0 && t.senders.IsOwed(&from.door.share)
}

// letsPass reports whether a request that begins with some message need not wait.
func (d *door) letsPass(p *pending, from *Sender) bool {
	return d.width.hasRoom() && d.tenants.Len()+from.door.tenant.senders.Len() == 0 || p.isExpress && d.width.hasExpressRoom()
}

// expressPlace gives a new publish a place ahead of other senders' that wait, if its sender has had less than its share.
// It then pays at once. Those others have not been confirmed, so no promise orders them before it.
func (d *door) expressPlace(s *session, p *pending) (place int, isExpress bool) {
	if !d.width.isNarrow || !d.isOwed(d.enrol(p.from, s.tenant)) {
		return 0, false
	}
	place = s.firstMovable()
	for place < s.pending.len && s.pending.at(place).isExpress {
		place++
	}
	if wouldPassItsOwn := place < s.pending.len && p.from.queuedAt >= s.pending.at(place).at; wouldPassItsOwn {
		return 0, false
	}
	d.charge(p.from, entryCost+min(messageCost+int64(len(p.Data)), messageCostMax)/batchDiscount)
	s.waitsAtDoor = nil
	return place, true
}

func (d *door) charge(from *Sender, cost int64) {
	t := from.door.tenant
	d.tenants.Charge(&t.share, cost, burstCost)
	t.senders.Charge(&from.door.share, cost, burstCost)
}

// lineUp puts a sender and its tenant in line, as far as they have sessions that wait.
func (d *door) lineUp(from *Sender) {
	t := from.door.tenant
	if len(from.door.line) > 0 {
		t.senders.Join(from, &from.door.share)
	}
	if t.senders.Len() > 0 {
		d.tenants.Join(t, &t.share)
	}
}

// A pass says which messages a request may have.
type pass uint8

const (
	noPass pass = iota
	expressPass
	fullPass
)

// ask precedes the first message of a request. If that must wait, it puts the session in line.
func (d *door) ask(s *session, p *pending) pass {
	hasTurn := s.hasTurn
	s.hasTurn, s.waitsAtDoor = false, nil
	if !d.width.isNarrow || hasTurn || s.answerWaits() { // Other clients' consumers wait for that answer.
		return fullPass
	}
	from := d.enrol(p.from, s.tenant)
	switch {
	case d.letsPass(p, from) && p.isExpress:
		return expressPass
	case d.letsPass(p, from):
		return fullPass
	}
	s.waitsAtDoor, from.door.line = from, append(from.door.line, s)
	d.lineUp(from)
	s.client.admitSoon()
	return noPass
}

func (ps pass) covers(p *pending) bool { return ps == fullPass || ps == expressPass && p.isExpress }

// isStoppedAtDoor reports whether the next command must wait for the session's turn.
func (s *session) isStoppedAtDoor() bool {
	return s.waitsAtDoor != nil && s.pending.at(s.sent).Verb.AddsMessage() && !s.answerWaits()
}

// enter follows the sending of a message.
func (d *door) enter(s *session, p *pending) {
	c := s.client
	if !d.isWatched {
		d.isWatched = true
		d.width.resume(c.loop.Now())
		c.loop.Within(doorPeriod, c.reviewDoorNow)
	}
	message, entry := p.doorCost()
	p.sentIn = d.width.inside.enter(message+entry, p.isExpress)
	if d.width.isNarrow && !p.isExpress {
		d.charge(d.enrol(p.from, s.tenant), entry+message/batchDiscount)
	}
}

func (c *Client) admitSoon() {
	if d := &c.door; d.hasRoomForAWaiter() && !d.isAdmitting {
		d.isAdmitting = true
		c.loop.Defer(c.admitAll)
	}
}

func (d *door) hasRoomForAWaiter() bool {
	return d.tenants.Len() > 0 && d.width.hasRoom()
}

// admit gives the sessions whose turn it is one request each.
func (c *Client) admit() {
	d := &c.door
	for d.hasRoomForAWaiter() {
		from := d.tenants.Next().senders.Next()
		s := from.door.line[0]
		from.door.line[0], from.door.line = nil, from.door.line[1:]
		if s.waitsAtDoor == from {
			s.waitsAtDoor, s.hasTurn = nil, true
			s.noteTurnHasCome()
			s.sendAll()
			s.hasTurn = false
		}
		d.lineUp(from)
	}
	d.isAdmitting, d.hasCaughtUp = false, d.hasCaughtUp || d.tenants.Len() == 0
}

// reviewDoor runs every doorPeriod, while something is inside or the door is narrow.
func (c *Client) reviewDoor() {
	d, now, lag := &c.door, c.loop.Now(), c.loop.Lag()
	// Only a narrow door lets quiet senders pass the sending account.
	isBehind := d.tenants.Len() > 0 && !d.hasCaughtUp || c.sending.Spent()
	d.hasCaughtUp = d.tenants.Len() == 0
	d.width.adjust(now, lag, c.mesh.Lag(), isBehind)
	d.isNarrow.Store(d.width.isNarrow)
	if d.width.isNarrow {
		c.stats.Overloaded += doorPeriod
	} else {
		c.admit()
		d.tenants, d.byName = fair.Turns[*doorTenant]{}, nil
	}
	c.admitSoon()
	if d.isWatched = d.width.isNarrow || d.width.inside.held > 0; d.isWatched {
		c.loop.Within(doorPeriod, c.reviewDoorNow)
	}
}

// IsOverloaded reports whether messages wait at the door, or have lately. Any goroutine may ask.
func (c *Client) IsOverloaded() bool { return c.door.isNarrow.Load() }

package queue

import (
	"iter"
	"slices"

	"github.com/drover-mq/drover/internal/base/invariant"
)

// A backlog has the ready messages, and chooses the next one to be delivered, to expire or to be dropped.
// It lends messages to consumers, and counts those too, since they may come back.
//
// Every returned message was delivered once, so it is older than every fresh one of its priority.
type backlog struct {
	returns returns
	fresh   line
	// others has the lines of priorities (priority.go) or of delays (delay.go), by falling ID.
	others   lineSet
	diverted uint64 // how many published messages went to those
	work     *work  // nil without retries and keys

	still   *stillness // nil until a restore needs it
	culling *culling
	ageless *ageless // nil unless an upgrade has left some

	held                 int   // by consumers
	bodyBytes            int64 // of the ready messages
	published, delivered uint64
	arrivals             arrivals
	// lastExpiryMillis is the latest expiry that any message has been given.
	lastExpiryMillis int64
	// ranksImplied says that an implied Priority counts. It does from the first time that a message finds the queue
	// empty under version.Fourth. Before that, it would let a message pass earlier ones of the same publisher.
	ranksImplied bool
	// runRefused says that the last message with StartsRun or ContinuesRun was refused.
	runRefused bool
}

// A killer is given each message that dies in a backlog, once it has left. It must call finish.
type killer func(Message, Reason)

// len counts the messages that wait for a delay, a retry or a key too.
func (b *backlog) len() int { return b.returns.len() + b.fresh.len() + b.others.len() + b.work.len() }

func (b *backlog) amount() amount { return amount{int64(b.len()), b.bodyBytes} }

// isIdle reports whether no message is ready or held.
func (b *backlog) isIdle() bool { return b.len()+b.held == 0 }

// count is for a message that has become ready, or with a sign of -1 has ceased to be.
func (b *backlog) count(m *Message, sign int64) {
	b.bodyBytes += sign * int64(m.bodyBytes)
	b.arrivals.count(m, whileReady, int(sign))
	if b.ageless != nil {
		b.ageless.count(m, sign)
	}
}

// add takes the new message of a command.
func (b *backlog) add(e *env, m Message, c *Command, kill killer) {
	isDelayed, unixMillis := e.settings.Order.Delays, e.nowMillis+e.clock.WallAheadMillis
	b.bodyBytes += int64(m.bodyBytes)
	if e.isFifth {
		b.arrivals.add(b.published, unixMillis)
	}
	b.published++
	if e.isFifth || e.isFourth && !isDelayed {
		m.setOrdinal(b.published)
	}
	if isDelayed {
		b.delay(e, m, c, kill)
	} else {
		b.enqueue(e, m, c.MessagePriority)
	}
	if !e.isFifth {
		b.noteUncountedArrival(unixMillis)
	}
}

// first returns the next message, or nil if there is none or it waits for a Load.
func (b *backlog) first(e *env) *Message {
	if e.settings.Order.Delays || b.returns.awaited() != nil {
		return nil
	}
	if l, _ := b.nextLine(e); l != nil {
		return l.first()
	}
	return b.returns.atHand.first()
}

// canDeliver reports whether there is a first message, and a consumer may have it.
func (b *backlog) canDeliver(e *env) bool {
	m := b.first(e)
	return m != nil && (b.work == nil || b.admits(m) && !b.work.pauses.mayBePassedBy(e, m))
}

// hasOnlyOneToDeliver reports whether a consumer could have the first message, and all others are set aside.
func (b *backlog) hasOnlyOneToDeliver(e *env) bool {
	m := b.first(e)
	return b.len()-b.work.len() == 1 && m != nil && b.admits(m)
}

// takeFirst removes what first has returned.
func (b *backlog) takeFirst(e *env) Message {
	l, rank := b.nextLine(e)
	m := b.takeFrom(e, l)
	if l != nil {
		m.place = rank << rankShift
	}
	return m
}

// takeFrom removes a line's first message or, given nil, the first that was returned.
func (b *backlog) takeFrom(e *env, l *line) (m Message) {
	switch l {
	case nil:
		m = b.returns.pop(0)
	case &b.fresh:
		m = b.popFresh(e)
	default:
		m = b.others.pop(l)
	}
	b.count(&m, -1)
	return m
}

func (b *backlog) popFresh(e *env) Message {
	ordinal := b.firstFreshOrdinal(e)
	m := b.fresh.pop()
	m.setOrdinal(ordinal)
	return m
}

// firstFreshOrdinal gives a message from before version.Fourth its position in the line, which is below every later one's ordinal.
func (b *backlog) firstFreshOrdinal(e *env) uint64 {
	if n := b.fresh.first().ordinal(); n != 0 || !e.isFourth {
		return n
	}
	return b.freshStats().HeadFrom + 1
}

func (b *backlog) freshStats() LineStats { return b.fresh.stats(b.published - b.diverted) }

// lend is for a message that was taken, and is about to be delivered. It gives the message its place, and its key.
func (b *backlog) lend(m *Message) {
	b.delivered++
	if b.work != nil && m.tag != 0 {
		b.work.beginDelivery(m)
	}
	if !m.wasDelivered() { // First deliveries are made in the queue's order.
		m.place += int64(b.delivered)
	}
	b.held++
	b.arrivals.count(m, whileHeld, +1)
}

// endLoan is for a message that no consumer holds any more. One of putBack, retry and finish must follow.
func (b *backlog) endLoan(m *Message) {
	if b.held <= 0 {
		invariant.Broken("message %d comes back, but %d are held", m.ordinal(), b.held)
	}
	b.held--
	b.arrivals.count(m, whileHeld, -1)
}

// putBack returns a message to its place.
func (b *backlog) putBack(e *env, m Message) {
	b.count(&m, +1)
	if b.work.isInRun(&m) {
		b.returnToLane(e, m, false)
	} else {
		b.returns.atHand.push(m)
	}
}

// finish follows the end of a message, by an ack or by its death.
func (b *backlog) finish(e *env, m *Message) {
	if b.still != nil {
		b.still.setExcess(b.still.excess.minus(amount{1, int64(m.bodyBytes)}))
	}
	if b.work != nil && m.tag&ownsKey != 0 {
		b.releaseKey(e, m.tag.key())
	}
}

// prepare does all that comes before the choice of the next message. It leaves no expired message at a head.
func (b *backlog) prepare(e *env, kill killer) {
	b.expire(e, kill)
	for progressed := b.work != nil; progressed; {
		progressed = b.stepWork(e, kill)
		if progressed {
			b.expire(e, kill)
		}
	}
}

// deadline is the queue's time at which prepare or passOn would have something to do.
func (b *backlog) deadline(e *env) int64 {
	_, expiry := b.nextToExpire(e)
	due := int64(Never)
	if e.settings.Order.Delays && !e.IsStill() {
		_, due = b.nextToLeave()
	}
	if w := b.work; w != nil {
		expiry, due = min(expiry, w.keys.sweepMillis, w.pauses.expiring.atMillis), min(due, b.resumeMillis())
	}
	return min(due, b.ttlClock(e).deadline(expiry))
}

// asideLines yields the return lines, the pause lines and the key lines.
func (b *backlog) asideLines(yield func(*furtherLine) bool) {
	for _, l := range b.returns.stowed.all() {
		if !yield(l) {
			return
		}
	}
	b.work.lines(yield)
}

// further returns a line, or nil if it has yet to be made.
func (b *backlog) further(id LineID) *furtherLine {
	switch {
	case id.isReturnLine():
		return b.returns.stowed.line(id)
	case id >= firstPauseLine:
		return b.work.line(id)
	}
	return b.others.find(id)
}

// awaitsLoad reports whether some line has no first message to give.
func (b *backlog) awaitsLoad() bool {
	for l := range b.asideLines {
		if l.awaitsLoad() {
			return true
		}
	}
	return b.fresh.awaitsLoad() || slices.ContainsFunc(b.others.lines, (*furtherLine).awaitsLoad)
}

// recount follows any change to a line other than a push or a pop.
func (b *backlog) recount(e *env) {
	b.others.recount()
	if s := b.returns.stowed; s != nil {
		s.recount()
	}
	b.work.recount(e)
	b.reviewCulling()
}

// reviewLoad follows a Load into a line.
func (b *backlog) reviewLoad(e *env, id LineID, kill killer) {
	b.recount(e)
	b.returns.unstow()
	if id.isKeyLine() && b.further(id) != nil {
		b.reviewKeyLine(e, id, kill)
	}
}

// outsideLines yields the returned messages that are at hand, and the listed ones.
func (b *backlog) outsideLines(yield func(Message) bool) {
	for m := range b.returns.atHand.all {
		if !yield(m) {
			return
		}
	}
	b.work.listed(yield)
}

// purge drops every ready message, and returns their size. held yields the deliveries.
func (b *backlog) purge(e *env, held iter.Seq[*Delivery]) (bytes int64) {
	for m := range b.outsideLines {
		bytes += int64(m.Length)
	}
	bytes += b.fresh.clear().bytes
	for _, l := range slices.AppendSeq(slices.Clone(b.others.lines), b.asideLines) {
		bytes += l.clear().bytes
	}
	b.returns.atHand, b.bodyBytes = returned{}, 0
	if b.work != nil {
		b.work.keys.purge(held)
	}
	b.still.setExcess(amount{})
	b.ageless.noteEldest(ordinalMax + 1)
	b.recount(e)
	b.fitArrivals()
	return bytes
}

// flagOutsideLines flags those messages as redelivered.
func (b *backlog) flagOutsideLines() {
	flag := func(m *Message) bool {
		m.Redelivered = true
		return true
	}
	b.returns.atHand.rebuild(flag)
	if b.work != nil {
		b.work.keys.table.rebuild(flag)
	}
}

// giveUpOutsideLines drops those that touch some holes, and returns their size. It follows a GiveUp's changes to the lines.
func (b *backlog) giveUpOutsideLines(e *env, h Holes, kill killer) (bytes int64) {
	keep := func(m *Message) bool {
		isLost := h.Touch(m.Piece())
		if isLost {
			bytes, b.bodyBytes = bytes+int64(m.Length), b.bodyBytes-int64(m.bodyBytes)
		}
		return !isLost
	}
	b.recount(e)
	if b.work != nil {
		k := &b.work.keys
		k.table.rebuild(keep)
		for _, l := range k.lines {
			b.reviewKeyLine(e, l.id, kill)
		}
		k.mayHaveOrphans = k.table.lanes.Len() > 0
	}
	b.returns.atHand.rebuild(keep)
	b.returns.unstow()
	return bytes
}

// seal drops all but the counters.
func (b *backlog) seal() {
	b.returns, b.fresh, b.others, b.work, b.culling, b.ageless = returns{}, line{}, lineSet{}, nil, nil, nil
	b.held, b.bodyBytes = 0, 0
}

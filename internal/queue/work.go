package queue

import (
	"iter"
	"slices"
)

// Delayed retry (retry.go) and order by key (keys.go) both set ready messages aside, so that others can pass them:
//
//	          key is free
//	fresh ───────────────────────────────▶ delivered ─▶ acked or dead, which passes its key on
//	  │ key is busy                          ▲     │
//	  ▼           key is passed on           │     ▼ attempt failed
//	parked ───────────────────────▶ returned ◀── paused
//
// A parked or paused message still counts as ready. Long runs of either wait in lines, and so in cold files.

// work is the state of both. A queue has none until its settings have had a WorkRules, and then keeps it,
// since a line must remember which addresses it has used.
type work struct {
	pauses pauses
	keys   keys
}

// A tag is what retries and keys know of a message: the hash of its key, or zero, above a few marks.
type tag uint64

const (
	// isPaused says that the message is in a pause line. Its place has the time at which it is due, instead of a serial.
	isPaused tag = 1 << iota
	// needsSerial says that the serial in its place only sorts it among the returned messages.
	needsSerial
	// isSuspect says that it was blamed for a Crash. Its consumer gets no later message until it has settled this one.
	isSuspect
	// ownsKey says that it has its key, so that only it and the rest of its run may be delivered.
	ownsKey

	tagMarks tag = 1<<iota - 1
)

func (t tag) key() tag { return t &^ tagMarks }

func newWork() *work { return &work{keys: keys{sweepMillis: Never}} }

// len counts the messages that are set aside.
func (w *work) len() int {
	if w == nil {
		return 0
	}
	return w.pauses.len() + w.keys.parked()
}

// lines yields the pause lines and then the key lines.
func (w *work) lines(yield func(*furtherLine) bool) {
	if w == nil {
		return
	}
	for _, lines := range [...][]*furtherLine{w.pauses.lines, w.keys.lines} {
		for _, l := range lines {
			if !yield(l) {
				return
			}
		}
	}
}

// listed yields the parked messages that are in no line.
func (w *work) listed(yield func(Message) bool) {
	if w != nil {
		w.keys.table.messages(yield)
	}
}

// line returns nil for one that has yet to be made.
func (w *work) line(id LineID) *furtherLine {
	switch {
	case w == nil:
		return nil
	case id < firstKeyLine:
		return w.pauses.find(id)
	}
	return w.keys.at(id - firstKeyLine)
}

// neverDelivered is added to the place of a readmitted message that has only been parked. It sorts that behind every retry.
const neverDelivered = 1 << (rankShift - 1)

// isRepeat reports whether a ready message has been delivered before.
func (m *Message) isRepeat() bool { return m.wasDelivered() && m.serial() < neverDelivered }

// recount follows any change to a line other than a push or a pop, and a change of settings. It may be called on nil.
func (w *work) recount(e *env) {
	if w != nil {
		w.pauses.recount()
		w.keys.recount()
		w.pauses.review(e)
	}
}

// beginDelivery precedes the delivery of a message that has a tag.
func (w *work) beginDelivery(m *Message) {
	if m.tag&needsSerial != 0 {
		m.place, m.tag = m.rank()<<rankShift, m.tag&^needsSerial
	}
	if m.HasKey() && m.tag&ownsKey == 0 {
		m.tag |= ownsKey
		w.keys.table.add(lane{key: m.tag.key()})
	}
}

// isInRun may be called on nil.
func (w *work) isInRun(m *Message) bool {
	return w != nil && m.tag&ownsKey != 0 && w.keys.hasRun(m.tag.key())
}

// pins reports whether a line must stay in memory for passOrphanedKeys. It may be called on nil.
func (w *work) pins(id LineID) bool {
	return w != nil && w.keys.mayHaveOrphans && (id.isPauseLine() || id.isReturnLine())
}

// The rest of this file moves messages between the backlog's other places and those two.

// configure follows a change of settings.
func (b *backlog) configure(e *env) {
	if b.work == nil && e.settings.Work.IsSet() {
		b.work = newWork()
	}
	b.work.recount(e)
}

// stepWork does one thing that is due, and reports whether there was any.
func (b *backlog) stepWork(e *env, kill killer) bool {
	switch p, k, t := &b.work.pauses, &b.work.keys, b.ttlClock(e); {
	case t.hasReached(k.sweepMillis):
		k.sweep(t, func(m Message) { b.expireRemoved(m, kill) })
	case t.hasReached(p.expiring.atMillis):
		b.expireRemoved(p.take(e, p.expiring), kill)
	case b.resumeMillis() <= e.nowMillis:
		b.readmit(e, p.take(e, p.due))
	default:
		return b.parkNext(e)
	}
	return true
}

// parkNext parks the first fresh message if its key is busy and there is room, and reports whether it did.
func (b *backlog) parkNext(e *env) bool {
	k, m := &b.work.keys, b.fresh.first()
	if m == nil || !m.HasKey() {
		return false
	}
	i, hasRoom := k.makeRoom(b.ttlClock(e), m)
	if hasRoom {
		k.park(i, b.popFresh(e))
	}
	return hasRoom
}

func (b *backlog) ordersByKey(e *env) bool {
	return b.work != nil && e.settings.Work.Rules().OrdersByKey()
}

// admits reports whether a message that is next in the queue may be delivered.
func (b *backlog) admits(m *Message) bool {
	return !m.HasKey() || m.tag&ownsKey != 0 || b.work.keys.isFree(m.tag.key(), b.held)
}

// retry takes back a message after an attempt that has counted.
func (b *backlog) retry(e *env, m Message, o Outcome) {
	if b.work == nil {
		b.putBack(e, m)
		return
	}
	rules := e.settings.Work.Rules()
	m.tag &^= isSuspect
	if o == Crash && rules.BlamesOldest {
		m.tag |= isSuspect
	}
	switch millis := rules.Retry.PauseMillis(o, m.Attempts); {
	case millis == 0:
		b.putBack(e, m)
	case b.work.isInRun(&m):
		b.count(&m, +1)
		b.returnToLane(e, m, true)
	default:
		b.count(&m, +1)
		b.work.pauses.add(e, m, millis)
	}
}

// resumeMillis is when the next paused message joins the returned ones.
func (b *backlog) resumeMillis() int64 {
	if r := &b.returns.atHand; r.len()-r.firsts >= resumedMax {
		return Never
	}
	return b.work.pauses.due.atMillis
}

// readmit puts a message that was set aside behind the returned ones of its priority, and so ahead of the fresh ones.
func (b *backlog) readmit(e *env, m Message) {
	serial := int64(b.delivered)
	if e.isFourth && m.tag&isPaused == 0 {
		serial += neverDelivered
	}
	m.place, m.tag = m.rank()<<rankShift+serial, m.tag&^isPaused|needsSerial
	b.returns.atHand.push(m)
}

// takeForRun removes the next message of a key whose consumer holds so many, if that may join them.
func (b *backlog) takeForRun(e *env, key tag, held uint16) (Message, bool) {
	m, ok := b.work.keys.extendRun(b.ttlClock(e), key, held)
	if ok {
		b.count(&m, -1)
	}
	return m, ok
}

// returnToLane takes back a message that isInRun. pauses says that it has earned a pause.
func (b *backlog) returnToLane(e *env, m Message, pauses bool) {
	b.work.keys.takeBack(b.ttlClock(e), m, pauses)
	b.releaseKey(e, m.tag.key())
}

// releaseKey is for a message that owns its key no longer.
func (b *backlog) releaseKey(e *env, key tag) {
	i, isFree := b.work.keys.release(key)
	if isFree {
		b.passKey(e, i)
	}
}

// passKey gives the key of a lane, which no message owns, to the first parked one. If that came back from a run, it may first pause.
func (b *backlog) passKey(e *env, position int) {
	m, attempts, ok := b.work.keys.pass(b.ttlClock(e), position)
	switch {
	case !ok:
	case !m.wasDelivered():
		b.readmit(e, m)
	case attempts > 0:
		b.work.pauses.add(e, m, e.settings.Work.Rules().Retry.pauseAfter(attempts))
	default:
		b.returns.atHand.push(m)
	}
}

// reviewKeyLine follows a Load into a key line, or a loss from it.
func (b *backlog) reviewKeyLine(e *env, id LineID, kill killer) {
	i, isFree := b.work.keys.reviewLine(b.ttlClock(e), id, func(m Message) { b.expireRemoved(m, kill) })
	if isFree {
		b.passKey(e, i)
	}
}

// passOrphanedKeys passes on the keys whose owners were given up. A lost page does not say which keys
// it had, so that is known only once every paused or returned message is in memory. Until then none of those is spilled.
func (b *backlog) passOrphanedKeys(e *env, held iter.Seq[*Delivery]) {
	w, stowed := b.work, b.returns.stowed
	if w == nil || !w.keys.mayHaveOrphans || w.pauses.paged > 0 || stowed != nil && stowed.paged > 0 {
		return
	}
	isOwned := b.ownedKeys(held)
	for _, l := range slices.Collect(w.keys.table.lanes.All) {
		if i, _ := w.keys.table.find(l.key); !isOwned[l.key] {
			b.passKey(e, i)
		}
	}
	w.keys.mayHaveOrphans = false
}

// ownedKeys returns those of the held, returned and paused messages that are in memory.
func (b *backlog) ownedKeys(held iter.Seq[*Delivery]) map[tag]bool {
	isOwned := map[tag]bool{}
	for d := range held {
		isOwned[d.tag.key()] = true
	}
	for m := range b.returns.atHand.all {
		isOwned[m.tag.key()] = true
	}
	for _, l := range slices.Concat(b.work.pauses.lines, b.returns.stowed.all()) {
		for m := range l.inMemory {
			isOwned[m.tag.key()] = true
		}
	}
	return isOwned
}

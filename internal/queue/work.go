package queue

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
	// holdsKey says that it has its key, so that only it and the rest of its run may be delivered.
	holdsKey

	tagMarks tag = 1<<iota - 1
)

func (t tag) key() tag { return t &^ tagMarks }

func (q *Queue) configureWork() {
	if q.work == nil && q.settings.Work.IsSet() {
		q.work = newWork()
	}
	q.recountWork()
}

func newWork() *work { return &work{keys: keys{sweepMillis: Never}} }

// len counts the messages that are set aside.
func (w *work) len() int {
	if w == nil {
		return 0
	}
	return w.pauses.count.sum() + w.keys.parked()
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
	case id < firstKeyLine:
		return lineAmong(w.pauses.lines, id)
	case int(id-firstKeyLine) < len(w.keys.lines):
		return w.keys.lines[id-firstKeyLine]
	}
	return nil
}

// recountWork follows any change to a line other than a push or a pop.
func (q *Queue) recountWork() {
	if w := q.work; w != nil {
		w.pauses.count, w.keys.inLines = countLines(w.pauses.lines), countLines(w.keys.lines)
		q.reviewPauses()
	}
}

// stepWork does one thing that is due, and reports whether there was any.
func (q *Queue) stepWork() bool {
	if q.ttlHasReached(q.work.keys.sweepMillis) {
		q.expireParked()
		return true
	}
	return q.endPause() || q.parkNext()
}

// workDeadline is the time at which stepWork would have something to do.
func (q *Queue) workDeadline() int64 {
	if q.work == nil {
		return Never
	}
	return min(q.ttlDeadline(min(q.work.keys.sweepMillis, q.work.pauses.expiring.atMillis)), q.resumeMillis())
}

// neverDelivered is added to the place of a readmitted message that has only been parked. It sorts that behind every retry.
const neverDelivered = 1 << (rankShift - 1)

// isRepeat reports whether a ready message has been delivered before.
func (m *Message) isRepeat() bool { return m.wasDelivered() && m.serial() < neverDelivered }

// readmit puts a message that was set aside behind the returned ones of its priority, and so ahead of the fresh ones.
func (q *Queue) readmit(m Message) {
	serial := int64(q.delivered)
	if q.isFourth && m.tag&isPaused == 0 {
		serial += neverDelivered
	}
	m.place, m.tag = m.rank()<<rankShift+serial, m.tag&^isPaused|needsSerial
	q.returned.push(m)
}

// beginDelivery precedes the delivery of a message that has a tag. The consumer is nil for a Get.
func (q *Queue) beginDelivery(m *Message, c *consumer) {
	if m.tag&needsSerial != 0 {
		m.place, m.tag = m.rank()<<rankShift, m.tag&^needsSerial
	}
	if m.tag&isSuspect != 0 && c != nil {
		c.holdsSuspect = true
	}
	if m.HasKey() && m.tag&holdsKey == 0 {
		m.tag |= holdsKey
		q.work.keys.table.add(lane{key: m.tag.key()})
	}
}

// expireAside kills a message that has just been taken from where it was set aside.
func (q *Queue) expireAside(m Message) {
	q.countReady(&m, -1)
	q.kill(m, Expired)
}

// IsScattered reports whether the next deliveries may lie far apart on disk, so that reading ahead would be wasted.
func (q *Queue) IsScattered() bool { return q.work.len() > 0 }

package queue

import (
	"container/heap"
	"fmt"
	"slices"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/wire"
)

const snapshotVersion = 2

// Each message is coded against the one before, which takes about six bytes in a backlog.
const roughMessageBytes = 7

// Frozen is a Queue as it once was. It shares with it only what is never
// changed, so any goroutine may use it.
type Frozen struct {
	start       messageWriter // has written all but the lines
	dead, fresh fifo
}

// Freeze encodes what is changed in place: sessions, consumers, and the messages
// that have been delivered. A backlog costs it next to nothing.
func (q *Queue) Freeze() *Frozen {
	w := messageWriter{b: make([]byte, 0, 64+32*len(q.sessions)+roughMessageBytes*(len(q.returned)+2*q.unacked))}
	w.b = wire.Bool(wire.Bool(append(w.b, snapshotVersion), q.configured), q.sealed)
	w.b = appendSettings(wire.Uint(w.b, q.revision), q.settings)
	w.b = wire.Int(wire.Int(w.b, q.nowMillis), q.usedMillis)
	w.b = wire.Uint(wire.Uint(wire.Uint(w.b, q.published), q.delivered), q.buried)
	w.b = wire.Uint(wire.Uint(wire.Fixed(w.b, q.streak.gateway), q.streak.consumer), q.streak.from)
	w.b = q.appendLetterState(wire.Uint(wire.Int(q.clock.append(w.b), q.lastExpiryMillis), q.rewoundTerm))

	w.b = wire.Count(w.b, len(q.sessions))
	for _, s := range q.sessions {
		w.session(s)
	}
	w.b = wire.Count(w.b, len(q.consumers))
	for _, c := range q.consumers {
		w.b = wire.Uint(wire.Fixed(w.b, c.session.Gateway), c.id)
		w.b = wire.Uint(wire.Uint(wire.Uint(w.b, c.prefetch), c.unacked), c.windowUsed)
		w.b = wire.Bool(wire.Int(w.b, c.priority), c.exclusive)
	}
	w.b = wire.Count(w.b, len(q.returned))
	for i := range q.returned {
		w.message(&q.returned[i])
	}
	return &Frozen{w, q.dead.freeze(), q.fresh.freeze()}
}

// RoughBytes guesses the size of the snapshot.
func (f *Frozen) RoughBytes() int { return len(f.start.b) + roughMessageBytes*(f.dead.len+f.fresh.len) }

// Encode returns the snapshot, and lists in ascending order the entries that
// hold its messages. It may be called only once.
func (f *Frozen) Encode() (state []byte, live []uint64) {
	w := f.start
	w.b = slices.Grow(w.b, f.RoughBytes()-len(w.b))
	w.line(&f.dead)
	w.line(&f.fresh)

	// Only the fresh messages are sure to be in order. They are usually most,
	// and sorting what is nearly sorted is cheap.
	slices.Sort(w.live)
	return w.b, slices.Compact(w.live)
}

// A message's flags say which of its fields are spelled out.
const (
	flagRedelivered = 1 << iota
	flagExpires
	flagAttempts
	reasonShift = iota
)

type messageWriter struct {
	b    []byte
	last Message
	live []uint64
}

func (w *messageWriter) session(s *Session) {
	w.b = s.Epoch.Append(wire.Fixed(w.b, s.Gateway))
	w.b = wire.Uint(wire.Uint(wire.Uint(w.b, s.Applied), s.Fences), s.lastDelivery)
	w.b = wire.Count(AppendResults(wire.Bool(w.b, s.Deferring), s.Results), len(s.TimedOut))
	for _, id := range s.TimedOut {
		w.b = wire.Uint(w.b, id)
	}
	w.b = wire.Count(w.b, s.held.live)
	var last Delivery
	for d := range s.Deliveries(0) {
		w.b = wire.Int(wire.Uint(wire.Uint(w.b, d.Number-last.Number), d.Consumer), d.atMillis-last.atMillis)
		w.message(&d.Message)
		last = *d
	}
}

func (w *messageWriter) line(f *fifo) {
	w.b = wire.Count(w.b, f.len)
	for i := range f.len {
		w.message(f.at(i))
	}
}

func (w *messageWriter) message(m *Message) {
	flags := byte(m.Reason) << reasonShift
	if m.Redelivered {
		flags |= flagRedelivered
	}
	if m.expiresMillis != w.last.expiresMillis {
		flags |= flagExpires
	}
	if m.Attempts != 0 {
		flags |= flagAttempts
	}
	if m.Index != w.last.Index || len(w.live) == 0 {
		w.live = append(w.live, m.Index)
	}
	b := wire.Int(append(w.b, flags), int64(m.Index-w.last.Index))
	b = wire.Int(b, int32(m.Offset-expectedOffset(&w.last, m.Index)))
	b = wire.Uint(wire.Int(b, int32(m.Length-w.last.Length)), m.Length-m.bodyBytes)
	if flags&flagExpires != 0 {
		b = wire.Int(b, m.expiresMillis-w.last.expiresMillis)
	}
	if flags&flagAttempts != 0 {
		b = wire.Uint(b, m.Attempts)
	}
	w.b, w.last = b, *m
}

// expectedOffset guesses where the message after last starts.
func expectedOffset(last *Message, index uint64) uint32 {
	if index == last.Index {
		return last.Offset + last.Length
	}
	return 0
}

// Restore returns the queue that a snapshot describes. An empty one is a newly
// bootstrapped queue.
func Restore(state []byte) (*Queue, error) {
	q := new(Queue)
	if len(state) == 0 {
		return q, nil
	}
	r := &messageReader{Reader: wire.NewReader(state), q: q}
	if v := r.Byte(); v != snapshotVersion {
		return nil, fmt.Errorf("queue snapshot has version %d: %w", v, wire.ErrMalformed)
	}
	q.configured, q.sealed = r.Bool(), r.Bool()
	q.revision, q.settings = r.Uint(), readSettings(r.Reader)
	q.nowMillis, q.usedMillis = r.time(0), r.time(0)
	q.published, q.delivered, q.buried = r.Uint(), r.Uint(), r.Uint()
	q.streak = streak{ident.Node(r.Fixed()), r.Uint(), r.Uint()}
	q.clock, q.lastExpiryMillis, q.rewoundTerm = readClock(r.Reader), r.time(0), r.Uint()
	q.readLetterState(r.Reader)

	r.each(r.session)
	r.each(r.consumer)
	r.each(func() { q.returned = append(q.returned, r.readyMessage()) })
	heap.Init(&q.returned)
	r.each(func() { q.dead.push(r.message()) })
	r.each(func() { q.fresh.push(r.readyMessage()) })
	if r.Err() != nil || r.Len() > 0 {
		return nil, fmt.Errorf("queue snapshot: %w", wire.ErrMalformed)
	}
	return q, nil
}

type messageReader struct {
	*wire.Reader
	q    *Queue
	last Message
}

func (r *messageReader) each(read func()) {
	for n := r.Count(); n > 0 && r.Err() == nil; n-- {
		read()
	}
}

func (r *messageReader) require(ok bool) {
	if !ok {
		r.Fail()
	}
}

func (r *messageReader) time(baseMillis int64) int64 {
	t := baseMillis + r.Int()
	r.require(0 <= t && t <= millisMax)
	return t
}

func (r *messageReader) session() {
	q := r.q
	s := &Session{Gateway: ident.Node(r.Fixed()), Epoch: ReadEpoch(r.Reader)}
	r.require(len(q.sessions) == 0 || q.sessions[len(q.sessions)-1].Gateway < s.Gateway)
	s.Applied, s.Fences, s.lastDelivery = r.Uint(), r.Uint(), r.Uint()
	s.Deferring, s.Results = r.Bool(), ReadResults(r.Reader)
	r.require(s.lastDelivery < 1<<63)
	r.each(func() { s.TimedOut = append(s.TimedOut, r.Uint()) })
	var last Delivery
	r.each(func() {
		d := Delivery{Number: last.Number + r.Uint(), Consumer: r.Uint(), atMillis: r.time(last.atMillis), Message: r.message()}
		r.require(last.Number < d.Number && d.Number <= s.lastDelivery)
		s.held.add(d)
		last = d
	})
	q.unacked += s.held.live
	q.sessions = append(q.sessions, s)
}

func (r *messageReader) consumer() {
	c := &consumer{session: r.q.Session(ident.Node(r.Fixed())), id: r.Uint()}
	c.prefetch, c.unacked, c.windowUsed = r.Uint(), r.Uint(), r.Uint()
	c.priority, c.exclusive = int32(r.Int()), r.Bool()
	if c.session == nil {
		r.Fail()
		return
	}
	at, exists := c.session.findConsumer(c.id)
	r.require(!exists)
	c.session.consumers = slices.Insert(c.session.consumers, at, c)
	r.q.consumers = append(r.q.consumers, c)
}

func (r *messageReader) readyMessage() Message {
	m := r.message()
	r.q.readyBodyBytes += int64(m.bodyBytes)
	return m
}

func (r *messageReader) message() Message {
	flags := r.Byte()
	m := Message{Reason: Reason(flags >> reasonShift), Redelivered: flags&flagRedelivered != 0, expiresMillis: r.last.expiresMillis}
	m.Index = r.last.Index + uint64(r.Int())
	m.Offset = expectedOffset(&r.last, m.Index) + uint32(r.Int())
	m.Length = r.last.Length + uint32(r.Int())
	m.bodyBytes = m.Length - uint32(r.Uint())
	if flags&flagExpires != 0 {
		m.expiresMillis += r.Int()
	}
	if flags&flagAttempts != 0 {
		m.Attempts = uint16(r.Uint())
	}
	r.require(m.Reason <= DeliveryLimit && m.bodyBytes <= m.Length)
	r.q.bytes += int64(m.Length)
	r.last = m
	return m
}

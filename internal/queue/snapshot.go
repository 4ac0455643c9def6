package queue

import (
	"fmt"
	"slices"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/wire"
	"github.com/drover-mq/drover/internal/raft/cold"
)

const snapshotVersion = 2

// Each message is coded against the one before, which takes about six bytes in a backlog.
const roughMessageBytes = 7

// Frozen is a Queue as it once was. It shares with it only what is never
// changed, so any goroutine may use it.
type Frozen struct {
	start       messageWriter // has written all but the lines
	dead, fresh line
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
	w.b = q.arrivals.append(w.b)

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
		w.delivered(&q.returned[i])
	}
	return &Frozen{w, q.dead.freeze(), q.fresh.freeze()}
}

// RoughBytes guesses the size of the snapshot.
func (f *Frozen) RoughBytes() int {
	return len(f.start.b) + roughMessageBytes*(f.dead.head.len+f.dead.tail.len+f.fresh.head.len+f.fresh.tail.len)
}

// Encode returns the snapshot, and where its messages are: the log entries, in
// ascending order, and the cold blocks. It may be called only once.
func (f *Frozen) Encode() (state []byte, live []uint64, blocks cold.Set) {
	w := f.start
	w.b = slices.Grow(w.b, f.RoughBytes()-len(w.b))
	w.line(&f.dead)
	w.line(&f.fresh)

	// Only the fresh messages are sure to be in order. They are usually most,
	// and sorting what is nearly sorted is cheap.
	slices.Sort(w.live)
	return w.b, slices.Compact(w.live), cold.SetOf(w.blocks...)
}

// A message's flags say which of its fields are spelled out.
const (
	flagRedelivered = 1 << iota
	flagExpires
	flagAttempts
	reasonShift = iota
)

// detailsBytesMax bounds what messageWriter.details writes.
const detailsBytesMax = 48

type messageWriter struct {
	b      []byte
	last   Message
	live   []uint64
	blocks []cold.Extent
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
		w.delivered(&d.Message)
		last = *d
	}
}

func (w *messageWriter) line(l *line) {
	c := &l.middle
	w.b = wire.Uint(wire.Uint(wire.Uint(w.b, c.From), c.Len()), c.flaggedBelow)
	w.b = wire.Int(wire.Int(wire.Int(w.b, c.count), c.bytes), c.bodyBytes)
	w.blocks = append(w.blocks, c.Extent)
	for _, f := range []*fifo{&l.head, &l.tail} {
		w.b = wire.Count(w.b, f.len)
		for i := range f.len {
			w.message(f.at(i))
		}
	}
}

func (w *messageWriter) delivered(m *Message) {
	w.b = wire.Int(w.b, int64(m.place-w.last.place))
	w.message(m)
}

func (w *messageWriter) message(m *Message) {
	w.b = wire.Int(w.b, int64(m.Index-w.last.Index))
	w.b = wire.Int(w.b, int64(m.Piece().From-expectedStart(&w.last, m.Index)))
	if e, spilled := m.Cold(); spilled {
		w.noteBlocks(e)
	} else if m.Index != w.last.Index {
		w.live = append(w.live, m.Index)
	}
	w.details(m)
}

func (w *messageWriter) noteBlocks(e cold.Extent) {
	if e.Len() == 0 {
		return
	}
	e = e.Blocks()
	if last := len(w.blocks) - 1; last >= 0 && w.blocks[last].From <= e.From && e.From <= w.blocks[last].To {
		w.blocks[last].To = max(w.blocks[last].To, e.To)
	} else {
		w.blocks = append(w.blocks, e)
	}
}

// details writes all that a message keeps when it is spilled.
func (w *messageWriter) details(m *Message) {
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
	b := wire.Uint(wire.Int(append(w.b, flags), int32(m.Length-w.last.Length)), m.Length-m.bodyBytes)
	if flags&flagExpires != 0 {
		b = wire.Int(b, m.expiresMillis-w.last.expiresMillis)
	}
	if flags&flagAttempts != 0 {
		b = wire.Uint(b, m.Attempts)
	}
	w.b, w.last = b, *m
}

// expectedStart guesses the offset or the address of the message after last.
func expectedStart(last *Message, index uint64) uint64 {
	if index == last.Index {
		return last.Piece().To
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
	q.arrivals = readArrivals(r.Reader)

	r.each(r.session)
	r.each(r.consumer)
	r.each(func() { q.putBack(r.delivered()) })
	r.line(&q.dead)
	q.readyBodyBytes += r.line(&q.fresh).bodyBytes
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
		d := Delivery{Number: last.Number + r.Uint(), Consumer: r.Uint(), atMillis: r.time(last.atMillis), Message: r.delivered()}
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

// line returns what it has read.
func (r *messageReader) line(l *line) totals {
	c := &l.middle
	c.From = r.Uint()
	c.To, c.flaggedBelow = c.From+r.Uint(), r.Uint()
	c.totals = totals{int(r.Int()), r.Int(), r.Int()}
	r.require(c.From <= c.To && c.To <= cold.AddressMax/2 && c.Blocks() == c.Extent && c.count >= 0 && uint64(c.count) <= c.Len())
	r.q.bytes += c.bytes
	all := c.totals
	for _, push := range []func(Message){l.head.push, l.push} {
		r.each(func() {
			m := r.message()
			all.add(&m, +1)
			push(m)
		})
	}
	return all
}

func (r *messageReader) delivered() Message {
	place := r.last.place + uint64(r.Int())
	m := r.message()
	m.place, r.last.place = place, place
	return m
}

func (r *messageReader) message() Message {
	index := r.last.Index + uint64(r.Int())
	start := expectedStart(&r.last, index) + uint64(r.Int())
	m := r.details()
	if index == 0 {
		m.Address = start
	} else {
		m.Index, m.Offset = index, uint32(start)
	}
	r.require(start <= cold.AddressMax/2)
	r.q.bytes += int64(m.Length)
	r.last = m
	return m
}

func (r *messageReader) details() Message {
	flags := r.Byte()
	m := Message{Reason: Reason(flags >> reasonShift), Redelivered: flags&flagRedelivered != 0, expiresMillis: r.last.expiresMillis}
	m.Length = r.last.Length + uint32(r.Int())
	m.bodyBytes = m.Length - uint32(r.Uint())
	if flags&flagExpires != 0 {
		m.expiresMillis += r.Int()
	}
	if flags&flagAttempts != 0 {
		m.Attempts = uint16(r.Uint())
	}
	r.require(m.Reason <= DeliveryLimit && m.bodyBytes <= m.Length)
	r.last = m
	return m
}

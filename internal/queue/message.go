package queue

import (
	"cmp"
	"math"
	"slices"

	"github.com/drover-mq/drover/internal/raft/cold"
)

// Message says where a payload lies: in a log entry at first, and in the replica's
// cold files once it has been spilled. It has no pointer, so the garbage collector
// never walks a line of them.
type Message struct {
	// Index is that of the entry, and Offset is within its data. Both are zero if
	// the payload is at a cold Address.
	Index, Address uint64
	// place orders the messages that have been delivered. It is zero in the others.
	place          uint64
	expiresMillis  int64 // zero is never
	Offset, Length uint32
	bodyBytes      uint32
	// Attempts counts the deliveries that the application gave back.
	Attempts    uint16
	Redelivered bool
	// Reason is why it died, if it has.
	Reason Reason
}

// Payload cuts the message out of its entry, if the entry is long enough.
func (m *Message) Payload(entry []byte) ([]byte, bool) {
	if uint64(m.Offset)+uint64(m.Length) > uint64(len(entry)) {
		return nil, false
	}
	return entry[m.Offset:][:m.Length], true
}

// Cold returns the addresses of the payload, if it has been spilled.
func (m *Message) Cold() (cold.Extent, bool) {
	return cold.Extent{From: m.Address, To: m.Address + uint64(m.Length)}, m.Index == 0
}

// Piece says where the payload is, whether or not it has been spilled.
func (m *Message) Piece() cold.Piece {
	from := m.Address + uint64(m.Offset)
	return cold.Piece{Entry: m.Index, Extent: cold.Extent{From: from, To: from + uint64(m.Length)}}
}

func (m *Message) countAttempt() {
	if m.Attempts < math.MaxUint16 {
		m.Attempts++
	}
}

const (
	chunkMessages = 1024
	// reusedMessagesMax is the capacity up to which an emptied chunk is used again.
	reusedMessagesMax = 4
)

// fifo is a sequence of messages in chunks, so that it grows without copying and
// frees memory as it shrinks. Every chunk but the last is full. A message must
// not be changed while it is in one: see freeze.
type fifo struct {
	chunks    [][]Message
	head, len int
}

func (f *fifo) at(i int) *Message {
	i += f.head
	return &f.chunks[i/chunkMessages][i%chunkMessages]
}

func (f *fifo) push(m Message) {
	switch n := len(f.chunks); {
	case n == 0:
		f.chunks = append(f.chunks, nil) // Most queues never need a whole chunk.
	case len(f.chunks[n-1]) == chunkMessages:
		f.chunks = append(f.chunks, make([]Message, 0, chunkMessages))
	}
	last := &f.chunks[len(f.chunks)-1]
	*last = append(*last, m)
	f.len++
}

func (f *fifo) pop() Message {
	m := *f.at(0)
	f.head++
	f.len--
	switch {
	case f.len == 0 && cap(f.chunks[0]) <= reusedMessagesMax:
		// A queue whose consumers keep up reuses this for every message.
		f.chunks[0], f.head = f.chunks[0][:0], 0
	case f.len == 0:
		*f = fifo{}
	case f.head == chunkMessages:
		f.chunks[0] = nil
		f.chunks, f.head = f.chunks[1:], 0
	}
	return m
}

// freeze returns a fifo that later pushes and pops leave alone. It can share the
// chunks, since only one that is reused has a place written twice.
func (f *fifo) freeze() fifo {
	if f.len == 0 {
		return fifo{}
	}
	chunks := slices.Clone(f.chunks)
	if cap(chunks[0]) <= reusedMessagesMax {
		chunks[0] = slices.Clone(chunks[0])
	}
	return fifo{chunks, f.head, f.len}
}

// returned is a heap of messages, oldest first.
type returned []Message

func (h returned) Len() int           { return len(h) }
func (h returned) Less(i, j int) bool { return h[i].place < h[j].place }
func (h returned) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *returned) Push(m any)        { *h = append(*h, m.(Message)) }

func (h *returned) Pop() any {
	last := len(*h) - 1
	m := (*h)[last]
	if *h = (*h)[:last]; last == 0 {
		*h = nil
	}
	return m
}

// Delivery is a message that a session holds.
type Delivery struct {
	Message
	Number, Consumer uint64
	atMillis         int64
	settled          bool
}

// ledger holds a session's deliveries in order of number. Settled ones are
// marked, and swept out once they are the majority, so that settling in any
// order is cheap and one old delivery does not pin those after it.
type ledger struct {
	items []Delivery
	head  int // of the first that is not settled
	live  int
}

func (l *ledger) add(d Delivery) {
	l.items = append(l.items, d)
	l.live++
}

// from returns the deliveries whose number is at least the given one, settled
// ones among them. It is valid until the next add or sweep.
func (l *ledger) from(number uint64) []Delivery {
	items := l.items[l.head:]
	if len(items) == 0 || number <= items[0].Number {
		return items
	}
	// Numbers have no holes until a sweep makes some.
	if i := number - items[0].Number; i < uint64(len(items)) && items[i].Number == number {
		return items[i:]
	}
	i, _ := slices.BinarySearchFunc(items, number, func(d Delivery, n uint64) int { return cmp.Compare(d.Number, n) })
	return items[i:]
}

func (l *ledger) find(number uint64) *Delivery {
	if items := l.from(number); len(items) > 0 && items[0].Number == number && !items[0].settled {
		return &items[0]
	}
	return nil
}

func (l *ledger) settle(d *Delivery) {
	d.settled = true
	l.live--
	for l.head < len(l.items) && l.items[l.head].settled {
		l.head++
	}
}

func (l *ledger) sweep() {
	if 2*l.live >= len(l.items) {
		return
	}
	l.items, l.head = slices.DeleteFunc(l.items, func(d Delivery) bool { return d.settled }), 0
	if cap(l.items) > 8*len(l.items)+8 {
		l.items = append([]Delivery(nil), l.items...)
	}
}

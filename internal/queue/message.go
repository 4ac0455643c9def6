package queue

import (
	"math"

	"github.com/drover-mq/drover/internal/raft/cold"
)

// Message says where a payload lies: in a log entry at first, and in the replica's
// cold files once it has been spilled. It has no pointer, so the garbage collector
// never walks a line of them.
type Message struct {
	// source is the index of an entry, and Offset is within its data. No payload starts an entry,
	// so an Offset of zero says that source is a cold address.
	source uint64
	tag    tag // zero in a queue without retries and keys
	// place orders the messages that have been delivered (priority.go). It is zero in the others, unless they are Waiting or paused.
	place          int64
	expiresMillis  int64 // zero is never
	Offset, Length uint32
	bodyBytes      uint32
	// Attempts counts the deliveries that the application gave back.
	Attempts    uint32
	Redelivered bool
	// Reason is why it died, if it has, or else Waiting, isStowed or zero.
	Reason Reason
	// These fill padding: see ordinal, and marks.go.
	ordinalHigh uint16
	ordinalLow  uint32
}

// ordinalMax is above every ordinal. Snapshots contain it.
const ordinalMax = 1<<46 - 1

// lastOrdinal is reached after a year of a million messages a second. Later ones count as equally old.
const lastOrdinal = 1<<45 - 1

// ordinal counts the queue's messages from 1, in the order of their publishing. It is zero in
// one that is dead, that was published before version.Fourth, or that was delayed before version.Fifth.
func (m *Message) ordinal() uint64 {
	return uint64(m.ordinalHigh&^uint16(allMarks))<<32 | uint64(m.ordinalLow)
}

func (m *Message) setOrdinal(n uint64) {
	n = min(n, lastOrdinal)
	m.ordinalHigh, m.ordinalLow = m.ordinalHigh&uint16(allMarks)|uint16(n>>32), uint32(n)
}

// Index is that of the entry which has the payload, or zero if it has been spilled.
func (m *Message) Index() uint64 {
	if m.Offset == 0 {
		return 0
	}
	return m.source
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
	return m.Piece().Extent, m.Offset == 0
}

// Piece says where the payload is, whether or not it has been spilled.
func (m *Message) Piece() cold.Piece {
	from := uint64(m.Offset)
	if from == 0 {
		from = m.source
	}
	return cold.Piece{Entry: m.Index(), Extent: cold.Extent{From: from, To: from + uint64(m.Length)}}
}

// isStowed stands for the Reason of a message in a return line, which keeps its place even in a page.
const isStowed = Committed + 1

// newMessage returns that of a command, whose Data lies at the given offset of an entry.
func newMessage(c *Command, at *origin) Message {
	return Message{source: at.index, Offset: uint32(at.offset), Length: uint32(len(c.Data)), bodyBytes: uint32(c.N)}
}

func (m *Message) countAttempt(e *env) {
	if m.Attempts < math.MaxUint16 || e.isFourth && m.Attempts < math.MaxUint32 {
		m.Attempts++
	}
}

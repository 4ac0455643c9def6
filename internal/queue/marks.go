package queue

// A keepMark says that nobody has agreed to drop a message, so that it goes to the quarantine if it has nowhere else to go.
// The marks are the top bits of Message.ordinalHigh.
type keepMark uint16

const (
	// brought is for a message with IsBrought. An operator's tool cannot know what a queue's settings and routes will do to a message
	// that it brings, now or later. So only an ack, a purge or a delete ends it. Wherever else it would be dropped it becomes
	// a dead letter, which keeps the mark in each queue that it reaches. Only the copies that a retry loop sheds again and again lack it.
	// See journal/tools-mark-what-they-bring.md.
	brought keepMark = 1 << (13 + iota)
	// keptIfStranded is for a message with KeepIfStranded. A temporary queue goes on taking messages after its consumer's node has died, since
	// that node may only be paused. Some of them would otherwise have gone elsewhere, or back to their publisher. If the queue
	// then ends, those are Stranded. See journal/bugs/dead-workers-queue-still-confirms.md.
	keptIfStranded
	// keptIfUnroutable is for a dead letter whose Reason MustBeKept.
	keptIfUnroutable

	// spare is for a message with IsSpare. It shares its bit with keptIfUnroutable, which replaces it when the message dies.
	spare = keptIfUnroutable

	allMarks = brought | keptIfStranded | keptIfUnroutable
)

// storedMarks has the bit that stands for each mark, above the stored count of attempts. The first two need fourthFormat, and the last fifthFormat.
var storedMarks = [...]keepMark{keptIfUnroutable, keptIfStranded, brought}

// mustBeKept is added to a Reason by Death.
const mustBeKept Reason = 1 << 3

// The reasons that have it.
const (
	// Unfinished is the Reason of a message that a closed queue keeps, and of SetAside. It goes to the quarantine whatever its route.
	Unfinished = Rejected | mustBeKept
	// Stranded is the Reason of a message whose queue has ended because a node has failed. It too goes to the quarantine whatever its route.
	Stranded = Expired | mustBeKept
	// WornOut is the Reason of a message that has exceeded its delivery limit. Its attempts may have ended by crashes that fail all messages
	// alike, or by a library that gave it back unseen, and no broker can tell. See journal/a-delivery-limit-never-drops.md.
	WornOut = DeliveryLimit | mustBeKept
)

// MustBeKept reports whether a dead letter that has no route goes to the quarantine.
func (r Reason) MustBeKept() bool { return r&mustBeKept != 0 }

func (m *Message) has(k keepMark) bool { return keepMark(m.ordinalHigh)&k != 0 }

func (m *Message) set(k keepMark, is bool) {
	m.ordinalHigh &^= uint16(k)
	if is {
		m.ordinalHigh |= uint16(k)
	}
}

// IsBrought reports whether an operator's tool has brought the message.
func (m *Message) IsBrought() bool { return m.has(brought) }

// Death says why a dead message has died.
func (m *Message) Death() Reason {
	if m.has(keptIfUnroutable) {
		return m.Reason | mustBeKept
	}
	return m.Reason
}

func (m *Message) setDeath(why Reason) {
	m.Reason = why &^ mustBeKept
	m.set(keptIfUnroutable, why.MustBeKept())
}

func (m *Message) storedAttempts() uint64 {
	n := uint64(m.Attempts)
	for i := 0; m.has(allMarks) && i < len(storedMarks); i++ {
		if m.has(storedMarks[i]) {
			n |= 1 << (32 + i)
		}
	}
	return n
}

func (m *Message) setStoredAttempts(n uint64) {
	m.Attempts = uint32(n)
	for i, k := range storedMarks {
		m.set(k, n&(1<<(32+i)) != 0)
	}
}

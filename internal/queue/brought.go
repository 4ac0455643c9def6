package queue

// An operator's tool cannot know what a queue's settings and routes will do to a message that it brings, now or later.
// So the message is marked, and only an ack, a purge or a delete ends it. Wherever else it would be dropped it becomes
// a dead letter, which keeps the mark in each queue that it reaches, and goes to the quarantine if it reaches none.
// Only the copies that a retry loop sheds again and again lack it. See journal/tools-mark-what-they-bring.md.

const (
	// broughtBit is the bit of Message.ordinalHigh that IsBrought sets.
	broughtBit = 1 << 13
	// storedBroughtBit stands for it above the stored count of attempts. It needs fifthFormat.
	storedBroughtBit = 1 << 34
)

// IsBrought reports whether the message has that mark.
func (m *Message) IsBrought() bool { return m.ordinalHigh&broughtBit != 0 }

func (m *Message) setBrought(is bool) {
	if m.ordinalHigh &^= broughtBit; is {
		m.ordinalHigh |= broughtBit
	}
}

// markBrought precedes the storing of a command's message.
func (q *Queue) markBrought(m *Message, c *Command) {
	if c.Options&IsBrought != 0 && q.isFifth {
		m.setBrought(true)
		q.mayHoldBrought = true
	}
}

// reviewBrought follows each entry. The marks of spilled messages are on disk, so only an empty queue is known to have none.
func (q *Queue) reviewBrought() {
	if q.mayHoldBrought && q.ready()+q.unacked == 0 {
		q.mayHoldBrought = false
	}
}

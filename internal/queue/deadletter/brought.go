package deadletter

import "github.com/drover-mq/drover/internal/queue"

// IsBrought reports whether the message has the mark of queue.IsBrought.
func (m *Message) IsBrought() bool { return m.Terms.Options&queue.IsBrought != 0 }

// markBrought has a letter keep that mark at its targets, and go to the quarantine if it has none.
func (m *Message) markBrought(s queue.Settings) {
	m.Terms.Options |= queue.IsBrought
	switch {
	case m.Address != nil, m.Quarantine != "":
	case s.DeadLetter:
		m.NeedsTarget = !s.KeepUnroutable
	default:
		m.Quarantine = "it must be kept, and its queue has no dead-letter exchange"
	}
}

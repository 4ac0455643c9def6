package deadletter

import (
	"slices"

	"github.com/drover-mq/drover/internal/queue"
)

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

// noteTarget is told of each queue to which a letter is routed.
func (l *letter) noteTarget(name string) {
	l.staysInLoop = l.staysInLoop || l.IsBrought() && slices.Contains(l.DiedIn, name)
}

// copyFor leaves the mark of a letter that goes round a loop again with the copy that stays in the loop.
// Otherwise a bounded queue beside the loop would give the quarantine one more copy in every round.
func (l *letter) copyFor(to Target) Message {
	m := l.Message
	if l.staysInLoop && !slices.Contains(l.DiedIn, to.Name) {
		m.Terms.Options &^= queue.IsBrought
	}
	return m
}

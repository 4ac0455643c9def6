package queue

import (
	"cmp"
	"iter"
	"slices"
)

// Salvage and restore put the messages that have left their line back into the order in which they were published.

// gatherBytes bounds the payloads that are read ahead of their turn.
const gatherBytes = 32 << 20

// messagesOutOfLine returns those that are held, returned, paused or listed in a lane, the older before the newer.
// Those without an ordinal are in the order of the log. If one has been spilled, they are in order of first delivery
// as far as that is known, which keeps the order of each key.
func (s *Store) messagesOutOfLine(held iter.Seq[*Delivery], readHead func(address uint64) []byte) []Message {
	w := cmp.Or(s.ready.work, new(work))
	fromRuns, listed := w.keys.table.splitOffRuns()
	for _, l := range s.ready.returns.linesInUse() {
		for m := range l.stored(readHead) {
			fromRuns = append(fromRuns, m.unstowed())
		}
	}
	messages := s.deliveredMessages(held, fromRuns...)
	for _, l := range w.pauses.lines {
		messages = slices.AppendSeq(messages, l.stored(readHead))
	}
	messages = append(messages, listed...)
	if !slices.ContainsFunc(messages, func(m Message) bool { return m.ordinal() == 0 && m.Index() == 0 }) {
		slices.SortFunc(messages, func(a, b Message) int {
			return cmp.Or(cmp.Compare(a.Index(), b.Index()), cmp.Compare(a.Offset, b.Offset))
		})
	}
	slices.SortStableFunc(messages, func(a, b Message) int { return cmp.Compare(a.ordinal(), b.ordinal()) })
	return messages
}

// deliveredMessages returns those that are held, returned or condemned, and any others, by place.
func (s *Store) deliveredMessages(held iter.Seq[*Delivery], others ...Message) []Message {
	messages := append(slices.AppendSeq(others, s.ready.returns.atHand.all), s.requeues.condemnedMessages()...)
	for d := range held {
		messages = append(messages, d.Message)
	}
	slices.SortFunc(messages, func(a, b Message) int { return cmp.Compare(a.place, b.place) })
	return messages
}

// gathered yields messages with their payloads. It reads many at once, in the order in which they are stored,
// since a backup is read in large chunks, and one for each message would take days.
func gathered(messages iter.Seq[Message], payloadOf func(*Message) []byte) iter.Seq2[Message, []byte] {
	type item struct {
		Message
		payload []byte
	}
	asStored := func(a, b *item) int {
		return cmp.Or(cmp.Compare(a.Index(), b.Index()), cmp.Compare(a.Piece().From, b.Piece().From))
	}
	return func(yield func(Message, []byte) bool) {
		var window []*item
		bytes := 0
		flush := func() bool {
			for _, it := range slices.SortedFunc(slices.Values(window), asStored) {
				it.payload = slices.Clone(payloadOf(&it.Message)) // A part would keep its whole chunk in memory.
			}
			return !slices.ContainsFunc(window, func(it *item) bool { return !yield(it.Message, it.payload) })
		}
		for m := range messages {
			window, bytes = append(window, &item{Message: m}), bytes+int(m.Length)
			if bytes < gatherBytes {
				continue
			}
			wantsMore := flush()
			if !wantsMore {
				return
			}
			window, bytes = nil, 0
		}
		flush()
	}
}

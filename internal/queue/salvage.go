package queue

import (
	"cmp"
	"iter"
	"slices"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/wire"
	"github.com/drover-mq/drover/internal/raft/cold"
)

// Messages yields every message that the queue has, with its payload: first those that were delivered, in the queue's order,
// then the other ready ones, then the dead. It is for tools, since read may block. Where read gives nil so does the payload.
// readHead returns the head of the page at an address, and the messages of a page are left out if it gives nil. If it is nil, ReadHead is used.
func (q *Queue) Messages(read func(cold.Piece) []byte, readHead func(address uint64) []byte) iter.Seq2[Message, []byte] {
	if readHead == nil {
		readHead = func(address uint64) []byte { return ReadHead(address, read) }
	}
	return func(yield func(Message, []byte) bool) {
		for _, p := range [...]Part{Queued, Leaving} {
			for _, run := range q.store.runsOf(p, q.settings.Order, q.sessions.deliveries, readHead) {
				for m, payload := range q.store.withPayloads(run, read) {
					if !yield(m, payload) {
						return
					}
				}
			}
		}
	}
}

// A storedRun is the messages in one place. waitMillis is the wait of their line, if they are delayed, and rank that of a priority's line.
type storedRun struct {
	messages         iter.Seq[Message]
	waitMillis, rank int64
	// isScattered says that their payloads are stored in another order.
	isScattered bool
}

// runsOf lists where a part's messages are, the older before the newer. Salvage and restore see only what it lists,
// so every place that can have a message must be here.
func (s *Store) runsOf(p Part, order Order, held iter.Seq[*Delivery], readHead func(address uint64) []byte) (runs []storedRun) {
	var waitMillis, rank int64
	add := func(l *line) {
		runs = append(runs, storedRun{messages: l.stored(readHead), waitMillis: waitMillis, rank: rank})
	}
	if p == Leaving {
		add(s.line(DeadLine))
		add(s.line(ResultLine))
	} else {
		runs = []storedRun{{messages: slices.Values(s.messagesOutOfLine(held, readHead)), isScattered: true}}
		for _, l := range cmp.Or(s.ready.work, new(work)).keys.lines {
			add(&l.line)
		}
		add(s.line(FreshLine))
	}
	if order.Delays == (p == Leaving) {
		// Of two messages with the same delay, the older is in the line with the shorter wait.
		for _, l := range slices.Backward(s.ready.others.lines) {
			if order.Delays {
				waitMillis = waitOf(l.id)
			} else {
				rank = order.rankOf(l.id)
			}
			add(&l.line)
		}
	}
	return runs
}

// withPayloads gives each payload in a form that needs nothing else of the queue.
func (s *Store) withPayloads(run storedRun, read func(cold.Piece) []byte) iter.Seq2[Message, []byte] {
	payloadOf := func(m *Message) []byte {
		if s.losses.holes().Touch(m.Piece()) {
			return nil
		}
		payload := amqp.Message(read(m.Piece()))
		if m.Reason != Committed {
			return payload
		}
		address, _ := payload.CutEnvelope()
		return s.BookOf(address).completed(payload)
	}
	if run.isScattered {
		return gathered(run.messages, payloadOf)
	}
	return func(yield func(Message, []byte) bool) {
		for m := range run.messages {
			if !yield(m, payloadOf(&m)) {
				return
			}
		}
	}
}

// stored yields all of a line's messages.
func (l *line) stored(readHead func(address uint64) []byte) iter.Seq[Message] {
	return func(yield func(Message) bool) {
		for _, messages := range [...]iter.Seq[Message]{l.head.all, l.middle.ages.messages(l.middle.Extent, readHead), l.tail.all} {
			for m := range messages {
				if !yield(m) {
					return
				}
			}
		}
	}
}

// PagedMessages yields the messages of the pages that start within some whole blocks.
// It needs no state, and passes over blocks that are lost or start no page.
func PagedMessages(blocks cold.Extent, readHead func(address uint64) []byte) iter.Seq[Message] {
	return PageAges(nil).messages(blocks, readHead)
}

// messages is PagedMessages without those that a length limit has dropped.
func (a PageAges) messages(blocks cold.Extent, readHead func(address uint64) []byte) iter.Seq[Message] {
	return func(yield func(Message) bool) {
		for at := blocks.From; at < blocks.To; {
			page, messages := ReadPage(readHead(at))
			if len(messages) == 0 {
				at += cold.BlockBytes
				continue
			}
			for _, m := range a.Left(at, messages) {
				if !yield(m) {
					return
				}
			}
			at = page.To
		}
	}
}

// ReadHead returns the head of the page at an address, or nil if none starts there or read gives nil.
func ReadHead(address uint64, read func(cold.Piece) []byte) []byte {
	readBytes := func(n int) []byte {
		return read(cold.Piece{Extent: cold.Extent{From: address, To: address + uint64(n)}})
	}
	page, ok := PeekPage(readBytes(cold.BlockBytes))
	if !ok || page.From != address {
		return nil
	}
	return readBytes(page.HeadBytes)
}

// CheckEntry says why this release cannot read an entry of that format, if it cannot.
func CheckEntry(entry []byte) error {
	if len(entry) == 0 {
		return nil
	}
	return checkFormat(entry[0])
}

// Published yields the payloads that an entry publishes, whether or not a queue would take them.
func Published(entry []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		r := wire.NewReader(entry)
		if format, _ := r.Byte(), r.Int(); checkFormat(format) != nil {
			return
		}
		for r.Len() > 0 {
			op := readOp(r)
			for commands := wire.NewReader(op.Commands); op.Kind == Batch && commands.Len() > 0; {
				var c Command
				c.Read(commands)
				if commands.Err() == nil && c.Verb.hasPayload() && !yield(c.Data) {
					return
				}
				if c.Verb != Commit {
					continue
				}
				t := readTransaction(&c)
				book := readAddressBook(t.Book)
				for _, payload := range t.results(0, len(c.Data)) {
					if !yield(book.completed(payload)) {
						return
					}
				}
			}
		}
	}
}

package queue

import (
	"cmp"
	"iter"
	"slices"

	"github.com/drover-mq/drover/internal/base/wire"
	"github.com/drover-mq/drover/internal/raft/cold"
)

// Messages yields every message that the queue holds, with its payload: first those
// that were delivered, in the queue's order, then the other ready ones, then the dead.
// It is for tools, since read may block. Where read gives nil so does the payload, and
// the messages of a page whose head is lost are left out.
func (q *Queue) Messages(read func(cold.Piece) []byte) iter.Seq2[Message, []byte] {
	return q.MessagesWithHeads(read, func(address uint64) []byte { return ReadHead(address, read) })
}

// MessagesWithHeads is Messages for a tool that has its own way to read the head of a page.
func (q *Queue) MessagesWithHeads(read func(cold.Piece) []byte, readHead func(address uint64) []byte) iter.Seq2[Message, []byte] {
	return func(yield func(Message, []byte) bool) {
		for _, run := range append(q.runsOf(Queued, readHead), q.runsOf(Leaving, readHead)...) {
			for m, payload := range q.withPayloads(run, read) {
				if !yield(m, payload) {
					return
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
// so every place that can hold a message must be here.
func (q *Queue) runsOf(p Part, readHead func(address uint64) []byte) (runs []storedRun) {
	var waitMillis, rank int64
	add := func(l *line) {
		runs = append(runs, storedRun{messages: l.stored(readHead), waitMillis: waitMillis, rank: rank})
	}
	if p == Leaving {
		add(&q.dead.line)
		add(q.line(ResultLine))
	} else {
		w := cmp.Or(q.work, new(work))
		runs = []storedRun{{messages: slices.Values(q.messagesOutOfLine(readHead)), isScattered: true}}
		for _, l := range w.keys.lines {
			add(&l.line)
		}
		add(&q.fresh)
	}
	if q.settings.Order.Delays == (p == Leaving) {
		// Of two messages with the same delay, the older is in the line with the shorter wait.
		for _, l := range slices.Backward(q.others) {
			if q.settings.Order.Delays {
				waitMillis = waitOf(l.id)
			} else {
				rank = q.rankOf(l)
			}
			add(&l.line)
		}
	}
	return runs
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

func (q *Queue) withPayloads(run storedRun, read func(cold.Piece) []byte) iter.Seq2[Message, []byte] {
	payloadOf := func(m *Message) []byte {
		if givenUp := (Holes{Bytes: q.losses.bytes}); givenUp.Touch(m.Piece()) {
			return nil
		}
		return q.withWholeAddress(m, read(m.Piece()))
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

// Spent returns all the addresses that a line has had spilled to so far.
func (q *Queue) Spent(id LineID) cold.Extent {
	return cold.Extent{From: id.start(), To: max(id.start(), q.line(id).middle.To)}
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
				if commands.Err() == nil && (c.Verb == Publish || c.Verb == Forward) && !yield(c.Data) {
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

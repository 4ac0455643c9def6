package queue

import (
	"iter"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/wire"
)

// A transaction that settles deliveries and publishes is one command, Commit, in the log of the queue that made the deliveries.
// Its messages, the results, join a line of that queue, and package deadletter passes each on once and in order.
// Nothing can refuse a result after that, so the gateway first asks each target with a Vet. journal/atomic-commits.md has the alternatives.

// Transaction is the Data of a Commit.
type Transaction struct {
	// Acks and Rejects are lists as in a Settle. Results is made by AppendResult.
	Acks, Rejects, Results []byte
	// Book is made by a BookDraft, if the results have short addresses.
	Book []byte
}

// AppendResult adds a message, whose body is so long, to the Results of a Transaction. Its payload is the two parts together.
func AppendResult(results, envelope, message []byte, bodyBytes int) []byte {
	results = wire.Count(wire.Count(results, bodyBytes), len(envelope)+len(message))
	return append(append(results, envelope...), message...)
}

// Command returns the Commit. With a Book it needs version.Fourth.
func (t Transaction) Command() Command {
	c := Command{Verb: Commit, Data: wire.Bytes(wire.Bytes(nil, t.Acks), t.Rejects)}
	if t.Book != nil {
		c.Options, c.Data = HasAddressBook, wire.Bytes(c.Data, t.Book)
	}
	c.Data = append(c.Data, t.Results...)
	return c
}

func readTransaction(c *Command) Transaction {
	r := wire.NewReader(c.Data)
	t := Transaction{Acks: r.Bytes(), Rejects: r.Bytes()}
	if c.Options&HasAddressBook != 0 {
		t.Book = r.Bytes()
	}
	t.Results = r.Take(r.Len())
	return t
}

// results yields the messages with their payloads, given where in the log the transaction ends.
func (t Transaction) results(index uint64, end int) iter.Seq2[Message, []byte] {
	return func(yield func(Message, []byte) bool) {
		for r := wire.NewReader(t.Results); r.Len() > 0; {
			bodyBytes, payload := r.Count(), r.Bytes()
			m := Message{source: index, Offset: uint32(end - r.Len() - len(payload)), Length: uint32(len(payload))}
			m.bodyBytes, m.Reason = uint32(min(bodyBytes, len(payload))), Committed
			if r.Err() != nil || !yield(m, payload) {
				return
			}
		}
	}
}

func (s *Session) holdsAll(numbers []byte) bool {
	var number uint64
	for r := wire.NewReader(numbers); r.Len() > 0; {
		number += uint64(r.Int())
		if r.Err() != nil || s.held.find(number) == nil {
			return false
		}
	}
	return true
}

// VetAll returns the Vet of all that a commit has for a queue so far.
func VetAll(id CommitID, messages, bodyBytes int) Command {
	return Command{Verb: Vet, Stamp: &Stamp{Commit: id}, Messages: uint32(messages), N: uint64(bodyBytes), Terms: Terms{Options: FromWorker}}
}

// VetOneMore returns the Vet of a commit's next message for a queue. It needs version.Fourth.
func VetOneMore(id CommitID, m amqp.Message) Command {
	c := VetAll(id, 1, len(m.Body()))
	c.Options |= AddsOne
	for _, d := range []Dedup{{}, {ByMessageID: true}} { // The gateway does not know which ID the queue goes by.
		if sum, hasID := d.idOf(m, true); hasID {
			c.Data = append(wire.Bool(c.Data, d.ByMessageID), sum[:]...)
		}
	}
	return c
}

// mayCommit reports whether a commit can still apply.
func (ss *sessions) mayCommit(id CommitID) bool {
	s := ss.find(id.Gateway, id.Epoch)
	return s != nil && s.held.find(id.Delivery) != nil
}

package queue

import (
	"iter"
	"math"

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

// commit does all of a transaction, unless the session has lost one of its deliveries. Another worker may have that job by now.
func (q *Queue) commit(s *Session, c *Command, index uint64, offset int) Result {
	if len(c.Data) == 0 {
		return Result{Code: NoRoom}
	}
	t := readTransaction(c)
	if !s.holdsAll(t.Acks) || !s.holdsAll(t.Rejects) {
		return Result{Code: Stale}
	}
	if !q.outflow(ResultLine).books.hasRoomFor(t.Book) {
		return Result{Code: NoRoom}
	}
	from := q.outflow(ResultLine).end()
	q.takeResults(c, index, offset)
	count := q.outflow(ResultLine).end() - from
	q.settleList(s, t.Acks, Ack)
	q.settleList(s, t.Rejects, Reject)
	return Result{Buried: from, Messages: count, Consumers: q.LossRevision()}
}

func (q *Queue) takeResults(c *Command, index uint64, offset int) {
	t := readTransaction(c)
	for m := range t.results(index, offset+len(c.Data)) {
		q.bytes += int64(m.Length)
		q.pushResult(m)
	}
	if book := readAddressBook(t.Book); book != nil && q.resultCount() > 0 {
		q.results.shelve(book)
	}
}

func (s *Session) holdsAll(numbers []byte) bool {
	var number uint64
	for r := wire.NewReader(numbers); r.Len() > 0; {
		if number += uint64(r.Int()); r.Err() != nil || s.held.find(number) == nil {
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

// remembers reports whether the queue has stored a message with an ID in the Data of a Vet.
func (q *Queue) remembers(ids []byte) bool {
	d := &q.settings.Dedup
	for r := wire.NewReader(ids); q.seen != nil && r.Len() > len(digest{}); {
		if byMessageID, sum := r.Byte() != 0, digest(r.Take(len(digest{}))); byMessageID == d.ByMessageID {
			return q.seen.hasSince(&sum, q.nowMillis-int64(d.WindowMillis)) && !q.InGap()
		}
	}
	return false
}

// vet says whether the queue would take all that a transaction has for it so far. If so, it expects that. If not, the commit fails.
func (q *Queue) vet(c *Command) Result {
	if q.remembers(c.Data) {
		q.seen.repeats++
		return Result{Code: Repeat}
	}
	s, x := &q.settings, expectation{c.Stamp.Commit, amount{int64(max(c.Messages, 1)), int64(min(c.N, math.MaxUint32))}, q.nowMillis}
	i, isExpected := q.inbox.expected.find(x.id)
	if isExpected && c.Options&AddsOne != 0 {
		x.amount = x.plus(q.inbox.expected.all[i].amount)
	}
	mayRefuse := (s.Overflow != DropHead || c.RefuseIfFull) && (s.MaxLength.Set || s.MaxBytes.Set)
	q.withdraw(x.id)
	isFull := mayRefuse && q.lacksRoomBesideResults(x.amount)
	if c.Options&IsLastChance != 0 {
		isFull = isFull && !isExpected && q.isOverfull()
	}
	switch {
	case q.abandoned, q.turnsAway(c):
		return Result{Code: Abandoned}
	case isFull && !q.waivesLimitFor(c):
		return Result{Code: Full}
	}
	if q.expect(x); mayRefuse || q.mayBeForDelays() {
		return Result{Code: Limited}
	}
	return Result{}
}

// isOverfull reports whether the queue has or expects more than twice what a length limit allows. Until then it takes
// all of a commit with IsLastChance, which might otherwise never fit.
func (q *Queue) isOverfull() bool {
	s, has := &q.settings, amount{int64(q.ready()), q.readyBodyBytes}
	if e := q.inbox.expected; e != nil {
		has = has.plus(e.total)
	}
	return s.MaxLength.exceededBy(has.messages-s.MaxLength.N) || s.MaxBytes.exceededBy(has.bodyBytes-s.MaxBytes.N)
}

// lacksRoom reports whether some more ready messages would exceed a length limit.
func (q *Queue) lacksRoom(more amount) bool {
	s := &q.settings
	return s.MaxLength.exceededBy(int64(q.ready())+more.messages) || s.MaxBytes.exceededBy(q.readyBodyBytes+more.bodyBytes)
}

// lacksRoomBesideResults is lacksRoom as if the expected results had come, and consumers had taken what they can.
func (q *Queue) lacksRoomBesideResults(more amount) bool {
	if e := q.inbox.expected; e != nil {
		more = more.plus(e.total)
	}
	if !q.lacksRoom(more) {
		return false
	}
	// A message needs room even if a consumer takes it at once, so the last one always counts.
	meanBytes := more.bodyBytes / more.messages
	taken := q.takenAtOnce(more.messages-1, meanBytes)
	return q.lacksRoom(more.minus(amount{taken, taken * meanBytes}))
}

// isFullFor reports whether a length limit is in the way of a message that is no result.
func (q *Queue) isFullFor(c *Command) bool {
	one := amount{1, int64(c.N)}
	mayRefuse := q.settings.Overflow != DropHead || c.RefuseIfFull
	isFull := q.lacksRoom(one) || mayRefuse && q.ExpectsResults() && q.lacksRoomBesideResults(one)
	return isFull && !q.waivesLimitFor(c)
}

// takenAtOnce returns for how many of some new messages, each of the given size, the consumers have credit. Messages with keys may have to wait all the same.
func (q *Queue) takenAtOnce(count, bytes int64) (taken int64) {
	for c := range q.consumers.withCredit {
		if q.ready() > 0 || q.OrdersByKey() || taken >= count || q.settings.SingleActiveConsumer && c != q.consumers.first() {
			break
		}
		credit := (WindowBytes-c.windowUsed)/Cost(int(min(bytes, WindowBytes))) + 1
		if c.prefetch > 0 {
			credit = min(credit, c.prefetch-c.unacked)
		}
		taken += int64(credit)
	}
	return min(taken, count)
}

package transaction

import (
	"maps"
	"slices"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/frontend/publisher"
	"github.com/drover-mq/drover/internal/frontend/quota"
	"github.com/drover-mq/drover/internal/frontend/uplink"
	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/queue/session"
)

var (
	errNotCommitted = hadNoEffect("a queue for one of its messages is full or did not answer")
	ErrTakenBack    = hadNoEffect("a message that it settles had gone back to its queue")
	errNoSource     = hadNoEffect("the queue of its deliveries did not answer")
	errWidened      = hadNoEffect("too many queues were bound during its commit")
	errUndecided    = amqp.Errorf(amqp.PreconditionFailed, "the transaction takes effect whole or not at all: the queue of its deliveries did not answer")
	errUnfinished   = amqp.Errorf(amqp.PreconditionFailed, "partial tx completion: the queue of its deliveries was deleted, recovered or salvaged before it had passed on all messages")
	errTooLarge     = amqp.Errorf(amqp.PreconditionFailed, "partial tx completion: the transaction was too large to be atomic, so some of its messages may be stored although what it settles comes again")
)

func hadNoEffect(format string, args ...any) *amqp.Error {
	return amqp.Errorf(amqp.PreconditionFailed, "the transaction had no effect: "+format, args...)
}

// An atomicCommit is that of a transaction which both settles and publishes. It takes three steps:
//
//  1. The messages go through the channel's publisher as usual, but each queue is only asked to expect them.
//     So they are routed, returned, blocked and refused as any others are.
//  2. One command gives the settlements and the messages, with their queues, to the queue that made the deliveries.
//  3. That queue passes the messages on, and the commit is answered once they are saved.
//
// Only that queue's answer gives commit-ok. A queue that has ended answers for as long as any of its deliveries is held.
type atomicCommit struct {
	tx *Transaction
	id queue.CommitID
	// settled are the acks and rejects for the first queue that has any. The others follow the commit.
	settled  []session.Settlement
	messages []publisher.Message
	targets  targets
	room     commitRoom
	wide     *wideAddresses // nil for most
	// awaitsPublishes says that step 2 waits, as any ack does, for the channel's earlier publishes and for its returns to be written.
	awaitsPublishes bool
	// partial is set before step 1 if one command cannot carry the transaction.
	// Step 1 then stores the messages, step 2 has only the settlements, and this is the error if either fails.
	partial *amqp.Error
	// storesItself says that the source cannot take the messages. Step 1 is as usual, so that a refusal has no effect, and is then repeated with partial set.
	storesItself bool
	// hasCheckedSources says that the queues of all its deliveries have answered, if one command cannot carry the transaction.
	hasCheckedSources bool
	// hasPublished says that step 1 has begun.
	hasPublished bool
	// hasStoredItself says that it has been repeated.
	hasStoredItself bool
}

func newAtomicCommit(t *Transaction, messages []publisher.Message, sizeBytes int64, scout *scout) *atomicCommit {
	a := &atomicCommit{tx: t, id: t.removals[0].CommitID(), messages: messages, targets: newTargets(len(messages), scout)}
	for _, s := range t.removals {
		if s.Group() == a.id.Source {
			a.settled = append(a.settled, s)
		}
	}
	for i := range a.messages {
		a.messages[i].Tag = uint64(i) // The client has had its answer to the publish.
	}
	if sizeBytes > t.b.AtomicBytesMax {
		a.partial = errTooLarge
		t.warnOfSize()
	}
	return a
}

func (t *Transaction) warnOfSize() {
	t.b.Warn("a transaction is too large to be atomic, so its messages are saved before its acks", "vhost", t.vhost, "user", t.user, "limit", t.b.AtomicBytesMax)
}

// Vets implements publisher.Commit.
func (a *atomicCommit) Vets() bool { return a.partial == nil }

// NoteSent implements publisher.Commit.
func (a *atomicCommit) NoteSent(msg *publisher.Message, queue string) {
	ts := &a.targets
	ts.sent[queue] = ts.sent[queue].with(int(msg.Tag), ts.scout.senders[queue])
}

// begin takes step 1, after the preflight has found what the messages will take.
func (a *atomicCommit) begin(need commitSize) {
	switch {
	case a.tx.hasLostADelivery():
		a.end(ErrTakenBack)
	case a.partial != nil && !a.hasCheckedSources:
		a.checkSources(func() { a.begin(need) })
	case a.partial != nil:
		a.publish()
	case a.tx.publisher.CouldNeverStore(need.stored.Bytes):
		a.refuseForVHost(need)
	default:
		a.takeRoom(need, a.publish)
	}
}

func (a *atomicCommit) publish() {
	a.hasPublished = true
	a.tx.publish(a.messages)
}

// advance takes step 2 once it may.
func (a *atomicCommit) advance() {
	if !a.awaitsPublishes {
		return
	}
	a.awaitsPublishes = false
	switch ch := a.tx.ch; {
	case ch.HasEnded():
		a.end(errNotCommitted)
	case ch.Obstacle() != nil:
		a.end(ch.Obstacle())
	case a.tx.hasLostADelivery():
		a.end(ErrTakenBack)
	case ch.HasUnresolvedPublishes():
		a.awaitsPublishes = true
	case !a.hasCheckedSources && (a.storesItself || len(a.settled) < len(a.tx.removals)):
		a.checkSources(func() {
			a.awaitsPublishes = true
			a.advance()
		})
	case a.storesItself && a.partial == nil:
		a.storeAndSettle(errTooLarge)
	default:
		book, id := a.finishBook()
		session.Commit(a.settled, a.results(id), book, a)
	}
}

// checkSources spares a commit that takes several commands the faults that its sources have had before anything is stored.
func (a *atomicCommit) checkSources(goOn func()) {
	deliveries := make([]session.Delivery, len(a.tx.removals))
	for i, s := range a.tx.removals {
		deliveries[i] = s.Delivery
	}
	checkQueues(deliveries, func(haveAllAnswered bool) {
		switch {
		case !haveAllAnswered:
			a.end(errNoSource)
		case a.tx.ch.HasEnded():
			a.end(errNotCommitted)
		default:
			a.hasCheckedSources = true
			goOn()
		}
	})
}

// published follows the last answer of step 1.
func (a *atomicCommit) published(hasFailed bool) {
	goOn := func() {
		a.awaitsPublishes = true
		a.advance()
	}
	switch {
	case a.targets.isTooWide:
		a.end(errWidened)
	case hasFailed:
		a.end(errNotCommitted)
	default:
		a.checkTargets(goOn)
	}
}

// results encodes the messages that queues expect, with the addresses of those.
func (a *atomicCommit) results(book queue.BookID) (results []byte) {
	var address, envelope []byte
	var to []queue.Addressee
	for i, msg := range a.messages {
		to = a.targets.appendOf(to[:0], i)
		if len(to) == 0 {
			continue
		}
		head, m := queue.Address{Options: a.targets.stakes[i], Commit: a.id, To: to}, msg.Stored()
		if a.wide != nil {
			head.To, head.Book, head.Route = nil, book, a.wide.routes[i]
		}
		if msg.Origin != nil {
			head.Options |= queue.IsRestored
		}
		address = head.Append(address[:0])
		envelope = amqp.AppendEnvelope(envelope[:0], address)
		results = queue.AppendResult(results, envelope, m, len(m.Body()))
	}
	return results
}

// commitError words an outcome of session.Commit.
func commitError(err error) *amqp.Error {
	switch err {
	case nil:
		return nil
	case session.ErrStale:
		return ErrTakenBack
	case session.ErrNoRoom:
		return errNotCommitted
	case session.ErrUnfinished:
		return errUnfinished
	}
	return errUndecided
}

// Confirm implements session.Waiter.
func (a *atomicCommit) Confirm(_ uint64, err error) { a.end(commitError(err)) }

// Held implements session.Waiter.
func (a *atomicCommit) Held(reason string) { a.tx.publisher.Held(reason) }

// Abandoned implements session.Waiter.
func (a *atomicCommit) Abandoned() bool { return a.tx.ch.IsClosing() }

// end answers a commit that has had no effect only once its queues know that, since the client may try again through another node.
func (a *atomicCommit) end(err *amqp.Error) {
	if a.partial != nil && a.hasPublished && err != nil {
		err = a.partial
	}
	if mayHaveEffect := err == nil || err == a.partial || err == errUndecided || err == errUnfinished; mayHaveEffect {
		a.giveRoomBack(true)
		a.tx.end(err)
		return
	}
	a.withdraw(func() { a.tx.end(err) })
}

// storeAndSettle repeats step 1 with partial set.
func (a *atomicCommit) storeAndSettle(partial *amqp.Error) {
	messages := a.takeMessages()
	a.partial, a.hasPublished, a.hasStoredItself = partial, true, true
	a.targets.hasUnroutable = a.targets.hasUnroutable && a.targets.scout.wasOvertaken // Those messages are not sent again.
	a.tx.unanswered, a.tx.failed = len(messages)+1, false
	a.tx.publish(messages)
}

// takeMessages returns the messages that have queues, for the gateway to store them itself. The queues keep their room until the commit ends.
func (a *atomicCommit) takeMessages() []publisher.Message {
	a.giveRoomBack(false)
	messages := a.unfinishedMessages()
	for i := range messages {
		messages[i].Terms.Options |= queue.IsResult
	}
	a.messages, a.room.charged = nil, quota.Size{}
	return messages
}

// withdraw undoes step 1.
func (a *atomicCommit) withdraw(done func()) {
	a.giveRoomBack(false)
	a.tellTargets(done)
}

// tellTargets says that the commit will bring them nothing more.
func (a *atomicCommit) tellTargets(done func()) {
	asked := uplink.LeftQueues{}
	for _, t := range a.targets.all {
		asked[t.Group] = nil
	}
	b := a.tx.b
	for _, g := range slices.Sorted(maps.Keys(asked)) {
		b.Sessions.Queue(g, nil).Of(a.tx.vhost).Withdraw(a.id, func() {})
	}
	b.AwaitApplied(asked, b.WithinCloseWait(done))
}

// unfinishedMessages leaves out those that have been returned, replied or dropped already.
func (a *atomicCommit) unfinishedMessages() []publisher.Message {
	ts := &a.targets
	return slices.DeleteFunc(slices.Clone(a.messages), func(msg publisher.Message) bool { return ts.hasPassed[msg.Tag] && len(ts.ofMessage[msg.Tag]) == 0 })
}

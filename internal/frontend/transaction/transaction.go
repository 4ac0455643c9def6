package transaction

import (
	"slices"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/health"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/invariant"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/publisher"
	"github.com/drover-mq/drover/internal/frontend/uplink"
	"github.com/drover-mq/drover/internal/queue/session"
)

const (
	// messageBytes is roughly what keeping a message costs beyond its own size.
	messageBytes = 256
	// commitStride is how many of a transaction's messages are published in one turn of the loop.
	commitStride = 4096
)

var errPartial = amqp.Errorf(amqp.PreconditionFailed, "partial tx completion")

// A Hub is what the transactions of a cell share.
type Hub struct {
	*uplink.Node
	// BytesMax bounds the messages in one transaction.
	BytesMax int64
	// AtomicBytesMax is about the largest message that the node's memory allows, since an atomic commit travels as one.
	AtomicBytesMax int64
	// rechecks counts the open questions of scouts about cached records.
	rechecks int
	// openRechecks has an item for each name that is being asked about, with those who wait for the next question.
	openRechecks map[meta.Name][]lookupAnswer
}

// NewHub takes the size of the largest transaction, and of the largest that is atomic.
func NewHub(b *uplink.Node, bytesMax, atomicBytesMax int64) *Hub {
	return &Hub{Node: b, BytesMax: bytesMax, AtomicBytesMax: atomicBytesMax, openRechecks: map[meta.Name][]lookupAnswer{}}
}

// A Channel is what a transaction needs of its channel.
type Channel interface {
	// IsClosing reports whether it has begun to close, and HasEnded whether it has done that or has failed.
	IsClosing() bool
	HasEnded() bool
	// Obstacle says why no ack of the channel can count any more, or is nil.
	Obstacle() *amqp.Error
	// HasUnresolvedPublishes reports whether an ack would have to wait. Advance must be called once it may not.
	HasUnresolvedPublishes() bool
	// Refuse fails the channel for one of its messages.
	Refuse(*amqp.Error)
	// EndCommit follows each Commit, once. Unless source is zero, the acks and rejects for that queue were part of an atomic commit.
	// The channel carries out the other settlements, or after an error undoes all, and then calls Conclude.
	EndCommit(err *amqp.Error, source ident.Group)
}

// state says what a transaction's commit is doing.
type state uint8

const (
	// noCommit: the transaction takes messages. In any other state the channel runs nothing else.
	noCommit state = iota
	// sending: the preflight, or then the publisher, has the messages. Any atomic commit takes its further steps in this state too.
	sending
	// awaitingPublishes: a commit that only settles waits for the channel's earlier publishes.
	awaitingPublishes
	// concluding: the channel has been told EndCommit.
	concluding
)

// A Transaction keeps back one channel's publishes until the commit. One that also settles is an atomicCommit.
// As in RabbitMQ, any other that fails may have been carried out in part.
type Transaction struct {
	b           *Hub
	ch          Channel
	publisher   *publisher.Publisher
	vhost, user string
	state       state

	messages  []publisher.Message
	sizeBytes int64
	scout     *scout // nil without messages

	// For the commit that is under way.
	removals   []session.Settlement // its acks and rejects
	exchanges  map[string]bool      // that took publishes when its messages were published
	unanswered int
	failed     bool
	atomic     *atomicCommit
}

// New returns the transaction of a channel, which has a publisher.
func (b *Hub) New(ch Channel, pb *publisher.Publisher, vhost, user string) *Transaction {
	return &Transaction{b: b, ch: ch, publisher: pb, vhost: vhost, user: user}
}

func (t *Transaction) enter(next state, from ...state) {
	if invariant.Audits && !slices.Contains(from, t.state) {
		invariant.Broken("a transaction goes from state %d to %d", t.state, next)
	}
	t.state = next
}

// Add always takes a first message, whose size the gateway has accepted.
func (t *Transaction) Add(msg publisher.Message) *amqp.Error {
	t.enter(noCommit, noCommit)
	t.sizeBytes += int64(len(msg.Payload)+len(msg.KeysIn)) + messageBytes
	if t.sizeBytes > t.b.BytesMax && len(t.messages) > 0 {
		return amqp.Errorf(amqp.PreconditionFailed, "a transaction may hold at most %d MiB under this node's --memory-limit (%w)", t.b.BytesMax>>20, health.TransactionBytes)
	}
	msg.Committing, msg.Unconfirmed = true, false // The commit has an answer.
	t.messages = append(t.messages, msg)
	if t.scout == nil {
		t.scout = newScout(t.b, t.vhost)
	}
	t.scout.follow(t.messages)
	return nil
}

// IsCaughtUp reports whether the queues of all its messages are known.
func (t *Transaction) IsCaughtUp() bool { return t.scout == nil || t.scout.isIdle() }

// CatchUp calls start once they are, or after a moment. The answer to an operation shows the client
// that its publishes have arrived, so no delete after that may be taken for an earlier one.
func (t *Transaction) CatchUp(start func()) { t.scout.catchUp(start) }

// TookPublishes reports whether an exchange of the latest commit did so when the messages were published.
func (t *Transaction) TookPublishes(exchange string) bool { return t.exchanges[exchange] }

// Rollback drops the messages.
func (t *Transaction) Rollback() {
	t.scout.stop()
	t.messages, t.sizeBytes, t.scout = nil, 0, nil
}

// Commit sends the messages, given the transaction's acks and rejects. EndCommit follows, perhaps at once.
func (t *Transaction) Commit(removals []session.Settlement) {
	t.enter(sending, noCommit)
	messages, sizeBytes, scout := t.messages, t.sizeBytes, t.scout
	t.Rollback()
	t.removals, t.exchanges, t.unanswered, t.failed = removals, nil, len(messages)+1, false
	if len(messages) > 0 {
		t.exchanges = scout.exchanges
	}
	if len(messages) > 0 && len(removals) > 0 {
		t.atomic = newAtomicCommit(t, messages, sizeBytes, scout)
		t.publisher.SetCommit(t.atomic)
	}
	t.preflight(messages)
}

// refuse ends a commit that has sent nothing.
func (t *Transaction) refuse() {
	t.unanswered = 1
	t.answered(false)
}

// publish takes several turns for a large transaction.
func (t *Transaction) publish(messages []publisher.Message) {
	now := min(len(messages), commitStride)
	for _, msg := range messages[:now] {
		t.publisher.Publish(msg)
	}
	if now == len(messages) {
		t.answered(true)
		return
	}
	t.b.Loop.After(uplink.WorkPeriod, func() { t.publish(messages[now:]) })
}

// NoteFate takes the publisher's answer to one of the commit's messages.
func (t *Transaction) NoteFate(tag uint64, f publisher.Fate) {
	if t.atomic != nil {
		t.atomic.answered(tag, f)
	}
	t.answered(f == publisher.Saved || f == publisher.Unroutable)
}

func (t *Transaction) answered(isSaved bool) {
	t.enter(sending, sending)
	t.failed = t.failed || !isSaved
	t.unanswered--
	switch {
	case t.unanswered > 0:
	case t.atomic != nil:
		t.atomic.published(t.failed)
	case t.failed:
		t.end(errPartial)
	case len(t.removals) > 0:
		t.enter(awaitingPublishes, sending)
		t.Advance()
	default:
		t.end(nil)
	}
}

// Advance follows anything that may have resolved a publish of the channel, or ended it.
func (t *Transaction) Advance() {
	if t.state == sending && t.atomic != nil {
		t.atomic.advance()
	}
	if t.state != awaitingPublishes {
		return
	}
	switch err := t.ch.Obstacle(); {
	case err != nil:
		t.end(err)
	case t.hasLostADelivery():
		t.end(ErrTakenBack)
	case !t.ch.HasUnresolvedPublishes():
		t.end(nil)
	}
}

// hasLostADelivery reports whether one is known to have gone back to its queue, so that another worker may have had it.
func (t *Transaction) hasLostADelivery() bool {
	return slices.ContainsFunc(t.removals, func(s session.Settlement) bool { return s.Lost() == session.ErrStale })
}

func (t *Transaction) end(err *amqp.Error) {
	t.enter(concluding, sending, awaitingPublishes)
	t.publisher.SetCommit(nil)
	var source ident.Group
	if t.atomic != nil {
		source = t.atomic.id.Source
	}
	t.ch.EndCommit(err, source)
}

// Conclude calls done when the client may be answered. Queues that have kept room for messages which the gateway
// has then stored itself are first told that the commit is over.
func (t *Transaction) Conclude(done func()) {
	t.enter(noCommit, concluding)
	a := t.atomic
	t.atomic, t.removals = nil, nil
	if a != nil && a.hasStoredItself {
		a.tellTargets(done)
	} else {
		done()
	}
}

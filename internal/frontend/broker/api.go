package broker

import (
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/queue/session"
)

// Sink receives what a Channel has to say unasked. Its methods run on the loop
// and must not block or call back into the Channel.
type Sink interface {
	// Published is called exactly once for every Publish, in any order, also
	// after the channel has failed or closed. saved means basic.ack, otherwise
	// basic.nack. sizeBytes is the length of the message.
	Published(tag uint64, sizeBytes int, saved bool)
	// Blocked says why the channel should be given no more publishes for now, or
	// with an empty reason, that it may again. It too can come after the channel has closed.
	Blocked(reason string)
	// Returned hands back a mandatory message that had no route (312 NO_ROUTE).
	// It comes before that message's Published, even if the channel has begun to close.
	Returned(m amqp.Message)
	// Deliver is basic.deliver. It never comes before its Consume is answered.
	Deliver(d Delivery)
	// Cancelled says that the broker ended a consumer, as when its queue is deleted.
	Cancelled(consumerTag string)
	// Ping calls answered, on the loop, if the client shows after this call that it is still connected.
	Ping(answered func())
	// Failed reports a refused or dropped Publish, a refused Settle, or a consumer's timeout. The
	// channel takes no more work, and the caller must Close it.
	Failed(err *amqp.Error)
}

// A Lagger is a Sink that can fall behind with what its client sends.
type Lagger interface {
	// MarkInput returns a function that reports whether the channel has been given every settlement that the client has sent by now.
	// It is called every so often until it says so.
	MarkInput() (isServed func() bool)
}

// A Backlogger is a Sink that holds a client's requests back until earlier ones have been answered.
type Backlogger interface {
	// SentAt is the earliest that the client can have sent the request that is being served. Between requests it is now.
	SentAt() time.Duration
}

// A Listener is a Sink whose client's bytes can wait unread. Any other has caught up soon after a standstill of the node.
type Listener interface {
	// Input is the same for all channels of a connection.
	Input() Input
}

// Input is what a client has sent. After a standstill of the node it is behind, for as long as it may hold a close or a cancel from then.
type Input interface {
	// StoodStill is called at the end of a standstill.
	StoodStill(frozeAt time.Duration)
	// BehindSince returns the earliest time at which what is read now can have been sent.
	BehindSince() (frozeAt time.Duration, isBehind bool)
}

// A Deserter is a Sink whose client can go before anything closes its channel.
type Deserter interface {
	// HasGone reports whether the client of the running operation is known to wait no longer.
	HasGone() bool
}

// A NoWaiter is a Sink whose client can ask for no answer.
type NoWaiter interface {
	// IsNoWait reports whether the operation that is being called has no-wait.
	IsNoWait() bool
}

// A Writer is a Sink that writes to its client some time after it is called. Any other tells its client at once.
type Writer interface {
	// AfterWriting calls done, on the loop, once all returns and nacks so far have been written, or cannot be.
	// It need not do so if the connection ends.
	AfterWriting(done func(written bool))
}

// A Mourner is a Sink that tells an outage from a refusal that the application has asked for.
type Mourner interface {
	// GaveUp comes before the Published of a message whose queue, or the metadata, was unavailable.
	GaveUp()
}

// A Witness is a Sink that can be closed with deliveries which it has yet to write. Any other is taken to have shown its client all.
type Witness interface {
	// LastSeen returns the last tag that the client can have seen before its channel began to end.
	LastSeen() uint64
	// LastBegun returns the last tag that it can have seen by now.
	LastBegun() uint64
}

// A Fitter is a Sink that ends its channel if a message is too large for its client.
type Fitter interface {
	// Unfit returns the tag of that message, or zero.
	Unfit() uint64
}

// Delivery is a message on its way to a client.
type Delivery struct {
	Tag         uint64 // the channel's delivery tag: 1, 2, 3...
	ConsumerTag string // empty for Get
	Redelivered bool
	Lease       Lease        // once it has ended, the delivery must be flagged after all
	Message     amqp.Message // ready to send, x-delivery-count included; immutable
	Remaining   int          // Get only: the messages left in the queue
	Attempts    int          // how often applications have given it back
	Serial      uint64       // as in queue.Message.Serial
	// gotFrom is the queue of a Get.
	gotFrom string
	// quarantinedFrom is the queue in which it died, if it comes out of quarantine.
	quarantinedFrom string
	// These are the values of latestHeader and bccHeader, or nil.
	latest, bcc any
	// isCounted says that x-delivery-count has been added to Message, and isRetry that x-acquired-count has too.
	isCounted, isRetry bool
}

// Lease says until when a delivery may be written unflagged.
type Lease = session.Lease

// Outcome is what a client decided about a delivery.
type Outcome uint8

const (
	Ack     Outcome = iota // basic.ack
	Requeue                // basic.nack with requeue
	Reject                 // basic.nack or basic.reject without requeue: dead-letter it or drop it
	Return                 // Requeue for a message that was only looked at, so no attempt is counted
	Fail                   // basic.reject with requeue, which only a queue with delayed retry tells from Requeue
)

// QueueDeclare is queue.declare. An empty name asks for a generated one.
type QueueDeclare struct {
	Name                                    string
	Passive, Durable, Exclusive, AutoDelete bool
	Args                                    amqp.Table
	// IgnoresCounts says that nobody will see the answer's counts, which then need not be known.
	IgnoresCounts bool
}

// QueueInfo is queue.declare-ok.
type QueueInfo struct {
	Name                string
	Messages, Consumers int
	Created             bool
	uncounted           bool // The counts are not known.
}

// ExchangeDeclare is exchange.declare.
type ExchangeDeclare struct {
	Name, Type                             string
	Passive, Durable, AutoDelete, Internal bool
	Args                                   amqp.Table
}

// Binding is queue.bind and, with ToExchange, exchange.bind.
type Binding struct {
	Source, Destination string
	ToExchange          bool
	Key                 string
	Args                amqp.Table
}

// Consume is basic.consume. An empty tag asks for a generated one.
type Consume struct {
	Queue, Tag       string
	NoAck, Exclusive bool
	Args             amqp.Table
}

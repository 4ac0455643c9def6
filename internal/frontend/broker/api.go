package broker

import (
	"math"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/queue/session"
)

// Sink receives what a Channel has to say unasked. Its methods run on the loop
// and must not block or call back into the Channel.
type Sink interface {
	// Published is called exactly once for every Publish, in any order, also
	// after the channel has failed or closed. saved means basic.ack, otherwise
	// basic.nack. SizeBytes is the length of the message.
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
	// Refused comes just before the Published of a message that would have ended the channel, if that were no session. It says why.
	Refused(err *amqp.Error)
	// GaveUp comes before the Published of a message whose queue, or the metadata, was unavailable.
	GaveUp()

	// The rest are about a client that is out of step with its channel, as one behind a socket is.

	// HasClient reports whether deliveries go to an application, which a message may crash.
	HasClient() bool
	// HasFailed reports whether the channel is ending by an error that the broker may not know of: the client's own, or its gateway's.
	HasFailed() bool
	// IsNoWait reports whether the operation that is being called asks for no answer.
	IsNoWait() bool
	// HasGone reports whether the client of the running operation is known to wait no longer.
	HasGone() bool
	// HasLeft and Uncover are those of session.Socket.
	HasLeft() bool
	Uncover(done func()) (willCall bool)
	// SentAt is the earliest that the client can have sent the request that is being served. Between requests it is now, or later.
	SentAt() time.Duration
	// Input is the same for all channels of a connection. It is nil if the client's bytes never wait unread.
	Input() Input
	// MarkInput returns a function that reports whether the channel has been given every settlement that the client has sent by now.
	// It is called every so often until it says so.
	MarkInput() (isServed func() bool)
	// AfterWriting calls done, on the loop, once all returns and nacks so far have been written, or cannot be.
	// It need not do so if the connection ends. A sink that tells its client at once returns false instead.
	AfterWriting(done func(written bool)) (willCall bool)
	// LastSeen returns the last tag that the client can have seen before its channel began to end.
	LastSeen() uint64
	// LastBegun returns the last tag that it can have seen by now.
	LastBegun() uint64
	// Unfit returns the tag of a message that was too large for the client, and has so ended the channel, or zero.
	Unfit() uint64
}

// BaseSink is the Sink of a caller that is its own client, and ignores all that it is told. Such a caller embeds it, and
// replaces what it needs. A front end with real clients should not, so that the compiler asks it about each new method.
type BaseSink struct{}

func (BaseSink) Published(uint64, int, bool)  {}
func (BaseSink) Blocked(string)               {}
func (BaseSink) Returned(amqp.Message)        {}
func (BaseSink) Deliver(Delivery)             {}
func (BaseSink) Cancelled(string)             {}
func (BaseSink) Ping(answered func())         { answered() }
func (BaseSink) Failed(*amqp.Error)           {}
func (BaseSink) Refused(*amqp.Error)          {}
func (BaseSink) GaveUp()                      {}
func (BaseSink) HasClient() bool              { return false }
func (BaseSink) HasFailed() bool              { return false }
func (BaseSink) IsNoWait() bool               { return false }
func (BaseSink) HasGone() bool                { return false }
func (BaseSink) HasLeft() bool                { return false }
func (BaseSink) Uncover(func()) bool          { return false }
func (BaseSink) SentAt() time.Duration        { return math.MaxInt64 }
func (BaseSink) Input() Input                 { return nil }
func (BaseSink) MarkInput() func() bool       { return always }
func (BaseSink) AfterWriting(func(bool)) bool { return false }
func (BaseSink) LastSeen() uint64             { return math.MaxUint64 }
func (BaseSink) LastBegun() uint64            { return math.MaxUint64 }
func (BaseSink) Unfit() uint64                { return 0 }

// Input is what a client has sent. After a standstill of the node it is behind, for as long as it may have a close or a cancel from then.
type Input interface {
	// StoodStill is called at the end of a standstill.
	StoodStill(frozeAt time.Duration)
	// BehindSince returns the earliest time at which what is read now can have been sent.
	BehindSince() (frozeAt time.Duration, isBehind bool)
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
	// These are the values of LatestHeader and BccHeader, or nil.
	latest, bcc any
	// isCounted says that x-delivery-count has been added to Message, and isRetry that x-acquired-count has too.
	isCounted, isRetry bool
	// StaysBecause is set by a MoveBack that leaves the letter. It speaks of several, since those behind it stay too.
	StaysBecause string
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

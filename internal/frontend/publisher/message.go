package publisher

import (
	"strings"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/routing"
	"github.com/drover-mq/drover/internal/control/feed"
	"github.com/drover-mq/drover/internal/frontend/form"
	"github.com/drover-mq/drover/internal/frontend/router"
	"github.com/drover-mq/drover/internal/queue"
)

// A Message is an AMQP message with all that is needed to publish it.
type Message struct {
	Payload amqp.Message
	// KeysIn is the header as it came, if it has keys in CC or BCC. Decoded, those can take several times as much.
	KeysIn amqp.Header
	Terms  queue.Terms
	// Origin, if set, is what the message is to show in place of the queue's name.
	Origin *Origin
	// Packs says that the message is to be stored packed.
	Packs bool
	// asStored is the result of Stored, once that has had to make it.
	asStored amqp.Message
	// FoundFull says that its terms have RefuseIfFull, and that its queue has refused it for that reason.
	FoundFull bool
	// FoundAllFull says that length limits have refused it, and that no queue has it.
	FoundAllFull bool
	// FailedOnlyAtLimits says that length limits have refused it, and that any other queues have it.
	FailedOnlyAtLimits bool
	// IsAddressed says that it is neither a broadcast nor for a queue that a server has named, as replies are. It is set only with LastJob or Committing.
	IsAddressed bool
	// routeSum stands for the queues to which it was last routed. It is set only with LastJob.
	routeSum uint64
	// InPlaceOf is set if it stands in the quarantine for a message that had no route.
	InPlaceOf *Message
	// WasRefused says that its client has been told of an error in its route.
	WasRefused bool
	// MayOutliveExchange says that it was published in a transaction, to an auto-delete exchange with only temporary queues.
	MayOutliveExchange bool
	// TopicRefusal is set if the user's topic permission does not cover the message's keys. It counts
	// only if the exchange is of the type topic, which is not known for certain until it is routed.
	TopicRefusal *amqp.Error

	Request
}

// A Request is what the client needs in order to answer a message.
type Request struct {
	Tag                   uint64
	Number                uint64 // at the channel's gate
	Wait                  uint64 // among the connection's waits, or zero
	SizeBytes             int
	Exchange              string // as published, so that counting the answer need not read the message
	Mandatory, Committing bool
	// IsRetained says that MQTT keeps the message for later subscribers, so it is not dropped for want of a route.
	IsRetained bool
	// IsAtMostOnce says that it has QoS 0 of MQTT, so its device hears no answer.
	IsAtMostOnce bool
	// Options are added to its terms.
	Options queue.Options
	// Unconfirmed says that nobody would hear a nack.
	Unconfirmed bool
	MayYield    bool // see broker.Ticket.MayYield
	// LastJob is the session's last delivery when the message arrived, if it had an unsettled one. The message may then be a result.
	LastJob uint64
	// These are for such a message of a serial session: see the broker's lostresult.go.
	Round                    *Round
	HidesOutcome, NeedsRoute bool
	// IsTraded says that it is being stored in exchange for a job: see the broker's trade.go.
	IsTraded bool
	// UndoesAcks says that this has failed, so that the acks behind it must not count, whatever its client is told.
	UndoesAcks bool
}

// Fate is what became of a message.
type Fate uint8

// The fates.
const (
	Saved      Fate = iota // by every queue that it was routed to
	Unroutable             // by current metadata
	Unsaved                // or not known to be saved
	GivenUp                // unsaved, since a queue or the metadata was unavailable
)

// Origin is the exchange and the routing key with which a message was first published, and is as in amqp.Moved.
type Origin struct{ Exchange, Key, DiedIn string }

// Stored returns the message as its queues keep it.
func (msg *Message) Stored() amqp.Message {
	if msg.Origin == nil && !msg.Packs {
		return msg.Payload
	}
	if msg.asStored != nil {
		return msg.asStored
	}
	m := msg.Payload
	if msg.Origin != nil {
		m = amqp.NewMessage(msg.Origin.Exchange, msg.Origin.Key, m.Header(), m.Body())
	}
	if msg.Packs {
		m = m.Packed()
	}
	if msg.Origin != nil && msg.Origin.DiedIn != "" {
		m = m.Quarantined(msg.Origin.DiedIn)
	}
	msg.asStored = m
	return m
}

// MoreKeys decodes the routing keys in CC and BCC.
func (msg *Message) MoreKeys() []string {
	if msg.KeysIn == nil {
		return nil
	}
	cc, _, _ := routing.Copies(msg.KeysIn, routing.CC)
	bcc, _, _ := routing.Copies(msg.KeysIn, routing.BCC)
	return append(cc, bcc...)
}

// isOnlyReply reports whether a message goes to reply addresses alone, and so is not stored.
func (msg *Message) isOnlyReply() bool {
	exchange, key, _, _ := msg.Payload.Parts()
	if len(exchange) > 0 || !IsReplyAddress(form.View(key)) {
		return false
	}
	moreKeys := msg.MoreKeys()
	return CountReplyAddresses(moreKeys) == len(moreKeys)
}

// markBroadcast gives queue.IsBroadcast to a message that an exchange has routed to several queues, or that was published to a fanout.
// A message can be routed more than once, and the last time counts.
func (msg *Message) markBroadcast(entrance *feed.Route, queues int) {
	msg.Terms.Options &^= queue.IsBroadcast
	if queues > 1 || entrance != nil && entrance.Exchange.Type == "fanout" {
		msg.Terms.Options |= queue.IsBroadcast
	}
}

// markAddressed follows the routing of a possible result. Its entrance is nil for the default exchange.
func (msg *Message) markAddressed(entrance *feed.Route) {
	if entrance == nil {
		msg.IsAddressed = !strings.HasPrefix(form.View(msg.Payload.RoutingKey()), "amq.")
	} else {
		msg.IsAddressed = !routing.Broadcasts(router.TableOf(entrance).Table)
	}
}

// noteQueues follows the routing of a possible result. A queue takes queue.InExchange to mean that it has had the first try, so another route ends that.
func (msg *Message) noteQueues(queues []routing.Target) {
	const prime = 1099511628211
	var sum uint64
	for _, t := range queues {
		sum = sum*prime + uint64(t.Group)
	}
	if sum != msg.routeSum {
		msg.Terms.Options &^= queue.InExchange
	}
	msg.routeSum = sum
}

// A Round is some messages of a serial session, and the settlements that follow them until its next message.
type Round struct {
	IsSettling bool
	// LostThrough is the last delivery whose result may have been refused unseen, or zero.
	LostThrough uint64
}

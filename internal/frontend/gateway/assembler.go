package gateway

import (
	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/health"
	"github.com/drover-mq/drover/internal/frontend/broker"
)

// unfinishedMessagesMax bounds, in messages of the largest size, what a
// connection may have begun to send on all its channels together.
const unfinishedMessagesMax = 4

var errTooManyUnfinished = amqp.Errorf(amqp.ResourceError, "too many unfinished messages (%w)", health.IncomingMemory)

// assembler joins a basic.publish, its header frame and its body frames into a
// message. Frames of different channels may come mixed.
//
// It pays for a whole message when the header gives its size. To pay as the body arrives
// would let many connections each hold half a message, and none be able to finish.
type assembler struct {
	bodyBytesMax int
	pay          func(n int64) bool
	unfinished   map[uint16]*content
	spare        *content // nearly always the only one that is needed

	// heldBytes has been paid for the unfinished. freedBytes was paid for those that were
	// abandoned, and is for the caller to refund.
	heldBytes, freedBytes int64
}

type content struct {
	names                []byte // the exchange, then the routing key
	exchangeBytes        int
	mandatory, immediate bool

	hasHeader    bool
	missingBytes uint64
	message      amqp.Message // nil if it was refused, and is only being skipped
	paidBytes    int64
}

func (a *assembler) begin(channel uint16, p amqp.Publish) *amqp.Error {
	if !a.pay(itemBytes) {
		return errEnded
	}
	c := a.spare
	a.spare = nil
	if c == nil {
		c = new(content)
	}
	c.paidBytes = itemBytes
	a.heldBytes += itemBytes
	c.names = append(append(c.names, p.Exchange...), p.RoutingKey...)
	c.exchangeBytes, c.mandatory, c.immediate = len(p.Exchange), p.Mandatory, p.Immediate
	a.unfinished[channel] = c
	return nil
}

// abandon forgets a channel's unfinished message, and reports whether it had one.
func (a *assembler) abandon(channel uint16) bool {
	c := a.unfinished[channel]
	if c != nil {
		a.freedBytes += c.paidBytes
		a.remove(channel, c)
	}
	return c != nil
}

func (a *assembler) abandonAll() {
	for channel := range a.unfinished {
		a.abandon(channel)
	}
}

func (a *assembler) remove(channel uint16, c *content) {
	delete(a.unfinished, channel)
	a.heldBytes -= c.paidBytes
	*c = content{names: c.names[:0]}
	a.spare = c
}

// add takes a header or body frame, and returns the message if that completes it.
// Its length and itemBytes have then been paid.
func (a *assembler) add(f amqp.Frame) (m amqp.Message, mandatory bool, err *amqp.Error) {
	c := a.unfinished[f.Channel]
	switch {
	case c == nil:
		return nil, false, amqp.Errorf(amqp.UnexpectedFrame, "expected a method on channel %d, got content", f.Channel)
	case c.hasHeader != (f.Type == amqp.FrameBody):
		return nil, false, amqp.Errorf(amqp.UnexpectedFrame, "content on channel %d must be one header, then its body", f.Channel)
	case c.hasHeader:
		err = c.addBody(f.Payload)
	default:
		err = a.addHeader(c, f.Payload)
	}
	if c.missingBytes == 0 && c.message != nil && err == nil {
		m, mandatory = c.message, c.mandatory
		a.remove(f.Channel, c)
	} else if c.missingBytes == 0 {
		a.abandon(f.Channel)
	}
	return m, mandatory, err
}

func (a *assembler) addHeader(c *content, payload []byte) *amqp.Error {
	bodyBytes, header, err := amqp.ParseContentHeader(payload)
	if err != nil {
		return err
	}
	c.hasHeader, c.missingBytes = true, bodyBytes
	if c.immediate {
		return amqp.Errorf(amqp.NotImplemented, "immediate=true")
	}
	ownBytes := bodyBytes
	if bodyBytes > uint64(a.bodyBytesMax) {
		ownBytes -= min(uint64(header.EnvelopeBytes()), bodyBytes)
	}
	if err := broker.CheckBodySize(ownBytes, a.bodyBytesMax); err != nil {
		return err
	}
	size := int64(amqp.MessageBytes(len(c.names), header, int(bodyBytes)))
	if a.heldBytes+size > unfinishedMessagesMax*int64(a.bodyBytesMax+frameBytesMax) {
		return errTooManyUnfinished
	}
	if !a.pay(size) {
		return errEnded
	}
	c.paidBytes += size
	a.heldBytes += size
	c.message = amqp.StartMessage(c.names[:c.exchangeBytes], c.names[c.exchangeBytes:], header, int(bodyBytes))
	return nil
}

func (c *content) addBody(payload []byte) *amqp.Error {
	if uint64(len(payload)) > c.missingBytes {
		return amqp.Errorf(amqp.FrameError, "the body is longer than its header said")
	}
	if c.message != nil {
		c.message = append(c.message, payload...)
	}
	c.missingBytes -= uint64(len(payload))
	return nil
}

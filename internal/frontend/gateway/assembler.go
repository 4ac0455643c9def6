package gateway

import "github.com/drover-mq/drover/internal/amqp"

const (
	// trustedBodyBytes is the most that is allocated on a header's word alone.
	trustedBodyBytes = 256 << 10
	// unfinishedMessagesMax bounds, in messages of the largest size, what a
	// connection may have begun to send on all its channels together.
	unfinishedMessagesMax = 4
)

// assembler joins a basic.publish, its header frame and its body frames into a
// message. Frames of different channels may come mixed.
type assembler struct {
	bodyBytesMax int
	unfinished   map[uint16]*content
	claimedBytes int      // by the unfinished
	spare        *content // nearly always the only one that is needed
}

type content struct {
	names                []byte // the exchange, then the routing key
	exchangeBytes        int
	mandatory, immediate bool

	hasHeader    bool
	missingBytes uint64
	message      amqp.Message // nil if it was refused, and is only being skipped
	claimedBytes int
}

func (a *assembler) begin(channel uint16, p amqp.Publish) {
	c := a.spare
	if a.spare = nil; c == nil {
		c = new(content)
	}
	c.names = append(append(c.names, p.Exchange...), p.RoutingKey...)
	c.exchangeBytes, c.mandatory, c.immediate = len(p.Exchange), p.Mandatory, p.Immediate
	a.unfinished[channel] = c
}

// abandon forgets a channel's unfinished message, and reports whether it had one.
func (a *assembler) abandon(channel uint16) bool {
	c := a.unfinished[channel]
	if c == nil {
		return false
	}
	delete(a.unfinished, channel)
	a.claimedBytes -= c.claimedBytes
	*c = content{names: c.names[:0]}
	a.spare = c
	return true
}

// add takes a header or body frame, and returns the message if that completes it.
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
	if c.missingBytes == 0 {
		m, mandatory = c.message, c.mandatory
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
	if bodyBytes > uint64(a.bodyBytesMax) {
		return amqp.Errorf(amqp.PreconditionFailed, "message size %d is larger than configured max size %d", bodyBytes, a.bodyBytesMax)
	}
	c.claimedBytes = len(header) + int(bodyBytes)
	if a.claimedBytes += c.claimedBytes; a.claimedBytes > unfinishedMessagesMax*(a.bodyBytesMax+frameBytesMax) {
		return amqp.Errorf(amqp.ResourceError, "too many unfinished messages")
	}
	c.message = amqp.StartMessage(c.names[:c.exchangeBytes], c.names[c.exchangeBytes:], header, min(int(bodyBytes), trustedBodyBytes))
	return nil
}

func (c *content) addBody(payload []byte) *amqp.Error {
	if uint64(len(payload)) > c.missingBytes {
		return amqp.Errorf(amqp.FrameError, "the body is longer than its header said")
	}
	if m := c.message; m != nil {
		if len(m)+len(payload) > cap(m) {
			m = append(make(amqp.Message, 0, min(8*cap(m), len(m)+int(c.missingBytes))), m...)
		}
		c.message = append(m, payload...)
	}
	c.missingBytes -= uint64(len(payload))
	return nil
}

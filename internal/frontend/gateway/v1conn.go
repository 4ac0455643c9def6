package gateway

import (
	"cmp"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/amqp1"
)

// Connections and sessions of AMQP 1.0 open, fail and close as connections and channels of AMQP 0-9-1 do.
// So the reader turns a client's close and end into the methods that mean the same, and conn and channel
// serve both protocols. They speak through the functions in this file.

// ProtocolV1 is the Protocol of a Connection that speaks AMQP 1.0, in RabbitMQ's spelling.
const ProtocolV1 = "AMQP 1-0"

// said is how far one of AMQP 1.0's connections or sessions has spoken. Its first and its last frame
// are each sent once, also when it is refused.
type said uint8

const (
	saidNothing said = iota
	saidFirst
	saidLast
)

// advance reports whether it is news that so much has been said.
func (s *said) advance(to said) bool {
	isNews := *s < to
	*s = max(*s, to)
	return isNews
}

func (c *conn) sayOpen() {
	if c.device != nil {
		c.device.start()
	} else if !c.terms.isV1 {
		c.send(0, &amqp.ConnectionOpenOk{})
	} else if c.said.advance(saidFirst) {
		c.sendFrame(0, c.server.openFrame())
	}
}

// sayClose closes the connection with an error or, given nil, answers the client's close.
func (c *conn) sayClose(err *amqp.Error, cause amqp.MethodID) {
	switch {
	case c.device != nil:
		c.device.sayClose(err)
	case c.terms.isV1:
		if c.sayOpen(); c.said.advance(saidLast) {
			c.sendFrame(0, &amqp1.Close{Error: conditionOf(err)})
		}
	case err == nil:
		c.send(0, &amqp.ConnectionCloseOk{})
	default:
		c.send(0, &amqp.ConnectionClose{Code: err.Code, Text: err.Text, Cause: cause})
	}
}

// sayClose closes the channel with an error or, given nil, answers the client's close.
func (ch *channel) sayClose(err *amqp.Error, cause amqp.MethodID) {
	switch {
	case ch.conn.state == connLeaving || ch.isShed:
	case ch.session != nil:
		ch.session.sayEnd(err)
	case err == nil:
		ch.send(&amqp.ChannelCloseOk{})
	default:
		ch.send(&amqp.ChannelClose{Code: err.Code, Text: err.Text, Cause: cause})
	}
}

func (c *conn) sendFrame(channel uint16, p amqp1.Performative) {
	c.push(output{kind: outFrames, message: p.Append(nil, channel)})
}

// conditionOf words a refusal for AMQP 1.0. It turns nil into nil.
func conditionOf(refusal *amqp.Error) *amqp1.Error {
	err := amqp1.ErrorOf(refusal)
	if err != nil {
		err.Condition = cmp.Or(amqp1.Symbol(refusal.Condition), err.Condition)
	}
	return err
}

// refusalOf undoes conditionOf. The code says only whether the refusal ends the connection.
func refusalOf(err *amqp1.Error, code uint16) *amqp.Error {
	if err == nil {
		return nil
	}
	refusal := amqp.Errorf(code, "%s", err.Description)
	refusal.Condition, refusal.Limit = string(err.Condition), err.Limit
	return refusal
}

// violation is a client's breach of AMQP 1.0, which ends its connection.
func violation(condition amqp1.Symbol, format string, args ...any) *amqp.Error {
	return refusalOf(amqp1.Errorf(condition, format, args...), amqp.CommandInvalid)
}

// unsupported refuses a feature of AMQP 1.0, and leaves the connection open.
func unsupported(features string) *amqp.Error {
	return refusalOf(amqp1.Errorf(amqp1.NotImplemented, "Drover does not support %s over AMQP 1.0", features), amqp.PreconditionFailed)
}

// handleV1 takes an event that no session takes.
func (c *conn) handleV1(e *event) {
	begin, begins := e.performative.(*amqp1.Begin)
	switch {
	case begins:
		c.beginSession(e.channel, begin)
	case !e.id.OnConnection():
		c.fail(errNoSession(e.channel), 0)
	case e.err != nil:
		c.fail(e.err, 0)
	default:
		c.leave()
	}
}

func errNoSession(channel uint16) *amqp.Error {
	return violation(amqp1.IllegalState, "no session has begun on channel %d", channel)
}

func errUnattached(handle uint32) *amqp.Error {
	return violation(amqp1.UnattachedHandle, "no link is attached with handle %d", handle)
}

package gateway

import (
	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/amqp1"
	"github.com/drover-mq/drover/internal/base/health"
	"github.com/drover-mq/drover/internal/frontend/broker"
)

// handleMax is the greatest handle of a link. A session has at most one link more than that.
const handleMax = 1<<14 - 1

// These stand in an event's id for what AMQP 0-9-1 has no method for.
const (
	idTransfer amqp.MethodID = 1 + iota
	idDisposition
	idTransferStart
)

// v1Parser turns the frames of AMQP 1.0 into events. It follows the client's sessions and links, because
// a message is stored with its link's target. The loop charges the connection for each of those.
type v1Parser struct {
	*reader
	sessions map[uint16]*inbound
	// unfinishedBytes is the room that the links have allocated for unfinished messages.
	unfinishedBytes int64
}

// inbound is the reader's side of a session.
type inbound struct {
	transfers uint32            // counts frames
	links     map[uint32]*inlet // those on which the client sends
}

func (p *v1Parser) parse() (needBytes int, _ *amqp.Error) {
	p.cause = idConnectionClose // Channel 0 may be a session's.
	for {
		f, size, malformed := amqp1.CutFrame(p.in.unread, frameBytesMax)
		if malformed != nil || size > len(p.in.unread) {
			return size, refusalOf(malformed, amqp.FrameError)
		}
		if p.in.unread = p.in.unread[size:]; len(f.Body) == 0 {
			continue
		}
		if err := p.frame(f); err != nil {
			return 0, err
		}
	}
}

func (p *v1Parser) frame(f amqp1.Frame) *amqp.Error {
	code, session := f.Code(), p.sessions[f.Channel]
	switch {
	case f.Type != amqp1.FrameAMQP:
		return violation(amqp1.FramingError, "a frame of type %d came after the login", f.Type)
	case code == amqp1.CodeClose:
	case p.conn.isReleased.Load(): // Nobody would be charged for more links.
		return nil
	case f.Channel > p.conn.terms.channelsMax:
		return violation(amqp1.FramingError, "channel %d is higher than channel-max (%d) (%w)", f.Channel, p.conn.terms.channelsMax, health.ConnectionChannels)
	case session == nil && code >= amqp1.CodeAttach && code <= amqp1.CodeEnd:
		return errNoSession(f.Channel)
	case code == amqp1.CodeTransfer:
		return p.transfer(f, session)
	case code == amqp1.CodeDisposition:
		return p.disposition(f)
	}
	e := event{channel: f.Channel, costBytes: itemBytes + decodedBytesPerByte*int64(len(f.Body))}
	if !p.pay(e.costBytes) {
		return errEnded
	}
	performative, _, malformed := amqp1.Decode(f.Body)
	err := refusalOf(malformed, amqp.SyntaxError)
	if err == nil {
		err = p.follow(&e, performative, session)
	}
	if err != nil {
		p.creditBytes += e.costBytes
		return err
	}
	p.emit(e)
	return nil
}

// follow fills in the event for a performative, and keeps track of the sessions and links.
func (p *v1Parser) follow(e *event, performative amqp1.Performative, session *inbound) *amqp.Error {
	switch e.performative = performative; f := performative.(type) {
	case *amqp1.Begin:
		if session != nil || f.RemoteChannel.Set {
			return violation(amqp1.IllegalState, "channel %d has a session already, or its begin answers none", e.channel)
		}
		p.sessions[e.channel] = &inbound{links: map[uint32]*inlet{}}
	case *amqp1.Attach:
		if f.Handle > handleMax {
			return violation(amqp1.FramingError, "handle %d is higher than handle-max (%d) (%w)", f.Handle, handleMax, health.ConnectionChannels)
		} else if session.links[f.Handle] != nil {
			return errHandleInUse(f.Handle)
		} else if f.Role == amqp1.Sender {
			session.links[f.Handle] = newInlet(f.Target)
			e.performative = &senderAttach{f, session.links[f.Handle].destination}
		}
	case *amqp1.Flow:
		if f.LinkCredit.Value > 0 {
			e.id = idBasicConsume // It takes messages: see isStale.
		}
	case *amqp1.Detach:
		p.cutOff(e.channel, session.links[f.Handle])
		delete(session.links, f.Handle)
	case *amqp1.End:
		p.cutOffSession(e.channel)
		p.forget(e.channel)
		e.method, e.id = &amqp.ChannelClose{Code: codeOf(f.Error)}, idChannelClose
	case *amqp1.Close:
		for channel := range p.sessions {
			p.cutOffSession(channel)
		}
		e.method, e.id = &amqp.ConnectionClose{Code: codeOf(f.Error)}, idConnectionClose
	default:
		return violation(amqp1.IllegalState, "unexpected %T on an open connection", f)
	}
	return nil
}

func errHandleInUse(handle uint32) *amqp.Error {
	return violation(amqp1.HandleInUse, "a link is attached with handle %d already", handle)
}

func (p *v1Parser) forget(channel uint16) {
	for _, link := range p.sessions[channel].links {
		p.abandon(link)
	}
	delete(p.sessions, channel)
}

func (p *v1Parser) abandonAll() {
	for channel := range p.sessions {
		p.forget(channel)
	}
}

func (p *v1Parser) disposition(f amqp1.Frame) *amqp.Error {
	var d amqp1.Disposition
	if malformed := d.Decode(f.Body); malformed != nil {
		return refusalOf(malformed, amqp.SyntaxError)
	}
	e := event{channel: f.Channel, id: idDisposition, costBytes: itemBytes}
	e.delivery = deliveryEvent{id: d.First, lastID: d.Last, isSettled: d.Settled, state: d.State.Code}
	switch state := &d.State; {
	case d.Role == amqp1.Sender: // We have settled the client's messages already, or will.
		return nil
	case state.Code == amqp1.Accepted:
		e.outcome = broker.Ack
	case state.Code == amqp1.Rejected, state.UndeliverableHere:
		e.outcome = broker.Reject
	case state.DeliveryFailed:
		e.outcome = broker.Fail
	case state.Code == amqp1.Transactional:
		e.err = errTransactions
	case state.Code == amqp1.Released, state.Code == amqp1.Modified, d.Settled:
		e.outcome = broker.Requeue
	default:
		return nil
	}
	if !p.pay(itemBytes) {
		return errEnded
	}
	p.emit(e)
	return nil
}

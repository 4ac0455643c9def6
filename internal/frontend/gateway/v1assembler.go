package gateway

import (
	"cmp"
	"crypto/rand"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/amqp1"
	"github.com/drover-mq/drover/internal/base/health"
	"github.com/drover-mq/drover/internal/frontend/manage"
)

// firstReserveBytes is what a connection pays when it begins a message of several frames.
const firstReserveBytes = 512 << 10

var errTransactions = unsupported("transactions")

// destination is where the messages of a link go.
type destination struct {
	address      *amqp1.Address // nil if each message names its own
	isManagement bool
	refusal      *amqp.Error
}

// senderAttach is the attach of a link on which the client sends.
type senderAttach struct {
	*amqp1.Attach
	destination
}

// inlet is the reader's side of such a link. It joins the frames of a message.
type inlet struct {
	destination
	// These describe the message that has begun, if any.
	hasBegun bool
	delivery deliveryEvent
	payload  []byte
	err      *amqp.Error // why the rest of it is only skipped
}

func newInlet(target *amqp1.Target) *inlet {
	var in inlet
	switch {
	case target == nil:
		in.refusal = refusalOf(amqp1.Errorf(amqp1.InvalidField, "a sending link needs a target"), amqp.PreconditionFailed)
	case target.Coordinator:
		in.refusal = errTransactions
	case target.Dynamic:
		in.address = &amqp1.Address{Key: dynamicQueueName(), IsQueue: true}
	case target.Address == amqp1.ManagementAddress:
		in.isManagement = true
	case target.Address != "":
		address, invalid := amqp1.ParseAddress(target.Address)
		in.address, in.refusal = &address, refusalOf(invalid, amqp.PreconditionFailed)
	}
	if in.refusal != nil {
		in.address = nil // It may pin a long text.
	}
	return &in
}

func dynamicQueueName() string { return "dynamic-" + rand.Text() }

func (p *v1Parser) transfer(f amqp1.Frame, session *inbound) *amqp.Error {
	var t amqp1.Transfer
	payload, malformed := t.Decode(f.Body)
	if malformed != nil {
		return refusalOf(malformed, amqp.SyntaxError)
	}
	link := session.links[t.Handle]
	switch session.transfers++; {
	case link == nil:
		return errUnattached(t.Handle)
	case !link.hasBegun && !t.DeliveryID.Set, link.hasBegun && t.DeliveryID.Or(link.delivery.id) != link.delivery.id:
		return violation(amqp1.InvalidField, "a message's first transfer must have a delivery-id, and its others the same or none")
	case !link.hasBegun:
		link.hasBegun, link.delivery, link.err = true, deliveryEvent{id: t.DeliveryID.Value, handle: t.Handle}, link.refusal
		link.delivery.hidesOutcome = p.conn.terms.isQpidJMS && !amqp1.IsDurable(payload)
	}
	link.delivery.isSettled = link.delivery.isSettled || t.Settled
	link.delivery.transfers = session.transfers
	if link.err = cmp.Or(link.err, p.checkTransfer(&t, len(link.payload)+len(payload))); link.err != nil {
		p.dropPayload(link)
	} else if !t.Aborted && (t.More || link.payload != nil) {
		if err := p.keep(link, payload); err != nil {
			return err
		}
		payload = link.payload
	}
	if t.More && !t.Aborted {
		if !link.delivery.wasAnnounced && !link.isManagement {
			p.emit(event{channel: f.Channel, id: idTransferStart, delivery: link.delivery})
			link.delivery.wasAnnounced = true
		}
		return nil
	}
	defer p.abandon(link)
	return p.finish(event{channel: f.Channel, id: idTransfer, delivery: link.delivery}, link, payload, t.Aborted)
}

func (p *v1Parser) checkTransfer(t *amqp1.Transfer, messageBytes int) *amqp.Error {
	switch bytesMax := p.conn.server.opts.MessageBytesMax; {
	case t.State.Code == amqp1.Transactional:
		return errTransactions
	case t.Resume:
		return errResumption
	case t.MessageFormat.Value != 0:
		return unsupported("message formats other than 0")
	case messageBytes > bytesMax:
		return amqp.Errorf(amqp.ContentTooLarge, "the message is larger than configured max size %d (%w, set by --max-message-size)", bytesMax, health.MessageBytes)
	}
	return nil
}

// finish emits the event of a whole delivery. One that was aborted has neither a message nor an error.
func (p *v1Parser) finish(e event, link *inlet, payload []byte, isAborted bool) *amqp.Error {
	paidBytes := itemBytes + int64(len(payload))
	if link.isManagement {
		paidBytes = itemBytes + decodedBytesPerByte*min(int64(len(payload)), manage.RequestBytesMax)
	}
	if link.payload != nil {
		p.creditBytes -= paidBytes // It must not wait for memory while it keeps others from having any.
	} else if !p.pay(paidBytes) {
		return errEnded
	}
	switch e.costBytes = paidBytes; {
	case isAborted:
	case link.err != nil:
		e.err = link.err
	case link.isManagement:
		e.performative, e.err = parseManagement(payload)
	default:
		var invalid *amqp1.Error
		e.message, invalid = amqp1.ToStored(payload, link.address)
		e.err, e.costBytes = refusalOf(invalid, amqp.PreconditionFailed), itemBytes+int64(len(e.message))
		p.creditBytes -= e.costBytes - paidBytes
	}
	p.emit(e)
	return nil
}

// keep adds a frame's payload to an unfinished message.
func (p *v1Parser) keep(link *inlet, part []byte) *amqp.Error {
	if need, room := len(link.payload)+len(part), cap(link.payload); need > room {
		larger := min(max(need, 2*room), p.conn.server.opts.MessageBytesMax)
		if err := p.reserve(p.unfinishedBytes + int64(larger-room)); err != nil {
			return err
		}
		p.unfinishedBytes += int64(larger - room)
		link.payload = append(make([]byte, 0, larger), link.payload...)
	}
	link.payload = append(link.payload, part...)
	return nil
}

// reserve pays for the connection's unfinished messages. AMQP 1.0 does not say how large they will be. To pay as they
// arrive would let many connections each hold half a message, and none be able to finish. So it pays a little at first,
// and then for a message of the largest size at a time.
func (p *v1Parser) reserve(needBytes int64) *amqp.Error {
	held, largest := &p.contents.heldBytes, int64(p.conn.server.opts.MessageBytesMax)
	if needBytes <= *held {
		return nil
	}
	if needBytes > unfinishedMessagesMax*largest {
		return errTooManyUnfinished
	}
	reserveBytes := (needBytes + largest - 1) / largest * largest
	if needBytes <= firstReserveBytes {
		reserveBytes = min(reserveBytes, firstReserveBytes)
	}
	if !p.pay(reserveBytes - *held) {
		return errEnded
	}
	*held = reserveBytes
	return nil
}

// abandon forgets the message that a link has begun. The link may be nil.
func (p *v1Parser) abandon(link *inlet) {
	if link != nil {
		link.hasBegun, link.err = false, nil
		p.dropPayload(link)
	}
}

func (p *v1Parser) dropPayload(link *inlet) {
	p.unfinishedBytes -= int64(cap(link.payload))
	if link.payload = nil; p.unfinishedBytes == 0 {
		p.contents.freedBytes += p.contents.heldBytes
		p.contents.heldBytes = 0
	}
}

package gateway

import (
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/frontend/broker"
)

// event is something that a client sent: a publish (message is set), another
// method, something that must be refused (err is set), or else a settlement.
type event struct {
	channel   uint16
	id        amqp.MethodID
	costBytes int64

	message   amqp.Message
	mandatory bool
	readAt    time.Duration

	method amqp.Method
	err    *amqp.Error

	tag      uint64
	multiple bool
	outcome  broker.Outcome
}

func (e *event) isSettlement() bool { return e.message == nil && e.method == nil && e.err == nil }

// decodedBytesPerByte is about the most that a table grows by being decoded.
const decodedBytesPerByte = 16

// reader turns a connection's frames into events.
type reader struct {
	conn     *conn
	in       *input
	contents assembler
	batch    *batch[event]
	// cause is the method that the frame being read belongs to, or zero. A refusal names it.
	cause amqp.MethodID
}

// run reads until the socket fails or ends.
func (r *reader) run() error {
	c := r.conn
	for {
		needBytes, refusal := r.parse()
		if refusal != nil {
			r.emit(event{err: refusal, id: r.cause})
		}
		r.post()
		if refusal != nil {
			// We no longer know where frames begin, and so cannot see a close-ok.
			defer time.AfterFunc(refusalLinger, c.abort).Stop()
			r.in.discard()
			return nil
		}
		c.budget.await(c.ctx.Done())
		if err := r.in.fill(needBytes, 2*c.terms.heartbeat); err != nil {
			return err
		}
	}
}

// parse takes all whole frames, and returns how many bytes the next one needs.
func (r *reader) parse() (needBytes int, _ *amqp.Error) {
	for {
		r.cause = 0
		f, size, err := amqp.CutFrame(r.in.unread, r.conn.terms.frameBytesMax)
		if err != nil || size > len(r.in.unread) {
			return size, err
		}
		r.in.unread = r.in.unread[size:]
		if err := r.frame(f); err != nil {
			return 0, err
		}
	}
}

func (r *reader) frame(f amqp.Frame) *amqp.Error {
	switch {
	case f.Channel > r.conn.terms.channelsMax:
		return amqp.Errorf(amqp.NotAllowed, "channel %d is higher than the negotiated channel_max (%d)", f.Channel, r.conn.terms.channelsMax)
	case f.Type == amqp.FrameMethod:
		return r.method(f)
	case f.Type == amqp.FrameHeartbeat && f.Channel != 0:
		return amqp.Errorf(amqp.UnexpectedFrame, "heartbeat on channel %d", f.Channel)
	case f.Type == amqp.FrameHeartbeat:
		return nil
	}
	if r.contents.unfinished[f.Channel] != nil {
		r.cause = amqp.IDPublish
	}
	message, mandatory, err := r.contents.add(f)
	if err != nil && err.Hard() {
		return err
	}
	if message != nil || err != nil {
		r.emit(event{channel: f.Channel, id: amqp.IDPublish, costBytes: int64(len(message)), message: message, mandatory: mandatory, err: err})
	}
	return nil
}

func (r *reader) method(f amqp.Frame) (err *amqp.Error) {
	e := event{channel: f.Channel, id: amqp.PeekID(f.Payload)}
	r.cause = e.id
	// A client may drop a half-sent message in order to close its channel.
	if r.contents.abandon(f.Channel) && e.id != idChannelClose && e.id != idChannelCloseOk {
		return amqp.Errorf(amqp.UnexpectedFrame, "expected content on channel %d, got a method", f.Channel)
	}
	switch e.id {
	case amqp.IDPublish:
		publish, err := amqp.ParsePublish(f.Payload)
		if err != nil {
			return err
		}
		r.contents.begin(f.Channel, publish)
		return nil
	case amqp.IDAck, amqp.IDNack, amqp.IDReject:
		var s amqp.Settle
		s, err = amqp.ParseSettle(f.Payload)
		e.tag, e.multiple, e.outcome = s.DeliveryTag, s.Multiple, outcomeOf(e.id, s.Requeue)
	default:
		e.method, err = amqp.ParseMethod(f.Payload)
		e.costBytes = decodedBytesPerByte * int64(len(f.Payload))
	}
	if err == nil {
		r.emit(e)
	}
	return err
}

var (
	idChannelClose   = amqp.IDOf(&amqp.ChannelClose{})
	idChannelCloseOk = amqp.IDOf(&amqp.ChannelCloseOk{})
)

func outcomeOf(id amqp.MethodID, requeue bool) broker.Outcome {
	switch {
	case id == amqp.IDAck:
		return broker.Ack
	case requeue:
		return broker.Requeue
	}
	return broker.Reject
}

func (r *reader) emit(e event) {
	if r.batch == nil {
		r.batch = eventBatches.get()
	}
	e.costBytes += itemBytes
	r.batch.items = append(r.batch.items, e)
}

// post charges for the events so far, and hands them to the loop.
func (r *reader) post() {
	c, b := r.conn, r.batch
	if b == nil {
		return
	}
	r.batch = nil
	var costBytes int64
	var published uint64
	now := c.loop.Now()
	for i := range b.items {
		b.items[i].readAt = now
		costBytes += b.items[i].costBytes
		if b.items[i].message != nil {
			published++
		}
	}
	c.budget.add(costBytes)
	c.server.published.Add(published)
	c.loop.Do(func() {
		for i := range b.items {
			c.receive(&b.items[i])
		}
		eventBatches.put(b)
	})
}

package ask

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/broker"
	"github.com/drover-mq/drover/internal/server/admin/web"
)

// Broker does for HTTP handlers what an AMQP client would.
type Broker struct {
	Loop   loop.Loop
	Broker *broker.Broker
	// Intake is needed only to publish.
	Intake *broker.Intake
	// CutOff, unless it is nil, reports whether the node has let its AMQP clients go, and so may not know of a revocation.
	CutOff func() bool
}

var errCutOff = meta.Errorf(meta.Unavailable, "this node is cut off from its cluster; ask another")

// errQueueSilent is not errSilent, which the command line takes for a sign that the metadata may be lost.
var errQueueSilent = &web.Error{Status: http.StatusServiceUnavailable, Code: web.CodeTryAgain,
	Reason: "no answer came in time, so this may or may not have been done. The queue may have no majority: see `drover status`"}

// Channel is a channel on a connection of its own, for one goroutine. Its errors
// are *amqp.Error if the broker refused, and the first ends it.
//
// The broker takes an open channel for a client that still waits. So once the request's client has hung up, no
// operation begins, and the channel closes under the one that is waiting, unless that was given to Finish.
type Channel struct {
	ctx    context.Context
	loop   loop.Loop
	cutOff func() bool
	intake *broker.Intake
	// hasLostLease says that a renewal has failed, which can take a second.
	hasLostLease bool

	// These belong to the loop.
	conn    *broker.Conn
	channel *broker.Channel
	sink    sink
}

// Open connects as a user or, if that has no name, with no permission to limit it.
func (b Broker) Open(ctx context.Context, user web.Caller, vhost string) (*Channel, error) {
	if b.Broker == nil {
		return nil, meta.Errorf(meta.Refused, "this node cannot do that over HTTP: use an AMQP client")
	}
	c := &Channel{ctx: ctx, loop: b.Loop, cutOff: b.CutOff, intake: b.Intake}
	c.sink.closeChannel = c.Close
	err := c.Do(func(_ *broker.Channel, done func(*amqp.Error)) {
		var refusal *amqp.Error
		switch {
		case user.Token != nil:
			c.conn, refusal = b.Broker.ConnectWithToken(user.Token, vhost, nil)
		case user.Name == "":
			c.conn = b.Broker.ConnectTrusted(vhost)
		default:
			c.conn, refusal = b.Broker.Connect(user.Name, vhost, nil)
		}
		if refusal == nil {
			c.channel = c.conn.OpenChannel(&c.sink)
		}
		done(refusal)
	})
	if err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

// Close gives back what was not settled, which counts as no attempt.
func (c *Channel) Close() {
	c.loop.Post(func() {
		if c.conn != nil {
			c.conn.Evict(nil)
		}
	})
}

// Do runs an operation on the loop, and waits for its answer.
func (c *Channel) Do(operation func(*broker.Channel, func(*amqp.Error))) error {
	_, err := Call(c, func(ch *broker.Channel, done func(struct{}, *amqp.Error)) {
		operation(ch, func(refusal *amqp.Error) { done(struct{}{}, refusal) })
	})
	return err
}

// Call is Do for an operation that has a result.
func Call[T any](c *Channel, operation func(*broker.Channel, func(T, *amqp.Error))) (T, error) {
	defer web.OnHangUp(c.ctx, c.Close)()
	return Finish(c, operation)
}

// Finish is Call for an operation that adds a message to a queue. It goes on if the client hangs up, since a close could drop it.
func Finish[T any](c *Channel, operation func(*broker.Channel, func(T, *amqp.Error))) (T, error) {
	request := c.ctx
	answer, err := await(request, c.loop, func(done func(T, error)) {
		c.sink.request = request
		if c.cutOff != nil && c.cutOff() {
			done(*new(T), errCutOff)
			return
		}
		operation(c.channel, func(result T, refusal *amqp.Error) {
			if refusal != nil {
				done(result, refusal)
				return
			}
			done(result, nil)
		})
	})
	if errors.Is(err, errSilent) {
		return answer, errQueueSilent
	}
	return answer, err
}

// Publish waits until a client's message is saved, and reports whether it had a route.
func (c *Channel) Publish(m amqp.Message) (routed bool, _ error) {
	return c.publish(m, func() *amqp.Error { return c.intake.Admit(c.conn, m) })
}

// Probe is Publish for the node's own test message. The memory alarm does not stop it, or a probe would take the node for dead.
func (c *Channel) Probe(m amqp.Message) (routed bool, _ error) {
	return c.publish(m, func() *amqp.Error { return nil })
}

func (c *Channel) publish(m amqp.Message, admit func() *amqp.Error) (routed bool, _ error) {
	routed, err := Finish(c, func(ch *broker.Channel, done func(bool, *amqp.Error)) {
		if refusal := admit(); refusal != nil {
			done(false, refusal)
			return
		}
		c.sink.published, c.sink.returned, c.sink.refusal = done, false, nil
		ch.Publish(m, true, 0)
	})
	if reason, _ := c.sink.heldFor.Load().(string); err == errQueueSilent && reason != "" {
		err = &web.Error{Status: http.StatusServiceUnavailable, Code: web.CodeTryAgain, Reason: "the message is not known to be saved, because a queue has no room for it: " + reason}
	}
	return routed, err
}

// Get takes a message, which stays unsettled, or returns nil. Call ReviewFlag just before it is shown.
func (c *Channel) Get(queue string) (*broker.Delivery, error) {
	d, err := Call(c, func(ch *broker.Channel, done func(*broker.Delivery, *amqp.Error)) { ch.Get(queue, false, done) })
	if err != nil {
		return nil, cmp.Or(web.Wanted(c.ctx), err) // That says why the channel was closed.
	}
	return d, nil
}

// OwesPing reports whether a Get has waited so long that its client may have gone unnoticed. Its messages must then not
// be taken for good until that client shows otherwise.
func (c *Channel) OwesPing() bool { return c.sink.owesPing.Load() }

// ReviewFlag flags a delivery that the queue may have given to somebody else by now, and reports whether it is flagged.
func (c *Channel) ReviewFlag(d *broker.Delivery) bool {
	hasEnded := func() bool { return d.Lease.End() <= c.loop.Now() }
	if !d.Redelivered && !c.hasLostLease && hasEnded() {
		_ = c.Do(func(_ *broker.Channel, done func(*amqp.Error)) { d.Lease.Renew(func() { done(nil) }) }) // The lease says whether it worked.
		c.hasLostLease = hasEnded()
	}
	d.Redelivered = d.Redelivered || hasEnded()
	return d.Redelivered
}

// SettleAll settles what Get has taken. It returns once the queue has applied that.
func (c *Channel) SettleAll(queue string, o broker.Outcome) error {
	_, err := Call(c, func(ch *broker.Channel, done func(broker.QueueInfo, *amqp.Error)) {
		ch.Settle(0, true, o)
		ch.DeclareQueue(broker.QueueDeclare{Name: queue, Passive: true}, done)
	})
	return err
}

// disposePatience is how long DisposeOfAll waits for the queue. The connection's next request waits meanwhile.
const disposePatience = time.Second

// DisposeOfAll is SettleAll for messages that the client has been given, so it goes on although that has hung up.
// If it fails they come again, flagged.
func (c *Channel) DisposeOfAll(queue string, o broker.Outcome) {
	ctx, cancel := context.WithTimeout(web.Regardless(c.ctx), disposePatience)
	defer cancel()
	c.ctx = ctx
	_ = c.SettleAll(queue, o)
}

// sink is the broker.Sink of a channel that publishes one message at a time, and does not consume.
type sink struct {
	broker.BaseSink
	request      context.Context // that of the last operation
	closeChannel func()

	published func(routed bool, refusal *amqp.Error)
	returned  bool
	refusal   *amqp.Error
	// heldFor is a string that says why the message waits for room. The request reads it, off the loop.
	heldFor  atomic.Value
	owesPing atomic.Bool
}

func (s *sink) Published(_ uint64, _ int, saved bool) {
	if !saved && s.refusal == nil {
		s.refusal = amqp.Errorf(amqp.PreconditionFailed, "the message was not confirmed. A queue on its route is probably at its limit of length or bytes, and any other may have taken it")
	}
	s.published(!s.returned, s.refusal)
}

// GaveUp implements broker.Sink.
func (s *sink) GaveUp() {
	s.refusal = cmp.Or(s.refusal, amqp.Errorf(amqp.InternalError, "the message is not known to be saved: a queue or the metadata did not answer, or had no room"))
}

func (s *sink) Returned(amqp.Message)  { s.returned = true }
func (s *sink) Failed(err *amqp.Error) { s.refusal = err }
func (s *sink) Blocked(reason string)  { s.heldFor.Store(reason) }

// MarkInput implements broker.Sink. It is the node that holds the messages, so no consumer timeout may count an attempt.
func (*sink) MarkInput() func() bool { return func() bool { return false } }

// HasGone implements broker.Sink. It asks the kernel, since the server sees a hang-up late after a pause, and never behind unread bytes.
func (s *sink) HasGone() bool { return web.Wanted(s.request) != nil }

// Ping cannot reach the client, which gets no byte before its answer. So it leaves the rest to whoever reads OwesPing.
func (s *sink) Ping(answered func()) {
	s.owesPing.Store(true)
	if s.HasGone() {
		s.closeChannel()
		return
	}
	answered()
}

// DeleteVHost is broker.Broker.DeleteVHost.
func (b Broker) DeleteVHost(ctx context.Context, cmd meta.DeleteVHost) (meta.Result, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	awaited := func() bool { return ctx.Err() == nil && web.Wanted(ctx) == nil }
	return await(ctx, b.Loop, func(done func(meta.Result, error)) { b.Broker.DeleteVHost(cmd, awaited, done) })
}

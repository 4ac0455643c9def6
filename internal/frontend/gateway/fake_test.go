package gateway

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/auth"
	"github.com/drover-mq/drover/internal/base/traffic"
	"github.com/drover-mq/drover/internal/frontend/broker"
)

// fakeBroker lives on the loop. It hands each message to the consumer of the queue
// that its routing key names, or keeps it for a get. Names choose other behaviour:
// "slow" is answered only by resume, "full" is nacked, "nowhere" has no route and
// "missing" is an error.
type fakeBroker struct {
	brokerConn // nil: the tests of AMQP 1.0 use a real broker

	calls     []string
	stalled   []func()
	consumers map[string]func(amqp.Message)
	ready     map[string][]amqp.Message
	sinks     []broker.Sink
	revoke    func(*amqp.Error)
	blocks    []func(reason string)
	slowClose bool
	conns     int
	waits     int
}

var errMissing = amqp.Errorf(amqp.NotFound, "no such thing")

func (b *fakeBroker) connect(_ login, vhost string, revoked func(*amqp.Error)) (brokerConn, *amqp.Error) {
	if vhost != "/" {
		return nil, amqp.Errorf(amqp.NotAllowed, "vhost not found")
	}
	b.revoke = revoked
	b.conns++
	return b, nil
}

func (b *fakeBroker) Admit(done doneFunc) { done(nil) }

func (*fakeBroker) NoteUnread(string, string, *amqp.Error)      {}
func (*fakeBroker) Introduce(string, string)                    {}
func (*fakeBroker) Traffic() (traffic.Figures, *traffic.Client) { return traffic.Figures{}, nil }
func (*fakeChannel) Traffic() traffic.Figures                   { return traffic.Figures{} }

func (b *fakeBroker) NotifyBlocked(f func(string)) { b.blocks = append(b.blocks, f) }

func (b *fakeBroker) KeepWaiting() func() {
	b.waits++
	return func() { b.waits-- }
}

func (b *fakeBroker) Renew(*auth.Token) *amqp.Error { return nil }

func (b *fakeBroker) OpenChannel(sink broker.Sink) brokerChannel {
	b.sinks = append(b.sinks, sink)
	return &fakeChannel{fakeBroker: b, sink: sink}
}

func (b *fakeBroker) Close(done func()) {
	b.conns--
	if done != nil {
		done()
	}
}

func (b *fakeBroker) Evict(done func()) {
	b.record("evict")
	b.Close(done)
}

func (b *fakeBroker) resume() {
	stalled := b.stalled
	b.stalled = nil
	for _, f := range stalled {
		f()
	}
}

func (b *fakeBroker) record(call string, args ...any) {
	b.calls = append(b.calls, strings.TrimSpace(call+" "+fmt.Sprintln(args...)))
}

func (b *fakeBroker) answer(name string, done func(*amqp.Error)) {
	switch name {
	case "slow":
		b.stalled = append(b.stalled, func() { done(nil) })
	case "missing":
		done(errMissing)
	default:
		done(nil)
	}
}

type fakeChannel struct {
	*fakeBroker
	sink broker.Sink
	tag  uint64
}

func (ch *fakeChannel) Publish(m amqp.Message, mandatory bool, tag uint64) {
	switch key := m.RoutingKey(); string(key) {
	case "slow":
		ch.answer("slow", func(*amqp.Error) { ch.sink.Published(tag, len(m), true) })
	case "full":
		ch.sink.Published(tag, len(m), false)
	case "missing":
		ch.sink.Published(tag, len(m), false)
		ch.sink.Failed(errMissing)
	case "nowhere":
		if mandatory {
			ch.sink.Returned(m)
		}
		ch.sink.Published(tag, len(m), true)
	default:
		if deliver := ch.consumers[string(key)]; deliver != nil {
			deliver(m)
		} else {
			ch.ready[string(key)] = append(ch.ready[string(key)], m)
		}
		ch.sink.Published(tag, len(m), true)
	}
}

func (ch *fakeChannel) PublishUnconfirmed(m amqp.Message, mandatory bool) {
	ch.Publish(m, mandatory, 0)
}

func (ch *fakeChannel) Settle(tag uint64, multiple bool, o broker.Outcome) {
	ch.record("settle", tag, multiple, o)
}

func (ch *fakeChannel) Rouse(queue string) { ch.record("rouse", queue) }

func (ch *fakeChannel) Passed(tag uint64) { ch.record("passed", tag) }

func (ch *fakeChannel) Consume(c broker.Consume, done func(string, *amqp.Error)) {
	ch.record("consume", c)
	tag := cmp.Or(c.Tag, "generated")
	if c.Queue == "slow" {
		ch.answer("slow", func(*amqp.Error) { done(tag, nil) })
		return
	}
	done(tag, nil)
	ch.consumers[c.Queue] = func(m amqp.Message) {
		ch.tag++
		ch.sink.Deliver(broker.Delivery{Tag: ch.tag, ConsumerTag: tag, Message: m})
	}
}

func (ch *fakeChannel) Get(queue string, noAck bool, done func(*broker.Delivery, *amqp.Error)) {
	ch.record("get", queue, noAck)
	ready := ch.ready[queue]
	if len(ready) == 0 {
		done(nil, nil)
		return
	}
	ch.ready[queue] = ready[1:]
	ch.tag++
	done(&broker.Delivery{Tag: ch.tag, Message: ready[0], Redelivered: true, Remaining: len(ready) - 1}, nil)
}

func (ch *fakeChannel) DeclareQueue(d broker.QueueDeclare, done func(broker.QueueInfo, *amqp.Error)) {
	ch.record("declare", d)
	ch.answer(d.Name, func(err *amqp.Error) { done(broker.QueueInfo{Name: d.Name, Messages: 3, Consumers: 2}, err) })
}

func (ch *fakeChannel) DeleteQueue(name string, ifUnused, ifEmpty bool, done func(int, *amqp.Error)) {
	ch.record("delete", name, ifUnused, ifEmpty)
	done(4, nil)
}

func (ch *fakeChannel) PurgeQueue(name string, done func(int, *amqp.Error)) {
	ch.record("purge", name)
	done(5, nil)
}

type doneFunc = func(*amqp.Error)

func (ch *fakeChannel) ok(done doneFunc, call string, args ...any) {
	ch.record(call, args...)
	done(nil)
}

func (ch *fakeChannel) Barrier(done doneFunc) { done(nil) }

func (ch *fakeChannel) Qos(n, size int, global bool, done doneFunc) {
	ch.ok(done, "qos", n, size, global)
}
func (ch *fakeChannel) Cancel(tag string, done doneFunc)       { ch.ok(done, "cancel", tag) }
func (ch *fakeChannel) Recover(requeue bool, done doneFunc)    { ch.ok(done, "recover", requeue) }
func (ch *fakeChannel) Bind(b broker.Binding, done doneFunc)   { ch.ok(done, "bind", b) }
func (ch *fakeChannel) Unbind(b broker.Binding, done doneFunc) { ch.ok(done, "unbind", b) }
func (ch *fakeChannel) TxSelect(done doneFunc)                 { ch.ok(done, "tx") }
func (ch *fakeChannel) TxCommit(done doneFunc)                 { ch.ok(done, "commit") }
func (ch *fakeChannel) TxRollback(done doneFunc)               { ch.ok(done, "rollback") }

func (ch *fakeChannel) DeclareExchange(d broker.ExchangeDeclare, done doneFunc) {
	ch.ok(done, "exchange", d)
}

func (ch *fakeChannel) DeleteExchange(name string, ifUnused bool, done doneFunc) {
	ch.ok(done, "delete-exchange", name, ifUnused)
}

func (ch *fakeChannel) Close(done func()) {
	ch.record("close")
	if ch.slowClose && done != nil {
		ch.stalled = append(ch.stalled, done)
	} else if done != nil {
		done()
	}
}

func (*fakeChannel) Describe() broker.ChannelState { return broker.ChannelState{} }

package gateway

import (
	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/frontend/broker"
)

// request is a method that the broker is working on. Its channel waits for it.
type request struct {
	channel *channel
	id      amqp.MethodID
	noWait  bool
}

func (ch *channel) begin(id amqp.MethodID, noWait bool) request {
	ch.busy, ch.busyWith, ch.isNoWait = true, id, noWait
	ch.conn.unanswered++
	return request{ch, id, noWait}
}

// finish lets the channel go on, and reports whether a reply is due.
func (r request) finish(err *amqp.Error) bool {
	ch := r.channel
	ch.busy = false
	ch.conn.unanswered--
	ch.endCall()
	if r.id == idTxCommit || r.id == idTxRollback || ch.state == channelEnded {
		ch.endTransaction()
	}
	if err != nil && ch.isWithdrawable && ch.HasGone() {
		err = errHungUp
	}
	if err != nil {
		ch.fail(err, r.id)
	}
	ch.resumeLater()
	return ch.state == channelOpen && !r.noWait
}

func (r request) reply(m amqp.Method, err *amqp.Error) {
	if r.finish(err) {
		r.channel.send(m)
	}
}

// replyWith is the callback for a method whose reply does not depend on the result.
func (r request) replyWith(m amqp.Method) func(*amqp.Error) {
	return func(err *amqp.Error) { r.reply(m, err) }
}

// call carries out any method but a publish or a settlement.
func (ch *channel) call(m amqp.Method, id amqp.MethodID) {
	if !ch.callBasic(m, id) && !ch.callQueue(m, id) && !ch.callExchange(m, id) && !ch.callMode(m, id) {
		ch.callChannel(m, id)
	}
}

func (ch *channel) callChannel(m amqp.Method, id amqp.MethodID) {
	switch m := m.(type) {
	case *amqp.ChannelClose:
		ch.leave()
	case *amqp.ChannelOpen:
		ch.fail(amqp.Errorf(amqp.ChannelError, "second 'channel.open' seen"), id)
	case *amqp.ChannelFlow:
		if m.Active {
			ch.broker.Barrier(ch.begin(id, false).replyWith(&amqp.ChannelFlowOk{Active: true}))
		} else {
			ch.fail(amqp.Errorf(amqp.NotImplemented, "active=false"), id)
		}
	case *amqp.AccessRequest: // a relic of AMQP 0-8 that some clients still send
		ch.broker.Barrier(ch.begin(id, false).replyWith(&amqp.AccessRequestOk{Ticket: 1}))
	case *amqp.ChannelCloseOk, *amqp.BasicCancelOk: // answers that we do not need
	default:
		ch.fail(amqp.Errorf(amqp.NotImplemented, "%T is not for a client to send", m), id)
	}
}

func (ch *channel) callBasic(m amqp.Method, id amqp.MethodID) (known bool) {
	switch m := m.(type) {
	case *amqp.BasicQos:
		global := m.Global || ch.conn.terms.channelQos
		ch.broker.Qos(int(m.PrefetchCount), int(m.PrefetchSize), global, ch.begin(id, false).replyWith(&amqp.BasicQosOk{}))
	case *amqp.BasicConsume:
		r := ch.begin(id, m.NoWait)
		c := broker.Consume{Queue: m.Queue, Tag: m.ConsumerTag, NoAck: m.NoAck, Exclusive: m.Exclusive, Args: m.Arguments}
		ch.broker.Consume(c, func(tag string, err *amqp.Error) { r.reply(&amqp.BasicConsumeOk{ConsumerTag: tag}, err) })
	case *amqp.BasicCancel:
		ch.broker.Cancel(m.ConsumerTag, ch.begin(id, m.NoWait).replyWith(&amqp.BasicCancelOk{ConsumerTag: m.ConsumerTag}))
	case *amqp.BasicGet:
		ch.broker.Get(m.Queue, m.NoAck, ch.begin(id, false).replyToGet)
	case *amqp.BasicRecover:
		ch.broker.Recover(m.Requeue, ch.begin(id, false).replyWith(&amqp.BasicRecoverOk{}))
	case *amqp.BasicRecoverAsync:
		ch.broker.Recover(m.Requeue, ch.begin(id, true).replyWith(nil))
	default:
		return false
	}
	return true
}

func (r request) replyToGet(d *broker.Delivery, err *amqp.Error) {
	if d == nil {
		r.reply(&amqp.BasicGetEmpty{}, err)
	} else if ch := r.channel; r.finish(err) && ch.fits(d) {
		ch.sentTag, ch.gotTag = d.Tag, d.Tag
		exchange, key, _, _ := d.Message.Parts()
		ok := &amqp.BasicGetOk{DeliveryTag: d.Tag, Redelivered: d.Redelivered, Exchange: string(exchange), RoutingKey: string(key), Messages: uint32(d.Remaining)}
		ch.conn.push(output{channel: ch.id, method: ok, message: d.Message, tag: d.Tag, redelivered: d.Redelivered, lease: d.Lease, passTo: ch})
	}
}

func (ch *channel) callQueue(m amqp.Method, id amqp.MethodID) (known bool) {
	switch m := m.(type) {
	case *amqp.QueueDeclare:
		r := ch.begin(id, m.NoWait)
		d := broker.QueueDeclare{Name: m.Queue, Passive: m.Passive, Durable: m.Durable, Exclusive: m.Exclusive, AutoDelete: m.AutoDelete, Args: m.Arguments, IgnoresCounts: m.NoWait}
		ch.broker.DeclareQueue(d, func(q broker.QueueInfo, err *amqp.Error) {
			r.reply(&amqp.QueueDeclareOk{Queue: q.Name, Messages: uint32(q.Messages), Consumers: uint32(q.Consumers)}, err)
		})
	case *amqp.QueueDelete:
		r := ch.begin(id, m.NoWait)
		ch.broker.DeleteQueue(m.Queue, m.IfUnused, m.IfEmpty, func(n int, err *amqp.Error) { r.reply(&amqp.QueueDeleteOk{Messages: uint32(n)}, err) })
	case *amqp.QueuePurge:
		r := ch.begin(id, m.NoWait)
		ch.broker.PurgeQueue(m.Queue, func(n int, err *amqp.Error) { r.reply(&amqp.QueuePurgeOk{Messages: uint32(n)}, err) })
	case *amqp.QueueBind:
		b := broker.Binding{Source: m.Exchange, Destination: m.Queue, Key: m.RoutingKey, Args: m.Arguments}
		ch.broker.Bind(b, ch.begin(id, m.NoWait).replyWith(&amqp.QueueBindOk{}))
	case *amqp.QueueUnbind:
		b := broker.Binding{Source: m.Exchange, Destination: m.Queue, Key: m.RoutingKey, Args: m.Arguments}
		ch.broker.Unbind(b, ch.begin(id, false).replyWith(&amqp.QueueUnbindOk{}))
	default:
		return false
	}
	return true
}

func (ch *channel) callExchange(m amqp.Method, id amqp.MethodID) (known bool) {
	switch m := m.(type) {
	case *amqp.ExchangeDeclare:
		d := broker.ExchangeDeclare{Name: m.Exchange, Type: m.Type, Passive: m.Passive, Durable: m.Durable, AutoDelete: m.AutoDelete, Internal: m.Internal, Args: m.Arguments}
		ch.broker.DeclareExchange(d, ch.begin(id, m.NoWait).replyWith(&amqp.ExchangeDeclareOk{}))
	case *amqp.ExchangeDelete:
		ch.broker.DeleteExchange(m.Exchange, m.IfUnused, ch.begin(id, m.NoWait).replyWith(&amqp.ExchangeDeleteOk{}))
	case *amqp.ExchangeBind:
		b := broker.Binding{Source: m.Source, Destination: m.Destination, ToExchange: true, Key: m.RoutingKey, Args: m.Arguments}
		ch.broker.Bind(b, ch.begin(id, m.NoWait).replyWith(&amqp.ExchangeBindOk{}))
	case *amqp.ExchangeUnbind:
		b := broker.Binding{Source: m.Source, Destination: m.Destination, ToExchange: true, Key: m.RoutingKey, Args: m.Arguments}
		ch.broker.Unbind(b, ch.begin(id, m.NoWait).replyWith(&amqp.ExchangeUnbindOk{}))
	default:
		return false
	}
	return true
}

// callMode handles confirms and transactions, of which a channel may use only one.
func (ch *channel) callMode(m amqp.Method, id amqp.MethodID) (known bool) {
	switch m := m.(type) {
	case *amqp.ConfirmSelect:
		if ch.txMode {
			ch.fail(amqp.Errorf(amqp.PreconditionFailed, "cannot switch from tx to confirm mode"), id)
		} else {
			ch.confirmMode = true
			ch.broker.Barrier(ch.begin(id, m.NoWait).replyWith(&amqp.ConfirmSelectOk{}))
		}
	case *amqp.TxSelect:
		if ch.confirmMode {
			ch.fail(amqp.Errorf(amqp.PreconditionFailed, "cannot switch from confirm to tx mode"), id)
		} else {
			ch.txMode = true
			ch.broker.TxSelect(ch.begin(id, false).replyWith(&amqp.TxSelectOk{}))
		}
	case *amqp.TxCommit:
		ch.broker.TxCommit(ch.begin(id, false).replyWith(&amqp.TxCommitOk{}))
	case *amqp.TxRollback:
		ch.broker.TxRollback(ch.begin(id, false).replyWith(&amqp.TxRollbackOk{}))
	default:
		return false
	}
	return true
}

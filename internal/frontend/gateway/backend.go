package gateway

import (
	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/auth"
	"github.com/drover-mq/drover/internal/base/traffic"
	"github.com/drover-mq/drover/internal/frontend/broker"
)

// The broker as interfaces, so that tests can put one in its place that stalls and
// fails on demand. Package broker documents the methods.
type (
	connectFunc func(who login, vhost string, revoked func(*amqp.Error)) (brokerConn, *amqp.Error)

	brokerConn interface {
		Admit(done func(*amqp.Error))
		Introduce(name, givenName string)
		Traffic() (traffic.Figures, *traffic.Client)
		NoteUnread(exchange, routingKey string, why *amqp.Error)
		NotifyBlocked(func(reason string))
		KeepWaiting() (done func())
		Renew(*auth.Token) *amqp.Error
		OpenChannel(broker.Sink) brokerChannel
		OpenSession(broker.Sink) *broker.Channel
		AdmitLink() *amqp.Error
		ReleaseLinks(count int)
		Linger()
		Close(done func())
		Evict(done func())
	}

	brokerChannel interface {
		Publish(m amqp.Message, mandatory bool, tag uint64)
		PublishUnconfirmed(m amqp.Message, mandatory bool)
		Settle(tag uint64, multiple bool, o broker.Outcome)
		Passed(tag uint64)
		Describe() broker.ChannelState
		Traffic() traffic.Figures

		Admit(done func(*amqp.Error))
		Barrier(done func(*amqp.Error))
		Qos(prefetchCount, prefetchBytes int, global bool, done func(*amqp.Error))
		Consume(c broker.Consume, done func(consumerTag string, err *amqp.Error))
		Rouse(queue string)
		Cancel(consumerTag string, done func(*amqp.Error))
		Get(queue string, noAck bool, done func(*broker.Delivery, *amqp.Error))
		Recover(requeue bool, done func(*amqp.Error))

		DeclareQueue(d broker.QueueDeclare, done func(broker.QueueInfo, *amqp.Error))
		DeleteQueue(name string, ifUnused, ifEmpty bool, done func(messages int, err *amqp.Error))
		PurgeQueue(name string, done func(messages int, err *amqp.Error))
		DeclareExchange(d broker.ExchangeDeclare, done func(*amqp.Error))
		DeleteExchange(name string, ifUnused bool, done func(*amqp.Error))
		Bind(b broker.Binding, done func(*amqp.Error))
		Unbind(b broker.Binding, done func(*amqp.Error))

		TxSelect(done func(*amqp.Error))
		TxCommit(done func(*amqp.Error))
		TxRollback(done func(*amqp.Error))

		Close(done func())
	}
)

func connectTo(b *broker.Broker) connectFunc {
	return func(who login, vhost string, revoked func(*amqp.Error)) (_ brokerConn, err *amqp.Error) {
		var c *broker.Conn
		if who.token != nil {
			c, err = b.ConnectWithToken(who.token, vhost, revoked)
		} else {
			c, err = b.Connect(who.user.Name, vhost, revoked)
		}
		if err != nil {
			return nil, err
		}
		return realConn{c}, nil
	}
}

type realConn struct{ *broker.Conn }

func (c realConn) OpenChannel(sink broker.Sink) brokerChannel { return c.Conn.OpenChannel(sink) }

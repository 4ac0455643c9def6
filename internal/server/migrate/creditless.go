package migrate

import (
	"context"
	"net"
	"net/url"
	"strconv"
	"sync"
	"time"

	amqp10 "github.com/Azure/go-amqp"
	"github.com/rabbitmq/amqp091-go"

	"github.com/drover-mq/drover/internal/amqp/verbatim"
)

// RabbitMQ renews the expiry of a quorum queue only for a consumer, and each delivery that is given back costs a message
// one of its attempts. So the mover is a consumer without credit, for a moment. RabbitMQ 3.10 to 3.13 allow that with
// the argument x-credit. RabbitMQ 4 has dropped the argument, and allows it over AMQP 1.0, on the same port.

// sessionsAtOnce is half of the sessions that RabbitMQ allows a connection by default.
const sessionsAtOnce = 32

// canConsumeNothing does not trust x-credit where a single delivery would drop a message.
func (j *Job) canConsumeNothing(q *queue) bool {
	return j.fromProduct.atLeast(4, 0) || j.fromProduct.atLeast(3, 10) && !q.dropsReturns
}

// consumeNothing runs a brief consumer, and reports whether that worked.
func consumeNothing(ch *verbatim.Channel, before amqp091.Queue, consume func() error) bool {
	if consume() != nil {
		return false
	}
	for began := time.Now(); time.Since(began) < releasePatience; time.Sleep(retryEvery / 10) {
		if state, err := look(ch, before.Name); err != nil || state.Consumers <= before.Consumers {
			break
		}
	}
	return true
}

func consumeWithoutCredit(ch *verbatim.Channel, q *queue) error {
	noCredit := amqp091.Table{"x-credit": amqp091.Table{"credit": int64(0), "drain": false}}
	deliveries, err := ch.Consume(q.Name, ownName, 1, noCredit)
	if err == nil {
		err = ch.Cancel(ownName)
	}
	if err != nil {
		return err
	}
	for range deliveries {
		q.needsConsumer = false // The source has ignored the credit, so each use would cost a delivery attempt.
	}
	return nil
}

// attacher has an AMQP 1.0 connection to one vhost, from its first use. Any goroutine may use it.
type attacher struct {
	broker   *Broker
	vhost    string
	sessions chan struct{}

	mu   sync.Mutex
	next int
	conn *amqp10.Conn
}

func newAttacher(b *Broker, vhost string) *attacher {
	return &attacher{broker: b, vhost: vhost, sessions: make(chan struct{}, sessionsAtOnce)}
}

// attach makes a link to the queue, gives it no credit, and ends it. Each has its own session, which an error would end.
func (a *attacher) attach(ctx context.Context, q *queue) error {
	a.sessions <- struct{}{}
	defer func() { <-a.sessions }()
	ctx, cancel := context.WithTimeout(ctx, dialPatience)
	defer cancel()
	session, err := a.newSession(ctx)
	if err != nil {
		return err
	}
	defer session.Close(ctx)
	const noCredit = -1
	receiver, err := session.NewReceiver(ctx, "/queues/"+url.PathEscape(q.Name), &amqp10.ReceiverOptions{Credit: noCredit})
	if err != nil {
		return err
	}
	return receiver.Close(ctx)
}

// newSession moves on to the next node if the connection has failed.
func (a *attacher) newSession(ctx context.Context) (*amqp10.Session, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.conn == nil {
		if err := a.connect(ctx); err != nil {
			return nil, err
		}
	}
	session, err := a.conn.NewSession(ctx, nil)
	if err != nil {
		a.close()
	}
	return session, err
}

func (a *attacher) connect(ctx context.Context) error {
	u := a.broker.URLs[a.next%len(a.broker.URLs)]
	a.next++
	uri, err := amqp091.ParseURI(u.String())
	if err != nil {
		return err
	}
	secure, err := verbatim.TLSConfig(uri, a.broker.TLS)
	if err != nil {
		return err
	}
	a.conn, err = amqp10.Dial(ctx, uri.Scheme+"://"+net.JoinHostPort(uri.Host, strconv.Itoa(uri.Port)), &amqp10.ConnOptions{
		ContainerID: ownName, HostName: "vhost:" + a.vhost, SASLType: amqp10.SASLTypePlain(uri.Username, uri.Password), TLSConfig: secure,
	})
	return err
}

func (a *attacher) close() {
	if a.conn != nil {
		_ = a.conn.Close() // It holds no message.
		a.conn = nil
	}
}

package verbatim

import (
	"errors"
	"net"
	"sync/atomic"
	"time"

	"github.com/rabbitmq/amqp091-go"
)

// The library's calls wait for ever for an answer, and take no notice of an interrupt. Conn and Channel have only calls with a deadline.
// One that passes its deadline closes the socket, which is the only way to end it, and so also ends the connection's other calls.

const (
	// answerPatience outlasts a broker's own timeouts, which end with an error that says more.
	answerPatience = 90 * time.Second
	// PartingPatience is what is left of that once the command has been interrupted.
	PartingPatience = 10 * time.Second
)

// ErrUnanswered is the error of a call that has passed its deadline.
var ErrUnanswered = errors.New("the broker has not answered in time")

// Conn is a connection from Connect.
type Conn struct {
	conn      *amqp091.Connection
	socket    net.Conn
	interrupt <-chan struct{}
	isSilent  atomic.Bool
}

// Connect is Dial for a command. interrupt is closed when that is told to stop.
func Connect(interrupt <-chan struct{}, address string, config amqp091.Config, patience time.Duration) (*Conn, error) {
	conn, socket, err := Dial(address, config, patience)
	if err != nil {
		return nil, err
	}
	return &Conn{conn: conn, socket: socket, interrupt: interrupt}, nil
}

// inTime runs a call of the library.
func (c *Conn) inTime(call func() error) error {
	ended := make(chan struct{})
	go func() {
		if !endsInTime(ended, c.interrupt) {
			c.Abort()
		}
	}()
	err := call()
	close(ended)
	if err != nil && c.isSilent.Load() {
		return ErrUnanswered
	}
	return err
}

func endsInTime(ended, interrupt <-chan struct{}) bool {
	for deadline := time.After(answerPatience); ; {
		select {
		case <-ended:
			return true
		case <-deadline:
			return false
		case <-interrupt:
			deadline, interrupt = time.After(PartingPatience), nil
		}
	}
}

// Abort gives the broker up for silent. Any goroutine may call it.
func (c *Conn) Abort() {
	c.isSilent.Store(true)
	_ = c.socket.Close() // It may be closed already.
}

// IsClosed reports whether the connection has ended.
func (c *Conn) IsClosed() bool { return c.isSilent.Load() || c.conn.IsClosed() }

// Properties are the broker's.
func (c *Conn) Properties() amqp091.Table { return c.conn.Properties }

// Close ends the connection, in order if the broker answers soon.
func (c *Conn) Close() {
	defer time.AfterFunc(PartingPatience, c.Abort).Stop()
	_ = c.conn.Close() // The caller has had the answers that count.
}

// Channel opens one.
func (c *Conn) Channel() (*Channel, error) {
	opened := &Channel{conn: c}
	err := c.inTime(func() (err error) {
		opened.ch, err = c.conn.Channel()
		return err
	})
	if err != nil {
		return nil, err
	}
	return opened, nil
}

// Channel has those of the library's methods that the commands use.
type Channel struct {
	conn *Conn
	ch   *amqp091.Channel
}

// IsClosed reports whether the channel has ended.
func (c *Channel) IsClosed() bool { return c.conn.isSilent.Load() || c.ch.IsClosed() }

// Close gives back whatever the channel holds.
func (c *Channel) Close() error { return c.conn.inTime(c.ch.Close) }

// Watch returns where the reason for the channel's end arrives, and up to so many returned messages.
func (c *Channel) Watch(returnsMax int) (<-chan *amqp091.Error, <-chan amqp091.Return) {
	return c.ch.NotifyClose(make(chan *amqp091.Error, 1)), c.ch.NotifyReturn(make(chan amqp091.Return, returnsMax))
}

// Look declares a queue passively.
func (c *Channel) Look(queue string, args amqp091.Table) (state amqp091.Queue, _ error) {
	err := c.conn.inTime(func() (err error) {
		state, err = c.ch.QueueDeclarePassive(queue, false, false, false, false, args)
		return err
	})
	return state, err
}

// DeclareExclusive declares a queue that ends with the connection.
func (c *Channel) DeclareExclusive(queue string) error {
	return c.conn.inTime(func() error {
		_, err := c.ch.QueueDeclare(queue, false, false, true, false, nil)
		return err
	})
}

// LookForExchange declares one passively.
func (c *Channel) LookForExchange(name, kind string) error {
	return c.conn.inTime(func() error { return c.ch.ExchangeDeclarePassive(name, kind, true, false, false, false, nil) })
}

// DeclareExchange declares a durable one.
func (c *Channel) DeclareExchange(name, kind string) error {
	return c.conn.inTime(func() error { return c.ch.ExchangeDeclare(name, kind, true, false, false, false, nil) })
}

// DeleteExchange deletes one.
func (c *Channel) DeleteExchange(name string) error {
	return c.conn.inTime(func() error { return c.ch.ExchangeDelete(name, false, false) })
}

// BindQueue binds one to an exchange.
func (c *Channel) BindQueue(destination, key, source string, args amqp091.Table) error {
	return c.conn.inTime(func() error { return c.ch.QueueBind(destination, key, source, false, args) })
}

// BindExchange binds one to another.
func (c *Channel) BindExchange(destination, key, source string, args amqp091.Table) error {
	return c.conn.inTime(func() error { return c.ch.ExchangeBind(destination, key, source, false, args) })
}

// Consume starts a consumer that acknowledges, and may hold so many deliveries.
func (c *Channel) Consume(queue, tag string, prefetch int, args amqp091.Table) (deliveries <-chan amqp091.Delivery, _ error) {
	err := c.conn.inTime(func() (err error) {
		if err := c.ch.Qos(prefetch, 0, false); err != nil {
			return err
		}
		deliveries, err = c.ch.Consume(queue, tag, false, false, false, false, args)
		return err
	})
	return deliveries, err
}

// Cancel ends a consumer.
func (c *Channel) Cancel(tag string) error {
	return c.conn.inTime(func() error { return c.ch.Cancel(tag, false) })
}

// AckUpTo acknowledges all deliveries up to a tag.
func (c *Channel) AckUpTo(tag uint64) error {
	return c.conn.inTime(func() error { return c.ch.Ack(tag, true) })
}

// Confirm asks for confirms.
func (c *Channel) Confirm() error {
	return c.conn.inTime(func() error { return c.ch.Confirm(false) })
}

// A Publish sends a mandatory message.
type Publish func(exchange, key string, content amqp091.Publishing) (*amqp091.DeferredConfirmation, error)

// Send lets a function publish, and wait for its confirms, for a limited time. An interrupt does not shorten that, since it would leave messages in doubt.
func (c *Channel) Send(limit time.Duration, send func(Publish)) {
	defer time.AfterFunc(limit, c.conn.Abort).Stop()
	send(func(exchange, key string, content amqp091.Publishing) (*amqp091.DeferredConfirmation, error) {
		return c.ch.PublishWithDeferredConfirm(exchange, key, true, false, content)
	})
}

// Publish sends one mandatory message.
func (c *Channel) Publish(exchange, key string, content amqp091.Publishing) (confirm *amqp091.DeferredConfirmation, _ error) {
	err := c.conn.inTime(func() (err error) {
		confirm, err = c.ch.PublishWithDeferredConfirm(exchange, key, true, false, content)
		return err
	})
	return confirm, err
}

// Await reports whether the broker has confirmed that.
func (c *Channel) Await(confirm *amqp091.DeferredConfirmation) (isAcked bool, _ error) {
	err := c.conn.inTime(func() error {
		isAcked = confirm.Wait()
		if !isAcked && c.conn.isSilent.Load() {
			return ErrUnanswered
		}
		return nil
	})
	return isAcked, err
}

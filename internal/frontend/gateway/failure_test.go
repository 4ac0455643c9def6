package gateway_test

import (
	"fmt"
	"strings"
	"testing"

	amqp091 "github.com/rabbitmq/amqp091-go"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/amqp1"
)

// expectKept waits until the test's queue has ended and owes nothing, and then empties the quarantine.
func (s server) expectKept(t *testing.T, want ...string) {
	t.Helper()
	eventually(t, "the queue is sealed", func() bool {
		return !strings.Contains(s.ask(t, "GET", "/v1/queues", "")+s.ask(t, "GET", "/v1/queues?search=amq.ended.", ""), t.Name())
	})
	if !strings.Contains(s.ask(t, "GET", "/api/queues", ""), "amq.quarantine") {
		same(t, nil, want)
		return
	}
	p := s.connect(t)
	p.queue = amqp1.QueueAddress("amq.quarantine")
	p.expectQueue(want...)
}

// holdOneOfTwo returns a worker that has the job "1", while "2" is ready.
func (s server) holdOneOfTwo(t *testing.T, declaration string) *peer {
	s.ask(t, "PUT", s.queuePath(t), declaration)
	p := s.connect(t)
	p.attachSender(sending, p.queue)
	same(t, p.publish(sending, data("1")), accepted)
	same(t, p.publish(sending, data("2")), accepted)
	p.attachReceiver(amqp1.SendUnsettled).send(p.credit(0, 1, false))
	p.expectMessages("1")
	return p
}

func TestAnEndWithAnErrorIsAFailureInAMQP10(t *testing.T) {
	s := startServer(t)
	ends := map[string]func(*amqp1.Error) amqp1.Performative{
		"close": func(err *amqp1.Error) amqp1.Performative { return &amqp1.Close{Error: err} },
		"end":   func(err *amqp1.Error) amqp1.Performative { return &amqp1.End{Error: err} },
		"detach": func(err *amqp1.Error) amqp1.Performative {
			return &amqp1.Detach{Handle: receiving, Closed: true, Error: err}
		},
	}
	for name, end := range ends {
		t.Run(name+"-in-order", func(t *testing.T) {
			s.holdOneOfTwo(t, `{"auto_delete": true}`).send(end(nil))
			s.expectKept(t)
		})
		t.Run(name+"-in-error", func(t *testing.T) {
			s.holdOneOfTwo(t, `{"auto_delete": true}`).send(end(amqp1.Errorf(amqp1.ResourceLimitExceeded, "the idle timeout has expired")))
			s.expectKept(t, "1", "2")
		})
	}
}

func TestALinkOutlastsItsQueueUntilItHoldsNothing(t *testing.T) {
	s := startServer(t)
	s.ask(t, "PUT", "/api/queues/%2F/dead", `{"durable": true}`)
	orphan := func(t *testing.T) *peer {
		p := s.holdOneOfTwo(t, `{"durable": true, "arguments": {"x-dead-letter-exchange": "", "x-dead-letter-routing-key": "dead"}}`)
		s.ask(t, "DELETE", s.queuePath(t), "")
		p.send(p.credit(1, 5, true))
		same(t, next[*amqp1.Flow](p).DeliveryCount.Value, 6)
		return p
	}
	t.Run("reject", func(t *testing.T) {
		p := orphan(t)
		p.send(settle(0, 0, amqp1.State{Code: amqp1.Rejected}))
		p.expectDetach(amqp1.ResourceDeleted)
		s.expectKept(t)
		p.queue = amqp1.QueueAddress("dead")
		p.expectQueue("1")
	})
	t.Run("crash", func(t *testing.T) {
		orphan(t).Close()
		s.expectKept(t, "1")
	})
	t.Run("leave", func(t *testing.T) {
		orphan(t).detach(receiving)
		s.expectKept(t)
	})
}

func TestACloseWithAnErrorIsAFailureInAMQP091(t *testing.T) {
	s := startServer(t)
	for i, c := range []struct {
		channel uint16
		close   amqp.Method
		kept    []string
	}{
		{0, &amqp.ConnectionClose{Code: 200}, nil},
		{1, &amqp.ChannelClose{Text: "Normal shutdown"}, nil},
		{0, &amqp.ConnectionClose{Code: amqp.InternalError}, []string{"job"}},
		{1, &amqp.ChannelClose{Code: amqp.PreconditionFailed}, []string{"job"}},
		{1, &amqp.ChannelClose{Code: 200, Text: "Closed due to exception from Consumer"}, []string{"job"}},
		{1, &amqp.BasicPublish{}, []string{"job"}},
	} {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			socket := s.dial(t).Conn
			conn, err := amqp091.Open(socket, amqp091.Config{Vhost: "/", SASL: []amqp091.Authentication{&amqp091.PlainAuth{Username: "admin", Password: "a-password"}}})
			check(t, err)
			ch, err := conn.Channel()
			check(t, err)
			_, err = ch.QueueDeclare(t.Name(), false, true, false, false, nil)
			check(t, err)
			jobs, err := ch.Consume(t.Name(), "", false, false, false, false, nil)
			check(t, err)
			check(t, ch.Publish("", t.Name(), false, false, amqp091.Publishing{Body: []byte("job")}))
			<-jobs
			if _, isPublish := c.close.(*amqp.BasicPublish); isPublish { // The gateway itself closes the channel.
				err = ch.Publish("", "", false, false, amqp091.Publishing{Body: make([]byte, messageBytesMax+1)})
			} else {
				_, err = socket.Write(amqp.AppendMethod(nil, c.channel, c.close))
			}
			check(t, err)
			s.expectKept(t, c.kept...)
		})
	}
}

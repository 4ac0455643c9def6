package gateway_test

import (
	"net"
	"strings"
	"testing"
	"time"

	"github.com/rabbitmq/amqp091-go"

	"github.com/drover-mq/drover/test/known"
)

func TestAmqplibsPublishesOutlastItsCloseOfABlockedConnection(t *testing.T) {
	closeAsAmqplibDoes(t, func(*amqp091.Connection, *amqp091.Channel) {})
}

func TestAmqplibsPublishesOutlastItsCloseThoughAnotherChannelConsumes(t *testing.T) {
	closeAsAmqplibDoes(t, func(conn *amqp091.Connection, _ *amqp091.Channel) {
		other, err := conn.Channel()
		check(t, err)
		check(t, other.Confirm(false))
		_, err = other.Consume("q", "", false, false, false, false, nil)
		check(t, err)
	})
}

func TestAPublishOutlastsACloseThatDoesNotWaitForItsAnswer(t *testing.T) {
	closeAsAmqplibDoes(t, func(_ *amqp091.Connection, ch *amqp091.Channel) {
		_, err := ch.Consume("q", "", false, false, false, false, nil)
		check(t, err)
	})
}

func TestALingeringWorkerGivesBackItsJobAndItsExclusiveQueue(t *testing.T) {
	s, _, _ := fillVHost(t)
	s.ask(t, "PUT", "/api/queues/%2F/q", `{"durable": true}`)
	var socket net.Conn
	conn, ch := s.channel091(t, amqp091.Config{Properties: amqp091.Table{"product": "amqplib"}, Dial: func(network, addr string) (_ net.Conn, err error) {
		socket, err = net.Dial(network, addr)
		return socket, err
	}})
	_, err := ch.QueueDeclare("own", false, false, true, false, nil)
	check(t, err)
	_, other := s.channel091(t, amqp091.Config{})
	before, err := other.QueueDeclarePassive(t.Name(), true, false, false, false, nil)
	check(t, err)
	job, _, err := ch.Get(t.Name(), false)
	check(t, err)
	blocks := conn.NotifyBlocked(make(chan amqp091.Blocking, 2))
	const results = 30 // The workers' advance admits the first few.
	for range results {
		check(t, ch.Publish("", "q", false, false, amqp091.Publishing{Body: make([]byte, 20_000)}))
	}
	<-blocks
	check(t, job.Ack(false))
	check(t, ch.Publish("", "q", false, false, amqp091.Publishing{}))
	_ = conn.CloseDeadline(time.Now().Add(time.Second)) // No answer comes.
	socket.Close()
	eventually(t, "the job is back, and the exclusive queue has gone", func() bool {
		q, err := other.QueueDeclarePassive(t.Name(), true, false, false, false, nil)
		check(t, err)
		return q.Messages == before.Messages && !strings.Contains(s.ask(t, "GET", "/api/queues", ""), `"own"`)
	})
	s.ask(t, "DELETE", vhostLimit, "")
	s.awaitNoMemoryHeld(t)
	q, err := other.QueueDeclarePassive("q", true, false, false, false, nil)
	check(t, err)
	same(t, q.Messages, results+1)
}

func closeAsAmqplibDoes(t *testing.T, prepare func(*amqp091.Connection, *amqp091.Channel)) {
	s, _, _ := fillVHost(t)
	s.ask(t, "PUT", "/api/queues/%2F/q", `{"durable": true}`)
	s.ask(t, "PUT", "/api/vhost-limits/%2F/max-connections", `{"value": 3}`)
	const jobs, messages = 2, 100
	for range jobs {
		var socket net.Conn
		conn, ch := s.channel091(t, amqp091.Config{Properties: amqp091.Table{"product": "amqplib"}, Dial: func(network, addr string) (_ net.Conn, err error) {
			socket, err = net.Dial(network, addr)
			return socket, err
		}})
		blocks := conn.NotifyBlocked(make(chan amqp091.Blocking, 2))
		prepare(conn, ch) // It may publish, and so bring the block.
		for range messages {
			check(t, ch.Publish("", "q", false, false, amqp091.Publishing{Body: []byte("m")}))
		}
		<-blocks
		_ = conn.CloseDeadline(time.Now().Add(time.Second)) // No answer comes.
		socket.Close()
		eventually(t, "the client has gone", func() bool { return !strings.Contains(s.ask(t, "GET", "/api/connections", ""), "amqplib") })
	}
	s.ask(t, "DELETE", vhostLimit, "")
	s.awaitNoMemoryHeld(t)
	_, ch := s.channel091(t, amqp091.Config{})
	q, err := ch.QueueDeclarePassive("q", true, false, false, false, nil)
	if check(t, err); q.Messages != jobs*messages {
		t.Error("the publishes were dropped, but for", q.Messages)
	}
}

func TestAmqplibsPublishesOutlastItsCloseThoughAnotherChannelAwaitsAConfirm(t *testing.T) {
	known.Bug(t, "amqplib-closes-a-blocked-connection-in-silence", "the publishes were dropped")
	closeAsAmqplibDoes(t, func(conn *amqp091.Connection, _ *amqp091.Channel) {
		other, err := conn.Channel()
		check(t, err)
		check(t, other.Confirm(false))
		check(t, other.Publish("", "elsewhere", false, false, amqp091.Publishing{Body: []byte("m")}))
	})
}

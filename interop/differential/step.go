package differential

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
)

// request returns the method of a step that is no more than a method and its answer.
func request(s Step) amqp.Method {
	name := s.word(0)
	s.Table = typed(s.Table).(amqp.Table)
	switch s.Verb {
	case "declare": // QUEUE
		return &amqp.QueueDeclare{Queue: name, Passive: s.has("passive"), Durable: s.has("durable"), Exclusive: s.has("exclusive"), AutoDelete: s.has("auto-delete"), Arguments: s.Table}
	case "delete": // QUEUE
		return &amqp.QueueDelete{Queue: name, IfUnused: s.has("if-unused"), IfEmpty: s.has("if-empty")}
	case "purge": // QUEUE
		return &amqp.QueuePurge{Queue: name}
	case "bind": // QUEUE EXCHANGE KEY
		return &amqp.QueueBind{Queue: name, Exchange: s.word(1), RoutingKey: s.word(2), Arguments: s.Table}
	case "unbind":
		return &amqp.QueueUnbind{Queue: name, Exchange: s.word(1), RoutingKey: s.word(2), Arguments: s.Table}
	case "exchange": // NAME TYPE
		return &amqp.ExchangeDeclare{
			Exchange: name, Type: s.word(1), Arguments: s.Table,
			Passive: s.has("passive"), Durable: s.has("durable"), AutoDelete: s.has("auto-delete"), Internal: s.has("internal"),
		}
	case "delete-exchange": // NAME
		return &amqp.ExchangeDelete{Exchange: name, IfUnused: s.has("if-unused")}
	case "bind-exchange": // DESTINATION SOURCE KEY
		return &amqp.ExchangeBind{Destination: name, Source: s.word(1), RoutingKey: s.word(2), Arguments: s.Table}
	case "unbind-exchange":
		return &amqp.ExchangeUnbind{Destination: name, Source: s.word(1), RoutingKey: s.word(2), Arguments: s.Table}
	case "qos": // COUNT
		count, _ := strconv.Atoi(name)
		return &amqp.BasicQos{PrefetchCount: uint16(count), Global: s.has("global")}
	case "consume": // QUEUE TAG
		return &amqp.BasicConsume{Queue: name, ConsumerTag: s.word(1), NoAck: s.has("no-ack"), Exclusive: s.has("exclusive"), Arguments: s.Table}
	case "cancel": // TAG
		return &amqp.BasicCancel{ConsumerTag: name}
	case "get": // QUEUE
		return &amqp.BasicGet{Queue: name, NoAck: s.has("no-ack")}
	case "recover":
		return &amqp.BasicRecover{Requeue: true}
	case "commit":
		return &amqp.TxCommit{}
	case "rollback":
		return &amqp.TxRollback{}
	case "close":
		return &amqp.ChannelClose{Code: 200}
	}
	return nil
}

// do takes a step. An ack, a nack and a reject settle the given delivery, and with the flag multiple all before it.
func (c *client) do(s Step, settles delivery) {
	switch s.Verb {
	case "vhost": // Its table is the vhost's, as the HTTP API takes it.
		c.operate(s, http.MethodPut, "vhosts/"+c.vhost)
	case "policies", "operator-policies": // NAME. Without a table it is deleted.
		method := http.MethodPut
		if s.Table == nil {
			method = http.MethodDelete
		}
		c.operate(s, method, s.Verb+"/"+c.vhost+"/"+s.word(0))
	case "publish": // EXCHANGE KEY BODY
		c.publish(c.open(s.Channel), s)
	case "ack", "nack", "reject": // N, which picks one of the channel's unsettled deliveries, or else an unknown tag
		c.settle(c.open(s.Channel), s, settles.tag)
	case "drain": // QUEUE. It gets every message, without acks.
		for got := true; got; {
			_, got = c.ask(c.open(s.Channel), Step{Verb: "get", Words: []string{s.word(0), "no-ack"}}).(*amqp.BasicGetOk)
		}
	case "wait": // MILLISECONDS, in which nothing asks about any queue
		millis, _ := strconv.Atoi(s.word(0))
		c.idleUntil = time.Now().Add(time.Duration(millis) * time.Millisecond)
	case "disconnect":
		if ch := c.open(s.Channel); !ch.closed {
			ch.conn.send(0, &amqp.ConnectionClose{Code: 200})
			if c.await(ch); !ch.closed {
				c.hangUp(ch.conn)
			}
		}
	default:
		c.ask(c.open(s.Channel), s)
	}
}

func (c *client) operate(s Step, method, path string) {
	status, err := c.broker.request(method, path, s.Table)
	c.err = cmp.Or(c.err, err)
	c.note("operator", event{kind: "answered", fields: amqp.Table{"succeeded": status < http.StatusBadRequest}})
}

func (c *client) ask(ch *channel, s Step) amqp.Method {
	m := request(s)
	if m == nil {
		c.err = fmt.Errorf("%q has an unknown verb", s)
		return nil
	}
	ch.prepare(s)
	answer := c.call(ch, m)
	e := event{kind: strings.TrimPrefix(fmt.Sprintf("%T", answer), "*amqp."), queue: s.word(0)}
	switch m := answer.(type) {
	case nil, *amqp.BasicGetOk: // Those are events already.
		return answer
	case *amqp.QueueDeclareOk:
		if _, known := c.queues[m.Queue]; !known {
			c.queues[m.Queue] = s
		}
		e.fields = amqp.Table{"ready": int(m.Messages), "consumers": int(m.Consumers)}
	case *amqp.QueueDeleteOk:
		e.fields = amqp.Table{"messages": int(m.Messages)}
	case *amqp.QueuePurgeOk:
		e.fields = amqp.Table{"messages": int(m.Messages)}
	case *amqp.BasicCancelOk:
		delete(ch.consumers, m.ConsumerTag)
	case *amqp.ChannelCloseOk:
		c.forget(ch)
	}
	c.note(ch.name, e)
	return answer
}

// prepare does the channel's bookkeeping for a request, since deliveries may come before its answer.
func (ch *channel) prepare(s Step) {
	if ch.closed {
		return
	}
	switch s.Verb {
	case "get":
		ch.queueOf[""], ch.getNeedsAck = s.word(0), !s.has("no-ack")
	case "consume":
		ch.queueOf[s.word(1)], ch.consumers[s.word(1)] = s.word(0), s
	case "qos":
		ch.qos = s
	case "recover":
		ch.held = nil
	case "commit":
		ch.uncommitted, ch.unsent = nil, nil
	case "rollback":
		ch.held, ch.uncommitted, ch.unsent = append(ch.held, ch.uncommitted...), nil, nil
		slices.SortFunc(ch.held, func(a, b delivery) int { return cmp.Compare(a.tag, b.tag) })
	}
}

func (c *client) publish(ch *channel, s Step) {
	if ch.closed {
		return
	}
	frames := amqp.AppendMethod(nil, ch.number, &amqp.BasicPublish{Exchange: s.word(0), RoutingKey: s.word(1), Mandatory: s.has("mandatory")})
	ch.conn.write(amqp.AppendContent(frames, ch.number, headerOf(typed(s.Table).(amqp.Table)), []byte(s.word(2)), amqp.FrameBytesMax))
	if ch.name[0] == 't' {
		ch.unsent = append(ch.unsent, s.word(1))
	}
	if ch.name[0] != 'c' {
		return
	}
	switch c.await(ch).(type) {
	case *amqp.BasicAck:
		c.note(ch.name, event{kind: "confirmed"})
	case *amqp.BasicNack:
		c.note(ch.name, event{kind: "nacked"})
	}
}

func (c *client) settle(ch *channel, s Step, tag uint64) {
	multiple := s.has("multiple") && s.Verb != "reject"
	switch s.Verb {
	case "ack":
		c.send(ch, &amqp.BasicAck{DeliveryTag: tag, Multiple: multiple})
	case "nack":
		c.send(ch, &amqp.BasicNack{DeliveryTag: tag, Multiple: multiple, Requeue: s.has("requeue")})
	default:
		c.send(ch, &amqp.BasicReject{DeliveryTag: tag, Requeue: s.has("requeue")})
	}
	ch.held = slices.DeleteFunc(ch.held, func(d delivery) bool {
		covered := d.tag == tag || multiple && d.tag < tag
		if covered && ch.name[0] == 't' {
			ch.uncommitted = append(ch.uncommitted, d)
		}
		return covered
	})
}

//go:build linux

package main

// An application on a real library, with many channels on a connection and several consumers on a channel.

import (
	"bytes"
	"fmt"
	"strconv"
	"sync"
	"time"

	amqp "github.com/rabbitmq/amqp091-go"
)

const queuesPerChannel = 3

// service consumes all of its queues, and publishes to them, over one connection. It opens anew whatever is closed.
func service(o order) any {
	for o.going() {
		node, address := addressOf(o.Node)
		connection, err := amqp.DialConfig(fmt.Sprintf("amqp://admin:%s@%s/", *password, address), amqp.Config{Heartbeat: time.Minute, Dial: amqp.DefaultDial(4 * time.Second)})
		if err != nil {
			time.Sleep(100 * time.Millisecond)
			continue
		}
		var wg sync.WaitGroup
		for first := 0; first < len(o.Queues); first += queuesPerChannel {
			part := o.forked()
			part.Queues = o.Queues[first:min(first+queuesPerChannel, len(o.Queues))]
			wg.Go(func() {
				for !connection.IsClosed() && sleep(o.stop, 50*time.Millisecond) {
					part.serve(connection, node)
				}
			})
		}
		wg.Wait()
		connection.CloseDeadline(time.Now().Add(10 * time.Second))
	}
	return nil
}

// A worker is one channel of a service. The record has it as a session.
type worker struct {
	order
	*amqp.Channel
	number      int64
	unconfirmed map[uint64]string
	held        []amqp.Delivery
}

// serve uses one channel, with a prefetch that its consumers share or have each, until it ends or is left.
func (o order) serve(connection *amqp.Connection, node string) {
	channel, err := connection.Channel()
	if err != nil {
		return
	}
	w := &worker{order: o, Channel: channel, number: sessions.Add(1), unconfirmed: map[uint64]string{}}
	record("open", event{"s": w.number, "node": node})
	failure := channel.NotifyClose(make(chan *amqp.Error, 1))
	confirms := channel.NotifyPublish(make(chan amqp.Confirmation, 2*o.Window))
	defer func() {
		end := event{"s": w.number, "how": "closed", "code": 0, "text": ""}
		if channel.Close() != nil {
			end["how"] = "broker"
		}
		if err := <-failure; err != nil {
			end["how"], end["code"], end["text"] = "broker", err.Code, err.Reason
		}
		record("end", end)
	}()
	shared, room := o.IntN(2) == 0, o.Prefetch
	if channel.Confirm(false) != nil || channel.Qos(o.Prefetch, 0, shared) != nil {
		return
	}
	if !shared {
		room *= len(o.Queues)
	}
	var streams [queuesPerChannel]<-chan amqp.Delivery
	for i, queue := range o.Queues {
		record("subscribe", event{"s": w.number, "q": queue, "prefetch": 0})
		if streams[i], err = channel.Consume(queue, queue, false, o.Exclusive, false, false, nil); err != nil {
			return
		}
	}
	tick := time.NewTicker(seconds(1 / o.Rate))
	defer tick.Stop()
	for open := true; open && o.going(); {
		var d amqp.Delivery
		select {
		case d, open = <-streams[0]:
		case d, open = <-streams[1]:
		case d, open = <-streams[2]:
		case c, ok := <-confirms:
			if open = ok; ok {
				w.confirmed(c)
			}
		case <-tick.C:
			open = w.publishOne() && w.settleSome() && o.Float64() >= o.Leave
		}
		if d.DeliveryTag != 0 {
			w.take(d, room)
			open = w.settleSome()
		}
	}
}

func (w *worker) confirmed(c amqp.Confirmation) {
	record(map[bool]string{true: "confirm", false: "nack"}[c.Ack], event{"id": w.unconfirmed[c.DeliveryTag]})
	delete(w.unconfirmed, c.DeliveryTag)
}

func (w *worker) publishOne() bool {
	if len(w.unconfirmed) >= w.Window {
		return true
	}
	id, queue, size := "m"+strconv.FormatInt(messages.Add(1), 10), w.Queues[w.IntN(len(w.Queues))], w.size()
	w.unconfirmed[w.GetNextPublishSeqNo()] = id
	record("publish", event{"s": w.number, "id": id, "to": []string{queue}, "size": size})
	return w.Publish("", queue, false, false, amqp.Publishing{DeliveryMode: amqp.Persistent, MessageId: id, Type: strconv.Itoa(size), Body: body(id, size)}) == nil
}

func (w *worker) take(d amqp.Delivery, room int) {
	size, _ := strconv.Atoi(d.Type)
	record("deliver", event{"s": w.number, "q": d.ConsumerTag, "id": d.MessageId, "tag": d.DeliveryTag, "flag": d.Redelivered, "get": false,
		"size": size, "intact": bytes.Equal(d.Body, body(d.MessageId, size)), "attempts": 0, "wire": 0})
	if w.held = append(w.held, d); len(w.held) >= room {
		record("expect", event{"rule": "prefetch", "what": fmt.Sprint("the deliveries that session ", w.number, " holds"), "got": len(w.held), "wanted": []int{room}})
	}
}

// settleSome answers some of the deliveries that it holds, in any order.
func (w *worker) settleSome() bool {
	for len(w.held) > 0 && w.IntN(5) > 0 && !w.IsClosed() {
		i, how := w.IntN(len(w.held)), "ack"
		d := w.held[i]
		w.held = append(w.held[:i], w.held[i+1:]...)
		answer := func() error { return d.Ack(false) }
		if w.Float64() < w.Requeue {
			how, answer = "requeue", func() error { return d.Reject(true) }
		}
		record("settle", event{"s": w.number, "q": d.ConsumerTag, "id": d.MessageId, "tag": d.DeliveryTag, "how": how})
		if answer() != nil {
			return false
		}
	}
	return true
}

package main

import (
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	amqp "github.com/rabbitmq/amqp091-go"
)

// A client is one connection with one channel in confirm mode. It never gives up on a silent
// node, so it stays attached to the paused and the cut off.
type client struct {
	r       *run
	node    string
	channel int
	conn    *amqp.Connection
	ch      *amqp.Channel
	large   bool // it sends large bodies
	pending sync.WaitGroup
}

func (r *run) dial(n *node) (*client, error) { return r.dialBy(n, amqp.DefaultDial(2*time.Second)) }

func (r *run) dialBy(n *node, dial func(network, addr string) (net.Conn, error)) (*client, error) {
	conn, err := amqp.DialConfig("amqp://"+user+":"+password+"@"+n.ip+":5672/",
		amqp.Config{Heartbeat: time.Minute, Dial: dial})
	if err != nil {
		return nil, err
	}
	ch, err := conn.Channel()
	if err == nil {
		err = ch.Confirm(false)
	}
	if err != nil {
		conn.Close()
		return nil, err
	}
	return &client{r: r, node: n.name, channel: int(r.channels.Add(1)), conn: conn, ch: ch}, nil
}

// connect tries the node with that index, then others at random, until the run ends.
func (r *run) connect(index int, rng *rand.Rand) *client {
	for try := 0; r.ctx.Err() == nil; try++ {
		if c, err := r.dial(r.nodeAt(index % int(r.size.Load()))); err == nil {
			return c
		}
		index = rng.Int()
		time.Sleep(time.Duration(min(try, 10)) * 10 * time.Millisecond)
	}
	return nil
}

// close waits for the answers to all publishes first.
func (c *client) close() {
	c.pending.Wait()
	c.conn.Close()
}

// nameOf gives a recorded queue's name at the broker.
func nameOf(queue string) string {
	name, _, _ := strings.Cut(queue, "#")
	return name
}

func (c *client) declare(queue string) error {
	var args amqp.Table
	if size, ok := groupSizes[queue]; ok {
		args = amqp.Table{"x-quorum-initial-group-size": int32(size)}
	}
	_, err := c.ch.QueueDeclare(nameOf(queue), true, false, false, false, args)
	return err
}

// publish sends one new message; its outcome arrives on the channel returned.
func (c *client) publish(exchange, queue string, doomed bool) <-chan Outcome {
	return c.send(exchange, nameOf(queue), doomed, queue)
}

// note records one message for several queues as a Publish for each, and returns the first ID, which makes the body.
func (c *client) note(doomed bool, queues ...string) (id int) {
	c.r.with(func(rec *Record) {
		id = len(rec.Publishes)
		for _, q := range queues {
			rec.Publishes = append(rec.Publishes, Publish{Queue: q, Node: c.node, Channel: c.channel, Sent: c.r.now(), Doomed: doomed})
		}
	})
	return id
}

func (c *client) answer(id, count int, outcome Outcome) {
	c.r.with(func(rec *Record) {
		for i := range count {
			rec.Publishes[id+i].Outcome, rec.Publishes[id+i].Answered = outcome, c.r.now()
		}
	})
}

// send is publish for a message that must end up in the given queues, by whatever way.
func (c *client) send(exchange, key string, doomed bool, queues ...string) <-chan Outcome {
	return c.transmit(exchange, key, amqp.Publishing{}, c.note(doomed, queues...), len(queues))
}

// transmit sends a message that has been noted for so many queues, and records the answer.
func (c *client) transmit(exchange, key string, msg amqp.Publishing, id, queues int) <-chan Outcome {
	msg.DeliveryMode, msg.Body = amqp.Persistent, bodyOf(id, c.large)
	confirm, err := c.ch.PublishWithDeferredConfirm(exchange, key, false, false, msg)
	result := make(chan Outcome, 1)
	c.pending.Go(func() {
		outcome := broken
		if err == nil && confirm.Wait() {
			outcome = confirmed
		} else if err == nil && !c.ch.IsClosed() {
			outcome = nacked
		}
		c.answer(id, queues, outcome)
		result <- outcome
	})
	return result
}

// fill publishes count messages to each queue and reports whether all were confirmed.
func (c *client) fill(exchange string, count int, queues ...string) bool {
	var results []<-chan Outcome
	for range count {
		for _, q := range queues {
			results = append(results, c.publish(exchange, q, false))
		}
	}
	limit := time.After(hangLimit)
	for _, result := range results {
		select {
		case outcome := <-result:
			if outcome != confirmed {
				return false
			}
		case <-limit:
			return false
		}
	}
	return true
}

// A style is a way to read a queue.
type style struct {
	queue           string
	prefetch        int // 0 reads with basic.get
	hold            int // how many deliveries stay unacked
	requeue         bool
	autoAck, shared bool
}

var styles = []style{
	{queue: "plain", prefetch: 50},
	{queue: "holding", prefetch: 40, hold: 25},
	{queue: "holding2", prefetch: 10, hold: 5},
	{queue: "requeuing", prefetch: 1, requeue: true},
	{queue: "getting", requeue: true},
	{queue: "auto", prefetch: 50, autoAck: true},
	{queue: "shared", prefetch: 10, hold: 3, shared: true},
	{queue: "shared", prefetch: 1, requeue: true, shared: true},
	{queue: "shared", requeue: true, shared: true},
}

// A reader is a session under way.
type reader struct {
	*client
	style
	session int
	rng     *rand.Rand
	held    []amqp.Delivery
	met     map[int]bool // the messages that basic.get has brought
}

func (c *client) reader(s style, rng *rand.Rand) *reader {
	rd := &reader{client: c, style: s, rng: rng, met: map[int]bool{}}
	c.r.with(func(rec *Record) {
		rd.session = len(rec.Sessions)
		rec.Sessions = append(rec.Sessions, Session{Queue: s.queue, Node: c.node, Began: c.r.now(), AutoAck: s.autoAck, Shared: s.shared, Broken: true})
	})
	return rd
}

// idOf finds a delivery's Publish. Of a fan-out, each queue has its own.
func (rd *reader) idOf(d amqp.Delivery) int {
	id := idOf(d.Body)
	if id >= 0 && d.Exchange == fanExchange {
		id += slices.Index(fanQueues, rd.queue)
	}
	return id
}

// take records a delivery and settles one. A failed ack shows as the channel closing.
func (rd *reader) take(d amqp.Delivery, asked time.Duration) {
	rd.r.event(Event{Kind: delivered, Session: rd.session, Message: rd.idOf(d), Asked: asked, Redelivered: d.Redelivered})
	if rd.held = append(rd.held, d); rd.autoAck || len(rd.held) <= rd.hold {
		return
	}
	d, rd.held = rd.held[0], rd.held[1:]
	if rd.requeue && rd.rng.IntN(5) == 0 {
		rd.r.event(Event{Kind: requeued, Session: rd.session, Message: rd.idOf(d)})
		_ = d.Reject(true)
		return
	}
	rd.r.event(Event{Kind: acked, Session: rd.session, Message: rd.idOf(d)})
	_ = d.Ack(false)
}

func (rd *reader) getOne() (bool, error) {
	asked := rd.r.now()
	d, ok, err := rd.ch.Get(nameOf(rd.queue), false)
	if ok {
		rd.met[rd.idOf(d)] = true
		rd.take(d, asked)
	} else if err == nil {
		rd.r.event(Event{Kind: gotEmpty, Session: rd.session, Message: -1, Asked: asked})
	}
	return ok, err
}

// read goes on while more says so and the channel lasts.
func (rd *reader) read(more func() bool) error {
	if rd.prefetch == 0 {
		for more() {
			if ok, err := rd.getOne(); err != nil {
				return err
			} else if !ok {
				time.Sleep(50 * time.Millisecond)
			}
		}
		return nil
	}
	if err := rd.ch.Qos(rd.prefetch, 0, false); err != nil {
		return err
	}
	deliveries, err := rd.ch.Consume(nameOf(rd.queue), "reader", rd.autoAck, false, false, false, nil)
	if err != nil {
		return err
	}
	for more() {
		select {
		case d, ok := <-deliveries:
			if !ok {
				return amqp.ErrClosed
			}
			rd.take(d, 0)
		case <-time.After(100 * time.Millisecond):
		}
	}
	if rd.autoAck {
		// Nothing comes back, so read all that was sent before leaving.
		err = rd.ch.Cancel("reader", false)
		for d := range deliveries {
			rd.take(d, 0)
		}
		rd.r.with(func(rec *Record) { rec.Sessions[rd.session].Broken = err != nil || rd.ch.IsClosed() })
	}
	return err
}

// loop runs work on one connection after another, reconnecting at once, until the load stops.
// home is the index of the node to prefer, or negative for none.
func (r *run) loop(what string, home int, work func(c *client, rng *rand.Rand) error) {
	rng := rand.New(rand.NewPCG(r.rng.Uint64(), 0))
	r.clients.Go(func() {
		for !r.stopping.Load() {
			index := home
			if home < 0 {
				index = rng.Int()
			}
			c := r.connect(index, rng)
			if c == nil {
				return
			}
			if err := work(c, rng); err != nil {
				r.say("client: %s on %s: %v", what, c.node, err)
			}
			c.close()
		}
	})
}

// lasting returns a function that is true for a random time, up to limit, while the load lasts.
func (r *run) lasting(limit time.Duration, rng *rand.Rand) func() bool {
	end := time.Now().Add(time.Duration(rng.Int64N(int64(limit))))
	return func() bool { return time.Now().Before(end) && !r.stopping.Load() }
}

// startLoad puts a publisher on every node, a reader of every style, and a client that re-declares.
func (r *run) startLoad() {
	for home := range r.nodes {
		r.loop("publish", home, func(c *client, rng *rand.Rand) error {
			for more := r.lasting(time.Minute, rng); more() && !c.ch.IsClosed(); time.Sleep(40 * time.Millisecond) {
				queue := styles[rng.IntN(len(styles))].queue
				if rng.IntN(8) == 0 {
					queue = backlogQueue
				}
				for range 1 + rng.IntN(4) {
					c.publish([]string{"", "amq.direct"}[rng.IntN(2)], queue, false)
				}
			}
			return nil
		})
	}
	for _, s := range styles {
		r.loop("read "+s.queue, -1, func(c *client, rng *rand.Rand) error {
			return c.reader(s, rng).read(r.lasting(15*time.Second, rng))
		})
	}
	r.loop("churn", -1, r.churn)
}

// churn declares, fills, reads and deletes one name over and over, through different nodes.
// After any failure a late request might still land, so the name is not used again.
func (r *run) churn(owner *client, rng *rand.Rand) error {
	other := r.connect(rng.Int(), rng)
	if other == nil {
		return nil
	}
	defer other.close()
	for life, more := 0, r.lasting(20*time.Second, rng); more(); life++ {
		queue := fmt.Sprintf("churn%d#%d", owner.channel, life)
		if err := owner.declare(queue); err != nil {
			return err
		}
		if err := owner.ch.QueueBind(nameOf(queue), nameOf(queue), "amq.direct", false, nil); err != nil {
			return err
		}
		r.unread.Store(queue, true)
		const count = 3
		if !other.fill([]string{"", "amq.direct"}[life%2], count, queue) {
			return fmt.Errorf("%s: not confirmed through %s", queue, other.node)
		}
		time.Sleep(time.Duration(rng.IntN(400)) * time.Millisecond)
		rd := owner.reader(style{queue: queue}, rng)
		for len(rd.met) < count { // A flagged repeat must not take the place of a message.
			if ok, err := rd.getOne(); !ok {
				return fmt.Errorf("%s: nothing to get: %v", queue, err)
			}
		}
		r.unread.Delete(queue)
		if outcome := <-other.publish("", queue, true); outcome != confirmed {
			return fmt.Errorf("%s: %s", queue, outcome)
		}
		if _, err := owner.ch.QueueDelete(nameOf(queue), false, false, false); err != nil {
			return err
		}
		owner, other = other, owner
	}
	return nil
}

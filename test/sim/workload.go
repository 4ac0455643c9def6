package sim

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/broker"
	"github.com/drover-mq/drover/test/lab/history"
)

// workload is the applications that use the cluster.
type workload struct {
	queues     []*queue
	messages   []message
	publishers []*publisher
	consumers  []*consumer
	// audits each name a message that has yet to arrive somewhere, if there is one.
	audits []func() string
	// onEntry, if set, is given each committed entry of a queue.
	onEntry func(queue string, entry []byte)
	// atHeal start the clients of queues that are left alone until then.
	atHeal []func()
	// copiesAsked has the queues whose declaration names a number of copies.
	copiesAsked map[string]int
	// busy counts the scripts of several steps that are under way.
	busy int
}

// queue is one declaration of a queue, and all that happened to it.
type queue struct {
	history.Queue
	fates []fate // parallel to Publishes
	// transient says that it is deleted again. A late publish that was meant for
	// it may reach the next queue of its name.
	transient bool
	// The rejected messages of source come here, and those of this queue go to target.
	source, target *queue
	// entrance names the queue that confirms its messages: this one, or a delay queue.
	entrance string
	delay    time.Duration
	// via names other queues that may hold its messages on their way to its consumers.
	via []string
	// optional says that a confirmed message need not come here. One that does is judged.
	optional bool
	// unsynced says that its entrance is transient, so the ledger sees none of its commits.
	unsynced bool
	// unordered says that this is the history of two queues.
	unordered bool
	// absences are when its letters went to other targets. It takes those over, and they may come after later ones if they are flagged.
	absences []absence
	// priorities has that of each publish, if the queue honours them.
	priorities []uint8
	// work is set if it has delayed retry or order by key, whose order checkWork judges.
	work      *workRules
	loggedEnd uint32 // one more than the highest ID in its own log
	binding   struct {
		absent, changing bool
		since            time.Duration
	}
}

type fate struct {
	saved, acked, rejected bool
	letter                 uint32 // its ID in the target, if it was rejected
	delivered              bool
	firstLease             *lease // of its unflagged delivery
	// loggedAt is when the queue's own log last took it. loggedLate says that the log had it, or a later message, already.
	loggedAt   time.Duration
	loggedLate bool
}

// identify returns a delivered message's ID, or one beyond all that were sent.
func (q *queue) identify(c *cluster, body []byte) uint32 {
	number, ok := numberOf(body)
	if !ok || number >= len(c.messages) || c.messages[number].sizeBytes != len(body) {
		c.failf("%s: delivered a body that nobody sent: %.60q", q.Name, body)
		return math.MaxUint32
	}
	switch m, from := c.messages[number], c.messages[number].queues[0]; {
	case slices.Contains(m.queues, q):
		return m.id
	case from == q.source && !from.fates[m.id].rejected:
		c.failf("%s: message %d was dead-lettered without cause", from.Name, m.id)
	case from == q.source:
		from.fates[m.id].acked = true
		return from.fates[m.id].letter
	case from.Name != q.Name || from.Publishes[m.id].Outcome == history.Confirmed:
		c.failf("%s: delivered message %d of another queue, named %s", q.Name, m.id, from.Name)
	}
	// A late publish that was meant for an earlier queue of this name passes for a publish of its own.
	q.Channels = append(q.Channels, history.Channel{Node: "elsewhere"})
	q.Publishes, q.fates = append(q.Publishes, history.Publish{Channel: uint16(len(q.Channels) - 1)}), append(q.fates, fate{})
	return uint32(len(q.Publishes) - 1)
}

func numberOf(body []byte) (int, bool) {
	rest, ok := bytes.CutPrefix(body, []byte(bodyMark))
	if !ok || len(rest) < 4 {
		return 0, false
	}
	return int(binary.BigEndian.Uint32(rest)), true
}

// noteSaved takes a committed entry of the queue with the given name.
func (c *cluster) noteSaved(name string, entry []byte) {
	if c.onEntry != nil {
		c.onEntry(name, entry)
	}
	for i := 0; ; entry = entry[i+1:] {
		if i = bytes.Index(entry, []byte(bodyMark)); i < 0 {
			return
		}
		number, _ := numberOf(entry[i:])
		for _, q := range c.messages[number].queues {
			if q.entrance == name {
				q.fates[c.messages[number].id].saved = true
			}
			if q.Name == name {
				q.noteLogged(c.messages[number].id, c.Now())
			}
		}
	}
}

// startWorkload declares a few applications' queues, and starts their clients.
func (c *cluster) startWorkload() {
	applications := []func(*cluster, string){
		(*cluster).soleConsumer, (*cluster).soleConsumer, (*cluster).competingConsumers, (*cluster).idleQueue,
		(*cluster).backlog, (*cluster).fanOut, (*cluster).rejections, (*cluster).churn,
		(*cluster).delayed, (*cluster).delayedFanOut, (*cluster).delayedSwitch, (*cluster).delayedChurn,
	}
	for i := range 2 + c.rand.IntN(4) {
		pick(c, applications...)(c, fmt.Sprint("q", i))
	}
	c.pass(c.between(0, 2*time.Second))
}

func (c *cluster) declare(name string, args amqp.Table, then func(*queue)) {
	c.insist("declare "+name, func(ch *broker.Channel, done func(*amqp.Error)) {
		ch.DeclareQueue(broker.QueueDeclare{Name: name, Durable: true, Args: args}, func(_ broker.QueueInfo, err *amqp.Error) { done(err) })
	}, func() { then(c.addQueue(name)) })
}

func (c *cluster) addQueue(name string) *queue {
	q := &queue{Queue: history.Queue{Name: name}, entrance: name}
	c.queues = append(c.queues, q)
	return q
}

// declareNow is declare for a script.
func (c *cluster) declareNow(name string, args amqp.Table) (q *queue) {
	c.declare(name, args, func(declared *queue) { q = declared })
	c.await("a declare", time.Minute, func() bool { return q != nil })
	return q
}

func (c *cluster) newPublisher(queues ...*queue) *publisher {
	p := &publisher{
		c: c, key: queues[0].Name, queues: queues,
		gapMax: pick(c, 200*time.Millisecond, time.Second, 3*time.Second), bodyBytesMax: pick(c, 0, 100, 1000),
	}
	c.publishers = append(c.publishers, p)
	return p
}

func (p *publisher) start() {
	p.connect()
	p.run()
}

func (c *cluster) newConsumer(q *queue) *consumer {
	o := &consumer{
		c: c, queue: q, gets: c.oneIn(5), autoAck: c.oneIn(5), prefetch: pick(c, 1, 3, 50),
		workMax: pick(c, time.Millisecond, 50*time.Millisecond, time.Second),
	}
	if !o.autoAck {
		o.requeues, o.throttles = pick(c, 0, 4, 20), c.oneIn(3)
	}
	return o
}

func (c *cluster) soleConsumer(name string) {
	q := c.declareNow(name, nil)
	for range pick(c, 1, 2) {
		c.newPublisher(q).start()
	}
	c.newConsumer(q).start()
}

func (c *cluster) competingConsumers(name string) {
	q := c.declareNow(name, nil)
	c.newPublisher(q).start()
	for range pick(c, 2, 3) {
		o := c.newConsumer(q)
		o.shared = true
		o.start()
	}
}

// idleQueue has no traffic to show up a leader that is missing, or a copy.
func (c *cluster) idleQueue(name string) {
	q := c.declareNow(name, nil)
	first := c.newPublisher(q)
	first.winding = true
	first.start()
	// Only when it has come to rest unaided is it tried.
	c.atHeal = append(c.atHeal, func() {
		c.busy++
		c.when(func() bool { return c.groupUnrest(c.recordOf(q)) == "" }, func() {
			c.busy--
			probe := c.newPublisher(q)
			probe.winding = true
			probe.start()
			c.newConsumer(q).start()
		})
	})
}

// backlog makes snapshots whose bodies have to be pulled.
func (c *cluster) backlog(name string) {
	q := c.declareNow(name, nil)
	p := c.newPublisher(q)
	p.bodyBytesMax = pick(c, 1000, 8000)
	p.start()
	c.atHeal = append(c.atHeal, func() {
		o := c.newConsumer(q)
		o.gets, o.prefetch = false, 50
		o.start()
	})
}

// fanOut has one queue that is always bound, and one that comes and goes.
func (c *cluster) fanOut(name string) {
	steady, fickle := c.declareNow(name, nil), c.declareNow(name+"-fickle", nil)
	c.fanoutTo(name, steady)
	c.toggleBinding(name, fickle)
	for range pick(c, 1, 2) {
		p := c.newPublisher(steady, fickle)
		p.exchange = name
		p.start()
	}
	c.newConsumer(steady).start()
	c.newConsumer(fickle).start()
}

// toggleBinding binds and unbinds a queue in turn.
func (c *cluster) toggleBinding(exchange string, q *queue) {
	b := &q.binding
	b.absent = true
	c.repeat(3*time.Second, func() {
		if b.changing {
			return
		}
		what, change := "unbind ", (*broker.Channel).Unbind
		if b.changing = true; b.absent {
			what, change = "bind ", (*broker.Channel).Bind
		}
		c.insist(what+q.Name, func(ch *broker.Channel, done func(*amqp.Error)) {
			change(ch, broker.Binding{Source: exchange, Destination: q.Name}, done)
		}, func() { b.absent, b.changing, b.since = !b.absent, false, c.Now() })
	})
}

// churn declares a queue, uses it, empties it, deletes it and starts again.
func (c *cluster) churn(name string) {
	c.busy++
	c.declare(name, nil, func(q *queue) {
		q.transient = true
		p, o := c.newPublisher(q), c.newConsumer(q)
		p.gapMax, o.workMax = 300*time.Millisecond, time.Millisecond
		p.start()
		o.start()
		c.After(c.between(0, 3*time.Second), func() { p.winding = true })
		c.when(func() bool { return p.stopped && q.outstanding() < 0 }, func() {
			o.stop()
			c.insist("delete "+name, func(ch *broker.Channel, done func(*amqp.Error)) {
				ch.DeleteQueue(name, false, false, func(_ int, err *amqp.Error) { done(err) })
			}, func() {
				c.counts["queues deleted"]++
				if c.busy--; !c.healed {
					c.churn(name)
				}
			})
		})
	})
}

// when calls then once done holds.
func (c *cluster) when(done func() bool, then func()) {
	if done() {
		then()
	} else {
		c.After(200*time.Millisecond, func() { c.when(done, then) })
	}
}

func (c *cluster) recordOf(q *queue) *meta.Queue {
	return c.metadata.Queues.Lookup(meta.Name{VHost: "/", Name: q.Name})
}

// outstanding returns a confirmed message that no consumer has kept, or -1.
func (q *queue) outstanding() int {
	for id, p := range q.Publishes {
		if p.Outcome == history.Confirmed && !q.fates[id].acked {
			return id
		}
	}
	return -1
}

// windDown has each publisher get one more confirm, and every queue emptied.
func (c *cluster) windDown() {
	for _, p := range c.publishers {
		p.winding = true
	}
	for _, start := range c.atHeal {
		start()
	}
}

// unfinished says what the clients are still waiting for, if anything.
func (c *cluster) unfinished() string {
	for _, p := range c.publishers {
		if !p.stopped || p.connection != nil && p.unanswered > 0 {
			return "a publisher gets no confirm from " + p.key
		}
	}
	for _, q := range c.queues {
		if id := q.outstanding(); id >= 0 && !q.optional {
			return fmt.Sprintf("%s: message %d, confirmed at %v, has not been consumed", q.Name, id, q.Publishes[id].Answered)
		}
		if q.binding.changing {
			return q.Name + ": a change of its binding is not answered"
		}
		if record := c.recordOf(q); record != nil && c.leader(record.Group) != nil {
			if s, _ := c.leader(record.Group).Queues.Stats(record.Group); s.Ready+s.Unacked+s.Dead > 0 {
				return fmt.Sprintf("%s is not empty: %+v", q.Name, s)
			}
		}
	}
	for _, audit := range c.audits {
		if why := audit(); why != "" {
			return why
		}
	}
	if c.busy > 0 {
		return "a queue is not yet deleted, or an idle one not at rest"
	}
	return ""
}

func (c *cluster) checkHistory() {
	for _, q := range c.queues {
		c.checkOrderOfWork(q)
		for _, v := range q.violations() {
			if !q.excuses(v.Rule) {
				c.failf("%v", v)
			}
		}
	}
}

func (q *queue) excuses(rule history.Rule) bool {
	return q.optional && rule == history.Lost || (q.unordered || q.work != nil) && rule == history.Reordered
}

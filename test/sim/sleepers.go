package sim

import (
	"fmt"
	"io"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
)

// Sleepers is a storm over queues that sleep with their consumers, unsettled deliveries and timers for most of the time.
// Some of those consumers never come back if their node fails, and nothing but their shelf may then wake the queue.
func Sleepers(seed uint64, w io.Writer) Result {
	c := newCluster(seed, w)
	c.grouping = grouping{placementGroups: pick(c, 1, 2), spillsAsUsual: true, boardAfter: boardAfterOf(seed)}
	storms := []func(*cluster){func(*cluster) {}, (*cluster).regroups, (*cluster).blackouts, (*cluster).sicken}
	return c.run(func(c *cluster) {
		kinds := []func(*cluster, string){(*cluster).drowsyConsumer, (*cluster).standby, (*cluster).longDelay, (*cluster).loneListener}
		for i := range 3 * len(kinds) {
			kinds[i%len(kinds)](c, fmt.Sprint("sleeper", i))
		}
		c.repeat(30*time.Second, c.turnOver)
		c.repeat(time.Second, c.countRestingSessions)
		c.pass(40 * time.Second)
		storms[seed%uint64(len(storms))](c)
	})
}

func (c *cluster) countRestingSessions() {
	for _, n := range c.where((*node).running) {
		if n.Core != nil && n.Sessions != nil {
			c.counts["sessions seen to rest"] += n.Sessions.Stats().Resting
		}
	}
}

func (c *cluster) rarePublisher(q *queue) *publisher {
	p := c.newPublisher(q)
	p.gapMax = time.Minute
	c.atHeal = append(c.atHeal, func() { // Its next turn may be minutes off.
		p.gapMax = time.Second
		p.run()
	})
	return p
}

func (c *cluster) patientConsumer(q *queue) *consumer {
	o := c.newConsumer(q)
	o.gets, o.throttles, o.steady = false, false, true
	return o
}

// drowsyConsumer holds each message for long enough that its queue boards meanwhile.
func (c *cluster) drowsyConsumer(name string) {
	q := c.declareNow(name, nil)
	c.rarePublisher(q).start()
	o := c.patientConsumer(q)
	o.autoAck, o.workMax = false, 20*time.Second
	c.atHeal = append(c.atHeal, func() { o.workMax = time.Millisecond })
	o.start()
}

func (c *cluster) standby(name string) {
	q := c.declareNow(name, amqp.Table{"x-single-active-consumer": true})
	c.rarePublisher(q).start()
	for range 2 {
		o := c.patientConsumer(q)
		o.shared = true
		o.start()
	}
}

// longDelay has messages wait out a TTL on a shelf.
func (c *cluster) longDelay(name string) {
	q, args := c.declareNow(name, nil), toQueue(name)
	q.entrance, q.delay = name+"-delay", pick(c, 20*time.Second, time.Minute)
	args["x-message-ttl"] = q.delay.Milliseconds()
	c.declareNow(q.entrance, args)
	p := c.rarePublisher(q)
	p.key = q.entrance
	p.start()
	c.patientConsumer(q).start()
}

// loneListener has no publisher. In the end the queue must have its consumer exactly if that is still connected.
func (c *cluster) loneListener(name string) {
	q := c.declareNow(name, nil)
	o := c.patientConsumer(q)
	o.start()
	c.After(10*time.Second, func() { o.stopped = true })
	c.audits = append(c.audits, func() string {
		record, connected := c.recordOf(q), 0
		if record == nil || c.leader(record.Group) == nil {
			return name + " has no leader"
		}
		if o.connection != nil && !o.connection.closed {
			connected = 1
		}
		if s, _ := c.leader(record.Group).Queues.Stats(record.Group); s.Consumers != connected {
			return fmt.Sprintf("%s has %d consumers, and %d are connected", name, s.Consumers, connected)
		}
		return ""
	})
}

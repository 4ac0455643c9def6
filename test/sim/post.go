package sim

import (
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/frontend/broker"
	"github.com/drover-mq/drover/test/lab/history"
)

// Letters is a storm whose applications all use dead letters: in chains, loops and fan-outs, and with targets that
// are full, deleted and unbound. One seed in three has disks that fill up, and another begins with the older binary.
// In the end every confirmed message must have reached each of its targets.
func Letters(seed uint64, w io.Writer) Result {
	c := newCluster(seed, w)
	isCramped, upgrades := seed%3 == 1, seed%3 == 2
	c.installsOlder = upgrades
	var settling time.Duration
	err := c.play(func() {
		s := c.chooseShape()
		if isCramped {
			s.config.SegmentBytes, s.diskBytes, s.otherPart = 128<<10, []int64{8 << 20, pick[int64](c, 8<<20, 16<<20)}, 0.7
		}
		c.found(s)
		applications := []func(*cluster, string){(*cluster).letterTree, (*cluster).replacedTargets, (*cluster).retryLoop}
		for i := range 2 {
			pick(c, applications...)(c, fmt.Sprint("q", i))
		}
		pick(c, (*cluster).delayedSwitch, (*cluster).delayedChurn, (*cluster).delayedFanOut)(c, "q2")
		if isCramped {
			c.hoarder(c.declareNow("hoard", nil), 2<<10)
		}
		if upgrades {
			c.rollAndFinalize()
		}
		c.storm(s.storm)
		settling = c.settle()
	})
	return Result{err, c.trace, c.counts, settling}
}

func refusingAt(length int) amqp.Table {
	return amqp.Table{"x-max-length": length, "x-overflow": "reject-publish"}
}

// hurry has a publisher send more in a storm than a queue keeps of its letters in memory, unless the cluster is too slow for that.
func (c *cluster) hurry(p *publisher) {
	if c.shape.netDelay+c.shape.diskDelay < 10*time.Millisecond {
		p.gapMax = pick(c, 40*time.Millisecond, 200*time.Millisecond)
	}
}

func (c *cluster) consumeQuickly(q *queue) {
	o := c.newConsumer(q)
	o.gets, o.prefetch, o.workMax, o.throttles = false, 50, time.Millisecond, false
	o.start()
}

// letterTree fans letters out to a sound target, to one that is full until the others have all theirs, and to a chain that fans out again.
func (c *cluster) letterTree(name string) {
	sound, full := c.declareNow(name, nil), c.declareNow(name+"-full", refusingAt(100))
	left, right := c.declareNow(name+"-left", nil), c.declareNow(name+"-right", refusingAt(50))
	args := toExchange(name + "-leaves")
	args["x-message-ttl"] = pick(c, 0, 100, 2000)
	branch := c.declareNow(name+"-branch", args)
	left.via, right.via = []string{branch.Name}, []string{branch.Name}
	c.fanoutTo(name+"-leaves", left, right)
	c.fanoutTo(name, sound, full, branch)
	c.hurry(c.delay(name+"-delay", toExchange(name), sound, full, left, right))
	for _, q := range []*queue{sound, left, right} {
		c.consumeQuickly(q)
	}
	// The others must not need it to be consumed, unless the letters that wait for it may fill the disks.
	othersAreDone := func() bool {
		return len(c.shape.diskBytes) > 0 || max(sound.outstanding(), left.outstanding(), right.outstanding()) < 0
	}
	c.atHeal = append(c.atHeal, func() { c.when(othersAreDone, func() { c.consumeQuickly(full) }) })
}

// replacedTargets sends letters with two keys through one source. One key always leads to a sound queue. The other leads in
// turn to a queue that takes nothing, which is then deleted or unbound, and to the queue that must get all of its letters.
func (c *cluster) replacedTargets(name string) {
	sound, heir := c.declareNow(name, nil), c.declareNow(name+"-heir", nil)
	heir.absences = []absence{{until: math.MaxInt64}}
	args := toExchange("amq.direct")
	args["x-message-ttl"] = 0
	source := c.declareNow(name+"-delay", args)
	c.fanoutTo(name, source)
	change := func(what string, f func(*broker.Channel, broker.Binding, func(*amqp.Error))) func(to, key string, then func()) {
		return func(to, key string, then func()) {
			c.insist(what+to, func(ch *broker.Channel, done func(*amqp.Error)) {
				f(ch, broker.Binding{Source: "amq.direct", Destination: to, Key: key}, done)
			}, then)
		}
	}
	bind, unbind := change("bind ", (*broker.Channel).Bind), change("unbind ", (*broker.Channel).Unbind)
	remove := func(q, _ string, then func()) {
		c.insist("delete "+q, func(ch *broker.Channel, done func(*amqp.Error)) {
			ch.DeleteQueue(q, false, false, func(_ int, err *amqp.Error) { done(err) })
		}, then)
	}
	bind(sound.Name, sound.Name, func() {})
	for _, q := range []*queue{sound, heir} {
		p := c.newPublisher(q)
		p.exchange, q.entrance = name, source.Name
		c.hurry(p)
		p.start()
		c.consumeQuickly(q)
	}
	c.cycle(func(next func()) {
		c.counts["targets replaced"]++
		c.declare(fmt.Sprint(name, "-closed", c.counts["targets replaced"]), refusingAt(0), func(closed *queue) {
			closed.transient = true
			heir.absences = append(heir.absences, absence{c.Now(), math.MaxInt64})
			replace := func() {
				for i, a := range heir.absences {
					heir.absences[i].until = min(a.until, c.Now())
				}
				pick(c, unbind, remove)(closed.Name, heir.Name, next)
			}
			unbind(heir.Name, heir.Name, func() {
				bind(closed.Name, heir.Name, func() {
					c.After(c.between(0, 15*time.Second), func() { bind(heir.Name, heir.Name, replace) })
				})
			})
		})
	})
}

// An absence lasts from when a client asks to unbind a queue until it hears that the queue is bound again.
type absence struct{ from, until time.Duration }

func (q *queue) noteLogged(id uint32, now time.Duration) {
	q.fates[id].loggedAt, q.fates[id].loggedLate = now, id < q.loggedEnd
	q.loggedEnd = max(q.loggedEnd, id+1)
}

// lateViolations lets a letter be out of order only if it never came unflagged, reached the queue out of order, and was on its
// way there during an absence of the queue, so that it can have been inherited. Every other rule holds for all letters.
func (q *queue) lateViolations() []history.Violation {
	found := slices.DeleteFunc(q.Check(), func(v history.Violation) bool { return v.Rule == history.Reordered || v.Rule == history.Overtaken })
	isOnTime := map[uint32]bool{}
	for _, d := range q.Deliveries {
		mayBeInherited := int(d.Message) < len(q.Publishes) && q.fates[d.Message].loggedLate &&
			slices.ContainsFunc(q.absences, func(a absence) bool {
				return q.Publishes[d.Message].Sent <= a.until && a.from <= q.fates[d.Message].loggedAt
			})
		isOnTime[d.Message] = isOnTime[d.Message] || !d.Redelivered || !mayBeInherited
	}
	return append(found, q.checkOnly(func(id uint32) bool { return isOnTime[id] })...)
}

// retryLoop has a worker reject each message a few times. Each rejection fans out to an audit queue, and to a queue
// from which the message returns to the worker.
func (c *cluster) retryLoop(name string) {
	back := toQueue(name)
	back["x-message-ttl"] = pick(c, 0, 100, 2000)
	work, wait, audit := c.declareNow(name, toExchange(name)), c.declareNow(name+"-wait", back), c.declareNow(name+"-audit", refusingAt(20))
	work.optional = true // Its messages come several times, so they are judged here.
	c.fanoutTo(name, wait, audit)
	c.newPublisher(work).start()
	laps := pick[int64](c, 1, 3)
	worked, audited := c.countLaps(work, laps), c.countLaps(audit, 0)
	c.audits = append(c.audits, func() string {
		for id, p := range work.Publishes {
			for n := int64(1); n <= laps && p.Outcome == history.Confirmed; n++ {
				if l := (lap{uint32(id), n}); !worked[l] || !audited[l] {
					return fmt.Sprintf("%s: message %d has not reached both queues after rejection %d", name, id, n)
				}
			}
		}
		return ""
	})
}

// A lap is a message that has been rejected so many times.
type lap struct {
	id         uint32
	rejections int64
}

// countLaps consumes a queue for the rest of the run, and rejects each message until it has made so many laps. No lap may come again unflagged.
func (c *cluster) countLaps(q *queue, laps int64) map[lap]bool {
	seen := map[lap]bool{}
	var consume func(*connection)
	consume = func(k *connection) {
		k.onEnd = func() { c.connect(nil, consume) }
		k.onDelivery = func(d broker.Delivery) {
			number, _ := numberOf(d.Message.Body())
			l, outcome := lap{c.messages[number].id, rejectionsOf(d.Message)}, broker.Ack
			if seen[l] && !d.Redelivered {
				c.failf("%s: message %d came again unflagged after rejection %d", q.Name, l.id, l.rejections)
			}
			seen[l] = true
			if l.rejections < laps {
				outcome = broker.Reject
			}
			k.send(func(ch *broker.Channel) {
				ch.Passed(d.Tag)
				ch.Settle(d.Tag, false, outcome)
			})
		}
		k.send(func(ch *broker.Channel) {
			ch.Consume(broker.Consume{Queue: q.Name}, func(_ string, err *amqp.Error) { k.ok(err) })
		})
	}
	c.connect(nil, consume)
	return seen
}

func rejectionsOf(m amqp.Message) int64 {
	field, _ := m.Header().Field("x-death")
	deaths, _ := field.([]any)
	for _, entry := range deaths {
		if death := entry.(amqp.Table); death["reason"] == "rejected" {
			return death["count"].(int64)
		}
	}
	return 0
}

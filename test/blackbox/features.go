package main

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync/atomic"
	"time"

	amqp "github.com/rabbitmq/amqp091-go"
)

// featureScenes put priorities, delays and the hash exchange through faults. All three are in use in most of them.
var featureScenes = []scene{
	{"features-storm", withFeatures(0, storm), setting{}},
	{"features-drain", withFeatures(0, drainAmidTheDead), setting{}},
	{"features-deep-drain", withFeatures(60_000, drainAmidTheDead), setting{}},
	{"features-aimed", withFeatures(0, strikeFeatures), setting{founders: 5}},
	{"features-deep-aimed", withFeatures(60_000, strikeFeatures), setting{founders: 5}},
	{"features-roulette", withFeatures(0, roulette), setting{founders: 4}},
	{"delays-outage", delaysThroughOutages, setting{founders: 3, defaults: true, unloaded: true}},
	{"delays-wrong-clock", delaysWithAWrongClock, setting{founders: 3, defaults: true, unloaded: true, faulty: true}},
	{"delays-slow-election", delaysAfterASlowElection, setting{founders: 3, defaults: true, unloaded: true}},
	{"delays-full-target", delaysBesideAFullTarget, setting{founders: 3, defaults: true, unloaded: true}},
}

const (
	delayExchange = "later"
	delayQueue    = "amq.delayed." + delayExchange // where its messages wait
	hashExchange  = "hashed"
	hashVisitor   = "hashed-visitor" // its binding comes and goes
	hashKeys      = 64
	deepRanked    = "ranked-deep" // it is read only at the end
)

var (
	rankedStyles = []style{
		{queue: "ranked-holding", prefetch: 20, hold: 10},
		{queue: "ranked-requeuing", prefetch: 1, requeue: true},
		{queue: "ranked-getting", requeue: true},
		{queue: "ranked-quorum", prefetch: 5, hold: 2},
		{queue: "ranked-shared", prefetch: 10, hold: 3, shared: true},
		{queue: "ranked-shared", prefetch: 1, requeue: true, shared: true},
	}
	dueStyles = []style{
		{queue: "due-plain", prefetch: 200},
		{queue: "due-holding", prefetch: 40, hold: 25},
		{queue: "due-shared", prefetch: 20, hold: 3, shared: true},
		{queue: "due-shared", prefetch: 5, requeue: true, shared: true},
	}
	hashedQueues = []string{"hashed0", "hashed1", "hashed2", "hashed3"}
	// The delays have one to four digits, since a message waits in a line for each.
	delaysMillis = []int{0, 7, 50, 730, 1990, 4000, 12_340, 29_990}
)

// sendAs is send for a message that has properties, which p describes.
func (c *client) sendAs(exchange, key string, msg amqp.Publishing, p Publish) <-chan Outcome {
	id := c.note(false, p.Queue)
	c.r.with(func(rec *Record) { rec.Publishes[id].Class, rec.Publishes[id].Or = p.Class, p.Or })
	return c.transmit(exchange, key, msg, id, 1)
}

// sendRanked sometimes asks for more than the queue's highest priority. The client leaves out a priority of 0.
func (c *client) sendRanked(queue string, rng *rand.Rand) <-chan Outcome {
	asked := []int{0, 0, 1, 2, 4, 5, 9, 31, 200}[rng.IntN(9)]
	above := min(asked, 9)
	if queue == "ranked-quorum" && asked > 0 {
		above = min(asked, 31) - 4
	}
	return c.sendAs("", queue, amqp.Publishing{Priority: uint8(asked)}, Publish{Queue: queue, Class: Class{Priority: above}})
}

func (c *client) sendDelayed(queue string, millis int) <-chan Outcome {
	return c.sendAs(delayExchange, queue, amqp.Publishing{Headers: amqp.Table{"x-delay": int32(millis)}},
		Publish{Queue: queue, Class: Class{Delay: time.Duration(millis) * time.Millisecond}})
}

func (r *run) declareWith(c *client, queue string, args amqp.Table) {
	if !slices.Contains(r.declared, queue) {
		_, err := c.ch.QueueDeclare(queue, true, false, false, false, args)
		must(err)
		r.declared = append(r.declared, queue)
		r.unread.Store(queue, true)
	}
}

func (r *run) readAs(styles ...style) {
	for _, s := range styles {
		r.loop("read "+s.queue, -1, func(c *client, rng *rand.Rand) error {
			err := c.reader(s, rng).read(r.lasting(10*time.Second, rng))
			if s.queue != "due-plain" && !s.shared && !r.stopping.Load() {
				c.close()
				time.Sleep(time.Duration(rng.IntN(2)) * time.Second) // A backlog gives priorities something to sort.
			}
			return err
		})
	}
}

// publishUntil keeps three publishers calling send until enough is set.
func (r *run) publishUntil(enough *atomic.Bool, what string, send func(*client, *rand.Rand)) {
	for range 3 {
		r.loop(what, -1, func(c *client, rng *rand.Rand) error {
			for more := r.lasting(20*time.Second, rng); more() && !c.ch.IsClosed(); time.Sleep(25 * time.Millisecond) {
				if !enough.Load() {
					send(c, rng)
				}
			}
			return nil
		})
	}
}

func (r *run) declareDelayed(c *client) {
	must(c.ch.ExchangeDeclare(delayExchange, "x-delayed-message", true, false, false, false, amqp.Table{"x-delayed-type": "direct"}))
	for _, s := range dueStyles {
		r.declareWith(c, s.queue, nil)
		must(c.ch.QueueBind(s.queue, s.queue, delayExchange, false, nil))
	}
}

// learnRoutes finds the queue that each key is hashed to, with messages that are not recorded.
func learnRoutes(c *client) map[string]string {
	for key := range hashKeys {
		confirm, err := c.ch.PublishWithDeferredConfirm(hashExchange, fmt.Sprint("key", key), false, false, amqp.Publishing{})
		must(err)
		confirm.Wait()
	}
	routes := map[string]string{}
	for _, q := range append(slices.Clone(hashedQueues), hashVisitor) {
		for {
			d, ok, err := c.ch.Get(q, false)
			if must(err); !ok {
				break
			}
			must(d.Ack(false))
			routes[d.RoutingKey] = q
		}
	}
	c.r.expect(ruleLost, "keys that the hash exchange routes", hashKeys, len(routes), "")
	return routes
}

// startHashing requires each key to keep its queue, through every node and fault. Only the keys that the visitor gains may go there instead.
func (r *run) startHashing(c *client, enough *atomic.Bool) {
	must(c.ch.ExchangeDeclare(hashExchange, "x-consistent-hash", true, false, false, false, nil))
	for i, q := range hashedQueues {
		r.declareWith(c, q, nil)
		must(c.ch.QueueBind(q, fmt.Sprint(1+i), hashExchange, false, nil))
	}
	r.declareWith(c, hashVisitor, nil)
	without := learnRoutes(c)
	must(c.ch.QueueBind(hashVisitor, "3", hashExchange, false, nil))
	with := learnRoutes(c)
	for key, q := range with {
		r.expect(ruleForeign, "a new binding moves "+key+" between old ones", true, q == without[key] || q == hashVisitor, q)
	}
	r.sleep(2 * time.Second) // The acks of the messages that are not recorded must outlive the first fault.
	r.publishUntil(enough, "hash", func(c *client, rng *rand.Rand) {
		key := fmt.Sprint("key", rng.IntN(hashKeys))
		c.sendAs(hashExchange, key, amqp.Publishing{}, Publish{Queue: without[key], Or: with[key]})
	})
	r.loop("rebind", -1, func(c *client, rng *rand.Rand) error {
		time.Sleep(time.Duration(rng.IntN(2000)) * time.Millisecond)
		if rng.IntN(2) == 0 {
			return c.ch.QueueUnbind(hashVisitor, "3", hashExchange, nil)
		}
		return c.ch.QueueBind(hashVisitor, "3", hashExchange, false, nil)
	})
	r.readAs(style{queue: hashedQueues[0], prefetch: 20, hold: 5}, style{queue: hashedQueues[3], prefetch: 50})
}

// backlog sends so many messages, and requires their confirms.
func (r *run) backlog(count int, send func() <-chan Outcome) {
	var refused int
	for ; count > 0; count -= 1000 {
		var results []<-chan Outcome
		for range min(count, 1000) {
			results = append(results, send())
		}
		for _, result := range results {
			if <-result != confirmed {
				refused++
			}
		}
	}
	r.expect(ruleAvailable, "messages of a backlog that are not confirmed", 0, refused, "")
}

// withFeatures plays a scene while all three features are in use. So many messages wait in a queue with priorities, and as many for their time.
func withFeatures(depth int, play func(*run)) func(*run) {
	return func(r *run) {
		c, err := r.dial(r.working()[0])
		must(err)
		r.declareWith(c, "ranked-quorum", amqp.Table{"x-queue-type": "quorum"})
		ranked := []string{deepRanked}
		for _, s := range rankedStyles {
			ranked = append(ranked, s.queue)
		}
		for _, q := range ranked {
			r.declareWith(c, q, amqp.Table{"x-max-priority": int32(9)})
		}
		r.declareDelayed(c)
		var enough atomic.Bool
		r.startHashing(c, &enough)
		rng := rand.New(rand.NewPCG(r.rng.Uint64(), 0))
		r.backlog(depth, func() <-chan Outcome { return c.sendRanked(deepRanked, rng) })
		r.backlog(depth, func() <-chan Outcome {
			return c.sendDelayed("due-plain", []int{12_340, 29_990, 55_550, 70_000}[rng.IntN(4)])
		})
		c.close()
		r.publishUntil(&enough, "rank", func(c *client, rng *rand.Rand) { c.sendRanked(ranked[rng.IntN(len(ranked))], rng) })
		r.publishUntil(&enough, "delay", func(c *client, rng *rand.Rand) {
			for range 2 {
				c.sendDelayed(dueStyles[rng.IntN(len(dueStyles))].queue, delaysMillis[rng.IntN(len(delaysMillis))])
			}
		})
		r.readAs(slices.Concat(rankedStyles, dueStyles)...)
		play(r)
		r.heal()
		r.settle()
		enough.Store(true)
		r.awaitArrivals("ranked-quorum", "due-plain", "due-holding", "due-shared")
	}
}

// awaitArrivals waits for the messages that a queue's last one may rightly overtake. The rule for loss judges what is left.
func (r *run) awaitArrivals(queues ...string) {
	r.sleep(time.Second)
	began := r.now()
	r.eventually(healLimit, func() bool {
		return !slices.ContainsFunc(queues, func(q string) bool { return r.owed(q) > 0 })
	})
	r.say("waited %v for late messages", r.now()-began)
}

// drainAmidTheDead drains a dead node and a live one, strikes a third meanwhile, and switches the drained ones off.
// It aims at the copies of the queues that use the features, if there are any.
func drainAmidTheDead(r *run) {
	aims := []string{backlogQueue, "shared", "holding"}
	if slices.Contains(r.declared, deepRanked) {
		aims = []string{delayQueue, deepRanked, delayQueue}
	}
	r.order("moves", "limit", "8MiB/s")
	for _, queue := range aims {
		dead, leaving, staying := r.cast(queue)
		if r.rng.IntN(2) == 0 {
			r.isolate(dead)
		}
		r.crash(dead)
		dead.retired = true
		r.order("drain", dead.name, "--detach")
		r.drain(leaving)
		r.dawdle([]time.Duration{50 * time.Millisecond, 3 * time.Second}[r.rng.IntN(2)])
		victim := []*node{staying, leaving, r.working()[0]}[r.rng.IntN(3)]
		if r.rng.IntN(2) == 0 {
			r.pause(victim)
			r.dawdle(8 * time.Second)
			r.resume(victim)
		} else {
			r.kill(victim)
			r.dawdle(4 * time.Second)
			r.launch(victim)
			r.awaitAnswer([]*node{victim})
		}
		r.awaitDrain(dead.name, leaving.name)
		r.kill(leaving, staying)
		r.probe("with the drained nodes off and another dead")
		r.heal()
		r.settle()
		r.undrainAll()
	}
}

// strikeFeatures aims one fault after another at the copies of the queues that use the features, and ruins one of their disks each time.
func strikeFeatures(r *run) {
	for _, queue := range []string{delayQueue, deepRanked, delayQueue, "due-shared"} {
		copies := r.copiesOf(queue)
		strike := damages[r.rng.IntN(len(damages))](r, copies[r.rng.IntN(len(copies))])
		r.dawdle(3 * time.Second)
		strike()
		for range 2 {
			passing[r.rng.IntN(len(passing))](r, copies)
			r.dawdle(6 * time.Second)
			r.heal()
			r.dawdle(time.Second)
			copies = append(copies[1:], copies[0])
		}
	}
}

// withDelays plays a scene under a steady flow of delayed messages.
func (r *run) withDelays(play func()) {
	c, err := r.dial(r.working()[0])
	must(err)
	r.declareDelayed(c)
	c.close()
	var enough atomic.Bool
	r.publishUntil(&enough, "delay", func(c *client, rng *rand.Rand) {
		for _, millis := range delaysMillis {
			c.sendDelayed("due-plain", millis)
		}
	})
	r.readAs(dueStyles[0])
	r.sleep(5 * time.Second)
	play()
	enough.Store(true)
	r.awaitArrivals("due-plain")
}

// delaysThroughOutages stops the waiting messages' queue for a while, so that many are overdue when new ones join them.
func delaysThroughOutages(r *run) {
	r.withDelays(func() {
		for round := range 6 {
			copies := r.copiesOf(delayQueue)
			switch round % 3 {
			case 0:
				r.cutPower(copies...)
			case 1:
				r.kill(copies[1:]...)
			case 2:
				r.pause(copies[0])
				r.pause(copies[1])
			}
			r.sleep(2 * time.Second)
			r.dawdle(12 * time.Second)
			r.heal()
			r.sleep(5 * time.Second)
		}
	})
}

// delaysWithAWrongClock sets one clock of three an hour ahead or back, which is documented to do no harm, and then
// restarts all nodes. Each of the three is late in turn, so that at first only two clocks can be compared.
func delaysWithAWrongClock(r *run) {
	r.withDelays(func() {
		wrong := r.copiesOf(delayQueue)[0]
		for _, late := range r.nodes {
			offset := []time.Duration{time.Hour, time.Hour, -time.Hour}[r.rng.IntN(3)]
			r.kill(r.nodes...)
			r.say("the clock of %s is off by %v", wrong, offset)
			must(os.WriteFile(r.faultFile(wrong), fmt.Appendf(nil, `{"clock_offset_ms": %d}`, offset.Milliseconds()), 0o600))
			r.boot(300*time.Millisecond, r.others(late)...)
			r.sleep(6 * time.Second)
			r.launch(late)
			r.settle()
			r.say("the clock of %s is right again", wrong)
			must(os.WriteFile(r.faultFile(wrong), []byte("{}"), 0o600))
			r.sleep(4 * time.Second)
		}
	})
}

// delaysAfterASlowElection elects a leader over slow links, so that it hears late what the other clocks say. Then the
// links recover, and all nodes restart. Every clock is right throughout, so no message may come early.
// Only a few messages are sent, because a slow link carries little.
func delaysAfterASlowElection(r *run) {
	c, err := r.dial(r.working()[0])
	must(err)
	r.declareDelayed(c)
	c.close()
	r.readAs(dueStyles[0])
	send := func(millis int) {
		r.expect(ruleAvailable, "a delayed message is confirmed", true, r.eventually(hangLimit, func() bool {
			c, err := r.dial(r.working()[0])
			if err != nil {
				return false
			}
			defer c.close()
			return <-c.sendDelayed("due-plain", millis) == confirmed
		}), "")
	}
	for _, lag := range []time.Duration{30 * time.Millisecond, 100 * time.Millisecond, 200 * time.Millisecond} {
		r.net.slow(lag)
		r.kill(r.nodes...)
		r.boot(time.Millisecond, r.nodes...)
		send(10)
		r.net.slow(0)
		r.sleep(3 * time.Second)
		for range 5 {
			send(8000)
		}
		r.kill(r.nodes...)
		r.boot(time.Millisecond, r.nodes...)
		r.awaitArrivals("due-plain")
	}
}

// delaysBesideAFullTarget sends delayed messages to a queue that is full and refuses them. Those for another
// queue must still arrive in time, and the full one must get its own once it is read.
func delaysBesideAFullTarget(r *run) {
	const full = "due-full"
	c, err := r.dial(r.working()[0])
	must(err)
	defer c.close()
	r.declareDelayed(c)
	r.declareWith(c, full, amqp.Table{"x-max-length": int32(200), "x-overflow": "reject-publish"})
	must(c.ch.QueueBind(full, full, delayExchange, false, nil))
	r.readAs(dueStyles[0])
	r.backlog(1500, func() <-chan Outcome { return c.sendDelayed(full, 100) })
	r.backlog(10, func() <-chan Outcome { return c.sendDelayed("due-plain", 1000) })
	arrived := r.eventually(time.Minute, func() bool { return r.owed("due-plain") == 0 })
	_, status := r.operate("status")
	r.expect(rulePrompt, "messages that were delayed by 1 s arrive within a minute, beside a full queue", true, arrived, status)
	r.readAs(style{queue: full, prefetch: 100})
	r.awaitArrivals(full, "due-plain")
}

package sim

import (
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/routing"
	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/broker"
	machine "github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/server/core"
	"github.com/drover-mq/drover/test/lab/history"
)

// acrossUpgrade has the workloads that begin before the storm, whichever version is active, and go on through the raise.
var acrossUpgrade = []func(*cluster){
	func(c *cluster) { c.prioritizeInVain("early") },
	func(c *cluster) { c.rankedSingleActive("outranked") },
	func(c *cluster) { c.deleteIfIdle("idle") },
	func(c *cluster) { c.moveInto("narrow") },
	func(c *cluster) { c.endBeforeLetters("expiring", true) },
}

// afterUpgrade has the workloads that begin once the newest version is active. Add one for each feature that needs it.
var afterUpgrade []func(*cluster)

// features has more workloads that go on through the raise. Each counts in c.busy until it has started.
var features = []func(*cluster){
	func(c *cluster) { c.prioritized("ranked") },
	func(c *cluster) { c.delayedByExchange("later") },
	(*cluster).giveDefaults,
	func(c *cluster) { c.imported("imported") },
	func(c *cluster) { c.workQueue("keyed", 5, c.drawPause()) },
	func(c *cluster) { c.deduplicated("orders", amqp.Table{}) },
	func(c *cluster) { c.transactional("bills") },
	func(c *cluster) { c.endUnderWorkers("held") },
}

// upgrade is what the operator has done about releases.
type upgrade struct {
	// installsOlder says which binary a new machine gets, and finalizing that she has asked to finalize.
	installsOlder, finalizing bool
}

// Upgrade is Run on a cluster that begins with the older binary. During the storm an operator swaps binaries,
// in both directions, and keeps trying to finalize. Once that succeeds, applications use what is new.
// In half of the seeds the cluster begins with the newer binary, so that they meet the whole storm.
func Upgrade(seed uint64, w io.Writer) Result { return newCluster(seed, w).runUpgrade() }

// UpgradeFromPrevious is Upgrade on a cluster that always begins with the older binary.
func UpgradeFromPrevious(seed uint64, w io.Writer) Result {
	c := newCluster(seed, w)
	c.installsOlder = true
	return c.runUpgrade()
}

// makeOlder limits a node to what the older binary knows.
func (c *cluster) makeOlder(config *core.Config) {
	config.Versions = version.Range{Oldest: version.Second, Newest: version.OldestServed}
}

// beginUnder starts some workloads once a version is active.
func (c *cluster) beginUnder(active version.Number, workloads []func(*cluster)) {
	c.busy++
	c.when(func() bool { return c.metadata.Upgrade.Active >= active }, func() {
		c.busy--
		for _, begin := range workloads {
			begin(c)
		}
	})
}

func (c *cluster) runUpgrade(more ...func(*cluster)) Result {
	c.installsOlder = c.installsOlder || c.oneIn(2)
	var settling time.Duration
	err := c.play(func() {
		c.found(c.chooseShape())
		c.startWorkload()
		for _, begin := range slices.Concat(acrossUpgrade, more) {
			begin(c)
		}
		c.rollAndFinalize()
		c.beginUnder(version.OldestServed, features)
		c.beginUnder(version.Supported.Newest, afterUpgrade)
		c.storm(c.shape.storm)
		settling = c.settle()
	})
	return Result{err, c.trace, c.counts, settling}
}

func (c *cluster) rollAndFinalize() {
	c.repeat(pick(c, 200*time.Millisecond, time.Second, 3*time.Second), c.swapBinary)
	c.repeat(2*time.Second, c.finalize)
	c.atHeal = append(c.atHeal, c.finishUpgrade)
}

func (c *cluster) isUpgraded() bool { return c.metadata.Upgrade.Active == version.Supported.Newest }

// swapBinary mostly goes forward. It also goes back when that is too late, which must be refused.
func (c *cluster) swapBinary() {
	older := c.installsOlder && c.oneIn(6)
	if n := c.any(func(n *node) bool { return n.older != older }); n != nil && !c.calm {
		c.counts[fmt.Sprint("binaries swapped, to the older: ", older)]++
		c.install(n, older)
	}
}

func (c *cluster) install(n *node, older bool) {
	if n.older = older; !n.halted {
		c.kill(n)
		c.start(n)
	}
}

func (c *cluster) finalize() {
	c.finalizing = true
	c.order(meta.Finalize{})
}

func (c *cluster) finishUpgrade() {
	c.installsOlder = false
	for _, n := range c.where(func(n *node) bool { return n.isFirst() && (n.older || n.ranOlder) }) {
		c.install(n, false)
	}
	if !c.isUpgraded() {
		for _, n := range c.where(func(n *node) bool { return n.scrapped }) { // as the refusal advises
			if m, _ := c.record(n); m.Down {
				c.order(meta.Drain{Selection: named(n), AllowSharedRacks: true})
				c.order(meta.Remove{Selection: named(n)})
			}
		}
		c.finalize()
		c.After(time.Second, c.finishUpgrade)
	}
}

// checkVersion requires that a queue's entry needs no more than the cluster's version.
func (w *watcher) checkVersion(index uint64, entry []byte) {
	if needs := machine.VersionOf(entry); needs > w.c.metadata.Upgrade.Active {
		w.failf("entry %d needs cluster version %d, which is not active", index, needs)
	}
}

// prioritizeInVain sends priorities and delays to a queue that has neither, under both versions.
func (c *cluster) prioritizeInVain(name string) {
	q := c.declareNow(name, nil)
	p := c.newPublisher(q)
	p.header = amqp.Properties{Priority: new(uint8(3)), Headers: amqp.Table{routing.DelayHeader: int64(100)}}.Encode()
	p.start()
	c.newConsumer(q).start()
}

// deleteIfIdle keeps deleting a queue with both conditions.
func (c *cluster) deleteIfIdle(name string) {
	c.cycle(func(next func()) {
		c.insist("declare and delete "+name, func(ch *broker.Channel, done func(*amqp.Error)) {
			ch.DeclareQueue(broker.QueueDeclare{Name: name, Durable: true}, func(broker.QueueInfo, *amqp.Error) {})
			ch.DeleteQueue(name, true, true, func(_ int, err *amqp.Error) { done(err) })
		}, next)
	})
}

// prioritized has a slow consumer, so that every priority builds up a backlog.
func (c *cluster) prioritized(name string) {
	c.busy++
	c.declareWhenKnown(name, pick(c, amqp.Table{"x-max-priority": 9}, amqp.Table{"x-queue-type": "quorum"}), func(q *queue) {
		c.busy--
		q.priorities = []uint8{}
		for range 3 {
			p := c.newPublisher(q)
			p.header, p.winding = amqp.Properties{Priority: new(pick[uint8](c, 1, 2, 4, 9, 200))}.Encode(), c.healed
			p.start()
		}
		o := c.newConsumer(q)
		o.workMax = time.Second
		o.start()
	})
}

// declareWhenKnown waits for a node to have heard of the cluster.
func (c *cluster) declareWhenKnown(name string, args amqp.Table, then func(*queue)) {
	c.insistThrough(knowsUpgrade, "declare "+name, func(ch *broker.Channel, done func(*amqp.Error)) {
		ch.DeclareQueue(broker.QueueDeclare{Name: name, Durable: true, Args: args}, func(_ broker.QueueInfo, err *amqp.Error) { done(err) })
	}, func() { then(c.addQueue(name)) })
}

func knowsUpgrade(n *node) bool { return n.ActiveVersion() >= version.OldestServed }

// violations judges the messages of each priority as if they had a queue to themselves.
func (q *queue) violations() (found []history.Violation) {
	if q.absences != nil {
		return q.lateViolations()
	}
	if q.priorities == nil {
		return q.Check()
	}
	for _, priority := range slices.Compact(slices.Sorted(slices.Values(q.priorities))) {
		found = append(found, q.checkOnly(func(id uint32) bool { return q.priorities[id] == priority })...)
	}
	return found
}

// checkOnly judges some messages as if the others had never been sent.
func (q *queue) checkOnly(counts func(id uint32) bool) []history.Violation {
	part := q.Queue
	part.Publishes = slices.Clone(q.Publishes)
	for id := range part.Publishes {
		if !counts(uint32(id)) {
			part.Publishes[id].Outcome = history.Unsent
		}
	}
	part.Deliveries = slices.DeleteFunc(slices.Clone(q.Deliveries), func(d history.Delivery) bool { return !counts(d.Message) })
	return part.Check()
}

// delayedByExchange has one delayed exchange, through which each of three queues gets messages with a delay of its own.
// They are published through any node, also one that has yet to hear of the new version.
func (c *cluster) delayedByExchange(exchange string) {
	declaration := broker.ExchangeDeclare{Name: exchange, Type: routing.Delayed, Durable: true, Args: amqp.Table{routing.DelayedType: "direct"}}
	for i := range 3 {
		name, delay := fmt.Sprint(exchange, i), pick(c, time.Millisecond, 50*time.Millisecond, time.Second, c.between(0, 12*time.Second)).Truncate(time.Millisecond)+time.Millisecond
		c.busy++
		c.declareWhenKnown(name, nil, func(q *queue) {
			q.entrance, q.delay = meta.DelayQueuePrefix+exchange, delay
			c.insistThrough(knowsUpgrade, "bind "+name, func(ch *broker.Channel, done func(*amqp.Error)) {
				ch.DeclareExchange(declaration, func(err *amqp.Error) {
					if err != nil {
						done(err)
						return
					}
					ch.Bind(broker.Binding{Source: exchange, Destination: name, Key: name}, done)
				})
			}, func() {
				c.busy--
				p := c.newPublisher(q)
				p.exchange, p.winding = exchange, c.healed
				p.header = amqp.Properties{Headers: amqp.Table{routing.DelayHeader: delay.Milliseconds()}}.Encode()
				p.start()
				c.newConsumer(q).start()
			})
		})
	}
}

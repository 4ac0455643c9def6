package sim

import (
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/broker"
	state "github.com/drover-mq/drover/internal/queue"
)

func TestLimits(t *testing.T) { runFewSeeds(t, Limits, 12) }

// Limits is a storm in which the dead letters of several queues fan out, in a vhost with a limit on its stored bytes.
// They are many times that limit, and their targets are purged now and then. One target is not, and must get them all.
func Limits(seed uint64, w io.Writer) Result {
	const limitBytes, sources, targets, perSource, bodyBytes = 1 << 20, 8, 16, 16, 4 << 10
	c := newCluster(seed, w)
	var settling time.Duration
	err := c.play(func() {
		s := c.chooseShape()
		s.diskBytes = nil
		c.found(s)
		var groups []ident.Group
		declare := func(name string, args amqp.Table) *queue {
			q := c.declareNow(name, args)
			groups = append(groups, c.recordOf(q).Group)
			return q
		}
		var all []*queue
		for i := range targets {
			all = append(all, declare(fmt.Sprint("target", i), nil))
		}
		c.fanoutTo("out", all...)
		for i := range sources {
			args := toExchange("out")
			args["x-message-ttl"] = pick(c, 20_000, 20_000, 25_000)
			q := declare(fmt.Sprint("source", i), args)
			c.fill(q, perSource, bodyBytes)
		}
		c.order(meta.SetLimit{Limit: meta.Limit{Tenant: meta.Tenant{VHost: "/"}, Kind: meta.MaxStoredBytes, Value: limitBytes}})
		isDone := func() bool {
			holdsLetters := func(g ident.Group) bool { return c.latestStats(g).Bytes > 0 }
			return c.latestStats(groups[0]).Ready >= sources*perSource && !slices.ContainsFunc(groups[targets:], holdsLetters)
		}
		var watch func()
		watch = func() {
			var bytes int64
			for _, g := range groups {
				bytes += c.latestStats(g).Bytes
			}
			if c.counts[fmt.Sprint("looks at a vhost, by half limits stored: ", 2*bytes/limitBytes)]++; bytes > 3*limitBytes {
				c.failf("the vhost stores %.2f times its limit", float64(bytes)/limitBytes)
			}
			c.After(50*time.Millisecond, watch)
		}
		watch()
		for _, q := range all[1:] {
			c.purgeUntil(q, isDone)
		}
		c.pass(c.between(5*time.Second, 18*time.Second))
		c.storm(c.shape.storm)
		c.heal()
		c.lookAfter()
		c.await("every letter has arrived", 10*time.Minute, isDone)
		for _, q := range all {
			c.purgeUntil(q, func() bool { return true })
		}
		settling = c.settle()
	})
	return Result{err, c.trace, c.counts, settling}
}

// fill publishes messages that no history records.
func (c *cluster) fill(q *queue, count, bodyBytes int) {
	saved := 0
	c.connect(nil, func(k *connection) {
		k.onPublished = func(_ uint64, isSaved bool) {
			if saved++; !isSaved {
				c.failf("%s has refused a message", q.Name)
			} else if saved == count {
				k.abandon()
			}
		}
		k.onEnd = func() {}
		k.send(func(ch *broker.Channel) {
			for i := range count {
				ch.Publish(amqp.NewMessage("", q.Name, nil, make([]byte, bodyBytes)), false, uint64(i+1))
			}
		})
	})
	c.await("the messages are saved", time.Minute, func() bool { return saved == count })
}

func (c *cluster) purgeUntil(q *queue, isDone func() bool) {
	c.After(c.between(time.Second, 10*time.Second), func() {
		c.insist("purge "+q.Name, func(ch *broker.Channel, done func(*amqp.Error)) {
			ch.PurgeQueue(q.Name, func(_ int, err *amqp.Error) { done(err) })
		}, func() {
			if !isDone() {
				c.purgeUntil(q, isDone)
			}
		})
	})
}

// latestStats are those of the running copy that has got furthest.
func (c *cluster) latestStats(id ident.Group) (stats state.Stats) {
	var latest uint64
	for _, n := range c.where((*node).running) {
		if g := n.Raft.Replica(id); g != nil && g.Applied() > latest {
			latest = g.Applied()
			stats, _ = n.Queues.Stats(id)
		}
	}
	return stats
}

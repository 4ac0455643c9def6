package sim

import (
	"fmt"
	"io"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/test/lab/history"
)

// Keys is Run with queues that have delayed retry, order by key, or both.
func Keys(seed uint64, w io.Writer) Result {
	return run(seed, w, func(c *cluster) {
		c.workQueue("paused", 0, c.drawPause())
		c.workQueue("keyed", pick(c, 1, 5, 100), 0)
		c.workQueue("both", pick(c, 3, 20), c.drawPause())
	})
}

func (c *cluster) drawPause() time.Duration {
	return pick(c, 20*time.Millisecond, 200*time.Millisecond, time.Second)
}

const keyHeader = "parcel"

// workRules judges the deliveries of a queue with delayed retry or order by key, from what its clients see.
type workRules struct {
	keyCount int
	pauseMin time.Duration
	// hasRuns says that a consumer may hold several messages of a key. holders has the latest consumer of each message.
	hasRuns bool
	holders map[uint32]uint32
	// keys is parallel to the queue's Publishes. Zero is no key.
	keys []int
	// attempts has when each message was first delivered with each count of attempts.
	attempts map[retryOf]time.Duration
}

type retryOf struct {
	message uint32
	count   int64
}

func newWorkRules(keyCount int, pauseMin time.Duration) (*workRules, amqp.Table) {
	args := amqp.Table{"x-queue-type": "quorum"}
	if keyCount > 0 {
		args["x-group-header"] = keyHeader
	}
	if millis := pauseMin.Milliseconds(); millis > 0 {
		args["x-delayed-retry-type"], args["x-delayed-retry-min"], args["x-delayed-retry-max"] = "all", millis, 3*millis
	}
	return &workRules{keyCount: keyCount, pauseMin: pauseMin, holders: map[uint32]uint32{}, attempts: map[retryOf]time.Duration{}}, args
}

func (c *cluster) workQueue(name string, keyCount int, pauseMin time.Duration) {
	rules, args := newWorkRules(keyCount, pauseMin)
	args["x-crash-blames"] = pick(c, "all", "oldest")
	if rules.hasRuns = c.oneIn(3); rules.hasRuns {
		args["x-group-prefetch"] = pick(c, 2, 50)
	}
	c.busy++
	c.declareWhenKnown(name, args, func(q *queue) {
		c.busy--
		q.work = rules
		for range 2 {
			p := c.newPublisher(q)
			p.winding = c.healed
			p.start()
		}
		for range pick(c, 2, 4) {
			o := c.newConsumer(q)
			o.shared = true
			o.start()
		}
	})
}

// drawKey returns the header of a new message. Low keys are the most frequent.
func (w *workRules) drawKey(c *cluster) amqp.Header {
	key := 0
	if w.keyCount > 0 && !c.oneIn(10) {
		key = 1 + c.rand.IntN(1+c.rand.IntN(w.keyCount))
	}
	if w.keys = append(w.keys, key); key == 0 {
		return nil
	}
	return amqp.Properties{Headers: amqp.Table{keyHeader: fmt.Sprint(key)}, Priority: new(pick[uint8](c, 1, 4, 9))}.Encode()
}

// checkWork precedes the record of a delivery.
func (c *cluster) checkWork(q *queue, id uint32, consumer uint32, header amqp.Header) {
	w := q.work
	if w == nil || int(id) >= len(w.keys) {
		return
	}
	value, _ := header.Field("x-acquired-count")
	count, _ := amqp.Int(value)
	if _, seen := w.attempts[retryOf{id, count}]; !seen {
		w.attempts[retryOf{id, count}] = c.Now()
	}
	c.checkPause(q, id, count)
	w.holders[id] = consumer
	if key := w.keys[id]; key != 0 && !q.fates[id].delivered {
		c.checkTurn(q, id, key)
	}
}

// checkPause requires that a message has paused after each attempt that has counted.
func (c *cluster) checkPause(q *queue, id uint32, count int64) {
	since, wasSeen := q.work.attempts[retryOf{id, count - 1}]
	if !wasSeen {
		return
	}
	c.counts["pauses checked"]++
	if waited := c.Now() - since; c.byFastestClock(waited)+clockGrain < q.work.pauseMin && !c.mayMisjudgeOutage(q, since) {
		c.failf("%s: message %d was retried after %v, of a pause of %v", q.Name, id, waited, q.work.pauseMin)
	}
}

// checkTurn judges a message's first delivery. A repeat may come at any time, from a gateway that was fenced meanwhile.
func (c *cluster) checkTurn(q *queue, id uint32, key int) {
	c.counts["turns of keys checked"]++
	own := q.Publishes[id]
	for other, p := range q.Publishes {
		f := q.fates[other]
		if q.work.keys[other] != key || f.acked || other == int(id) {
			continue
		}
		if f.delivered && q.work.hasRuns && q.work.holders[uint32(other)] == q.work.holders[id] {
			continue
		}
		if f.delivered {
			c.failf("%s: message %d is delivered while message %d of its key is unfinished", q.Name, id, other)
		}
		if p.Outcome == history.Confirmed && (p.Answered < own.Sent || p.Channel == own.Channel && other < int(id)) {
			c.failf("%s: message %d has passed message %d of its key", q.Name, id, other)
		}
	}
}

// checkOrderOfWork stands in for the rule of order, from which such a queue is excused.
// A message without a key waits for no other, so no later one may pass its first delivery.
func (c *cluster) checkOrderOfWork(q *queue) {
	if q.work == nil {
		return
	}
	h := q.Queue
	h.Keys, h.HasRuns = make([]uint32, len(h.Publishes)), q.work.hasRuns
	for id, key := range q.work.keys {
		h.Keys[id] = uint32(key)
	}
	for _, v := range h.Check() {
		if v.Rule == history.Reordered {
			c.failf("%v", v)
		}
	}
}

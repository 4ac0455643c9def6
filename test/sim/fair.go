package sim

import (
	"io"
	"strings"
	"time"

	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/test/lab/history"
)

// FairWeather has no faults, but an operator who keeps draining and adding nodes. Other storms accept nacks, refusals
// and late delays at any time. This one accepts none.
func FairWeather(seed uint64, w io.Writer) Result {
	c := newCluster(firstStockSeed+seed, w)
	var settling time.Duration
	err := c.play(func() {
		s := c.chooseShape()
		s.netDelay, s.diskDelay = min(s.netDelay, 3*time.Millisecond), min(s.diskDelay, 5*time.Millisecond)
		c.found(s)
		c.startWorkload()
		c.delayedByExchange("later")
		c.repeat(pick(c, time.Second, 4*time.Second), c.operate)
		c.pass(s.storm)
		settling = c.settle()
		if c.counts["nacks"]+c.counts["refusals"] > 0 {
			c.failf("%d nacks and %d refusals, without any fault", c.counts["nacks"], c.counts["refusals"])
		}
		for _, q := range c.queues {
			if strings.HasPrefix(q.entrance, meta.DelayQueuePrefix) {
				c.checkPunctual(q)
			}
		}
	})
	return Result{err, c.trace, c.counts, settling}
}

// checkPunctual requires that each delayed message reached its queue soon after it was due.
func (c *cluster) checkPunctual(q *queue) {
	for id, p := range q.Publishes {
		if p.Outcome != history.Confirmed {
			continue
		}
		c.counts["delays timed"]++
		if at := q.fates[id].loggedAt; at == 0 || at > p.Answered+q.delay+servedWithin {
			c.failf("%s: message %d was due by %v, and reached it at %v", q.Name, id, p.Answered+q.delay, at)
		}
	}
}

package multiraft

import (
	"testing"
	"time"
)

// slowDown makes round trips ever slower, so gradually that no node is taken for dead.
func (c *testCluster) slowDown(roundTrip time.Duration) (mend func()) {
	quick := c.net.Delay
	for oneWay := 100 * time.Millisecond; 2*oneWay <= roundTrip; oneWay += 100 * time.Millisecond {
		c.net.Delay = func(_, _ string) time.Duration { return oneWay }
		c.RunFor(time.Second)
	}
	return func() { c.net.Delay = quick }
}

// The timers are set while the round trips are slow. Those are forgotten within ten seconds of the last.
func TestACampaignIsNotPutOffForSlownessThatHasPassed(t *testing.T) {
	seeds(t, 3, func(c *testCluster) {
		c.commit(1, 10)
		mend := c.slowDown(4 * time.Second)
		leader := c.leader()
		c.kill(leader)
		for _, n := range c.nodes {
			n.loop.Post(func() {
				el := &n.group().election
				el.failures = 1
				el.forgetLeader()
			})
		}
		mend()
		c.await("a leader", 14*time.Second, func() bool { return c.findLeader() != nil })
	})
}

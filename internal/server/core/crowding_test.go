package core

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/queue"
)

// An audience is three nodes with many more idle queues than they have memory for awake.
type audience struct {
	*rig
	subscribers []*client
	mostAwake   int
}

const audienceSize, audienceAwakeMax = 300, 100

func withAudience(t *testing.T, limit func(*Config), test func(*audience)) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := &audience{rig: newRig(t, seed, 3, limit, func(c *Config) { c.PlacementGroups, c.SegmentBytes = 4, 4<<20 })}
			for i := range audienceSize {
				subscriber := c.client(c.nodes[0], c.declare(c.nodes[0], fmt.Sprint("q", i)))
				subscriber.terms.Options = queue.IsBroadcast
				c.subscribers = append(c.subscribers, subscriber)
			}
			c.RunFor(20 * time.Second)
			test(c)
		})
	}
}

func roomForFew(c *Config) { c.Plan.Copies = 1 << 20 }

func (c *audience) awake() (most int) {
	for _, n := range c.nodes {
		if n.running {
			most = max(most, len(n.Raft.Replicas())-n.Raft.Shelves().Len())
		}
	}
	return most
}

// broadcast sends some notices to all, a few queues at a time as a publisher does, and calls meanwhile until each is confirmed.
func (c *audience) broadcast(notices int, meanwhile func()) {
	const window = 16
	var waiting []*client
	rest := c.subscribers
	c.await("the confirms", func() bool {
		c.mostAwake = max(c.mostAwake, c.awake())
		meanwhile()
		waiting = slices.DeleteFunc(waiting, func(s *client) bool { return len(s.fates) == s.sent })
		for ; len(waiting) < window && len(rest) > 0; waiting, rest = append(waiting, rest[0]), rest[1:] {
			for range notices {
				rest[0].send(fmt.Sprint(rest[0].sent))
			}
		}
		return len(waiting) == 0
	})
}

func (c *audience) expectAll() {
	for _, s := range c.subscribers {
		s.consume()
	}
	c.RunFor(10 * time.Second)
	for _, s := range c.subscribers {
		for i := range s.sent {
			if err := s.fates[uint64(i+1)]; err != nil || len(s.got) != s.sent || string(s.got[i].Payload) != fmt.Sprint(i) {
				c.Fatalf("notice %d was answered with %v, and its queue delivers %q", i, err, s.bodies)
			}
		}
	}
}

func TestABroadcastWakesNoMoreQueuesThanThereIsMemoryForAndHoldsUpNobodyElse(t *testing.T) {
	withAudience(t, roomForFew, func(c *audience) {
		via := c.nodes[1]
		c.do(via, meta.PutVHost{Name: "other"})
		var others []*client
		for i := range 12 {
			others = append(others, c.client(via, c.do(via, meta.DeclareQueue{VHost: []string{"/", "other"}[i%2], Name: fmt.Sprint("other", i), Durable: true}).Queue))
		}
		c.RunFor(20 * time.Second)
		for range 3 {
			c.broadcast(1, func() {
				if began := c.Now(); len(others) > 0 && c.awake() > audienceAwakeMax/2 {
					if others[0].publish("m"); c.Now()-began > 100*time.Millisecond {
						c.Errorf("another publisher waited for %v", c.Now()-began)
					}
					others = others[1:]
				}
			})
		}
		if c.mostAwake > audienceAwakeMax*3/2 || len(others) > 0 {
			c.Errorf("%d queues were awake at once, and %d other publishers had no turn", c.mostAwake, len(others))
		}
		c.expectAll()
	})
}

func TestOneCrowdedFollowerSlowsABroadcast(t *testing.T) {
	onlyOne := func(c *Config) {
		if c.Plan.Copies = 1 << 30; c.Name == "n2" {
			roomForFew(c)
		}
	}
	withAudience(t, onlyOne, func(c *audience) {
		c.do(c.nodes[0], meta.SetMaintenance{Selection: meta.Selection{Nodes: []string{"n2"}}, On: true}) // So it leads nothing.
		c.RunFor(20 * time.Second)
		if c.broadcast(1, func() {}); c.mostAwake > audienceAwakeMax*3/2 {
			c.Errorf("%d queues were awake at once", c.mostAwake)
		}
		c.expectAll()
	})
}

// Each queue's consumer holds more messages than a seat usually takes.
func TestANodeWithTooManyQueuesAwakeRecovers(t *testing.T) {
	withAudience(t, func(*Config) {}, func(c *audience) {
		for _, s := range c.subscribers {
			s.consume()
		}
		c.broadcast(250, func() {})
		if c.RunFor(4 * time.Minute); c.awake() < audienceSize {
			c.Fatalf("the scene is not set: %d queues are awake", c.awake())
		}
		c.crash(c.nodes...)
		c.flags = append(c.flags, roomForFew)
		c.start(c.nodes...)
		if c.RunFor(30 * time.Second); c.awake() > audienceAwakeMax {
			c.Errorf("%d queues are still awake", c.awake())
		}
	})
}

func TestABroadcastThatWaitsForMemoryOutlastsACrash(t *testing.T) {
	withAudience(t, roomForFew, func(c *audience) {
		c.broadcast(2, func() {
			if victim := c.nodes[2]; victim.running && c.awake() > audienceAwakeMax/2 {
				c.crash(victim)
			}
		})
		c.start(c.nodes[2])
		c.broadcast(2, func() {})
		c.expectAll()
	})
}

package core

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/sched"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/control/steward"
)

// idleCluster has queues that have been idle for 15 s, and a leaver without the metadata.
type idleCluster struct {
	*rig
	via, leaver, bystander *machine
	queues                 []*meta.Queue
}

func newIdleCluster(t *testing.T, boardAfter time.Duration) idleCluster {
	c := idleCluster{rig: newRig(t, 1, 9, func(c *Config) { c.PlacementGroups, c.BoardAfter = 24, boardAfter })}
	_, others := c.holders(ident.MetaGroup)
	c.via, c.leaver, c.bystander = others[0], others[1], others[2]
	for i := range 720 {
		c.queues = append(c.queues, c.declare(c.via, fmt.Sprint("q", i)))
		c.client(c.via, c.queues[i]).publish("first")
	}
	c.RunFor(15 * time.Second)
	return c
}

// sum adds up a figure of the stewards that run.
func (c idleCluster) sum(of func(steward.Stats) uint64) (sum int) {
	for _, n := range c.nodes {
		if n.running {
			sum += int(of(n.Steward.Stats()))
		}
	}
	return sum
}

// perCopy drains the leaver, and returns by how much a figure has grown for each of its copies.
func (c idleCluster) perCopy(of func(steward.Stats) uint64) float64 {
	before, copies := c.sum(of), c.leaver.Raft.Copies()
	c.do(c.via, meta.Drain{Selection: selectionOf([]*machine{c.leaver})})
	c.await("the leaver is drained", func() bool { return c.record(c.leaver).State == meta.Drained })
	return float64(c.sum(of)-before) / float64(copies)
}

func TestAShelfReportsOnlyTheEndOfAQuickMove(t *testing.T) {
	c := newIdleCluster(t, 0)
	c.net.Delay = func(_, _ string) time.Duration { return 8 * ms }
	if reports := c.perCopy(func(s steward.Stats) uint64 { return s.ReportedSeats }); reports < 1 || reports > 1.5 {
		t.Errorf("a seat was reported %.1f times", reports)
	}
	c.converge(c.via)
}

// A shelf has about 30 seats.
func TestAShelfReportsAMoveThatIsSlow(t *testing.T) {
	c := newIdleCluster(t, 0)
	for _, n := range c.nodes {
		if isVoter := n.Raft.Replica(ident.MetaGroup) != nil; !isVoter && n != c.via {
			n.loop.WorkDelay = func() time.Duration { return 1500 * ms }
		}
	}
	c.do(c.via, meta.Drain{Selection: selectionOf([]*machine{c.leaver})})
	c.RunFor(2500 * ms)
	if moves := call(c.rig, c.via, c.via.Feed.Status).Moves; moves.Running < 30 {
		t.Errorf("status has %d moves running, and %d pending", moves.Running, moves.Pending)
	}
}

// A node that is down gives the drain earmarks, as a tight disk does.
func (c idleCluster) loseBystander() {
	c.crash(c.bystander)
	c.RunFor(20 * time.Second)
}

func TestIdleQueuesNeedNoRecordsForADrainThatHasEarmarks(t *testing.T) {
	c := newIdleCluster(t, time.Minute)
	c.loseBystander()
	if records := c.perCopy(func(s steward.Stats) uint64 { return s.Records }); records > 0.5 {
		t.Errorf("%.1f records were taken for each copy", records)
	}
}

func TestAQueueThatWaitsBehindAPilotReservesRoomForItsNextMessage(t *testing.T) {
	const messageBytes = 48 << 10
	c := newIdleCluster(t, time.Minute)
	c.do(c.via, meta.SetMoves{Pace: new(sched.Gentle)})
	c.do(c.via, meta.Drain{Selection: selectionOf([]*machine{c.leaver})})
	c.RunFor(50 * ms)
	var waiting int64
	for _, q := range c.queues {
		if g := c.leaver.Raft.Replica(q.Group); g != nil && g.Leading() {
			waiting++
			c.client(c.via, q).send(strings.Repeat("x", messageBytes))
		}
	}
	c.RunFor(20 * ms)
	var reservedBytes int64
	for _, n := range c.nodes {
		reservedBytes += n.Log.Ledger().Balance().ReservedBytes
	}
	if waiting < 20 || reservedBytes < waiting*messageBytes*9/10 {
		t.Errorf("%d queues that wait have each got %d bytes, and %d are reserved", waiting, messageBytes, reservedBytes)
	}
}

func TestATargetIsSentAGroupsMembersWithoutAsking(t *testing.T) {
	const oneWay = 40 * ms
	c := newIdleCluster(t, 0)
	c.net.Delay = func(_, _ string) time.Duration { return oneWay }
	q := c.queues[slices.IndexFunc(c.queues, func(q *meta.Queue) bool { return q.IsGrouped() && c.leaver.Steward.IsAboard(q.Group) })]
	c.via.loop.Post(func() {
		c.via.Feed.Do(meta.Drain{Selection: selectionOf([]*machine{c.leaver})}, func(_ meta.Result, err error) { c.must(err) })
	})
	c.await("the leaver hears of the move", func() bool { return len(c.leaver.Feed.Record(q.Group).Leaving) > 0 })
	desired := c.leaver.Feed.Record(q.Group).Desired
	c.RunFor(oneWay * 3 / 2)
	for _, n := range c.nodes {
		if slices.Contains(desired, n.Mesh.Self()) && n.Feed.Record(q.Group) == nil {
			t.Errorf("%s lacks the record of a queue that is moving to it", n.name)
		}
	}
}

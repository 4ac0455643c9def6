package core

import (
	"flag"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/disk/memdisk"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/queue/session"
)

var costDelay = flag.Duration("costdelay", 8*time.Millisecond, "the mean time of a frame between two nodes, in TestTimeOfAReplacement")

// racks are six, in three zones. A node of the last rack leads the metadata. The last nodes are newcomers in maintenance, one for each node of the last rack.
type racks struct {
	*rig
	leavers, newcomers []*machine
	queues             []*meta.Queue
	// waits has, for each confirm, when its message was sent and how long it took.
	waits []wait
}

type wait struct {
	group      ident.Group
	sent, took time.Duration
}

func newRacks(t *testing.T, seed uint64, nodes, queues int) *racks {
	f := &racks{rig: newWorld(t, seed)}
	f.seeds = []string{"n5", "n1"}
	for i := range nodes + nodes/6 {
		rack := i % 6
		if i >= nodes {
			rack = 8
		}
		n := &machine{name: fmt.Sprint("n", i), disk: memdisk.New(), flags: func(c *Config) {
			c.Zone, c.Rack, c.SegmentBytes = fmt.Sprint("z", rack%3), fmt.Sprint("r", rack), 1<<20
		}}
		if f.nodes = append(f.nodes, n); rack == 5 {
			f.leavers = append(f.leavers, n)
		} else if rack == 8 {
			f.newcomers = append(f.newcomers, n)
		}
		f.start(n)
	}
	first, founder := f.nodes[0], f.leavers[0]
	call(f.rig, founder, func(done func(bool, error)) { founder.Init(meta.User{Name: "admin"}, done) })
	f.await("all join", func() bool { return !slices.ContainsFunc(f.nodes, func(n *machine) bool { return !n.Joined() }) })
	f.do(first, meta.SetMaintenance{Selection: selectionOf(f.newcomers), On: true})
	f.converge(first)
	f.queues = make([]*meta.Queue, queues)
	for from := 0; from < queues; from += 500 {
		for i := from; i < min(from+500, queues); i++ {
			first.loop.Post(func() {
				first.Feed.Do(meta.DeclareQueue{VHost: "/", Name: fmt.Sprint("q", i), Durable: true}, func(r meta.Result, err error) { f.must(err); f.queues[i] = r.Queue })
			})
		}
		f.await("the declares", func() bool { return !slices.Contains(f.queues[from:min(from+500, queues)], nil) })
	}
	f.converge(first)
	return f
}

func selectionOf(nodes []*machine) (sel meta.Selection) {
	for _, n := range nodes {
		sel.Nodes = append(sel.Nodes, n.name)
	}
	return sel
}

// user publishes to a queue and consumes it, through a node that stays.
type user struct {
	*racks
	node  *machine
	group ident.Group
	queue *session.Queue
}

func (u *user) Confirm(sent uint64, err error) {
	u.must(err)
	u.waits = append(u.waits, wait{u.group, time.Duration(sent), u.Now() - time.Duration(sent)})
}

func (u *user) Deliver(d session.Delivery) { d.Settle(queue.Ack) }
func (u *user) Cancelled(err error)        { u.Error(err) }

// use gives a queue a consumer, and so many messages a second at random times.
func (f *racks) use(i int, rate float64) {
	q, n := f.queues[i], f.nodes[(i/5*6+i%5)%(len(f.nodes)-len(f.newcomers))]
	u := &user{f, n, q.Group, n.Sessions.Queue(q.Group, q.Desired)}
	n.loop.Post(func() { u.queue.Consume(session.ConsumeOptions{Prefetch: 256}, u, f.must) })
	var send func()
	later := func() { n.loop.After(time.Duration(f.Rand().ExpFloat64()/rate*float64(time.Second)), send) }
	send = func() {
		u.queue.Publish(make([]byte, 100), 100, queue.Terms{}, u, uint64(f.Now()))
		later()
	}
	n.loop.Post(later)
}

// useLikeTheTarget gives a tenth of the queues a message a minute, and shares a rate among a hundredth by Zipf's law.
func (f *racks) useLikeTheTarget(rate float64) {
	busy, sum := len(f.queues)/100, 0.0
	for i := range busy {
		sum += math.Pow(float64(i+1), -0.8)
	}
	for i := range len(f.queues) / 10 {
		own := 1.0 / 60
		if i < busy {
			own += rate * math.Pow(float64(i+1), -0.8) / sum
		}
		f.use(i*10+i%10, own)
	}
}

// slowDown gives frames a mean delay, with a long tail, and syncs 2 to 4 ms.
func (f *racks) slowDown(mean time.Duration) {
	f.net.Delay = func(_, _ string) time.Duration { return time.Duration(float64(mean) * (1 + f.Rand().ExpFloat64()) / 2) }
	for _, n := range f.nodes {
		n.loop.WorkDelay = func() time.Duration { return 2*ms + time.Duration(f.Rand().Int64N(int64(2*ms))) }
	}
}

// replace retires the last rack in favour of the newcomers, and returns how long that takes.
func (f *racks) replace(silent ...*machine) time.Duration {
	first, began := f.nodes[0], f.Now()
	for _, n := range silent {
		n.loop.Pause()
	}
	first.loop.Post(func() {
		first.Feed.Do(meta.Drain{Selection: selectionOf(f.leavers)}, func(_ meta.Result, err error) { f.must(err) })
		first.Feed.Do(meta.SetMaintenance{Selection: selectionOf(f.newcomers)}, func(_ meta.Result, err error) { f.must(err) })
	})
	f.await("the rack is drained", func() bool {
		return !slices.ContainsFunc(f.leavers, func(n *machine) bool {
			record, _ := first.Feed.Cluster().Node(n.Mesh.Self())
			return record.State != meta.Drained
		})
	})
	return f.Now() - began
}

// quantile is that of the waits of the messages that were sent in a period, for the queues that are not left out.
func (f *racks) quantile(q float64, from, to time.Duration, leftOut map[ident.Group]bool) time.Duration {
	var took []time.Duration
	for _, w := range f.waits {
		if from <= w.sent && w.sent < to && !leftOut[w.group] {
			took = append(took, w.took)
		}
	}
	slices.Sort(took)
	return took[int(q*float64(len(took)-1))].Round(ms)
}

// This times the main job in simulated time, in which computing is free. So it shows what paces and round trips cost.
func TestTimeOfAReplacement(t *testing.T) {
	if *costQueues == 0 {
		t.Skip("run by go test -run TimeOfAReplacement -cost=40000 -v")
	}
	for _, isHard := range []bool{false, true} {
		t.Run(fmt.Sprint("silent nodes ", isHard), func(t *testing.T) {
			f := newRacks(t, 1, 24, *costQueues)
			f.useLikeTheTarget(float64(*costQueues) / 10)
			f.RunFor(6 * time.Second)
			f.slowDown(*costDelay)
			f.RunFor(10 * time.Second)
			var silent []*machine
			orphans := map[ident.Group]bool{}
			if isHard {
				silent = []*machine{f.leavers[1], f.leavers[2], f.newcomers[0]}
			}
			for _, n := range silent {
				for _, q := range f.queues {
					report, _ := n.Steward.Report(q.Group)
					orphans[q.Group] = orphans[q.Group] || report.Leading
				}
			}
			began := f.Now()
			took := f.replace(silent...)
			f.RunFor(max(5*time.Second-took, 0) + 2*time.Second)
			end := began + max(took, 5*time.Second)
			t.Logf("took %v; p99 %v before, and %v for queues whose leader lived, of which the longest wait was %v",
				took, f.quantile(0.99, began-5*time.Second, began, nil), f.quantile(0.99, began, end, orphans), f.quantile(1, began, end, orphans))
		})
	}
}

// A leaver that leads a shelf hands over in the middle of its move. If its successor is near, that one's answer has aged by the time that the change commits.
func TestALeaverHandsOverOnTheAnswersToItsLastChange(t *testing.T) {
	const trip = 70 * ms
	for _, toNewcomer := range []time.Duration{trip / 2, ms} {
		r := newRig(t, 1, 4)
		first, leaver, newcomer := r.nodes[0], r.nodes[2], r.nodes[3]
		r.do(first, meta.SetMaintenance{Selection: selectionOf([]*machine{newcomer}), On: true})
		for i := range 900 {
			r.declare(first, fmt.Sprint("q", i))
		}
		r.converge(first)
		r.RunFor(15 * time.Second)
		r.net.Delay = func(from, to string) time.Duration {
			if from == newcomer.name || to == newcomer.name {
				return toNewcomer
			}
			return trip / 2
		}
		if leaver.Raft.Shelves().Len() == 0 {
			t.Fatal("the leaver has no shelf")
		}
		waited := map[ident.Group]time.Duration{}
		r.every(ms, func() {
			for _, g := range leaver.Raft.Replicas() {
				if g.Leading() && g.Config().HasReserves() && g.GroupID().IsShelf() {
					waited[g.GroupID()] += ms
				}
			}
		})
		first.loop.Post(func() {
			first.Feed.Do(meta.Drain{Selection: selectionOf([]*machine{leaver})}, func(meta.Result, error) {})
			first.Feed.Do(meta.SetMaintenance{Selection: selectionOf([]*machine{newcomer})}, func(meta.Result, error) {})
		})
		r.await("the drain", leaver.bare)
		for g, d := range waited {
			if d > trip*2/3 {
				t.Fatalf("with %v to the newcomer, shelf %v waited for %v", toNewcomer, g, d)
			}
		}
	}
}

func TestAnIdleQueueIsHandedOverAgainSoonAfterAFailure(t *testing.T) {
	r := newRig(t, 1, 5)
	via := r.metadataLeader()
	var leaver *machine
	var q *meta.Queue
	for i := 0; leaver == nil || leaver == via; i++ {
		q = r.declare(via, fmt.Sprint("q", i))
		r.converge(via)
		leaver = r.leaderOf(q.Group)
	}
	r.net.Delay = func(_, _ string) time.Duration { return 10 * ms }
	g := leaver.Raft.Replica(q.Group)
	via.loop.Post(func() {
		via.Feed.Do(meta.Drain{Selection: selectionOf([]*machine{leaver})}, func(meta.Result, error) {})
	})
	var closedAt time.Duration
	r.net.Lose = func(from, _ string) bool { // The word to take over is lost.
		if closedAt == 0 && !g.Leading() {
			closedAt = r.Now()
		}
		return from == leaver.name && closedAt != 0 && r.Now()-closedAt < 100*ms
	}
	r.await("the first handover", func() bool { return closedAt != 0 })
	if !r.RunUntil(1500*ms, func() bool { return !leaver.Raft.Has(q.Group) }) {
		t.Errorf("it leads: %t, with the members %v", g.Leading(), g.Config())
	}
}

package core

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/disk/memdisk"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/queue"
)

var midDrainSeeds = flag.Uint64("mid-drain-seeds", 1, "seeds for each fault in TestAFaultInMidDrainLeavesNoWaitForATimer")

// denseDrain is a cluster of many idle queues and a few busy ones, on links of 2 to 22 ms. A fifth of the queues get a message now and then.
type denseDrain struct {
	*rig
	via              *machine // no fault strikes it
	leavers, stayers []*machine
	struck           []*machine
	queues           []*meta.Queue
	publishes        []timedPublish
	isQuiet          bool
}

type timedPublish struct {
	queue        *meta.Queue
	sentAt, took time.Duration
}

func newDenseDrain(t *testing.T, seed uint64) *denseDrain {
	const queues = 3000
	d := &denseDrain{rig: newRig(t, seed, 9, func(c *Config) { c.SegmentBytes, c.PlacementGroups = 1<<20, queues/200 })}
	d.RunFor(30 * time.Second) // No node has just returned.
	nodes := slices.Clone(d.nodes)
	d.Rand().Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	if nodes[0] == d.metadataLeader() {
		slices.Reverse(nodes)
	}
	d.via, d.leavers, d.stayers = nodes[0], nodes[1:3], nodes[3:]
	for i := range queues {
		d.via.loop.Post(func() {
			d.via.Feed.Do(meta.DeclareQueue{VHost: "/", Name: fmt.Sprint("q", i), Durable: true}, func(result meta.Result, err error) {
				d.must(err)
				d.queues = append(d.queues, result.Queue)
			})
		})
		if i%100 == 99 {
			d.RunFor(20 * ms)
		}
	}
	d.converge(d.via)
	d.every(10*ms, func() {
		if d.publish(d.queues[d.Rand().IntN(queues/100)]); d.Rand().IntN(4) == 0 {
			d.publish(d.queues[d.Rand().IntN(queues/5)])
		}
	})
	d.net.Delay = func(_, _ string) time.Duration { return time.Duration(2+d.Rand().IntN(20)) * ms }
	d.RunFor(10 * time.Second)
	return d
}

func (d *denseDrain) publish(q *meta.Queue) {
	if d.isQuiet {
		return
	}
	tag := uint64(len(d.publishes))
	d.publishes = append(d.publishes, timedPublish{queue: q, sentAt: d.Now(), took: time.Hour})
	d.via.loop.Post(func() { d.via.Sessions.Queue(q.Group, q.Desired).Publish([]byte("m"), 1, queue.Terms{}, d, tag) })
}

func (d *denseDrain) Confirm(tag uint64, err error) {
	if p := &d.publishes[tag]; err == nil {
		p.took = d.Now() - p.sentAt
	}
}

func (d *denseDrain) waitUpTo(most time.Duration) {
	d.RunFor(time.Duration(d.Rand().Int64N(int64(most))))
}

// strike begins the drain, unless a node has been struck before, and returns at some moment of it.
func (d *denseDrain) strike(nodes ...*machine) {
	if len(d.struck) == 0 {
		d.do(d.via, meta.Drain{Selection: meta.Selection{Nodes: []string{d.leavers[0].name, d.leavers[1].name}}})
	}
	d.waitUpTo(1300 * ms)
	d.struck = append(d.struck, nodes...)
}

func (d *denseDrain) cutPower(meanwhile func(), nodes ...*machine) {
	d.strike(nodes...)
	d.crash(nodes...)
	meanwhile()
	d.waitUpTo(6 * time.Second)
	d.start(nodes...)
}

func (d *denseDrain) putBackOldDisk(n *machine) {
	old := n.disk.Clone()
	old.Crash(d.Rand())
	d.waitUpTo(8 * time.Second)
	d.cutPower(func() { n.disk = old }, n)
}

func (d *denseDrain) pause(n *machine) {
	d.strike(n)
	n.loop.Pause()
	d.waitUpTo(10 * time.Second)
	n.loop.Resume()
}

func (d *denseDrain) untilConverged() time.Duration {
	began := d.Now()
	d.await("it converges", func() bool {
		d.RunFor(100 * ms)
		status, err := attempt(d.rig, d.via, d.via.Feed.Status)
		return err == nil && status.Converged
	})
	return d.Now() - began
}

// slowestConfirm leaves out the queues that have ever had copies on two of the struck nodes.
func (d *denseDrain) slowestConfirm() (slowest time.Duration) {
	d.isQuiet = true
	d.RunFor(3 * time.Second)
	for _, p := range d.publishes {
		isApart := func(n *machine) bool {
			return !slices.Contains(p.queue.Desired, n.Mesh.Self()) && !n.Raft.Has(p.queue.Group) && !n.Raft.HasErased(p.queue.Group)
		}
		if p.took > slowest && len(slices.DeleteFunc(slices.Clone(d.struck), isApart)) < 2 {
			slowest = p.took
		}
	}
	return slowest
}

var faultsInMidDrain = map[string]func(*denseDrain){
	"an old disk":             func(d *denseDrain) { d.putBackOldDisk(d.stayers[0]) },
	"an old disk and a pause": func(d *denseDrain) { d.putBackOldDisk(d.stayers[0]); d.pause(d.stayers[1]) },
	"a leaver's old disk":     func(d *denseDrain) { d.putBackOldDisk(d.leavers[0]) },
	"a pause":                 func(d *denseDrain) { d.pause(d.stayers[0]) },
	"two targets":             func(d *denseDrain) { d.cutPower(func() {}, d.stayers[:2]...) },
	"both leavers":            func(d *denseDrain) { d.cutPower(func() {}, d.leavers...) },
	"an empty disk": func(d *denseDrain) {
		n := d.stayers[0]
		d.cutPower(func() { n.disk, n.anchor = memdisk.New(), nil }, n)
	},
	"the metadata's leader": func(d *denseDrain) { d.cutPower(func() {}, d.metadataLeader()) },
	"a cut": func(d *denseDrain) {
		d.strike(d.stayers[0])
		d.stayers[0].cut = true
		d.waitUpTo(10 * time.Second)
		d.stayers[0].cut = false
	},
}

// Work takes no time here, so whatever lasts longer than some round trips has waited for a timer.
func TestAFaultInMidDrainLeavesNoWaitForATimer(t *testing.T) {
	if testing.Short() {
		t.Skip("it has many queues")
	}
	for name, fault := range faultsInMidDrain {
		for seed := range *midDrainSeeds {
			t.Run(fmt.Sprint(name, "/", seed), func(t *testing.T) {
				t.Parallel()
				d := newDenseDrain(t, seed)
				fault(d)
				took, slowest := d.untilConverged(), d.slowestConfirm()
				t.Logf("converged after %.1f s; the slowest confirm took %.2f s; %d copies woke", took.Seconds(), slowest.Seconds(), (&shelved{rig: d.rig}).wakes())
				if took > 5*time.Second || slowest > 2*time.Second {
					t.Fail()
				}
			})
		}
	}
}

package core

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/disk/memdisk"
	"github.com/drover-mq/drover/internal/base/health"
	"github.com/drover-mq/drover/internal/base/verdict"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/queue"
)

const ms = time.Millisecond

// rhythm is a fault that lasts for length in every period.
type rhythm struct{ length, period time.Duration }

func (h rhythm) String() string { return fmt.Sprintf("%v in %v", h.length, h.period) }

// ailment makes a node suffer in some rhythm, from now on.
type ailment func(r *rig, n *machine, h rhythm)

func (r *rig) every(period time.Duration, f func()) {
	f()
	r.After(period, func() { r.every(period, f) })
}

func stallingDisk(r *rig, n *machine, h rhythm) {
	r.every(h.period, func() { r.stallDisk(n, h.length) })
}

func slowDisk(_ *rig, n *machine, h rhythm) {
	n.loop.WorkDelay = func() time.Duration { return h.length }
}

func stutter(r *rig, n *machine, h rhythm) {
	r.every(h.period, func() {
		n.loop.Pause()
		r.After(h.length, n.loop.Resume)
	})
}

// stopwatch publishes to many queues, and times the confirms.
type stopwatch struct {
	r       *rig
	clients []*client
	sentAt  []time.Duration
	took    []time.Duration // zero until the confirm
}

func (r *rig) newStopwatch(through []*machine) *stopwatch {
	w := &stopwatch{r: r}
	for i := range 30 {
		w.clients = append(w.clients, r.client(through[i%len(through)], r.declare(through[0], fmt.Sprint("q", i))))
	}
	r.converge(through[0])
	r.every(10*ms, func() {
		c, tag := w.clients[r.Rand().IntN(len(w.clients))], uint64(len(w.sentAt))
		w.sentAt, w.took = append(w.sentAt, r.Now()), append(w.took, 0)
		c.node.loop.Post(func() { c.queue.Publish([]byte("m"), 1, queue.Terms{}, w, tag) })
	})
	r.RunFor(10 * time.Second)
	return w
}

func (w *stopwatch) Confirm(tag uint64, err error) {
	w.r.must(err)
	w.took[tag] = w.r.Now() - w.sentAt[tag]
}

// p99 is that of the publishes which were sent in a span of time.
func (w *stopwatch) p99(from, length time.Duration) time.Duration {
	var took []time.Duration
	for i, at := range w.sentAt {
		if from <= at && at < from+length {
			if took = append(took, w.took[i]); w.took[i] == 0 {
				took[len(took)-1] = time.Hour
			}
		}
	}
	slices.Sort(took)
	return took[len(took)*99/100]
}

// sickParts returns what status says of each node that it names, and fails unless a warning names that node too.
func (r *rig) sickParts(via *machine) map[string]string {
	status, parts := call(r, via, via.Feed.Status), map[string]string{}
	for _, n := range status.Nodes {
		if n.SickPart == "" {
			continue
		}
		parts[n.Name] = n.SickPart
		if status.Health == health.OK || !slices.ContainsFunc(status.Warnings, func(w health.Warning) bool { return slices.Contains(w.Nodes, n.Name) }) {
			r.Fatalf("the %s of %s is sick, and the warnings are %v", n.SickPart, n.Name, status.Warnings)
		}
	}
	return parts
}

func TestAHalfDeadNodeIsNamedAndIsNotFeltByOtherNodesClients(t *testing.T) {
	for _, fault := range []struct {
		name, part string
		strike     ailment
		rhythms    []rhythm
	}{
		{"stalls", "disk", stallingDisk, []rhythm{
			{120 * ms, 500 * ms}, {200 * ms, time.Second}, {400 * ms, 2 * time.Second}, {500 * ms, 7 * time.Second}, {time.Second, 15 * time.Second},
			{1500 * ms, 5500 * ms}, {2200 * ms, 3 * time.Second}, {3 * time.Second, 10 * time.Second}, {5 * time.Second, 25 * time.Second},
			{8 * time.Second, 9 * time.Second}, {time.Hour, time.Hour},
		}},
		{"syncs", "disk", slowDisk, []rhythm{{length: 70 * ms}, {length: 300 * ms}, {length: 1500 * ms}, {length: 4 * time.Second}}},
		{"pauses", "process", stutter, []rhythm{
			{98 * ms, 100 * ms}, {80 * ms, 100 * ms}, {150 * ms, 300 * ms}, {250 * ms, time.Second}, {550 * ms, 850 * ms}, {500 * ms, 5 * time.Second}, {980 * ms, time.Second},
			{1500 * ms, 5500 * ms}, {3 * time.Second, 7 * time.Second},
		}},
	} {
		for _, h := range fault.rhythms {
			t.Run(fmt.Sprint(fault.name, " of ", h), func(t *testing.T) {
				t.Parallel()
				for seed := range uint64(3) {
					r := newRig(t, seed, 5)
					sick := r.metadataLeader()
					if seed > 0 {
						sick = except(r.nodes, sick)[seed]
					}
					others := except(r.nodes, sick)
					w := r.newStopwatch(others)
					began := r.Now()
					steady := w.p99(began-6*time.Second, 5*time.Second)
					fault.strike(r, sick, h)

					var parts map[string]string
					for len(parts) == 0 && r.Now() < began+9500*ms {
						r.RunFor(500 * ms)
						parts = r.sickParts(others[0])
					}
					if len(parts) != 1 || parts[sick.name] != fault.part {
						t.Errorf("seed %d: after a fault of %s, status names %v", seed, sick.name, parts)
					}
					r.RunFor(began + 70*time.Second - r.Now())
					for name, part := range r.sickParts(others[0]) {
						if name != sick.name || part != fault.part {
							t.Errorf("seed %d: later, status blames the %s of %s", seed, part, name)
						}
					}
					for from := 3 * time.Second; from < time.Minute; from += 5 * time.Second {
						if p99 := w.p99(began+from, 5*time.Second); p99 > 2*steady {
							t.Errorf("seed %d: from %v on, p99 is %v, against %v before", seed, from, p99, steady)
						}
					}
					if r.metadataLeader() == sick || sick.Leaders() > 0 {
						t.Errorf("seed %d: it still leads %d groups", seed, sick.Leaders())
					}
				}
			})
		}
	}
}

func (r *rig) campaigns() (count uint64) {
	for _, n := range r.nodes {
		count += n.Raft.Stats().Campaigns
	}
	return count
}

// expectWell requires that no node is even suspect for all of a period.
func (r *rig) expectWell(period time.Duration) {
	r.Helper()
	for end := r.Now() + period; r.Now() < end; r.RunFor(verdict.Period) {
		for _, n := range r.nodes {
			if v := n.Verdict(); v.Part != verdict.None || n.CutOff() {
				r.Fatalf("with %v to go, %s has the verdict %+v, or is cut off", end-r.Now(), n.name, v)
			}
		}
	}
}

func TestNodesThatAreSlowTogetherAreNotSick(t *testing.T) {
	unevenDisk := func(r *rig, n *machine, h rhythm) { n.loop.WorkDelay = r.upTo(h.length) }
	for name, fault := range map[string]struct {
		strike ailment
		rhythm
	}{
		"slow disks":   {slowDisk, rhythm{length: 300 * ms}},
		"uneven disks": {unevenDisk, rhythm{length: 200 * ms}},
		"short stalls": {stallingDisk, rhythm{1500 * ms, 5500 * ms}},
		"long stalls":  {stallingDisk, rhythm{20 * time.Second, 45 * time.Second}},
		"quotas":       {stutter, rhythm{90 * ms, 100 * ms}},
		"pauses":       {stutter, rhythm{500 * ms, 2 * time.Second}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for _, size := range []int{3, 7} {
				r := newRig(t, 1, size)
				r.newStopwatch(r.nodes)
				for _, n := range r.nodes {
					fault.strike(r, n, fault.rhythm)
				}
				r.expectWell(100 * time.Second)
			}
		})
	}
}

// Only one node has anything to write, so its peers learn that the storage is slow only because they are asked.
func TestTheOnlyBusyNodeOnSlowStorageIsNotSick(t *testing.T) {
	eachSeed(t, 5, func(r *rig) {
		r.RunFor(time.Minute)
		for _, n := range r.nodes {
			slowDisk(r, n, rhythm{length: 400 * ms})
		}
		n := r.anyNode()
		r.every(100*ms, func() { n.loop.Post(func() { n.Log.Put("test", []byte{1}) }) })
		r.expectWell(time.Minute)
	})
}

func TestNodesThatStallAlikeAtDifferentMomentsSettleDown(t *testing.T) {
	r := newRig(t, 1, 5)
	r.newStopwatch(r.nodes)
	for i, n := range r.nodes {
		r.After(time.Duration(i)*time.Second, func() { stallingDisk(r, n, rhythm{700 * ms, 5 * time.Second}) })
	}
	r.RunFor(time.Minute)
	before := r.campaigns()
	if r.expectWell(2 * time.Minute); r.campaigns() > before {
		t.Errorf("there were %d more campaigns", r.campaigns()-before)
	}
}

func TestASickNodeGetsItsLeadersBackSlowlyAndMoreSlowlyAfterARelapse(t *testing.T) {
	for _, stall := range []time.Duration{400 * ms, 1500 * ms} {
		r := newRig(t, 1, 5)
		r.newStopwatch(r.nodes)
		n := except(r.nodes, r.metadataLeader())[0]
		led := n.Leaders()
		for _, away := range []time.Duration{30 * time.Second, time.Minute} {
			r.stallDisk(n, stall)
			if r.RunFor(away - time.Second); n.Leaders() > 0 {
				t.Fatalf("it leads %d groups within %v of a stall of %v", n.Leaders(), away, stall)
			}
			if r.RunFor(15 * time.Second); n.Leaders() < led || led == 0 || len(r.sickParts(n)) > 0 {
				t.Fatalf("after a stall of %v it leads %d of its %d groups", stall, n.Leaders(), led)
			}
		}
	}
}

func TestABacklogIsDeliveredAlthoughItsLeadersReadsHang(t *testing.T) {
	for _, readTime := range []time.Duration{time.Hour, 1500 * ms} {
		for _, isCold := range []bool{true, false} {
			eachSeed(t, 4, func(r *rig) {
				if !isCold {
					r.keepBacklogsInTheLog()
				}
				bodies := numbered(strings.Repeat("long ", 400), 100)
				q := r.backlog(bodies)
				sick := r.leaderOf(q.Group)
				via := except(r.nodes, sick)[0]
				r.slowReads(sick, readTime)
				began := r.Now()
				c := r.client(via, q)
				c.consume()
				r.await("the deliveries", func() bool { return len(c.bodies) >= len(bodies) })
				if took := r.Now() - began; took > 3*time.Second || r.leaderOf(q.Group) == sick {
					r.Errorf("the deliveries took %v, and %s leads", took, r.leaderOf(q.Group).name)
				}
				if r.RunFor(5 * time.Second); r.sickParts(via)[sick.name] != "reads" {
					r.Errorf("status names %v", r.sickParts(via))
				}
			})
		}
	}
}

// slowReads delays the end of each piece of work that has read a node's disk.
func (r *rig) slowReads(n *machine, delay time.Duration) {
	var hasRead bool
	n.disk.Intercept(func(op memdisk.Op, _ string) error {
		hasRead = hasRead || op == memdisk.OpRead
		return nil
	})
	n.loop.DoneDelay = func(work func()) time.Duration {
		hasRead = false
		if work(); hasRead {
			return delay
		}
		return 0
	}
}

func TestQueuesElectALeaderAtThePaceOfASlowVoterThatTheyNeed(t *testing.T) {
	for _, sync := range []time.Duration{600 * ms, 1100 * ms, 1500 * ms, 1900 * ms} {
		for seed := range uint64(4) {
			r := newRig(t, seed, 3)
			dead, slow, sound := r.nodes[seed%3], r.nodes[(seed+1)%3], r.nodes[(seed+2)%3]
			var groups []*meta.Queue
			for i := range 20 {
				groups = append(groups, r.declare(sound, fmt.Sprint("q", i)))
			}
			r.converge(sound)
			slowDisk(r, slow, rhythm{length: sync})
			r.every(100*ms, func() { slow.loop.Post(func() { slow.Log.Put("test", []byte{1}) }) })
			r.RunFor(20 * time.Second)
			r.crash(dead)
			began := r.Now()
			r.await("the leaders", func() bool { return sound.Leaders()+slow.Leaders() > len(groups) })
			if took := r.Now() - began; took > 2*time.Second+8*sync {
				t.Errorf("seed %d: with syncs of %v the elections took %v", seed, sync, took)
			}
		}
	}
}

package controller

import (
	"flag"
	"runtime"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/drover-mq/drover/internal/base/flat"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/control/placement"
)

var (
	benchQueues  = flag.Int("queues", 1_000_000, "the size of BenchmarkMillionQueues")
	benchShelved = flag.Bool("shelved", true, "whether its placement groups are reported as shelves")
	benchBound   = flag.Bool("bound", true, "whether its queues have bindings")
	benchGroups  = flag.Int("groups", 2*groupsPerNode*deskNodes, "its placement groups, or 0 for none")
)

// cpuTime runs work, and returns what that has cost its own thread. Other work on the machine hardly changes it.
func cpuTime(work func()) time.Duration {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	now := func() time.Duration {
		var t unix.Timespec
		_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &t)
		return time.Duration(t.Nano())
	}
	began := now()
	work()
	return now() - began
}

func heapBytes() float64 {
	runtime.GC()
	var m runtime.MemStats
	runtime.ReadMemStats(&m)
	return float64(m.HeapAlloc)
}

// BenchmarkMillionQueues shows what a voter and the leader pay for a catalog of a million queues on 48 nodes, each with
// a binding. A figure with "turn" in its name is the longest time for which that work holds the loop.
func BenchmarkMillionQueues(b *testing.B) {
	queues := float64(*benchQueues)
	report := func(unit string, d time.Duration) { b.ReportMetric(d.Seconds()*1e3, unit) }
	for b.Loop() {
		empty := heapBytes()
		d := newDesk(b)
		var turns turnTimes
		d.timed, d.placements, d.shelved, d.unbound = turns.add, *benchGroups, *benchShelved, !*benchBound
		d.declare(*benchQueues)
		b.ReportMetric(turns.total.Seconds()*1e6/queues, "apply-us/queue")
		report("apply-turn-ms", turns.longest)
		voter := heapBytes()
		b.ReportMetric((voter-empty)/queues, "voter-B/queue")

		var frozen *meta.Frozen
		var snapshot []byte
		report("freeze-turn-ms", cpuTime(func() { frozen = d.m.state.Freeze() }))
		report("encode-ms", cpuTime(func() { snapshot = frozen.Encode() }))
		b.ReportMetric(float64(len(snapshot))/queues, "snapshot-B/queue")
		report("restore-ms", cpuTime(func() {
			if _, err := meta.Restore(snapshot); err != nil {
				b.Fatal(err)
			}
		}))
		frozen, snapshot = nil, nil

		phase := func(name string, work func()) {
			runtime.GC()
			turns = turnTimes{}
			work()
			d.finishParts()
			report(name+"-ms", turns.total)
			report(name+"-turn-ms", turns.longest)
		}
		phase("takeover", d.lead)
		phase("first-reports", d.reportAll)
		b.ReportMetric((heapBytes()-voter)/queues, "leader-B/queue")
		phase("later-reports", d.reportAll)

		l := d.m.leader
		b.ReportMetric(d.nodeBytesPerQueue(), "node-B/queue")
		query := func(name string, prepare func() func() any) {
			var pass func() any
			report(name+"-turn-ms", cpuTime(func() { pass = prepare() }))
			report(name+"-ms", cpuTime(func() { pass() }))
		}
		list := func(q meta.QueueQuery) func() func() any {
			return func() func() any { pass, _ := l.inspector.listQueues(q, 0); return pass }
		}
		query("status", l.inspector.status)
		query("page", list(meta.QueueQuery{Limit: 100, Sort: "messages"}))
		query("far-page", list(meta.QueueQuery{Offset: *benchQueues / 2, Limit: 100}))
		query("sums", list(meta.QueueQuery{Sums: true}))
		query("plan", func() func() any {
			input := l.tracker.survey()
			return func() any { return input.plan(placement.Carry, placement.Options{}) }
		})
		d.apply(meta.SetLimit{Limit: meta.Limit{Tenant: meta.Tenant{VHost: "/"}, Kind: meta.MaxStoredBytes, Value: 1 << 40}})
		report("census-turn-ms", cpuTime(func() { l.census.storedBytes() }))
		phase("node-down", func() { d.apply(meta.SetHealth{Node: d.nodes[7], Down: true}) })
		phase("node-sick", func() { d.apply(meta.SetHealth{Node: d.nodes[8], Sick: true}) })
		phase("drain", func() { d.apply(meta.Drain{Selection: meta.Selection{Racks: []string{"r5"}}}) })
		changes := l.tracker.survey().plan(placement.Carry, placement.Options{}).changes
		phase("drain-place", func() {
			for part := range slices.Chunk(changes, l.proposer.groupsPerEntry()) {
				d.apply(meta.Place{Placements: part})
			}
		})
		phase("drain-members", func() {
			for _, c := range changes {
				d.timed(func() { l.state.Queues.PackMembers(c.Group, l.state.Upgrade) })
			}
		})
		phase("drain-reports", d.reportMoves)
		phase("drain-settle", func() {
			for part := range slices.Chunk(changes, l.proposer.groupsPerEntry()) {
				var settle meta.Settle
				for _, c := range part {
					settle.Groups = append(settle.Groups, meta.Settlement{Group: c.Group, Generation: c.Generation + 1})
				}
				d.apply(settle)
			}
		})
		phase("rewind", func() { d.apply(meta.Rewind{EraStart: 1 << 50}) })
	}
}

// BenchmarkMovingAMillionQueues times each end of the transfer of such a catalog to a new voter.
func BenchmarkMovingAMillionQueues(b *testing.B) {
	d := newDesk(b)
	d.placements, d.unbound = *benchGroups, !*benchBound
	d.declare(*benchQueues)
	var parts [][]byte
	b.Run("encode", func(b *testing.B) {
		for b.Loop() {
			parts = nil
			for next, isLast := d.m.state.Freeze().Parts(), false; !isLast; {
				var part []byte
				part, isLast = next(256 << 10)
				parts = append(parts, part)
			}
		}
		b.ReportMetric(float64(len(slices.Concat(parts...)))/1e6, "MB")
	})
	b.Run("decode", func(b *testing.B) {
		for b.Loop() {
			decoder := meta.NewDecoder()
			for _, part := range parts {
				decoder.Add(part)
			}
			if _, err := decoder.State(); err != nil {
				b.Fatal(err)
			}
		}
	})
}

// BenchmarkPlanningARack plays the leader's part when a rack of machines with five cells is replaced, up to the last member that it sends.
func BenchmarkPlanningARack(b *testing.B) {
	for b.Loop() {
		d := newDesk(b)
		d.addCells(4)
		d.placements, d.shelved, d.unbound = 2*groupsPerNode*len(d.m.state.Nodes.All()), true, true
		d.declare(*benchQueues)
		d.addRack("r6", 4)
		var turns turnTimes
		d.timed = turns.add
		phase := func(name string, work func()) {
			runtime.GC()
			turns = turnTimes{}
			b.ReportMetric(cpuTime(work).Seconds()*1e3, name+"-ms")
			b.ReportMetric(turns.total.Seconds()*1e3, name+"-loop-ms")
			b.ReportMetric(turns.longest.Seconds()*1e3, name+"-turn-ms")
		}
		d.lead()
		phase("reports", d.subscribeAll)
		l := d.m.leader
		phase("drain", func() {
			d.apply(meta.Drain{Selection: meta.Selection{Racks: []string{"r5"}}})
			b.ReportMetric(float64(d.commitAll(func() bool { return l.planner.upToDate() && len(l.tracker.owedNodes) == 0 && !l.tracker.isPacking })), "entries")
		})
		b.ReportMetric(float64(l.tracker.pending), "moves")
		phase("ends", d.reportMoves)
		phase("sync", d.reportAll)
	}
}

type turnTimes struct{ total, longest time.Duration }

func (t *turnTimes) add(turn func()) {
	took := cpuTime(turn)
	t.total, t.longest = t.total+took, max(t.longest, took)
}

// nodeBytesPerQueue is what a node's records of its placement groups take.
func (d *desk) nodeBytesPerQueue() float64 {
	var all []*meta.Members
	var groupOf flat.Map[ident.Group, ident.Group]
	before := heapBytes()
	for _, group := range d.m.state.Queues.Held(d.nodes[3]) {
		members, _ := meta.UnpackMembers(d.m.state.Queues.PackMembers(group, d.m.state.Upgrade))
		for _, id := range members.IDs() {
			members.Like(id)
			groupOf.Put(id, group, nil)
		}
		all = append(all, members)
	}
	defer runtime.KeepAlive(all)
	return (heapBytes() - before) / float64(max(groupOf.Len(), 1))
}

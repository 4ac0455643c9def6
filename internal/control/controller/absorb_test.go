package controller

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/control/meta/protocol"
	"github.com/drover-mq/drover/internal/control/reconcile"
	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/raft/member"
)

const aShelf = 1<<62 + 1

// alikeDesk leads some queues that are all on its nodes 1 to 3. If grouped is set, they are in one placement group.
type alikeDesk struct {
	*desk
	ids []ident.Group
}

func newAlikeDesk(t *testing.T, queues int, grouped bool) alikeDesk {
	d := alikeDesk{desk: newDesk(t)}
	if grouped {
		d.placements = 1
	}
	for i := range queues {
		d.apply(meta.DeclareQueue{VHost: "/", Name: fmt.Sprint(i), Durable: true, InitialMembers: d.nodes[1:4]})
		d.ids = append(d.ids, d.m.state.Queues.Lookup(meta.Name{VHost: "/", Name: fmt.Sprint(i)}).Group)
	}
	d.leadAnew()
	return d
}

// leadAnew begins a term in which all nodes have subscribed, and none has reported.
func (d alikeDesk) leadAnew() {
	d.lead()
	for _, id := range d.nodes {
		d.m.leader.roster.nodes[id].stream.id = 1
	}
}

func (d alikeDesk) take(from int, batch protocol.Reports) {
	d.m.leader.tracker.onReports(d.m.leader.roster.nodes[d.nodes[from]], &batch, d.m.leader.loop.Now())
}

// shelf has a node report some of the queues together.
func (d alikeDesk) shelf(from int, r meta.Report, seats ...int) {
	r.Group = aShelf
	for _, i := range seats {
		r.Seats.Add(&meta.Seat{Group: d.ids[i], Term: uint64(i % 2), Revision: 1, Bytes: r.Bytes + int64(i), Stats: r.Stats})
	}
	d.take(from, protocol.Reports{Shelves: protocol.AppendShelf(nil, &r)})
}

// singly has it say the same of each.
func (d alikeDesk) singly(from int, r meta.Report, queues ...int) {
	var batch protocol.Reports
	for _, i := range queues {
		own := r
		own.Group, own.Term, own.Revision, own.Bytes = d.ids[i], r.Term+uint64(i%2), 1, r.Bytes+int64(i)
		batch.Groups = protocol.AppendReport(batch.Groups, &own)
	}
	d.take(from, batch)
}

// place moves all queues from node 3 to node 4.
func (d alikeDesk) place() {
	var cmd meta.Place
	for _, id := range d.ids {
		cmd.Placements = append(cmd.Placements, meta.Placement{Group: d.m.state.Queues.Record(id).PlacedAs(), Generation: 1, Desired: []ident.Node{d.nodes[1], d.nodes[2], d.nodes[4]}})
	}
	d.apply(cmd)
}

// config is that before the move, or after it.
func (d alikeDesk) config(hasMoved bool) member.Config {
	c := member.Initial(d.nodes[1:4])
	if c.Generation = 1; hasMoved {
		c.Members[2].Node, c.Members[2].Replica = d.nodes[4], 4
		c.Version, c.Generation, c.NextReplica = 5, 2, 5
	}
	return c
}

// describe has a line for each queue, and one for the sums.
func (d alikeDesk) describe() (lines []string) {
	tr := d.m.leader.tracker
	tr.trackUnheard()
	for _, id := range d.ids {
		v := tr.viewOf(id)
		var waits []string
		for _, w := range v.waits {
			waits = append(waits, fmt.Sprint(w.node, w.reason, w.awaited))
		}
		lines = append(lines, fmt.Sprintln(v.leader, v.term, v.config, v.settled, v.moving, v.behind, v.reason, v.demand, v.stats, v.counted, waits,
			v.leaderlessSince != 0, v.outage, v.degraded, v.short, v.arriving, v.confirmed(), v.mayBeWaiting()))
	}
	return append(lines, fmt.Sprintf("%+v", tr.tally))
}

// addOthers declares queues that prefer another leader, and so are in another placement group.
func (d alikeDesk) addOthers(queues int) alikeDesk {
	for i := range queues {
		name := meta.Name{VHost: "/", Name: fmt.Sprint("other-", i)}
		d.apply(meta.DeclareQueue{VHost: "/", Name: name.Name, Durable: true, InitialMembers: []ident.Node{d.nodes[2], d.nodes[1], d.nodes[3]}})
		d.ids = append(d.ids, d.m.state.Queues.Lookup(name).Group)
	}
	d.leadAnew()
	return d
}

// One leader has one or two placement groups, and gets shelves among single reports. The other has a track for each queue, and gets only single reports.
func TestAShelfsReportMeansWhatItWouldForEachSeat(t *testing.T) {
	const queues = 12
	for seed := range uint64(80) {
		r, others := rand.New(rand.NewPCG(seed, 0)), int(seed/40*queues/2)
		rows, tracks := newAlikeDesk(t, queues-others, true).addOthers(others), newAlikeDesk(t, queues-others, false).addOthers(others)
		isPlaced, mostRows := false, 0
		for step := range 150 {
			from, hasMoved := 1+r.IntN(4), isPlaced && r.IntN(4) < step/40
			report := meta.Report{
				Replica: ident.Replica(from * min(r.IntN(10), 1)), Term: uint64(1 + step/20 + r.IntN(2)), Config: rows.config(hasMoved), Bytes: r.Int64N(2),
				Stats: queue.Stats{Ready: r.IntN(2), Bytes: r.Int64N(2)},
			}
			switch kind := r.IntN(3); {
			case !report.Config.Has(report.Replica, rows.nodes[from]):
			case kind == 0:
				report.Leading, report.Settled, report.Moving = true, r.IntN(2) == 0, r.IntN(4) == 0
				report.Reason = []reconcile.Reason{0, 0, reconcile.NoMajority}[r.IntN(3)]
			case kind == 1:
				report.Leaderless, report.Reason, report.Awaited = true, reconcile.Rejoining, rows.nodes[1:1+r.IntN(2)]
			}
			some := slices.Sorted(slices.Values(r.Perm(queues)[:1+r.IntN(queues)]))
			switch kind := r.IntN(12); {
			case kind == 0:
				health := meta.SetHealth{Node: rows.nodes[from], Down: r.IntN(2) == 0}
				rows.apply(health)
				tracks.apply(health)
			case kind == 1 && !isPlaced:
				isPlaced = true
				rows.place()
				tracks.place()
			case kind < 8:
				rows.shelf(from, report, some...)
				tracks.singly(from, report, some...)
			default:
				rows.singly(from, report, some...)
				tracks.singly(from, report, some...)
			}
			want := tracks.describe()
			for i, got := range rows.describe() {
				if got != want[i] {
					t.Fatalf("seed %d, step %d, line %d, after %+v:\n got %v\nwant %v", seed, step, i, report, got, want[i])
				}
			}
			count := 0
			for _, g := range rows.m.leader.tracker.groups.Values() {
				count += g.rows.Len()
			}
			mostRows = max(mostRows, count)
		}
		if mostRows < queues {
			t.Errorf("seed %d: at most %d queues had rows", seed, mostRows)
		}
	}
}

func upTo(n int) (all []int) {
	for i := range n {
		all = append(all, i)
	}
	return all
}

func TestAGroupDoesNotSettleOnTheWordOfAShelfThatAQueueHasLeft(t *testing.T) {
	const queues, woken = 10, 9
	d := newAlikeDesk(t, queues, true)
	d.shelf(1, meta.Report{Replica: 1, Leading: true, Term: 1, Config: d.config(false), Settled: true}, upTo(queues)...)
	d.place()
	moved := meta.Report{Replica: 1, Leading: true, Term: 1, Config: d.config(true), Settled: true}
	d.shelf(1, moved, upTo(woken)...)
	l := d.m.leader
	if len(l.proposer.settling) > 0 || !l.tracker.viewOf(d.ids[0]).confirmed() {
		t.Fatalf("one queue has not moved, and these have settled: %v", l.proposer.settling)
	}
	if d.singly(1, moved, woken); len(l.proposer.settling) != 1 {
		t.Errorf("all have moved, and these have settled: %v", l.proposer.settling)
	}
}

func TestARowDoesNotSwallowAReportThatCallsForACommand(t *testing.T) {
	for name, change := range map[string]func(*meta.Report){
		"nothing":    func(*meta.Report) {},
		"closed":     func(r *meta.Report) { r.Closed = true },
		"sealed":     func(r *meta.Report) { r.Sealed = true },
		"ahead":      func(r *meta.Report) { r.Config.Generation = 7 },
		"unattended": func(r *meta.Report) { r.Unattended = true },
	} {
		d := newAlikeDesk(t, 2, true)
		report := meta.Report{Replica: 1, Leading: true, Term: 1, Config: d.config(false), Settled: true}
		d.shelf(1, report, 0, 1)
		report.Group, report.Revision = d.ids[0], 1
		change(&report)
		l := d.m.leader
		if isTaken := l.tracker.absorb(l.roster.nodes[d.nodes[1]], &report); isTaken != (name == "nothing") {
			t.Errorf("%s: a row has taken it: %v", name, isTaken)
		}
	}
}

func TestQueuesWithoutALeaderShareAClass(t *testing.T) {
	const queues = 100
	d := newAlikeDesk(t, queues, true)
	l := d.m.leader
	check := func(when string, blocked int) {
		t.Helper()
		status := l.inspector.status()().(*meta.Status)
		status.Blocked = slices.DeleteFunc(status.Blocked, func(b meta.Blocked) bool { return b.Queue == meta.MetadataName })
		if l.tracker.tracks.Len() != 1 || l.tracker.suspect != queues+1 || len(status.Blocked) != blocked {
			t.Errorf("%s there are %d tracks, %d suspects and %d blocked queues", when, l.tracker.tracks.Len(), l.tracker.suspect, len(status.Blocked))
		}
	}
	l.tracker.trackUnheard()
	check("before any report", 0)
	waiting := meta.Report{Replica: 2, Leaderless: true, Config: d.config(false), Reason: reconcile.Rejoining, Awaited: d.nodes[3:4]}
	d.shelf(2, waiting, upTo(queues)...)
	check("after a blackout", queues)
	d.take(2, protocol.Reports{First: true, Last: true})
	check("when the wait is not repeated", 0)
	d.shelf(1, meta.Report{Replica: 1, Leading: true, Term: 1, Config: d.config(false), Settled: true}, upTo(queues)...)
	d.world.RunFor(time.Millisecond)
	d.apply(meta.SetHealth{Node: d.nodes[1], Down: true})
	check("when their leader is down", 0)
}

func TestAStaleShelfIsToldWhichOfItsSeatsWereRemoved(t *testing.T) {
	const queues, moved = 10, 7
	d := newAlikeDesk(t, queues, true)
	d.shelf(1, meta.Report{Replica: 1, Leading: true, Term: 1, Config: d.config(false), Settled: true}, upTo(queues)...)
	d.place()
	d.shelf(1, meta.Report{Replica: 1, Leading: true, Term: 1, Config: d.config(true), Settled: true}, upTo(moved)...)
	d.shelf(3, meta.Report{Replica: 3, Leaderless: true, Term: 1, Config: d.config(false)}, upTo(queues)...)
	l := d.m.leader
	told := l.roster.nodes[d.nodes[3]].news.RemovedSeats
	if len(told) != 1 || told[0].Shelf != aShelf || !slices.Equal(told[0].Seats, d.ids[:moved]) || fmt.Sprint(told[0].Config) != fmt.Sprint(d.config(true)) || l.tracker.tracks.Len() != 1 {
		t.Errorf("there are %d tracks, and the node is told %+v", l.tracker.tracks.Len(), told)
	}
}

// The stale copy reports before any leader has, so there is no proof yet.
func TestACopyThatReportedDuringAnOutageIsToldOfItsRemovalAfterwards(t *testing.T) {
	d := newAlikeDesk(t, 2, true)
	d.place()
	d.shelf(3, meta.Report{Replica: 3, Leaderless: true, Term: 1, Config: d.config(false)}, 0, 1)
	d.shelf(1, meta.Report{Replica: 1, Leading: true, Term: 1, Config: d.config(true), Settled: true}, 0, 1)
	if told := d.m.leader.roster.nodes[d.nodes[3]].news.Removed; len(told) != 2 {
		t.Errorf("the node is told %+v", told)
	}
}

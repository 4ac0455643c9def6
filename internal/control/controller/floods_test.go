package controller

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/control/meta/protocol"
)

func TestNewQueuesShareTheirNodesOnlyInAStorm(t *testing.T) {
	d := newDesk(t)
	d.m.c.opts.PlacementGroups = 4
	d.declare(400)
	d.lead()
	declarer := d.m.leader.declarer
	declarer.withPlacer(func() {})
	d.world.RunFor(time.Second)
	runs := func(queues int, pause time.Duration) (count int) {
		var last []ident.Node
		for i := range queues {
			c := meta.DeclareQueue{VHost: "/", Name: fmt.Sprint("new", i), Durable: true}
			members := declarer.initialMembers(c, new(d.m.state.Resolve(c)), 0)
			if !slices.Equal(members, last) {
				count, last = count+1, members
			}
			d.world.RunFor(pause)
		}
		return count
	}
	if got := runs(16_000, time.Second/8000); got > 1600 {
		t.Errorf("16,000 queues in two seconds were placed in %d runs", got)
	}
	d.world.RunFor(2 * stormPeriod)
	if got := declarer.storm.runMax(declarer.loop.Now()); got != 1 {
		t.Errorf("after the storm, a run may have %d queues", got)
	}
}

func TestALongReportKeepsNoOtherNodeInTheLobby(t *testing.T) {
	d := newDesk(t)
	d.addCells(4)
	d.lead()
	l := d.m.leader
	for _, id := range d.nodes {
		l.lobby.enter(l.roster.nodes[id])
	}
	if rounds := len(d.nodes) / len(l.lobby.syncing); len(l.lobby.waiting) == 0 || rounds > 3 {
		t.Errorf("%d of %d nodes are let in at once", len(l.lobby.syncing), len(d.nodes))
	}
	for i, id := range d.nodes {
		n := l.roster.nodes[id]
		if !n.subscribed() || len(l.lobby.syncing) > l.lobby.syncingMax() {
			t.Fatalf("node %d is subscribed: %t, and %d have yet to begin their reports", i, n.subscribed(), len(l.lobby.syncing))
		}
		l.takeReports(n, &protocol.Reports{Stream: n.id, First: true}, l.loop.Now())
	}
}

func TestAFloodOfLookupsIsAnsweredOverManyTurns(t *testing.T) {
	const asked = 10 * lookupsPerTurn
	d := newDesk(t)
	d.declare(1)
	d.lead()
	l, q := d.m.leader, d.m.state.Queues.Records()[1]
	for _, op := range []protocol.Op{protocol.Locate, protocol.LookupFresh} {
		for id := range uint64(asked) {
			l.answerer.onRequest(l.roster.nodes[d.nodes[1]], &protocol.Request{ID: id, Op: op, Group: q.Group, Name: nameOf(q)})
		}
		for _, read := range l.proposer.readers { // The desk commits nothing.
			read()
		}
		first := asked - len(l.answerer.open)
		if d.world.RunFor(10 * time.Millisecond); first != lookupsPerTurn || len(l.answerer.open) > 0 {
			t.Errorf("of requests of kind %d, %d were answered in the first turn, and %d never", op, first, len(l.answerer.open))
		}
	}
}

// After a blackout every node asks for every exchange at once, and one entry is the barrier of them all.
func TestAFloodOfLeasesOnALargeExchangeIsGrantedOverManyTurns(t *testing.T) {
	d, name := newDesk(t), meta.Name{VHost: "/", Name: "events-0"}
	d.declare(1)
	queue := d.m.state.Queues.Records()[1].Name
	for i := range 15_000 {
		d.apply(meta.Bind{Binding: meta.Binding{VHost: "/", Source: name.Name, Destination: queue, Key: fmt.Sprintf("%0200d", i)}})
	}
	d.lead()
	l := d.m.leader
	_, version := d.m.state.VHosts.Exchange(name)
	_, next := meta.FreezeBindings(d.m.state, name).Page(0)
	for _, request := range []protocol.Request{{Op: protocol.Lease, Name: name}, {Op: protocol.LeasePage, Name: name, Version: version, Serial: next}} {
		for _, n := range d.nodes {
			l.answerer.onRequest(l.roster.nodes[n], &request)
		}
		for _, read := range l.proposer.readers { // The desk commits nothing.
			read()
		}
		l.proposer.readers = nil
		first := len(d.nodes) - len(l.answerer.open)
		if d.world.RunFor(10 * time.Millisecond); first > pagesPerTurn || len(l.answerer.open) > 0 {
			t.Errorf("of requests of kind %d, %d were answered in the first turn, and %d never", request.Op, first, len(l.answerer.open))
		}
	}
}

func TestAllWhoWaitForANewLeadersStatusShareOne(t *testing.T) {
	d := newDesk(t)
	d.declare(2000)
	d.lead()
	a := d.m.leader.answerer
	cost := func(askers int) float64 {
		return testing.AllocsPerRun(1, func() {
			d.m.leader.roster.informed, d.m.leader.began = false, a.loop.Now()
			for id := range uint64(askers) {
				q := asked{from: d.m.leader.roster.nodes[d.nodes[1]], request: &protocol.Request{ID: id, Op: protocol.Status}}
				a.open[q.key()] = struct{}{}
				a.read(q)
			}
			d.world.RunFor(reportsWait + time.Second)
		})
	}
	if one, many := cost(1), cost(100); many > 3*one || len(a.open) > 0 {
		t.Errorf("one status takes %v allocations, and a hundred take %v, of which %d were not answered", one, many, len(a.open))
	}
}

func TestALeaderOfManyQueuesWaitsLongerForAReportThatIsUnderWay(t *testing.T) {
	const queues = 5000
	d := newDesk(t)
	d.declare(queues)
	d.lead()
	l := d.m.leader
	n := l.roster.nodes[d.nodes[1]]
	l.lobby.enter(n)
	l.takeReports(n, &protocol.Reports{Stream: n.id, First: true}, l.loop.Now())
	for extra, want := range map[time.Duration]bool{queues * reportsWaitPerQueue / 2: true, queues * reportsWaitPerQueue: false} {
		if l.began = l.loop.Now() - 3*reportsWait - extra; l.awaitsReports() != want {
			t.Errorf("%v past the usual wait, it still waits: %t", extra, !want)
		}
	}
}

// Each status and each look for warnings takes a pass over the tracks that have no leader.
func TestQuestionsAboutUnreportedQueuesLeaveNoTracks(t *testing.T) {
	d := newDesk(t)
	d.placements = 4
	d.declare(1000)
	d.lead()
	tr := d.m.leader.tracker
	before := tr.tracks.Len()
	for _, q := range d.m.state.Queues.Records()[1:] {
		if got := tr.locate(q.Group); !slices.Equal(got.Nodes, q.Desired) {
			t.Fatalf("a queue on %v is said to be on %v", q.Desired, got.Nodes)
		}
	}
	if made := tr.tracks.Len() - before; made > 0 {
		t.Errorf("the questions have made %d tracks", made)
	}
}

// If the leader changes after a blackout, each node knows the few groups that the last one had sent.
func TestNodesThatAreStillStartingGetTheirGroupsQuicklyFromASecondLeader(t *testing.T) {
	turns := func(knownGroups int, isRejoining bool) (count int) {
		d := newDesk(t)
		d.nodes, d.placements, d.unbound = d.nodes[:deskRacks], 400, true
		d.declare(24_000)
		d.lead()
		tr := d.m.leader.tracker
		for _, id := range d.nodes {
			_, summaries := d.held(id)
			first := protocol.Reports{First: true, Summaries: summaries[:knownGroups], Vitals: meta.Vitals{Rejoining: isRejoining}}
			tr.onReports(tr.roster.nodes[id], &first, tr.loop.Now())
		}
		for ; len(tr.owedNodes) > 0; count++ {
			tr.takeOwed()
		}
		return count
	}
	if first, second, serving := turns(0, true), turns(1, true), turns(1, false); second > first || serving < startingFactor*first {
		t.Errorf("the first leader takes %d turns and the second %d. Nodes that serve clients take %d", first, second, serving)
	}
}

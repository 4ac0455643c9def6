package controller

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/base/loop/virtual"
	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/control/meta/protocol"
	"github.com/drover-mq/drover/internal/net/peer"
	"github.com/drover-mq/drover/internal/net/peer/memnet"
	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/raft/member"
)

const deskNodes, deskRacks = 48, 6

// desk is one real controller, to which a test hands entries and reports. The other nodes are only records, so a
// catalog can be far larger than in the rig. It is the controller's Group, and commits nothing that is proposed.
type desk struct {
	t     testing.TB
	world *virtual.World
	loop  *virtual.Loop
	m     *Machine
	// firsts has the first cell of each machine, and nodes the cells that take queues.
	firsts, nodes []ident.Node
	leading       bool
	// proposed has the entries that commitAll has yet to apply.
	proposed [][]byte
	// placements, unless it is zero, is how many placement groups declare fills.
	placements int
	// shelved has the members of each placement group reported together.
	shelved bool
	// unbound has declare make no bindings.
	unbound bool
	// timed runs each piece of work that the loop does.
	timed func(turn func())
}

// deskLoop passes the controller's timers through desk.timed.
type deskLoop struct {
	loop.Loop
	d *desk
}

func (l deskLoop) After(d time.Duration, f func()) *loop.Timer {
	return l.Loop.After(d, func() { l.d.timed(f) })
}

func (l deskLoop) Defer(f func()) { l.Loop.Defer(func() { l.d.timed(f) }) }

func (l deskLoop) Go(work, done func()) { l.Loop.Go(work, func() { l.d.timed(done) }) }

func newDesk(t testing.TB) *desk {
	d := &desk{t: t, world: virtual.NewWorld(1), timed: func(turn func()) { turn() }}
	l := d.world.NewLoop()
	d.loop = l
	mesh, _ := memnet.New(d.world).Mesh(l, memnet.NewStore(), 0, peer.Options{Addr: "n0"})
	d.world.RunFor(time.Second)
	d.m = New(deskLoop{l, d}, mesh, Options{}).Machine(d)
	for i := range deskNodes {
		n := meta.Node{ID: ident.Node(d.world.Rand().Uint64()), Name: fmt.Sprint("n", i), Rack: fmt.Sprint("r", i%deskRacks), Boot: 1, Versions: version.Supported}
		if n.Addr = n.Name; i == 0 {
			n.ID = mesh.Self()
			d.m.Restore(meta.Bootstrap(7, n, meta.User{Name: "admin"}))
		} else {
			d.apply(meta.Join{Node: n})
		}
		d.nodes = append(d.nodes, n.ID)
	}
	d.firsts = d.nodes
	return d
}

func (d *desk) Config() member.Config  { return member.Initial(d.firsts[:1]) }
func (d *desk) Term() uint64           { return 1 }
func (d *desk) IsUpToDate() bool       { return true }
func (d *desk) Leading() bool          { return d.leading }
func (d *desk) Leader() ident.Node     { return 0 }
func (d *desk) Poke()                  {}
func (d *desk) HandOver(ident.Replica) {}

func (d *desk) Propose(entry []byte) error {
	d.proposed = append(d.proposed, entry)
	return nil
}

// commitAll applies what is proposed until something holds. It returns the number of entries.
func (d *desk) commitAll(until func() bool) (entries int) {
	for !until() {
		if !d.world.RunUntil(time.Second, func() bool { return len(d.proposed) > 0 || until() }) {
			d.t.Fatal("nothing more is proposed")
		}
		if len(d.proposed) > 0 {
			entry := d.proposed[0]
			d.proposed, entries = d.proposed[1:], entries+1
			d.timed(func() { d.m.Apply(1, entry) })
		}
	}
	return entries
}

// addRack adds as many machines as a rack has, each with some further cells.
func (d *desk) addRack(rack string, further int) {
	var added []ident.Node
	for i := range deskNodes / deskRacks {
		name := fmt.Sprint(rack, "n", i)
		n := meta.Node{ID: ident.Node(d.world.Rand().Uint64()), Name: name, Addr: name, Rack: rack, Boot: 1, Versions: version.Supported}
		d.apply(meta.Join{Node: n})
		added = append(added, n.ID)
	}
	d.joinCells(added, further)
}

// addCells gives each machine further cells, which take its place in d.nodes. The first is then kept for the metadata.
func (d *desk) addCells(further int) {
	d.nodes = nil
	d.joinCells(d.firsts, further)
}

func (d *desk) joinCells(machines []ident.Node, further int) {
	for cell := range ident.Cell(further + 1) {
		for _, first := range machines {
			n, _ := d.m.state.Nodes.Get(first)
			if cell == ident.FirstCell {
				n.LastCell = ident.Cell(further)
			} else {
				n.ID, n.Cell, n.Addr = ident.NewNode(first.Machine(), d.world.Rand().Uint64()), cell, cell.Address(n.Addr)
				d.nodes = append(d.nodes, n.ID)
			}
			d.apply(meta.Join{Node: n})
		}
	}
}

// subscribeAll has every node subscribe, and report its copies and a disk of which they take little.
func (d *desk) subscribeAll() {
	l := d.m.leader
	for _, record := range d.m.state.Nodes.All() {
		n := l.roster.nodes[record.ID]
		l.publisher.openStream(n)
		records, summaries := d.held(n.ID)
		vitals := meta.Vitals{DiskBytes: 1 << 40, DiskFreeBytes: 1 << 39, DiskReserveBytes: 1 << 30}
		d.report(n.ID, records, protocol.Reports{First: true, Last: true, Summaries: summaries, Vitals: vitals})
	}
	l.roster.informed = true // They send no heartbeats.
}

func (d *desk) apply(cmds ...meta.Command) {
	entry := meta.Entry{Leap: 1 << 42}
	if d.placements > 0 {
		entry.GroupSizeMax = groupSizeCap
	}
	for _, c := range cmds {
		entry.Requests = append(entry.Requests, meta.Request{Command: encode(c)})
	}
	data := meta.Encode(entry)
	d.timed(func() { d.m.Apply(1, data) })
}

// declare adds queues with a binding each. Most have one of a few sets of arguments, and one in a hundred has its own.
func (d *desk) declare(count int) {
	const exchanges, perEntry = 16, 100
	for i := range exchanges {
		d.apply(meta.DeclareExchange{Exchange: meta.Exchange{VHost: "/", Name: fmt.Sprint("events-", i), Type: "direct", Durable: true}})
	}
	var cmds []meta.Command
	var shared [][]ident.Node
	for i, random := 0, d.world.Rand(); i < count; i++ {
		name, args := fmt.Sprintf("tenant-%07d.inbox", i), amqp.Table{"x-queue-type": "quorum"}
		if i%10 == 0 {
			args["x-message-ttl"], args["x-dead-letter-exchange"] = 1000<<(i%7), "dead"
		}
		if i%100 == 0 {
			args["x-dead-letter-routing-key"] = name
		}
		var members []ident.Node
		for _, rack := range random.Perm(deskRacks)[:3] {
			members = append(members, d.nodes[rack+deskRacks*random.IntN(len(d.nodes)/deskRacks)])
		}
		if len(shared) < d.placements {
			shared = append(shared, members)
		} else if d.placements > 0 {
			members = shared[i%d.placements]
		}
		cmds = append(cmds, meta.DeclareQueue{VHost: "/", Name: name, Durable: true, Args: args, InitialMembers: members},
			meta.Bind{Binding: meta.Binding{VHost: "/", Source: fmt.Sprint("events-", i%exchanges), Destination: name, Key: fmt.Sprint("tenant.", i)}})
		if d.unbound {
			cmds = cmds[:len(cmds)-1]
		}
		if len(cmds) == 2*perEntry || i == count-1 {
			d.apply(cmds...)
			cmds = cmds[:0]
		}
	}
	if got := d.m.state.Queues.Len(); got != count {
		d.t.Fatalf("%d of %d queues were declared", got, count)
	}
}

// lead begins a term, and returns when the leader serves.
func (d *desk) lead() {
	d.leading = true
	d.timed(d.m.LeaderChanged)
	d.finishParts()
}

func (d *desk) finishParts() {
	d.world.RunUntil(time.Second, func() bool { l := d.m.leader; return l == nil || !l.loading && l.tracker.assessed() })
}

// held returns the current records of a node's copies, and the summaries of its placement groups.
func (d *desk) held(id ident.Node) (records []*meta.Queue, summaries []protocol.GroupSummary) {
	for _, placed := range d.m.state.Queues.Held(id) {
		g := d.m.state.Queues.PlacementGroup(placed)
		if g == nil {
			records = append(records, d.m.state.Queues.Record(placed))
			continue
		}
		summaries = append(summaries, protocol.Summarize(placed, g))
		for _, member := range g.MemberIDs() {
			if g.Record.Desired[0] == id {
				records = append(records, d.m.state.Queues.Record(member))
			}
		}
	}
	return records, summaries
}

// reportAll has each node report all of its copies, as settled and led by the preferred leader.
func (d *desk) reportAll() {
	for _, id := range d.nodes {
		records, summaries := d.held(id)
		d.report(id, records, protocol.Reports{First: true, Last: true, Summaries: summaries})
	}
}

// reportMoves has the leaders report that their queues have moved.
func (d *desk) reportMoves() {
	for _, id := range d.nodes {
		records, _ := d.held(id)
		d.report(id, slices.DeleteFunc(records, func(q *meta.Queue) bool { return q.Settled == q.Generation || q.Desired[0] != id }), protocol.Reports{})
	}
}

// report divides some reports into batches.
func (d *desk) report(id ident.Node, records []*meta.Queue, whole protocol.Reports) {
	const perBatch = 1000
	sent := 0
	parts := slices.Collect(slices.Chunk(records, perBatch))
	if len(parts) == 0 && whole.First {
		parts = append(parts, nil)
	}
	for _, part := range parts {
		batch := protocol.Reports{Last: whole.Last && sent+len(part) == len(records), Vitals: whole.Vitals}
		if sent == 0 {
			batch.First, batch.Summaries = whole.First, whole.Summaries
		}
		var shelf meta.Report
		for i, q := range part {
			place, config := slices.Index(q.Desired, id), member.Initial(q.Desired)
			config.Version, config.Generation = q.Generation, q.Generation
			first := ident.Replica(q.Generation * meta.VotersMax) // Each move replaces every replica.
			for j := range config.Members {
				config.Members[j].Replica, config.NextReplica = first+ident.Replica(j), first+meta.VotersMax
			}
			r := meta.Report{Group: q.Group, Replica: first + ident.Replica(place), Revision: q.Revision, Leading: place == 0, Term: 1, Config: config, Settled: true}
			if !d.shelved || !q.IsGrouped() {
				batch.Groups = protocol.AppendReport(batch.Groups, &r)
				continue
			}
			r.Group, r.Seats = aShelf, shelf.Seats
			shelf = r
			shelf.Seats.Add(&meta.Seat{Group: q.Group, Revision: q.Revision, Bytes: 300, Stats: queue.Stats{Ready: 2, Consumers: 1, Bytes: 200, Published: 40, Delivered: 38}})
			if i+1 == len(part) || part[i+1].Shared.Group != q.Shared.Group {
				batch.Shelves, shelf = protocol.AppendShelf(batch.Shelves, &shelf), meta.Report{}
			}
		}
		d.timed(func() { d.m.leader.tracker.onReports(d.m.leader.roster.nodes[id], &batch, d.m.leader.loop.Now()) })
		sent += len(part)
	}
}

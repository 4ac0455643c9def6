package controller

import (
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/control/meta"
)

const (
	// drainJoinsWithin is how long after a record's start further nodes still join it. The machines of a rack do not die at one instant.
	drainJoinsWithin = 3 * time.Second
	// latencyLags is how late the nodes' reports show a slow confirm.
	latencyLags = 3 * time.Second
	// A record is saved after drainSavePeriod, or after a tenth of its age. So one that is blocked for days costs few entries.
	drainSavePeriod = 2 * time.Second
	// calmSeconds of latency are kept for a drain to be compared with, and its chart shows the last few.
	calmSeconds, chartedCalmSeconds = 60, 5
	drainSamplesMax                 = 120
)

// What a drain can wait for.
const (
	forLeader  = "a new leader of the metadata"
	forResume  = "`drover moves resume`"
	forPlan    = "the plan"
	forRoom    = "room on other nodes' disks"
	forTarget  = "a node that could take the copies"
	forBlocked = "queues without a leader or a majority"
	forBytes   = "messages to be copied"
	forStarts  = "moves to start, which are paced to protect clients"
	forMoves   = "moves under way to finish"
	forErasure = "the nodes to erase their copies"
)

// chronicle keeps the record of each drain and repair. It only watches the other parts.
type chronicle struct {
	*term
	roster   *roster
	tracker  *tracker
	planner  *planner
	proposer *proposer

	open []*watchedDrain
	// unsaved are records that the state may lack, or have an older form of.
	unsaved []meta.DrainRecord
	// calm has the worst p99 of each of the last seconds, oldest first. The last is still open, since calmAt.
	calm       []float64
	calmAt     time.Duration
	hasResumed bool
}

// A watchedDrain is a record that is not yet final.
type watchedDrain struct {
	meta.DrainRecord
	// began is on the loop's clock, and may be before this term.
	began, savedAt time.Duration
	// waitsFor is as of the last review, and worstP99 since the last sample.
	waitsFor string
	worstP99 float64
}

// review follows each tick and each entry. It costs a pass over the nodes.
func (c *chronicle) review() {
	isFirst := !c.hasResumed
	if isFirst {
		c.resume()
	}
	p99 := 0.0
	for _, record := range c.state.Nodes.All() {
		n := c.roster.nodes[record.ID]
		if !n.Down && c.mesh.Alive(n.ID) {
			p99 = max(p99, millis(n.vitals.ConfirmP99))
		}
		if c.isLeaving(n) && !slices.ContainsFunc(c.open, func(d *watchedDrain) bool { return d.follows(n.ID) }) {
			c.enrol(n, isFirst)
		}
	}
	c.noteCalm(p99)
	for _, d := range c.open {
		c.follow(d, p99)
	}
	c.open = slices.DeleteFunc(c.open, func(d *watchedDrain) bool { return d.IsFinal })
}

func (d *watchedDrain) follows(n ident.Node) bool {
	return d.State == meta.DrainRunning && slices.Contains(d.Cells, n)
}

// resume takes over the records that the last leader left open. Nobody has watched them since they were saved.
func (c *chronicle) resume() {
	c.hasResumed = true
	for _, r := range c.state.Drains.All() {
		if !r.IsFinal {
			age := max(c.loop.Wall().UnixMilli()-r.BeganUnixMillis, r.Millis)
			c.open = append(c.open, &watchedDrain{DrainRecord: r.Clone(), began: c.loop.Now() - time.Duration(age)*time.Millisecond, waitsFor: forLeader})
		}
	}
}

// isLeaving reports whether a node's drain or repair is under way. A surplus cell's copies only move within its machine's share.
func (c *chronicle) isLeaving(n *node) bool {
	if !n.Unwanted() || n.Surplus {
		return false
	}
	return n.State == meta.Draining && !n.Superseded || c.copiesOn(n.ID) > 0
}

// copiesOn leaves out the metadata's own.
func (c *chronicle) copiesOn(n ident.Node) int {
	desired, leaving := c.state.Queues.Load(n)
	if c.state.Queues.Record(ident.MetaGroup).IsHeldBy(n) {
		desired--
	}
	return desired + leaving
}

// enrol adds a node to a record that has just begun, or begins one.
func (c *chronicle) enrol(n *node, isUnderWay bool) {
	kind := meta.KindRepair
	if n.State != meta.Active && !n.Superseded {
		kind = meta.KindDrain
	}
	i := slices.IndexFunc(c.open, func(d *watchedDrain) bool {
		return d.Kind == kind && d.State == meta.DrainRunning && c.loop.Now()-d.began < drainJoinsWithin
	})
	if i < 0 {
		i, c.open = len(c.open), append(c.open, c.begin(kind))
	}
	d := c.open[i]
	d.Cells, d.Copies, d.IsPartial, d.savedAt = append(d.Cells, n.ID), d.Copies+c.copiesOn(n.ID), d.IsPartial || isUnderWay, 0
	if !slices.Contains(d.Nodes, n.Name) {
		d.Nodes = append(d.Nodes, n.Name)
		slices.SortFunc(d.Nodes, compareNames)
	}
	if d.Bytes >= 0 && n.hasVitals {
		d.Bytes += n.vitals.Bytes
	} else {
		d.Bytes = -1
	}
}

func (c *chronicle) begin(kind string) *watchedDrain {
	d := &watchedDrain{began: c.loop.Now(), waitsFor: forPlan}
	d.ID, d.Kind, d.State, d.BeganUnixMillis, d.StepMillis = 1, kind, meta.DrainRunning, c.loop.Wall().UnixMilli(), tickPeriod.Milliseconds()
	if all := c.all(); len(all) > 0 {
		d.ID = all[len(all)-1].ID + 1
	}
	if known := slices.DeleteFunc(slices.Sorted(slices.Values(c.calm)), func(p99 float64) bool { return p99 == 0 }); len(known) > 0 {
		d.UsualP99Before, d.WorstP99Before = known[len(known)/2], known[len(known)-1]
	}
	for ago := min(len(c.calm)-1, chartedCalmSeconds); ago > 0; ago-- {
		d.Samples = append(d.Samples, meta.DrainSample{Millis: -1000 * int64(ago), P99: c.calm[len(c.calm)-1-ago]})
	}
	return d
}

func (c *chronicle) noteCalm(p99 float64) {
	if now := c.loop.Now(); len(c.calm) == 0 || now-c.calmAt >= time.Second {
		c.calm, c.calmAt = append(c.calm[max(0, len(c.calm)+1-calmSeconds):], 0), now
	}
	c.calm[len(c.calm)-1] = max(c.calm[len(c.calm)-1], p99)
}

// follow brings a record up to date, and saves it if that is due.
func (c *chronicle) follow(d *watchedDrain, p99 float64) {
	now, was := c.loop.Now(), d.State
	age := (now - d.began).Milliseconds()
	if was == meta.DrainRunning {
		d.addWait(age)
		d.State, d.CopiesLeft = c.stateOf(d)
		d.Copies, d.waitsFor = max(d.Copies, d.CopiesLeft), c.obstacle(d)
	}
	d.worstP99, d.WorstP99 = max(d.worstP99, p99), max(d.WorstP99, p99)
	d.IsFinal = d.State != meta.DrainRunning && age-d.Millis >= latencyLags.Milliseconds()
	hasChanged := d.State != was || d.IsFinal
	if last := len(d.Samples) - 1; last < 0 || d.Samples[last].Millis < 0 || age-d.Samples[last].Millis >= d.StepMillis || hasChanged {
		d.addSample(meta.DrainSample{Millis: age, CopiesLeft: d.CopiesLeft, BytesLeft: c.tracker.bytesLeft, P99: d.worstP99})
	}
	isDue := d.State == meta.DrainRunning && now-d.savedAt >= max(c.savePeriod(), (now-d.began)/10)
	if hasChanged || isDue || d.savedAt == 0 {
		d.savedAt = now
		c.save(d.Clone())
	}
}

// savePeriod is short if this node is about to hand over. Its successor puts all the time since the last save down to the change of leader.
func (c *chronicle) savePeriod() time.Duration {
	if self := c.roster.nodes[c.mesh.Self()]; self != nil && self.Departing() {
		return 2 * tickPeriod
	}
	return drainSavePeriod
}

func (d *watchedDrain) addWait(ageMillis int64) {
	if ageMillis == d.Millis {
		return
	}
	i := slices.IndexFunc(d.Waits, func(w meta.DrainWait) bool { return w.For == d.waitsFor })
	if i < 0 {
		i, d.Waits = len(d.Waits), append(d.Waits, meta.DrainWait{For: d.waitsFor})
	}
	d.Waits[i].Millis, d.Millis = d.Waits[i].Millis+ageMillis-d.Millis, ageMillis
}

// addSample doubles the step whenever there are too many. Two samples then become the later, with the worse latency.
func (d *watchedDrain) addSample(s meta.DrainSample) {
	d.Samples, d.worstP99 = append(d.Samples, s), 0
	if len(d.Samples) < drainSamplesMax {
		return
	}
	start := slices.IndexFunc(d.Samples, func(s meta.DrainSample) bool { return s.Millis >= 0 }) + 1
	kept := d.Samples[:start]
	for pair := range slices.Chunk(d.Samples[start:], 2) {
		later := pair[len(pair)-1]
		later.P99 = max(later.P99, pair[0].P99)
		kept = append(kept, later)
	}
	d.Samples, d.StepMillis = kept, 2*d.StepMillis
}

// stateOf says that a drain is cancelled if any of its nodes has been taken back with copies.
func (c *chronicle) stateOf(d *watchedDrain) (state string, copiesLeft int) {
	state = meta.DrainDone
	for _, id := range d.Cells {
		n := c.roster.nodes[id]
		if n == nil {
			continue
		}
		copiesLeft += c.copiesOn(id)
		if c.isLeaving(n) {
			state = meta.DrainRunning
		} else if !n.Unwanted() && state == meta.DrainDone {
			state = meta.DrainCancelled
		}
	}
	return state, copiesLeft
}

// obstacle names the one thing that a drain most waits for now. The sums that it goes by are those of all the cluster's moves.
func (c *chronicle) obstacle(d *watchedDrain) string {
	switch tr := c.tracker; {
	case !c.roster.informed || !tr.knowsAll():
		return forLeader
	case d.CopiesLeft == 0:
		return forErasure
	case c.state.Moves.MovesPaused:
		return forResume
	case tr.running == 0 && tr.suspect > 0 && tr.pending <= tr.suspect:
		return forBlocked
	case tr.pending > tr.running:
		return forStarts
	case tr.running > 0 && tr.bytesLeft > 0:
		return forBytes
	case tr.running > 0:
		return forMoves
	case len(c.planner.awaitingRoom) > 0:
		return forRoom
	case tr.stranded > 0 && c.planner.upToDate():
		return forTarget
	}
	return forPlan
}

// save keeps a record in memory until the state has it. Before version.Sixth that is for as long as this node leads.
func (c *chronicle) save(r meta.DrainRecord) {
	c.unsaved = meta.WithDrain(c.unsaved, r)
	if c.state.Upgrade.Active >= version.Sixth {
		c.proposer.propose(meta.NoteDrain{Record: r}, nil)
	}
}

// all returns the latest form of every record, oldest first.
func (c *chronicle) all() []meta.DrainRecord {
	all := c.state.Drains.All()
	for _, r := range c.unsaved {
		all = meta.WithDrain(all, r)
	}
	for _, d := range c.open {
		all = meta.WithDrain(all, d.Clone())
	}
	return all
}

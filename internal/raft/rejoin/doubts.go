package rejoin

import (
	"iter"
	"maps"
	"slices"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/wire"
)

// Doubts is a node's durable record of which of its replicas are in doubt.
//
// A doubt stays on disk until its replica has caught up. So evidence about a later
// restart, which shows only that the disk lost nothing further, cannot clear it.
//
// The caller stores Encode before anything that depends on a new doubt: before it
// registers the run, creates the replica, or answers for a missing one. It may take
// its time over a doubt that was cleared.
type Doubts struct {
	byGroup map[ident.Group]Doubt
	// The latest runs that took a verdict.
	queuesJudged, metadataJudged ident.Boot
	// gapRun is the latest run that could not show the queues' replicas to be sound,
	// and gapGroup the first queue that was declared after that run had begun.
	gapRun   ident.Boot
	gapGroup ident.Group
	// lostGroup is gapGroup as of the latest run that found them Lost.
	lostGroup ident.Group
	// holed says that the log has lost records from its middle since the last verdict.
	holed bool
}

// Of returns the doubt on a group's replica, whether or not that exists yet.
func (d *Doubts) Of(g ident.Group) Doubt { return d.byGroup[g] }

// Groups lists those that have a doubt, in no order.
func (d *Doubts) Groups() iter.Seq[ident.Group] { return maps.Keys(d.byGroup) }

// Add casts a further doubt on a group's replica.
func (d *Doubts) Add(g ident.Group, doubt Doubt) {
	if doubt.Trust == Sound {
		return
	}
	if d.byGroup == nil {
		d.byGroup = map[ident.Group]Doubt{}
	}
	d.byGroup[g] = d.byGroup[g].Merge(doubt)
}

// Clear forgets the doubt on a replica that has caught up, or has been erased.
func (d *Doubts) Clear(g ident.Group) { delete(d.byGroup, g) }

// NoteHole has the next verdict excuse nobody. It covers the replicas that a hole in the
// log took whole, and that may be created again before that verdict.
func (d *Doubts) NoteHole() { d.holed = true }

// JudgeMetadata returns the doubt that this start casts on the metadata's replica.
func (d *Doubts) JudgeMetadata(h History) Doubt {
	doubt := judgeMetadata(h, d.metadataJudged)
	d.metadataJudged = h.Boot()
	return doubt
}

// JudgeQueues returns the doubt that this start casts on the queues' replicas. The
// metadata's word must come from its log, after this run began: registered is its
// record of this node, and nextGroup the ID that it would give the next queue.
func (d *Doubts) JudgeQueues(h History, registered Registration, nextGroup ident.Group) Doubt {
	doubt := judgeQueues(h, registered, d.queuesJudged)
	if d.holed {
		doubt = Doubt{Trust: Lost}
	}
	d.queuesJudged, d.holed = h.Boot(), false
	if doubt.Trust != Sound {
		d.gapRun, d.gapGroup = h.Boot(), nextGroup
	}
	if doubt.Trust == Lost {
		d.lostGroup = nextGroup
	}
	return doubt
}

// Absorb takes late proof of a loss that was doubted when it happened, and makes each
// remaining doubt a certainty. It reports false, and does nothing, if a start without
// evidence has yet to be judged: the loss may be that one's.
func (d *Doubts) Absorb(h History) bool {
	if h.LostAt() > d.queuesJudged || !h.WholeSince(d.queuesJudged) {
		return false
	}
	for g, doubt := range d.byGroup {
		doubt.Trust = max(doubt.Trust, Lost)
		d.byGroup[g] = doubt
	}
	return true
}

// OnCreation returns the doubt on a replica that is about to be created. A disk that
// may have lost writes may have lost a whole replica, with its promises, unless the
// replica's ID is newer than the loss. addedIn is [member.Member.AddedIn].
func (d *Doubts) OnCreation(h History, g ident.Group, addedIn ident.Boot) Doubt {
	gapRun := d.gapRun
	if g == ident.MetaGroup {
		gapRun = max(h.UnmarkedAt(), h.LostAt())
	}
	addedLater := addedIn >= gapRun && h.Holds(addedIn, 0)
	declaredLater := g != ident.MetaGroup && g >= d.gapGroup
	switch {
	case gapRun == 0 || addedLater || declaredLater:
		return Doubt{}
	case h.LostAt() > addedIn && (g == ident.MetaGroup || g < d.lostGroup):
		return Doubt{Trust: Lost}
	}
	return Doubt{Trust: Doubted}
}

// Encode returns the record. Equal records give equal bytes.
func (d *Doubts) Encode() []byte {
	b := wire.Uint(wire.Uint(nil, d.queuesJudged), d.metadataJudged)
	b = wire.Bool(wire.Uint(wire.Uint(wire.Uint(b, d.gapRun), d.gapGroup), d.lostGroup), d.holed)
	// After a power cut thousands of replicas have the same doubt, so it is written once.
	var previous Doubt
	for _, g := range slices.Sorted(maps.Keys(d.byGroup)) {
		doubt := d.byGroup[g]
		same := doubt.Trust == previous.Trust && slices.Equal(doubt.Excused, previous.Excused)
		b = wire.Bool(wire.Uint(b, g), same)
		if same {
			continue
		}
		b = wire.Count(wire.Uint(b, doubt.Trust), len(doubt.Excused))
		for _, n := range doubt.Excused {
			b = wire.Fixed(b, n)
		}
		previous = doubt
	}
	return b
}

// DecodeDoubts reverses Encode. No bytes give the record of a new disk.
func DecodeDoubts(b []byte) (*Doubts, error) {
	d := &Doubts{}
	if len(b) == 0 {
		return d, nil
	}
	in := wire.NewReader(b)
	d.queuesJudged, d.metadataJudged = ident.Boot(in.Uint()), ident.Boot(in.Uint())
	d.gapRun, d.gapGroup, d.lostGroup = ident.Boot(in.Uint()), ident.Group(in.Uint()), ident.Group(in.Uint())
	d.holed = in.Bool()
	var doubt Doubt
	for in.Len() > 0 {
		g, same := ident.Group(in.Uint()), in.Bool()
		if !same {
			doubt = Doubt{Trust: Trust(in.Uint())}
			for range in.Count() {
				doubt.Excused = append(doubt.Excused, ident.Node(in.Fixed()))
			}
		}
		d.Add(g, doubt)
	}
	return d, in.Err()
}

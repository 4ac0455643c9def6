package deadletter

import (
	"maps"
	"slices"

	"github.com/RoaringBitmap/roaring/v2/roaring64"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/wire"
	"github.com/drover-mq/drover/internal/queue"
)

const (
	// planBytesMax is the size of a plan at which no further letters are routed, beyond what the targets of one letter take.
	planBytesMax = 4 << 20
	// targetBytes is more than a target's cursor takes beside its name, and so is its record in had, while each has one run of letters.
	targetBytes = 64
	// cursorsMax is how many cursors a plan may have before it forgets those that have no letters.
	cursorsMax = 4096
)

// plan is what a queue's outbox holds: where the letters that have been routed must still go.
type plan struct {
	// next is the position after the last that was routed. A letter below it is finished unless it is kept, or some cursor has it.
	next    uint64
	cursors []*cursor
	byGroup map[ident.Group]*cursor
	// had says which unfinished letters each queue has taken. It goes by name, so that a queue
	// which is deleted and declared again does not get them twice.
	had map[string]*set
	// kept are the letters that wait for a route. Some queue may have taken those in doubt.
	kept, doubt set
	// forgottenBelow is the greatest takenBelow of the cursors that were dropped. New ones begin with it.
	forgottenBelow uint64
	// The nth of pagePositions is that of the first letter in the page at the nth of pageBlocks: see pages.go.
	pagePositions, pageBlocks set

	// isChanged says that a parcel has been made or settled since the last proposal. routed counts the letters whose targets have changed.
	isChanged bool
	routed    int
	// wholeBytes is its size, and wholeWaiting what waiting gave, when it was last written whole.
	wholeBytes   int
	wholeWaiting uint64
	// routeBytes is the most that the targets of one letter have taken. That does not count, or one letter
	// that waits for one of very many targets would stop all later ones.
	routeBytes int
}

func (p *plan) isFull() bool { return p.wholeBytes >= planBytesMax+p.routeBytes }

// noteRoute is told of each letter's targets.
func (p *plan) noteRoute(targets []Target) {
	bytes := 0
	for _, t := range targets {
		bytes += 2 * (len(t.Name) + targetBytes)
	}
	p.routeBytes = max(p.routeBytes, bytes)
}

func newPlan() *plan { return &plan{byGroup: map[ident.Group]*cursor{}, had: map[string]*set{}} }

func (p *plan) cursor(t Target) *cursor {
	c := p.byGroup[t.Group]
	if c == nil {
		c = &cursor{Target: t, takenBelow: p.forgottenBelow, keepsUp: true}
		p.byGroup[t.Group], p.cursors = c, append(p.cursors, c)
	}
	return c
}

func (p *plan) hadBy(name string) *set {
	if p.had[name] == nil {
		p.had[name] = new(set)
	}
	return p.had[name]
}

// finishedBelow is the position below which the queue may forget its dead.
func (p *plan) finishedBelow() uint64 {
	lowest := min(p.next, p.kept.first())
	for _, c := range p.cursors {
		lowest = min(lowest, c.first())
	}
	return lowest
}

// prune forgets what is finished, and returns the positions of the other letters. The plan must then be written whole.
func (p *plan) prune() *roaring64.Bitmap {
	unfinished, lowest, isCrowded := p.kept.Clone(), p.finishedBelow(), len(p.cursors) > cursorsMax
	p.cursors = slices.DeleteFunc(p.cursors, func(c *cursor) bool {
		if c.first() != none || c.isHeir || c.takenBelow > lowest && !isCrowded {
			unfinished.Or(&c.owed.Bitmap)
			unfinished.AddMany(c.parcel)
			return false
		}
		p.forgottenBelow = max(p.forgottenBelow, c.takenBelow)
		delete(p.byGroup, c.Group)
		return true
	})
	p.doubt.And(unfinished)
	maps.DeleteFunc(p.had, func(_ string, had *set) bool {
		had.And(unfinished)
		return had.IsEmpty()
	})
	for passed := p.pagePositions.Rank(lowest); passed > 1; passed-- {
		p.pagePositions.Remove(p.pagePositions.first())
		p.pageBlocks.Remove(p.pageBlocks.first())
	}
	return unfinished
}

// amend returns how much of the stored plan to keep, and a record to append to that. The first record has the whole
// plan, and each later one some changes. They are replaced by one once they have doubled the size, or may have made room in a full plan.
func (p *plan) amend(storedBytes int) (keptBytes uint64, record []byte) {
	mayHaveRoom := p.isFull() && p.waiting() <= p.wholeWaiting/8*7
	isWhole := storedBytes >= 2*p.wholeBytes || mayHaveRoom
	if isWhole {
		p.prune()
	}
	b := wire.Uint(wire.Uint(nil, p.next), p.forgottenBelow)
	for _, s := range p.sets() {
		b = s.append(b, isWhole)
	}
	for _, c := range p.cursors {
		if isWhole || c.isChanged || !c.owed.flipped.IsEmpty() {
			b = wire.Uint(wire.Bytes(wire.Bool(b, true), c.Name), c.Group)
			b = wire.Uint(wire.Uint(wire.Uint(wire.Uint(b, c.round.Term), c.round.Count), c.ticket), c.takenBelow)
			b, c.isChanged = c.owed.append(wire.Ascending(b, c.parcel), isWhole), false
		}
	}
	b = wire.Bool(b, false)
	var takers []string
	for name, had := range p.had {
		if isWhole || !had.flipped.IsEmpty() {
			takers = append(takers, name)
		}
	}
	slices.Sort(takers)
	for _, name := range takers {
		b = p.had[name].append(wire.Bytes(wire.Bool(b, true), name), isWhole)
	}
	b = wire.Bool(b, false)
	if isWhole {
		p.wholeBytes, p.wholeWaiting, storedBytes = len(b), p.waiting(), 0
	}
	return uint64(storedBytes), b
}

func (p *plan) sets() [4]*set {
	return [...]*set{&p.kept, &p.doubt, &p.pagePositions, &p.pageBlocks}
}

// waiting counts the letters that are kept or owed, once for each target.
func (p *plan) waiting() uint64 {
	count := p.kept.GetCardinality()
	for _, c := range p.cursors {
		count += c.owed.GetCardinality()
	}
	return count
}

// readPlan returns an outflow's plan. An unreadable one is like none, except that every letter is flagged.
func readPlan(flow queue.Outflow) *plan {
	p, r, oldest := newPlan(), wire.NewReader(flow.Outbox().Plan), flow.Line().HeadFrom
	if !flow.HasCursors() && r.Len() > 0 {
		p.readRound(r)
	}
	for r.Len() > 0 && r.Err() == nil {
		p.readRecord(r)
	}
	if r.Err() != nil {
		p = newPlan()
		p.doubt.AddRange(oldest, flow.Line().End)
	}
	p.next = max(p.next, oldest)
	return p
}

func (p *plan) readRecord(r *wire.Reader) {
	p.next, p.forgottenBelow = r.Uint(), r.Uint()
	for _, s := range p.sets() {
		s.read(r)
	}
	for r.Bool() {
		c := p.cursor(Target{Name: r.Text(), Group: ident.Group(r.Uint())})
		c.round, c.ticket, c.takenBelow = queue.Round{Term: r.Uint(), Count: r.Uint()}, r.Uint(), r.Uint()
		c.parcel = r.Ascending(0, none)
		c.owed.read(r)
	}
	for r.Bool() {
		p.hadBy(r.Text()).read(r)
	}
}

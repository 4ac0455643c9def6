package deadletter

import (
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2/roaring64"
)

// standing is what the plan says of one letter.
type standing struct {
	owedTo, packedBy []*cursor
	takers           int
}

// standings returns one for each of a batch's letters.
func (p *plan) standings(b *batch) []standing {
	all := make([]standing, len(b.positions))
	if len(all) == 0 || b.positions[0] >= p.next {
		return all
	}
	inBatch := roaring64.BitmapOf(b.positions...)
	each := func(positions []uint64, note func(*standing)) {
		for _, position := range positions {
			if i, ok := slices.BinarySearch(b.positions, position); ok {
				note(&all[i])
			}
		}
	}
	for _, c := range p.cursors {
		each(roaring64.And(inBatch, &c.owed.Bitmap).ToArray(), func(s *standing) { s.owedTo = append(s.owedTo, c) })
		each(c.parcel, func(s *standing) { s.packedBy = append(s.packedBy, c) })
	}
	for _, had := range p.had {
		each(roaring64.And(inBatch, &had.Bitmap).ToArray(), func(s *standing) { s.takers++ })
	}
	return all
}

// multiply gives a letter the form in which every target gets it.
func (f *Forwarder) multiply(l *letter, s standing, moreTargets int) {
	if targets := len(s.owedTo) + len(s.packedBy) + s.takers + moreTargets; targets > 1 && l.omittedBytes == 0 {
		l.Message = f.courier.Multiply(l.Message, targets)
	}
}

// roomPause follows a parcel for which its vhost has no room.
const roomPause = time.Second

// Resend is a letter that is in parcels for some of its targets, and is to be sent to those again.
type Resend struct {
	*Message
	Copies, Targets int
}

// readmit asks for room for a batch of letters in parcels. The room that they had when they were routed may have gone to others.
func (f *Forwarder) readmit(b *batch) {
	resends := make([]Resend, len(b.letters))
	for i, s := range f.plan.standings(b)[:len(resends)] {
		resends[i] = Resend{Message: &b.letters[i].Message, Targets: len(s.owedTo) + len(s.packedBy) + s.takers}
		for _, c := range s.packedBy {
			if c.mustReadParcel() {
				resends[i].Copies++
			}
		}
	}
	b.isWaiting = true
	f.courier.Readmit(resends, func(count int) {
		if f.loader.batch != b {
			return
		}
		b.positions = b.positions[:count]
		if count == 0 && len(resends) > 0 {
			f.loader.resendAt = f.now + roomPause
		}
		f.repack(b)
		f.endBatch()
	})
}

// repack hands a batch to the cursors that must send their parcels again.
func (f *Forwarder) repack(b *batch) {
	for i, s := range f.plan.standings(b) {
		f.multiply(b.letters[i], s, 0)
	}
	for _, c := range f.plan.cursors {
		if c.mustReadParcel() {
			f.hold(&c.packed, b, unsent(c))
		}
	}
}

// takeRoutes enters a batch's routes in the plan, and hands its letters to the cursors that can use them.
func (f *Forwarder) takeRoutes(b *batch, routes Routes) {
	if routes.Changed {
		f.review.epoch++
	}
	routes.KeepsUnroutable = routes.KeepsUnroutable || f.source.WithoutRoute() != IsDropped
	b.positions = b.positions[:len(routes.Targets)]
	weight, shrunk := 0, map[*set]uint64{}
	for i, s := range f.plan.standings(b) {
		f.route(b.letters[i], s, routes.Targets[i], &routes, shrunk)
		weight += b.letters[i].weight
		if weight >= batchBytes {
			b.positions = b.positions[:i+1]
			break
		}
	}
	f.noteRouted(b.positions, shrunk)
	for _, c := range f.plan.cursors {
		room := f.room(c)
		if room > 0 && c.quota == 0 {
			room = len(b.positions) // To leave a few would put it behind.
		}
		if room > 0 && c.isBehind() {
			f.hold(&c.loaded, b, c.owed.from(c.loaded.end(), room))
		}
	}
}

// route enters one letter's targets in the plan. A letter that has been routed before goes to further queues only if it
// was kept, or has lost a target. For each set that loses a letter in that way, shrunk gets the first such position.
func (f *Forwarder) route(l *letter, s standing, targets []Target, routes *Routes, shrunk map[*set]uint64) {
	p, position := f.plan, l.Position
	isNew, wasKept := position >= p.next, p.kept.Contains(position)
	noteLoss := func(from *set) {
		if _, ok := shrunk[from]; !ok {
			shrunk[from] = position
		}
	}
	p.noteRoute(targets)
	for _, t := range targets {
		l.noteTarget(t.Name)
		if c := p.byGroup[t.Group]; c != nil {
			c.routed = l
		}
	}
	gained, lost, isPinned := 0, 0, false
	for _, c := range s.owedTo {
		if c.routed != l {
			f.owe(c, position, false)
			noteLoss(&c.owed)
			lost++
		}
	}
	// A target that is no longer bound may still take the letter from its parcel. Until its verdict, no other queue may get it in its place.
	for _, c := range s.packedBy {
		isPinned = isPinned || c.routed != l
		if c.routed != l && c.unboundAt == 0 {
			c.unboundAt = f.now
			noteLoss(&c.owed)
		}
		if c.routed != l && !c.isRedeclared {
			c.isRedeclared = slices.ContainsFunc(targets, func(t Target) bool { return t.Name == c.Name })
		}
	}
	isOpen := isNew || wasKept || lost > 0
	for _, t := range targets {
		if had := p.had[t.Name]; !isNew && had != nil && had.Contains(position) {
			continue
		}
		c := p.cursor(t)
		_, isPacked := slices.BinarySearch(c.parcel, position)
		lacks := isNew || !isPacked && !c.owed.Contains(position)
		c.isHeir = c.isHeir || lacks && !isNew && (isOpen || isPinned)
		if lacks && isOpen && !isPinned {
			f.owe(c, position, true)
			c.epoch, f.review.needed = f.review.epoch, f.review.epoch
			gained++
		}
		if c.keepsUp {
			l.weight += max(len(l.Payload), batchBytes/batchCopies)
		}
	}
	f.multiply(l, s, gained-lost)
	if wasKept && gained > 0 {
		noteLoss(&p.kept)
	}
	if isNew {
		p.next = max(p.next, position+1)
	}
	isKept := isOpen && (isPinned || routes.KeepsAll || routes.KeepsUnroutable && len(targets)+s.takers == 0 && l.Address == nil)
	p.kept.put(position, isKept)
	if isOpen && !isKept && len(targets)+s.takers+len(s.packedBy) == 0 {
		f.noteUnrouted(position)
	}
	if isNew || gained+lost > 0 || isKept != wasKept {
		p.routed++
	}
}

// owe adds a letter to those that a cursor is owed, or takes one away.
func (f *Forwarder) owe(c *cursor, position uint64, isOwed bool) {
	if position < c.loaded.end() {
		f.release(&c.loaded)
	}
	c.owed.put(position, isOwed)
}

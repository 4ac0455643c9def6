package deadletter

import (
	"maps"
	"slices"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/wire"
	"github.com/drover-mq/drover/internal/queue"
)

// Under version.Second, a leader of the previous release may have to carry on from a plan. Its format lists each
// unfinished letter, all of which must be at hand, and has one round for all parcels. So until the upgrade is finalized,
// the cursors make their parcels together, and wait for each other. This file is all that knows that format.
//
// The format does not say for whom a letter waits, so the next leader gives it to every queue that is bound by then.
// That would be out of order unless this leader does the same, for all letters that wait and at each change of bindings.

// encodeRound spells each name once, since a letter for a large fan-out can have many.
func (p *plan) encodeRound() []byte {
	letters := p.prune().ToArray()
	if len(letters) == 0 {
		return nil // The queue forgets all that is finished.
	}
	var round queue.Round
	var parcels []byte
	count, stay := 0, p.kept.Clone()
	for _, c := range p.cursors {
		if stay.Or(&c.owed.Bitmap); len(c.parcel) == 0 {
			continue
		}
		indexes := make([]uint64, len(c.parcel))
		for i, position := range c.parcel {
			index, _ := slices.BinarySearch(letters, position)
			indexes[i] = uint64(index)
		}
		parcels = wire.Ascending(wire.Uint(wire.Uint(wire.Bytes(parcels, c.Name), c.Group), c.ticket), indexes)
		round, count = c.round, count+1
	}
	takenBy := make(map[uint64][]string)
	for _, name := range slices.Sorted(maps.Keys(p.had)) {
		p.had[name].flipped.Clear()
		for _, position := range p.had[name].ToArray() {
			takenBy[position] = append(takenBy[position], name)
		}
	}
	b := wire.Count(wire.Uint(wire.Uint(wire.Uint(nil, round.Term), round.Count), p.next), len(letters))
	numbers := make(map[string]int)
	for _, position := range letters {
		b = wire.Bool(wire.Bool(wire.Uint(b, p.next-position), p.doubt.Contains(position)), stay.Contains(position))
		b = wire.Count(b, len(takenBy[position]))
		for _, name := range takenBy[position] {
			if number, isSpelled := numbers[name]; isSpelled {
				b = wire.Count(b, number)
				continue
			}
			b = wire.Bytes(wire.Count(b, len(numbers)), name)
			numbers[name] = len(numbers)
		}
	}
	return append(wire.Count(b, count), parcels...)
}

// readRound keeps each letter that waits outside a parcel, so that it is routed again.
func (p *plan) readRound(r *wire.Reader) {
	round := queue.Round{Term: r.Uint(), Count: r.Uint()}
	p.next = r.Uint()
	var letters []uint64
	var names []string
	for n := r.Count(); n > 0 && r.Err() == nil; n-- {
		position := p.next - r.Uint()
		letters = append(letters, position)
		p.doubt.put(position, r.Bool())
		p.kept.put(position, r.Bool())
		for n := r.Count(); n > 0 && r.Err() == nil; n-- {
			number := min(r.Uint(), uint64(len(names)))
			if number == uint64(len(names)) {
				names = append(names, r.Text())
			}
			p.hadBy(names[number]).put(position, true)
		}
	}
	for n := r.Count(); n > 0 && r.Err() == nil && len(letters) > 0; n-- {
		c := p.cursor(Target{Name: r.Text(), Group: ident.Group(r.Uint())})
		c.round, c.ticket = round, r.Uint()
		for _, index := range r.Ascending(0, uint64(len(letters)-1)) {
			c.parcel = append(c.parcel, letters[index])
		}
	}
}

package deadletter

import (
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/wire"
	"github.com/drover-mq/drover/internal/queue"
)

// A plan that was made under version.Second lists each unfinished letter, and has one round for all parcels.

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

package deadletter

import (
	"cmp"
	"slices"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/wire"
	"github.com/drover-mq/drover/internal/queue"
)

// plan is what a queue's outbox holds: the letters that have been routed and
// are not finished, and the round in which they are being sent, if any.
type plan struct {
	round queue.Round
	// next is the first position that was never routed. A dead message below it
	// is finished unless it is among letters.
	next    uint64
	letters []letter // by position
	parcels []parcel // none between rounds
}

// letter is a dead message that is not finished.
type letter struct {
	position uint64
	// takenBy names the queues that have it. A name, not a group, so that a queue
	// which is deleted and declared again does not get it twice.
	takenBy []string
	// inDoubt says that some other queue may have taken it.
	inDoubt bool
	// stays says that it is not finished even if this round's targets all take it.
	stays bool
}

// parcel is what a round sends to one target.
type parcel struct {
	Target
	ticket uint64
	// letters are indexes into the plan's, ascending.
	letters []uint64
}

// outcome is a target's final word on a parcel.
type outcome struct {
	// taken is how many of the first letters it has.
	taken int
	// inDoubt says that it may have had the others too, and cannot tell any more.
	inDoubt bool
}

// settled returns the plan that is left once the round's parcels have had their outcomes.
func (p *plan) settled(outcomes []outcome) plan {
	letters := slices.Clone(p.letters)
	for i, parcel := range p.parcels {
		for n, index := range parcel.letters {
			l := &letters[index]
			if n < outcomes[i].taken {
				l.takenBy = append(slices.Clip(l.takenBy), parcel.Name)
			} else {
				l.stays, l.inDoubt = true, l.inDoubt || outcomes[i].inDoubt
			}
		}
	}
	return plan{next: p.next, letters: slices.DeleteFunc(letters, func(l letter) bool { return !l.stays })}
}

// finishedBelow is the position below which the queue may forget its dead.
func (p *plan) finishedBelow() uint64 {
	if len(p.letters) > 0 {
		return p.letters[0].position
	}
	return p.next
}

// unfinished returns the letter at a position, and whether it has yet to be sent anywhere.
func (p *plan) unfinished(position uint64) (letter, bool) {
	if position >= p.next {
		return letter{position: position}, true
	}
	i, ok := slices.BinarySearchFunc(p.letters, position, func(l letter, position uint64) int { return cmp.Compare(l.position, position) })
	if !ok {
		return letter{}, false
	}
	return p.letters[i], true
}

// encode spells each name once, since a letter for a large fan-out can have many.
func (p *plan) encode() []byte {
	if len(p.letters) == 0 {
		return nil // The queue has forgotten all that is finished.
	}
	b := wire.Uint(wire.Uint(wire.Uint(nil, p.round.Term), p.round.Count), p.next)
	b = wire.Count(b, len(p.letters))
	numbers := make(map[string]int)
	for _, l := range p.letters {
		b = wire.Bool(wire.Bool(wire.Uint(b, p.next-l.position), l.inDoubt), l.stays)
		b = wire.Count(b, len(l.takenBy))
		for _, name := range l.takenBy {
			number, spelled := numbers[name]
			if spelled {
				b = wire.Count(b, number)
				continue
			}
			b = wire.Bytes(wire.Count(b, len(numbers)), name)
			numbers[name] = len(numbers)
		}
	}
	b = wire.Count(b, len(p.parcels))
	for _, c := range p.parcels {
		b = wire.Ascending(wire.Uint(wire.Uint(wire.Bytes(b, c.Name), c.Group), c.ticket), c.letters)
	}
	return b
}

func decodePlan(b []byte) (plan, error) {
	if len(b) == 0 {
		return plan{}, nil
	}
	r := wire.NewReader(b)
	p := plan{round: queue.Round{Term: r.Uint(), Count: r.Uint()}, next: r.Uint()}
	var names []string
	for n := r.Count(); n > 0 && r.Err() == nil; n-- {
		l := letter{position: p.next - r.Uint(), inDoubt: r.Bool(), stays: r.Bool()}
		for n := r.Count(); n > 0 && r.Err() == nil; n-- {
			number := min(r.Uint(), uint64(len(names)))
			if number == uint64(len(names)) {
				names = append(names, r.Text())
			}
			l.takenBy = append(l.takenBy, names[number])
		}
		p.letters = append(p.letters, l)
	}
	for n := r.Count(); n > 0 && r.Err() == nil; n-- {
		target := Target{Name: r.Text(), Group: ident.Group(r.Uint())}
		p.parcels = append(p.parcels, parcel{target, r.Uint(), r.Ascending(0, uint64(len(p.letters)-1))})
	}
	if r.Err() != nil {
		return plan{}, r.Err()
	}
	return p, nil
}

package queue

import (
	"cmp"
	"slices"

	"github.com/drover-mq/drover/internal/base/wire"
	"github.com/drover-mq/drover/internal/raft/cold"
)

// Pause lines and return lines are not in order of age, so the message that a length limit must drop may be in any of their pages.
// To load all that is ahead of it would take memory without bound. Instead the leader reads that one page, and proposes
// it as a Cull. The page stays where it is, and the line remembers how many of its eldest messages are gone.

// PageAge is what such a line knows of one page.
type PageAge struct {
	From uint64 // its address
	// Eldest is the least ordinal of the messages that are left, or above any if there are none.
	Eldest  uint64
	Dropped int
}

// PageAges are sorted by address.
type PageAges []PageAge

func (id LineID) isSortedByAge() bool { return !id.isPauseLine() && !id.isReturnLine() }

func (a PageAges) find(address uint64) (int, bool) {
	return slices.BinarySearchFunc(a, address, func(p PageAge, address uint64) int { return cmp.Compare(p.From, address) })
}

// eldest returns the position of the page with the least ordinal, if any has a message left.
func (a PageAges) eldest() (position int, ok bool) {
	least := uint64(ordinalMax + 1)
	for i := range a {
		if a[i].Eldest < least {
			position, least = i, a[i].Eldest
		}
	}
	return position, least <= ordinalMax
}

// Left takes all the messages of the page at an address, and deletes those that a length limit has dropped.
func (a PageAges) Left(address uint64, messages []Message) []Message {
	i, ok := a.find(address)
	if !ok || a[i].Dropped == 0 || len(messages) == 0 {
		return messages
	}
	last := slices.SortedFunc(slices.Values(messages), byAge)[min(a[i].Dropped, len(messages))-1]
	return slices.DeleteFunc(messages, func(m Message) bool { return byAge(m, last) <= 0 })
}

// byAge orders the messages of one page.
func byAge(a, b Message) int {
	return cmp.Or(cmp.Compare(a.ordinal(), b.ordinal()), cmp.Compare(a.source, b.source))
}

// pageToCull returns the address of the page for which dropHead waits, if it would.
func (b *backlog) pageToCull(e *env) (address uint64, ok bool) {
	if !b.dropsByAge(e) || b.awaitsLoad() {
		return 0, false
	}
	least := uint64(ordinalMax + 1)
	for l := range b.asideLines {
		if i, has := l.middle.ages.eldest(); has && l.middle.ages[i].Eldest < least {
			address, least, ok = l.middle.ages[i].From, l.middle.ages[i].Eldest, true
		}
	}
	return address, ok
}

// cull applies a Cull.
func (b *backlog) cull(head []byte) {
	b.culling = cullingOf(head)
	b.reviewCulling()
}

// reviewCulling lets go of a page that is in no middle any more.
func (b *backlog) reviewCulling() {
	if b.culling == nil {
		return
	}
	for l := range b.asideLines {
		if _, ok := l.middle.ages.find(b.culling.address); ok {
			return
		}
	}
	b.culling = nil
}

// culling is the page of the latest Cull. It stays at hand, since the next to be dropped are often there too. It is replaced, never changed.
type culling struct {
	head     []byte
	address  uint64
	messages []Message // by age
}

// cullingOf returns nil for anything but the head of a page.
func cullingOf(head []byte) *culling {
	page, messages := ReadPage(head)
	if len(messages) == 0 {
		return nil
	}
	slices.SortFunc(messages, byAge)
	return &culling{slices.Clone(head[:page.HeadBytes]), page.From, messages}
}

// append may be called on nil.
func (c *culling) append(b []byte) []byte { return wire.Bytes(b, cmp.Or(c, new(culling)).head) }

// has reports whether it has the eldest message that is left of a page. It may be called on nil.
func (c *culling) has(age *PageAge) bool {
	return c != nil && c.address == age.From && age.Dropped < len(c.messages)
}

// takeEldest removes that message from a middle, given the position of its page.
func (c *culling) takeEldest(from *middle, position int) Message {
	age := &from.ages[position]
	m := c.messages[age.Dropped]
	age.Dropped, age.Eldest = age.Dropped+1, ordinalMax+1
	if age.Dropped < len(c.messages) {
		age.Eldest = c.messages[age.Dropped].ordinal()
	}
	m.Redelivered = m.Redelivered || c.address < from.flaggedBelow
	from.add(&m, -1)
	if from.count == 0 {
		from.passTo(from.To)
	}
	return m
}

// without returns the pages whose heads are not among some lost bytes.
func (a PageAges) without(lost cold.Set) PageAges {
	return slices.DeleteFunc(a, func(p PageAge) bool {
		return Holes{Bytes: lost}.Touch(cold.Piece{Extent: cold.Extent{From: p.From, To: p.From + 1}})
	})
}

func (a PageAges) append(b []byte) []byte {
	b = wire.Count(b, len(a))
	var last PageAge
	for _, p := range a {
		b, last = wire.Int(wire.Int(wire.Uint(b, p.From-last.From), int64(p.Eldest-last.Eldest)), p.Dropped), p
	}
	return b
}

func (r *messageReader) pageAges() (a PageAges) {
	var last PageAge
	r.each(func() {
		last = PageAge{last.From + r.Uint(), last.Eldest + uint64(r.Int()), int(r.Int())}
		r.require(last.Dropped >= 0)
		a = append(a, last)
	})
	return a
}

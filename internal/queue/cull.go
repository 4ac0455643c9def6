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

// PageToCull returns the address of the page for which a length limit waits, if it does.
func (q *Queue) PageToCull() (address uint64, ok bool) {
	if !q.HasExcess() || !q.dropsByAge() || q.awaitsLoad() {
		return 0, false
	}
	least := uint64(ordinalMax + 1)
	for l := range q.asideLines {
		if i, has := l.middle.ages.eldest(); has && l.middle.ages[i].Eldest < least {
			address, least, ok = l.middle.ages[i].From, l.middle.ages[i].Eldest, true
		}
	}
	return address, ok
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

// reviewCulling lets go of a page that is in no middle any more.
func (q *Queue) reviewCulling() {
	if q.culling == nil {
		return
	}
	for l := range q.asideLines {
		if _, ok := l.middle.ages.find(q.culling.address); ok {
			return
		}
	}
	q.culling = nil
}

// dropFromPage kills the eldest message of one of a line's pages, unless that must wait for its Cull.
func (q *Queue) dropFromPage(l *line, position int, why Reason) bool {
	c, age := q.culling, &l.middle.ages[position]
	if c == nil || c.address != age.From || age.Dropped >= len(c.messages) {
		return false
	}
	m := c.messages[age.Dropped]
	if age.Dropped, age.Eldest = age.Dropped+1, ordinalMax+1; age.Dropped < len(c.messages) {
		age.Eldest = c.messages[age.Dropped].ordinal()
	}
	m.Redelivered = m.Redelivered || c.address < l.middle.flaggedBelow
	if l.middle.add(&m, -1); l.middle.count == 0 {
		l.middle.passTo(l.middle.To)
	}
	q.countOthers()
	q.unstow()
	if (Holes{Bytes: q.losses.bytes}).Touch(m.Piece()) {
		q.forget(FreshLine, totals{1, int64(m.Length), int64(m.bodyBytes)})
	} else {
		q.countReady(&m, -1)
		q.kill(m, why)
	}
	q.passOrphanedKeys()
	return true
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

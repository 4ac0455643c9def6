package gateway

import (
	"cmp"
	"slices"
)

// unsettled finds the broker's tags for the ranges of deliveries that a client of AMQP 1.0 settles.
type unsettled struct {
	// entries is in order of number. Those that are settled stay until they have cost as much as it does to remove them.
	entries []sent
	wasted  int
}

type sent struct {
	number int64
	tag    uint64
	link   *link // nil once it is settled
}

func (u *unsettled) add(number, tag uint64, l *link) {
	u.entries = append(u.entries, sent{int64(number), tag, l})
}

// take settles those of the deliveries from first to last that are unsettled.
func (u *unsettled) take(first, last int64, settle func(tag uint64, l *link)) {
	i, _ := slices.BinarySearchFunc(u.entries, first, func(e sent, number int64) int { return cmp.Compare(e.number, number) })
	for ; i < len(u.entries) && u.entries[i].number <= last; i++ {
		u.wasted++
		if l := u.entries[i].link; l != nil {
			u.entries[i].link = nil
			settle(u.entries[i].tag, l)
		}
	}
	if 2*u.wasted > len(u.entries) {
		u.forget(nil)
	}
}

// forget removes the deliveries of a link, and those that are settled.
func (u *unsettled) forget(l *link) {
	const idleEntriesMax = 256
	u.entries, u.wasted = slices.DeleteFunc(u.entries, func(e sent) bool { return e.link == nil || e.link == l }), 0
	if len(u.entries) == 0 && cap(u.entries) > idleEntriesMax {
		u.entries = nil
	}
}

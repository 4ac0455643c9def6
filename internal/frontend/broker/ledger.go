package broker

import (
	"cmp"
	"slices"

	"github.com/drover-mq/drover/internal/queue/session"
)

// A ledger numbers a channel's deliveries, and keeps each until it has been
// both written to the socket and settled.
type ledger struct {
	lastTag uint64
	// entries is in order of tag. Those that are finished with stay until they
	// are half of it, so one old delivery cannot make it grow without bound.
	entries  []entry
	finished int
	// prefetched counts the consumers' deliveries that await an acknowledgement.
	prefetched int
	// Every entry before these has been passed, or settled.
	passedBefore, settledBefore int
}

type entry struct {
	tag      uint64
	delivery session.Delivery
	consumer *consumer // nil for Get
	settled  bool      // or in no need of it
}

func (l *ledger) add(d session.Delivery, con *consumer, noAck bool) (tag uint64) {
	l.lastTag++
	d.Payload = nil
	l.entries = append(l.entries, entry{tag: l.lastTag, delivery: d, consumer: con, settled: noAck})
	if con != nil && !noAck {
		l.prefetched++
	}
	return l.lastTag
}

// skip takes a tag for a delivery that comes from no queue.
func (l *ledger) skip() (tag uint64) {
	l.lastTag++
	return l.lastTag
}

// pass marks the deliveries up to a tag as written, and gives them to passed.
func (l *ledger) pass(throughTag uint64, passed func(session.Delivery)) {
	for ; l.passedBefore < len(l.entries) && l.entries[l.passedBefore].tag <= throughTag; l.passedBefore++ {
		e := &l.entries[l.passedBefore]
		passed(e.delivery)
		if e.settled {
			l.finished++
		}
	}
	l.tidy()
}

func (l *ledger) find(tag uint64) (int, bool) {
	return slices.BinarySearchFunc(l.entries, tag, func(e entry, tag uint64) int { return cmp.Compare(e.tag, tag) })
}

// take marks the deliveries that an acknowledgement names as settled, and gives
// them to settle. With multiple, tag 0 names them all. It reports whether the
// tag was outstanding.
func (l *ledger) take(tag uint64, multiple bool, settle func(entry)) bool {
	last := len(l.entries) - 1
	if tag != 0 || !multiple {
		var found bool
		if last, found = l.find(tag); !found || l.entries[last].settled {
			return false
		}
	}
	first := last
	if multiple {
		first, l.settledBefore = l.settledBefore, last+1
	}
	for i := first; i <= last; i++ {
		if e := &l.entries[i]; !e.settled {
			settle(*e)
			e.settled = true
			if e.consumer != nil {
				l.prefetched--
			}
			if i < l.passedBefore {
				l.finished++
			}
		}
	}
	l.tidy()
	return true
}

// restore undoes take, for deliveries whose transaction was rolled back.
func (l *ledger) restore(taken []settlement) {
	l.compact()
	kept := len(l.entries)
	for _, s := range taken {
		if s.consumer != nil {
			l.prefetched++
		}
		if i, found := (&ledger{entries: l.entries[:kept]}).find(s.tag); found {
			l.entries[i].settled = false
		} else { // so it has been passed
			l.entries = append(l.entries, s.entry)
			l.passedBefore++
		}
	}
	slices.SortFunc(l.entries, func(a, b entry) int { return cmp.Compare(a.tag, b.tag) })
}

// clear empties the ledger, and gives unfinished the entries that were.
func (l *ledger) clear(unfinished func(entry)) {
	l.compact()
	for _, e := range l.entries {
		unfinished(e)
	}
	*l = ledger{lastTag: l.lastTag}
}

func (l *ledger) tidy() {
	if l.finished*2 > len(l.entries) {
		l.compact()
	}
}

func (l *ledger) compact() {
	passed := slices.DeleteFunc(l.entries[:l.passedBefore], func(e entry) bool { return e.settled })
	kept := append(passed, l.entries[l.passedBefore:]...)
	clear(l.entries[len(kept):])
	*l = ledger{lastTag: l.lastTag, entries: kept, prefetched: l.prefetched, passedBefore: len(passed)}
}

package broker

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/drover-mq/drover/internal/base/chunked"
	"github.com/drover-mq/drover/internal/frontend/uplink"
	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/queue/session"
)

// A ledger numbers a channel's deliveries, and keeps each until it has been
// both written to the socket and settled.
type ledger struct {
	lastTag uint64
	// entries is in order of tag. Those that are finished with stay until they
	// are half of it, so one old delivery cannot make it grow without bound.
	entries  chunked.Array[entry]
	finished int
	// prefetched counts the consumers' deliveries that await an acknowledgement, or its commit.
	prefetched int
	// Every entry before these has been passed, or settled.
	passedBefore, settledBefore int

	// tags finds the entries through indexedTag by their messages. It is built only after a fence.
	tags       map[session.MessageID]uint64
	indexedTag uint64

	// requeuedTo has the queues that have lately been given a message back.
	requeuedTo uplink.LeftQueues
}

// requeuedToMax bounds what a channel remembers of queues that may long have gone.
const requeuedToMax = 256

type entry struct {
	tag      uint64
	delivery session.Delivery
	consumer *consumer // nil for Get
	moment
	settled bool // or in no need of it
	noAck   bool
}

// moment says when a delivery was handed to the sink, and for how long its client had been kept waiting by then.
type moment struct{ handedAt, waitedBefore time.Duration }

func (l *ledger) add(d session.Delivery, con *consumer, noAck bool, now moment) (tag uint64) {
	l.lastTag++
	d.Payload = nil
	l.entries.Push(entry{tag: l.lastTag, delivery: d, consumer: con, moment: now, settled: noAck, noAck: noAck})
	if con != nil && !noAck {
		l.prefetched++
	}
	return l.lastTag
}

// adopt reports whether the client still holds d's message, from before a fence. That tag then stands
// for d, so the client does not get the message twice, and what it decides about it counts.
func (l *ledger) adopt(d session.Delivery, con *consumer, now moment) bool {
	if !d.MayRepeat() {
		return false
	}
	l.index()
	i, found := l.find(l.tags[d.Message()])
	if !found {
		return false
	}
	e := l.entries.Edit(i)
	if e.settled || e.consumer != con || !d.Repeats(e.delivery) {
		return false
	}
	if i < l.passedBefore {
		d.Passed()
	} else {
		e.delivery.Passed()
	}
	e.delivery.Settle(queue.Ack) // The queue has taken it back, so this only frees its room.
	d.Payload = nil
	e.delivery, e.moment = d, now
	return true
}

// trade is for an entry that is being given back. If it is void, and a later tag seems to have its message, the two
// change deliveries, so that the message does go back. That is so after a recovery, when adopt cannot be sure of a
// message. A wrong guess here costs only a flagged repeat.
func (l *ledger) trade(e entry) entry {
	if !e.delivery.Void() {
		return e
	}
	l.index()
	i, found := l.find(l.tags[e.delivery.Message()])
	if !found || i >= l.passedBefore {
		return e
	}
	if later := l.entries.Edit(i); later.tag > e.tag && !later.settled && later.consumer == e.consumer {
		e.delivery, later.delivery = later.delivery, e.delivery
	}
	return e
}

func (l *ledger) index() {
	if l.tags == nil {
		l.tags, l.indexedTag = make(map[session.MessageID]uint64), 0
	}
	for i, _ := l.find(l.indexedTag + 1); i < l.entries.Len(); i++ {
		if e := l.entries.At(i); !e.settled {
			l.tags[e.delivery.Message()] = e.tag
		}
	}
	l.indexedTag = l.lastTag
}

// skip takes a tag for a delivery that comes from no queue.
func (l *ledger) skip() (tag uint64) {
	l.lastTag++
	return l.lastTag
}

// pass marks the deliveries up to a tag as written, and gives them to passed.
func (l *ledger) pass(throughTag uint64, passed func(session.Delivery)) {
	for ; l.passedBefore < l.entries.Len() && l.entries.At(l.passedBefore).tag <= throughTag; l.passedBefore++ {
		e := l.entries.At(l.passedBefore)
		passed(e.delivery)
		if e.settled {
			l.finished++
		}
	}
	l.tidy()
}

func (l *ledger) find(tag uint64) (int, bool) {
	return sort.Find(l.entries.Len(), func(i int) int { return cmp.Compare(tag, l.entries.At(i).tag) })
}

// take marks the deliveries that an acknowledgement names as settled, and gives
// them to settle. With multiple, tag 0 names them all. It reports whether the
// tag was outstanding.
func (l *ledger) take(tag uint64, multiple bool, settle func(entry)) bool {
	last := l.entries.Len() - 1
	if tag != 0 || !multiple {
		var found bool
		last, found = l.find(tag)
		if !found || l.entries.At(last).settled {
			return false
		}
	}
	first := last
	if multiple {
		first, l.settledBefore = l.settledBefore, last+1
	}
	for i := first; i <= last; i++ {
		if e := l.entries.Edit(i); !e.settled {
			settle(*e)
			e.settled = true
			if i < l.passedBefore {
				l.finished++
			}
		}
	}
	l.tidy()
	return true
}

// settle tells the queue what became of a delivery that take has given out.
func (l *ledger) settle(e entry, o queue.Outcome) {
	if o.Counts() {
		l.noteGivenBack(e)
	} else {
		l.freePrefetch(e)
	}
	e.delivery.Settle(o)
}

// noteGivenBack accounts for a delivery that take has given out, and that goes back to its queue.
func (l *ledger) noteGivenBack(e entry) {
	l.freePrefetch(e)
	if l.requeuedTo == nil || len(l.requeuedTo) == requeuedToMax {
		l.requeuedTo = uplink.LeftQueues{}
	}
	l.requeuedTo.Add(e.delivery)
}

func (l *ledger) freePrefetch(e entry) {
	if e.consumer != nil {
		l.prefetched--
	}
}

// postpone frees the prefetch of a delivery that take has given out, and whose settlement has to wait.
func (l *ledger) postpone(e entry) {
	l.freePrefetch(e)
	e.delivery.Postponed(true)
}

func (l *ledger) settlePostponed(e entry, o queue.Outcome) {
	e.delivery.Postponed(false)
	e.delivery.Settle(o)
}

// restore undoes take, for deliveries whose transaction was rolled back.
func (l *ledger) restore(taken []settlement) {
	l.tags = nil // It may have passed them over.
	l.compact()
	entries := slices.Collect(l.entries.All)
	for _, s := range taken {
		if i, found := l.find(s.tag); found {
			entries[i].settled, entries[i].delivery = false, s.delivery
		} else { // so it has been passed
			entries = append(entries, s.entry)
			l.passedBefore++
		}
	}
	slices.SortFunc(entries, func(a, b entry) int { return cmp.Compare(a.tag, b.tag) })
	l.entries.Truncate(0)
	for _, e := range entries {
		l.entries.Push(e)
	}
}

// remove forgets some deliveries that have been neither written nor settled. Their tags are in order.
func (l *ledger) remove(tags []uint64) {
	kept, _ := l.find(tags[0])
	l.settledBefore = min(l.settledBefore, kept)
	for i := kept; i < l.entries.Len(); i++ {
		e := *l.entries.At(i)
		if _, goes := slices.BinarySearch(tags, e.tag); !goes {
			*l.entries.Edit(kept) = e
			kept++
		} else if !e.noAck {
			l.freePrefetch(e)
		}
	}
	l.entries.Truncate(kept)
}

func (l *ledger) isFinished(i int) bool { return i < l.passedBefore && l.entries.At(i).settled }

// held returns the deliveries that a close gives back: those that are unsettled, and those that need no ack and were never written.
func (l *ledger) held() []entry { return l.heldOf(func(*entry) bool { return true }) }

// heldOf is held for some entries. It copies no others.
func (l *ledger) heldOf(isChosen func(*entry) bool) (held []entry) {
	for i := range l.entries.Len() {
		if e := l.entries.At(i); (!e.settled || e.noAck && i >= l.passedBefore) && isChosen(e) {
			held = append(held, *e)
		}
	}
	return held
}

// excuse takes the time between two moments off the age of every delivery.
func (l *ledger) excuse(from, to time.Duration) {
	for i := range l.entries.Len() {
		e := l.entries.Edit(i)
		e.handedAt = min(e.handedAt+to-from, to)
	}
}

// clear empties the ledger, and gives unfinished the entries that were.
func (l *ledger) clear(unfinished func(entry)) {
	for i := range l.entries.Len() {
		if !l.isFinished(i) {
			unfinished(*l.entries.At(i))
		}
	}
	*l = ledger{lastTag: l.lastTag}
}

func (l *ledger) tidy() {
	if l.finished*2 > l.entries.Len() {
		l.compact()
	}
}

func (l *ledger) compact() {
	kept := 0
	for i := range l.entries.Len() {
		if !l.isFinished(i) {
			*l.entries.Edit(kept) = *l.entries.At(i)
			kept++
		}
	}
	l.passedBefore, l.settledBefore, l.finished = l.passedBefore-(l.entries.Len()-kept), 0, 0
	l.entries.Truncate(kept)
	l.tags = nil
}

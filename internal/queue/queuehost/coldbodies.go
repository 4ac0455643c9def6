package queuehost

import (
	"iter"
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/latency"
	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/raft/cold"
)

const (
	readAheadBytes = 512 << 10
	readsAheadKept = 3
)

// coldBodies is what a leader has read ahead in its cold files. All of the queue's readers
// share it, since competing consumers get neighbouring messages. When the node's allowance
// for that is used up, each reads only what it has paid for (window.go).
type coldBodies struct {
	reads []coldRead // oldest first; each is charged readAheadBytes
	at    time.Duration
	// waiting are the readers that want to hear of the end of the one read under way.
	// The one that started it comes last, so that another gets to start the next.
	waiting []func()
}

// kept may be called on nil.
func (c *coldBodies) kept() []coldRead {
	if c == nil {
		return nil
	}
	return c.reads
}

type coldRead struct {
	cold.Extent
	data []byte
}

func (r coldRead) cut(e cold.Extent) []byte { return r.data[e.From-r.From : e.To-r.From] }

func (l *leader) coldPayload(b *bodies, e cold.Extent) ([]byte, bool) {
	if b.cold.Covers(e) {
		return b.cold.cut(e), true
	}
	for _, r := range l.coldBodies.kept() {
		if r.Covers(e) {
			return r.cut(e), true
		}
	}
	return nil, e.Len() == 0
}

// readCold reads the first of some messages and those near it, unless another read is
// under way. Either way it calls then when it is worth looking again.
func (l *leader) readCold(b *bodies, messages iter.Seq[*queue.Message], then func()) {
	if l.coldBodies == nil {
		l.coldBodies = new(coldBodies)
	}
	c := l.coldBodies
	if len(c.waiting) > 0 {
		c.waiting = slices.Insert(c.waiting, len(c.waiting)-1, then)
		return
	}
	c.waiting = append(c.waiting, then)
	first, e := nearby(messages)
	if len(c.reads) == readsAheadKept {
		l.dropColdReads(1)
	}
	ahead := e.Len() <= readAheadBytes && l.host.readAheadLeft >= readAheadBytes
	if ahead {
		e.To = e.From + readAheadBytes
		l.host.readAheadLeft -= readAheadBytes
	}
	began := l.now()
	l.group.ReadCold(e, func(data []byte, err error) {
		failed := uint64(len(data)) < first.Len()
		if ahead && (failed || l.deposed()) {
			l.host.readAheadLeft += readAheadBytes
		}
		if l.deposed() {
			return
		}
		l.host.options.Latency.Observe(latency.Fetch, l.now()-began)
		if failed {
			l.host.options.Log.Debug("reading messages failed", "group", l.id, "address", e.From, "error", err)
			l.host.loop.After(fetchPause, c.finishRead)
			return
		}
		read := coldRead{cold.Extent{From: e.From, To: e.From + uint64(len(data))}, data}
		if ahead {
			c.reads, c.at = append(c.reads, read), l.now()
		} else {
			b.cold, b.at = read, l.now()
		}
		l.wakeBy(l.now() + retryAfter)
		c.finishRead()
	})
}

// nearby returns where the first of some messages is, and an extent that also has those
// which follow it closely.
func nearby(messages iter.Seq[*queue.Message]) (first, all cold.Extent) {
	var bytes uint64
	for m := range messages {
		e, spilled := m.Cold()
		bytes += e.Len()
		switch {
		case all == cold.Extent{}:
			first, all = e, e
		case !spilled || e.From < all.To || e.To-all.From > min(readAheadBytes, 2*bytes):
			return first, all
		default:
			all.To = e.To
		}
	}
	return first, all
}

func (c *coldBodies) finishRead() {
	waiting := c.waiting
	c.waiting = nil
	for _, then := range waiting {
		then()
	}
}

func (l *leader) dropColdReads(oldest int) {
	if oldest == 0 {
		return
	}
	l.coldBodies.reads = slices.Delete(l.coldBodies.reads, 0, oldest)
	l.host.readAheadLeft += int64(oldest) * readAheadBytes
}

func (l *leader) tickColdBodies(now time.Duration) {
	if c := l.coldBodies; len(c.kept()) > 0 && now < c.at+retryAfter {
		l.wakeBy(c.at + retryAfter)
	} else {
		l.dropColdReads(len(c.kept()))
	}
}

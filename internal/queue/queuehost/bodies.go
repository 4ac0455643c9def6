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
	fetchBytes    = 1 << 20
	fetchMessages = 4096
	// fetchPause follows a failed read, which usually means that the messages
	// were settled meanwhile.
	fetchPause = 20 * time.Millisecond
)

// bodies are the entries, or the cold bytes, last read from disk for one reader. They are kept for
// a moment, because an entry can hold a thousand messages and a consumer may
// take them one at a time.
type bodies struct {
	indexes  []uint64
	entries  [][]byte
	cold     coldRead
	gathered map[cold.Piece][]byte
	at       time.Duration
	fetching bool
	// areScattered says that reading ahead of one message would not find the next.
	areScattered bool
}

func (b *bodies) drop() { b.indexes, b.entries, b.cold, b.gathered = nil, nil, coldRead{}, nil }

// lentEntryBytesMax is the size of an entry up to which its payloads are copied out of the log's cache, which can then reuse its buffers.
const lentEntryBytesMax = 16 << 10

// payload returns a message's bytes if they are in memory. If they are only lent, they are valid until the loop's next event.
func (l *leader) payload(b *bodies, m *queue.Message) (data []byte, isLent, ok bool) {
	if data, ok := b.gathered[m.Piece()]; ok {
		return data, false, true
	}
	if e, spilled := m.Cold(); spilled {
		data, ok = l.coldPayload(b, e)
		return data, false, ok
	}
	var entry []byte
	if i, isFetched := slices.BinarySearch(b.indexes, m.Index()); isFetched {
		entry = b.entries[i]
	} else if entry, isLent = l.group.Peek(m.Index()); !isLent {
		return nil, false, false
	}
	if isLent && len(entry) > lentEntryBytesMax {
		entry, _ = l.group.Cached(m.Index())
		isLent = false
	}
	data, ok = m.Payload(entry)
	return data, isLent, ok
}

// fetch reads the payloads of the first few of some messages, and calls then
// when it is worth looking again.
func (l *leader) fetch(b *bodies, messages iter.Seq[*queue.Message], then func()) {
	if b.fetching {
		return
	}
	b.fetching = true
	finish := func() {
		b.fetching = false
		if !l.deposed() {
			then()
		}
	}
	if s, _, _ := l.state().Settings(); s.Order.Delays || b.areScattered || l.state().Store().IsScattered() {
		l.gather(b, messages, finish)
		return
	}
	for m := range messages {
		if _, spilled := m.Cold(); spilled {
			l.readCold(b, messages, finish)
			return
		}
		break
	}
	indexes, began := ascendingIndexes(messages), l.now()
	l.group.Fetch(indexes, fetchBytes, func(entries [][]byte, err error) {
		if l.deposed() {
			return
		}
		l.host.options.Latency.Observe(latency.Fetch, l.now()-began)
		if err != nil || len(entries) == 0 {
			l.host.options.Log.Debug("reading messages failed", "group", l.id, "index", indexes[0], "error", err)
			l.host.loop.After(fetchPause, finish)
			return
		}
		b.indexes, b.entries, b.at = indexes[:len(entries)], entries, l.now()
		l.wakeBy(b.at + retryAfter)
		l.host.loop.Defer(finish)
	})
}

// gather is for messages that lie scattered, such as those that have come due in many lines.
func (l *leader) gather(b *bodies, messages iter.Seq[*queue.Message], finish func()) {
	var pieces []cold.Piece
	bytes := 0
	b.drop()
	for m := range messages {
		if _, _, atHand := l.payload(b, m); !atHand {
			pieces, bytes = append(pieces, m.Piece()), bytes+int(m.Length)
		}
		if bytes >= fetchBytes {
			break
		}
	}
	began := l.now()
	cold.Gather(l.host.loop, l.group, pieces, func(data []byte, err error) {
		if l.deposed() {
			return
		}
		l.host.options.Latency.Observe(latency.Fetch, l.now()-began)
		if err != nil {
			l.host.options.Log.Debug("reading messages failed", "group", l.id, "error", err)
			l.host.loop.After(fetchPause, finish)
			return
		}
		b.gathered, b.at = make(map[cold.Piece][]byte, len(pieces)), l.now()
		for _, p := range pieces {
			b.gathered[p], data = data[:p.Len():p.Len()], data[p.Len():]
		}
		l.wakeBy(b.at + retryAfter)
		finish()
	})
}

// ascendingIndexes stops at a returned message, which is older than those
// delivered before it, and at a spilled one.
func ascendingIndexes(messages iter.Seq[*queue.Message]) []uint64 {
	var indexes []uint64
	var last uint64
	count, bytes := 0, 0
	for m := range messages {
		if m.Index() < last || count == fetchMessages || bytes >= fetchBytes {
			break
		}
		if m.Index() > last || count == 0 {
			indexes = append(indexes, m.Index())
		}
		last, count, bytes = m.Index(), count+1, bytes+int(m.Length)
	}
	return indexes
}

func (l *leader) tickBodies(b *bodies, now time.Duration) {
	if len(b.entries)+len(b.cold.data)+len(b.gathered) > 0 && now < b.at+retryAfter {
		l.wakeBy(b.at + retryAfter)
	} else {
		b.drop()
	}
}

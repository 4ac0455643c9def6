package controller

import (
	"iter"
	"reflect"
	"slices"
	"sort"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/drover-mq/drover/internal/control/meta"
)

// listingsMax bounds the memory of the lists that are being fetched. A list that is pushed out is sorted again for its next part.
const listingsMax = 8

// listings keeps the lists of queues that nodes are fetching in parts. Without it, each part would take a pass over all queues.
type listings struct {
	open  []*listing
	begun uint32
}

// listing is one such list, as it was at one moment after its first part was asked for. Its methods run off the loop.
type listing struct {
	cursor    uint64
	selection meta.QueueQuery
	usedAt    time.Duration // only the loop reads this
	scene     *scene
	queues    func() []listed
	// readers have yet to fetch its last part.
	readers atomic.Int32
	// recent are the parts that were last asked for, oldest first. Only the loop uses the list.
	recent []*sharedPart
}

// A reader may be behind another by so many parts and bytes, and still get the parts that were made for that one.
const (
	sharedPartsMax = 8
	sharedBytesMax = meta.PartBytes
)

// A sharedPart is described and encoded once. Readers of one list keep together, since only the first has to wait for that.
type sharedPart struct {
	after   meta.Name
	isBrief bool
	make    func() (encoded encodedBody, isLast bool)
	bytes   atomic.Int64 // once it is made
}

// forgetOldParts makes room for another.
func (l *listing) forgetOldParts() {
	first, bytes := len(l.recent), int64(0)
	for ; first > 0 && len(l.recent)-first < sharedPartsMax-1; first-- {
		if bytes += l.recent[first-1].bytes.Load(); bytes >= sharedBytesMax {
			break
		}
	}
	l.recent = slices.Delete(l.recent, 0, first)
}

// partAfter returns a function that gives the encoded meta.QueueList which follows q.After, on any goroutine.
func (l *listing) partAfter(q meta.QueueQuery) func() any {
	i := slices.IndexFunc(l.recent, func(p *sharedPart) bool { return p.after == q.After && p.isBrief == q.Brief })
	if i < 0 {
		l.forgetOldParts()
		i, l.recent = len(l.recent), append(l.recent, &sharedPart{after: q.After, isBrief: q.Brief, make: sync.OnceValues(func() (encodedBody, bool) {
			list := l.part(&q)
			return meta.Encode(list), len(list.Queues) == list.Total
		})})
	}
	p := l.recent[i]
	return func() any {
		encoded, isLast := p.make()
		if p.bytes.Store(int64(len(encoded))); isLast {
			l.readers.Add(-1)
		}
		return encoded
	}
}

func selectionOf(q meta.QueueQuery) meta.QueueQuery {
	q.After, q.Cursor, q.Brief = meta.Name{}, 0, false
	return q
}

func compareQueueNames(a, b meta.Name) int {
	if a.VHost != b.VHost {
		return strings.Compare(a.VHost, b.VHost)
	}
	return strings.Compare(a.Name, b.Name)
}

// begin opens a list, which is sorted when it is first read. Its cursor includes the term, so that another leader's means nothing here.
func (ls *listings) begin(term uint64, s *scene, q meta.QueueQuery, queues iter.Seq[listed]) *listing {
	ls.expire(s.now)
	ls.begun++
	l := &listing{cursor: term<<32 | uint64(ls.begun), selection: selectionOf(q), usedAt: s.now, scene: s}
	l.queues = sync.OnceValue(func() []listed {
		return slices.SortedFunc(queues, func(a, b listed) int { return compareQueueNames(a.name, b.name) })
	})
	l.readers.Add(1)
	ls.open = append(slices.Delete(ls.open, 0, max(len(ls.open)+1-listingsMax, 0)), l)
	return l
}

// resume returns the query's own list, or else one of the same queues that was begun after so many, or nil.
// Without that sharing, many readers would push out each other's lists, and each part would take a sort.
func (ls *listings) resume(q meta.QueueQuery, begunBefore uint32, now time.Duration) *listing {
	i := slices.IndexFunc(ls.open, func(l *listing) bool { return l.cursor == q.Cursor })
	if i < 0 {
		i = slices.IndexFunc(ls.open, func(l *listing) bool {
			followsOwn := l.cursor>>32 == q.Cursor>>32 && l.cursor > q.Cursor
			return (uint32(l.cursor) > begunBefore || followsOwn) && reflect.DeepEqual(l.selection, selectionOf(q))
		})
		if i < 0 {
			return nil
		}
		ls.open[i].readers.Add(1)
	}
	ls.open[i].usedAt = now
	return ls.open[i]
}

func (ls *listings) expire(now time.Duration) {
	ls.open = slices.DeleteFunc(ls.open, func(l *listing) bool { return l.readers.Load() <= 0 || now-l.usedAt > partPatience })
}

// part returns the part that follows q.After.
func (l *listing) part(q *meta.QueueQuery) meta.QueueList {
	all := l.queues()
	rest := all[sort.Search(len(all), func(i int) bool { return compareQueueNames(all[i].name, q.After) > 0 }):]
	next := rest[:min(len(rest), meta.PartItems)]
	return meta.QueueList{Queues: l.scene.describeAll(next, q.Brief, meta.PartBytes), Total: len(rest), Cursor: l.cursor}
}

package controller

import (
	"iter"
	"slices"
	"sort"
	"strings"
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

// listing is one such list, as it was when its first part was asked for. Its methods run off the loop.
type listing struct {
	cursor uint64
	usedAt time.Duration // only the loop reads this
	scene  *scene
	queues []listed
	ended  atomic.Bool
}

func compareQueueNames(a, b meta.Name) int {
	if a.VHost != b.VHost {
		return strings.Compare(a.VHost, b.VHost)
	}
	return strings.Compare(a.Name, b.Name)
}

// begin opens a list. Its cursor includes the term, so that another leader's means nothing here.
func (ls *listings) begin(term uint64, s *scene) *listing {
	ls.expire(s.now)
	ls.begun++
	l := &listing{cursor: term<<32 | uint64(ls.begun), usedAt: s.now, scene: s}
	ls.open = append(slices.Delete(ls.open, 0, max(len(ls.open)+1-listingsMax, 0)), l)
	return l
}

// resume returns the list with a cursor, or nil.
func (ls *listings) resume(cursor uint64, now time.Duration) *listing {
	for _, l := range ls.open {
		if l.cursor == cursor {
			l.usedAt = now
			return l
		}
	}
	return nil
}

func (ls *listings) expire(now time.Duration) {
	ls.open = slices.DeleteFunc(ls.open, func(l *listing) bool { return l.ended.Load() || now-l.usedAt > jobPatience })
}

func (l *listing) sort(queues iter.Seq[listed]) {
	l.queues = slices.SortedFunc(queues, func(a, b listed) int { return compareQueueNames(a.name, b.name) })
}

// part returns the part that follows q.After.
func (l *listing) part(q *meta.QueueQuery) meta.QueueList {
	rest := l.queues[sort.Search(len(l.queues), func(i int) bool { return compareQueueNames(l.queues[i].name, q.After) > 0 }):]
	next := rest[:min(len(rest), meta.PartItems)]
	list := meta.QueueList{Queues: l.scene.describeAll(next, q.Brief, meta.PartBytes), Total: len(rest), Cursor: l.cursor}
	l.ended.Store(len(list.Queues) == list.Total)
	return list
}

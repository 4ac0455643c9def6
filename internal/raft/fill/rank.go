package fill

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/base/sched"
)

// The tasks are ranked again, and given room, after reviewPeriod. If they are so many that this would keep the loop busy, each adds reviewPerTask.
const (
	reviewPeriod  = 250 * time.Millisecond
	reviewPerTask = 100 * time.Microsecond
)

// ranking is a node's tasks in the order in which they may fetch. A drain brings and ends thousands in a second,
// so each takes and leaves its place by itself, and only the periodic review visits them all.
type ranking struct {
	ranked []*task // most urgent first
	// lone are those with only one other member, as of the last review.
	lone []*task
	// These are sums over the tasks: of the bytes of those that have room, and of the work of those that may ask.
	grantedBytes int64
	backlog      sched.Backlog
	reviewer     *loop.Timer
}

// standing is a task's place in the ranking, and its part of the sums.
type standing struct {
	class     sched.Class
	bytesLeft int64
	// awaitedBytes is what must come before the copy is whole. For a seat, that is all that its shelf lacks.
	awaitedBytes int64
	hasRoom      bool
	isRanked     bool
	work         sched.Cost
}

// compareTasks puts the smallest first among equally urgent ones, since a copy is of no use until it is whole.
func compareTasks(a, b *task) int {
	return cmp.Or(cmp.Compare(a.class, b.class), cmp.Compare(a.awaitedBytes, b.awaitedBytes))
}

func (k *ranking) count(t *task) {
	if t.isRanked, t.work = true, 0; t.mayAsk() {
		t.work = sched.Bytes(t.bytesLeft)
	}
	if k.backlog[t.class] += t.work; t.hasRoom {
		k.grantedBytes += t.bytesLeft
	}
}

func (k *ranking) insert(t *task) {
	after := sort.Search(len(k.ranked), func(i int) bool { return compareTasks(k.ranked[i], t) > 0 })
	k.ranked = slices.Insert(k.ranked, after, t)
	k.count(t)
}

func (k *ranking) remove(t *task) {
	if !t.isRanked {
		return
	}
	i, _ := slices.BinarySearchFunc(k.ranked, t, compareTasks)
	i += slices.Index(k.ranked[i:], t)
	k.ranked, t.isRanked = slices.Delete(k.ranked, i, i+1), false
	if k.backlog[t.class] -= t.work; t.hasRoom {
		k.grantedBytes -= t.bytesLeft
	}
}

// inClass returns the tasks of one class, in order.
func (k *ranking) inClass(c sched.Class) []*task {
	from := sort.Search(len(k.ranked), func(i int) bool { return k.ranked[i].class >= c })
	to := sort.Search(len(k.ranked), func(i int) bool { return k.ranked[i].class > c })
	return k.ranked[from:to]
}

// rank gives one task its place, or ends it. If it does not fit beside all the others, only a review can say who goes first.
func (s *Service) rank(t *task) {
	s.remove(t)
	isDone := t.review()
	if isDone {
		return
	}
	t.hasRoom = s.hasRoom(t, s.grantedBytes+t.bytesLeft)
	s.insert(t)
	if !t.hasRoom {
		s.reviewIn(0)
		return
	}
	t.replica.NoteRoom(true)
	if !s.reviewer.Pending() {
		s.reviewIn(reviewPeriod)
	}
	s.lane.Wake()
}

func (s *Service) reviewIn(d time.Duration) {
	s.reviewer.Stop()
	s.reviewer = s.loop.After(d, s.review)
}

// review ends the tasks that are done, and ranks the others anew. A task fetches only if all
// that it lacks would fit, beside all that those ahead of it lack.
func (s *Service) review() {
	s.ranked = slices.DeleteFunc(s.ranked, (*task).review)
	slices.SortStableFunc(s.ranked, compareTasks)
	s.lone, s.grantedBytes, s.backlog = nil, 0, sched.Backlog{}
	for _, t := range s.ranked {
		t.hasRoom = s.hasRoom(t, s.grantedBytes+t.bytesLeft)
		t.replica.NoteRoom(t.hasRoom)
		s.count(t)
		if len(t.peers) == 1 {
			s.lone = append(s.lone, t)
		}
	}
	s.gauge.review(len(s.ranked) > 0 && len(s.asked)+s.writing > 0, s.loop.Now())
	if len(s.ranked) > 0 {
		s.reviewIn(max(reviewPeriod, reviewPerTask*time.Duration(len(s.ranked))))
	}
	s.lane.Wake()
}

// hasRoom lets a voter take half of the disk's reserve, since its group is short of a copy
// until it is whole. Damaged blocks are written where they were.
func (s *Service) hasRoom(t *task, bytes int64) bool {
	room := s.log.Room()
	mayUseReserve := t.replica.Votes() && bytes <= room.FreeBytes-s.log.LowMarkBytes()/2
	onlyDamaged := !t.replica.Filling() && t.space.MissingBytes() == 0
	return onlyDamaged || room.Allows(bytes) || mayUseReserve
}

package queue

import (
	"cmp"
	"container/heap"
)

// laneAges is a heap that finds the lane whose first message was published first. It is not replicated, and is empty until a length limit needs it.
//
// Invariant: unless it is empty, each blocked lane has an item whose ordinal is at most that of its first message.
type laneAges []laneAge

type laneAge struct {
	ordinal uint64
	key     tag
}

func (a *laneAges) Len() int      { return len(*a) }
func (a *laneAges) Swap(i, j int) { (*a)[i], (*a)[j] = (*a)[j], (*a)[i] }
func (a *laneAges) Push(item any) { *a = append(*a, item.(laneAge)) }

func (a *laneAges) Less(i, j int) bool {
	x, y := (*a)[i], (*a)[j]
	return cmp.Or(cmp.Compare(x.ordinal, y.ordinal), cmp.Compare(x.key, y.key)) < 0
}

func (a *laneAges) Pop() any {
	*a = (*a)[:len(*a)-1]
	return nil
}

// noteFirst is for a message that may have become the first of its lane, other than by the removal of an earlier one.
func (k *keys) noteFirst(m *Message) {
	const spareItems = 64
	switch {
	case len(k.ages) > 2*k.table.blocked+spareItems:
		k.ages = nil
	case len(k.ages) > 0:
		heap.Push(&k.ages, laneAge{m.ordinal(), m.tag.key()})
	}
}

// eldestLane needs a blocked lane to be there, and no key line may await a Load.
func (k *keys) eldestLane() (position int) {
	if len(k.ages) == 0 {
		for i := range k.table.blocked {
			k.ages = append(k.ages, laneAge{k.first(i).ordinal(), k.table.lanes.At(i).key})
		}
		heap.Init(&k.ages)
	}
	for {
		top := &k.ages[0]
		switch i, isBusy := k.table.find(top.key); {
		case !isBusy || i >= k.table.blocked:
			heap.Pop(&k.ages)
		case k.first(i).ordinal() == top.ordinal:
			return i
		default:
			top.ordinal = k.first(i).ordinal()
			heap.Fix(&k.ages, 0)
		}
	}
}

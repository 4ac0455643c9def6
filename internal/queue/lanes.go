package queue

import (
	"iter"

	"github.com/drover-mq/drover/internal/base/chunked"
	"github.com/drover-mq/drover/internal/base/invariant"
)

// A lane is the state of one busy key. Either one message owns the key, or a run does, or the lane awaitsLoad.
// In each case the lane is blocked if it has parked messages.
type lane struct {
	key tag
	// The key's parked messages are in a list of count nodes from first to last, and then in line unless that is zero.
	first, last, count int32
	line               LineID
	// awaitsLoad says that no message owns the key, because the next is in a page.
	awaitsLoad bool
	// inRun counts the unsettled messages of the key's run, if it has one: see keyruns.go.
	inRun uint16
	// pausesAfter is the most attempts of any of those that has earned a pause.
	pausesAfter uint32
}

type node struct {
	Message
	next int32
}

// laneTable has the lanes and their lists. It has no pointer for each, so freezing a million
// is cheap, and the garbage collector does not walk them. Every copy has its lanes in the same order.
type laneTable struct {
	// lanes begins with the blocked ones, which have parked messages.
	lanes   chunked.Array[lane]
	blocked int
	// positions finds a key's lane. A frozen table lacks it. It has had up to peak keys.
	positions map[tag]int32
	peak      int

	nodes  chunked.Array[node]
	listed int   // the nodes in use
	free   int32 // the first of the others
}

func (t *laneTable) find(key tag) (position int, isBusy bool) {
	i, ok := t.positions[key]
	return int(i), ok
}

// add appends a lane that is not blocked, unless its key has one. It returns the position.
func (t *laneTable) add(l lane) int {
	if i, isBusy := t.find(l.key); isBusy {
		return i
	}
	if t.positions == nil {
		t.positions = map[tag]int32{}
	}
	i := t.lanes.Len()
	t.positions[l.key], t.peak = int32(i), max(t.peak, i+1)
	t.lanes.Push(l)
	return i
}

// remove drops a lane that is not blocked.
func (t *laneTable) remove(i int) {
	if i < t.blocked {
		invariant.Broken("lane %d is removed, although the first %d are blocked", i, t.blocked)
	}
	delete(t.positions, t.lanes.At(i).key)
	last := t.lanes.Len() - 1
	if i < last {
		t.put(i, *t.lanes.At(last))
	}
	t.lanes.Truncate(last)
}

func (t *laneTable) put(i int, l lane) { *t.lanes.Edit(i), t.positions[l.key] = l, int32(i) }

func (t *laneTable) swap(i, j int) {
	if a, b := *t.lanes.At(i), *t.lanes.At(j); i != j {
		t.put(i, b)
		t.put(j, a)
	}
}

// block moves a lane among the blocked ones, and returns its position there.
func (t *laneTable) block(i int) int {
	if i < t.blocked {
		return i
	}
	t.swap(i, t.blocked)
	t.blocked++
	return t.blocked - 1
}

// unblock has the last blocked lane take the position of one whose parked messages are gone.
func (t *laneTable) unblock(i int) {
	t.blocked--
	t.swap(i, t.blocked)
}

func (t *laneTable) newNode(m Message) (at int32) {
	at = t.free
	if t.listed == t.nodes.Len() {
		at = int32(t.listed)
		t.nodes.Push(node{Message: m})
	} else {
		t.free = t.nodes.At(int(at)).next
		*t.nodes.Edit(int(at)) = node{Message: m}
	}
	t.listed++
	return at
}

// push appends a message to the list of a blocked lane.
func (t *laneTable) push(i int, m Message) {
	if i >= t.blocked {
		invariant.Broken("lane %d parks a message, although only the first %d are blocked", i, t.blocked)
	}
	at, l := t.newNode(m), t.lanes.Edit(i)
	if l.count == 0 {
		l.first = at
	} else {
		t.nodes.Edit(int(l.last)).next = at
	}
	l.last = at
	l.count++
}

// insert puts a message that was delivered into such a list, behind those that were delivered before it.
func (t *laneTable) insert(i int, m Message) {
	at, l := t.newNode(m), t.lanes.Edit(i)
	link, later := &l.first, l.count
	for ; later > 0; later-- {
		n := t.nodes.Edit(int(*link))
		if !n.wasDelivered() || n.place > m.place {
			break
		}
		link = &n.next
	}
	t.nodes.Edit(int(at)).next, *link = *link, at
	if later == 0 {
		l.last = at
	}
	l.count++
}

// pop removes the first message of a lane's list. The lane stays among the blocked ones.
func (t *laneTable) pop(i int) Message {
	l := t.lanes.Edit(i)
	n := t.nodes.Edit(int(l.first))
	l.first, n.next, t.free = n.next, t.free, l.first
	l.count--
	t.listed--
	return n.Message
}

// list yields the messages in a lane's list.
func (t *laneTable) list(l *lane) iter.Seq[Message] {
	return func(yield func(Message) bool) {
		for at, left := l.first, l.count; left > 0; left-- {
			n := t.nodes.At(int(at))
			at = n.next
			if !yield(n.Message) {
				return
			}
		}
	}
}

// messages yields those of every list.
func (t *laneTable) messages(yield func(Message) bool) {
	for i := range t.blocked {
		for m := range t.list(t.lanes.At(i)) {
			if !yield(m) {
				return
			}
		}
	}
}

// rebuild makes the table again, without spare room, from the listed messages for which keep is true. keep may change them.
func (t *laneTable) rebuild(keep func(*Message) bool) {
	var next laneTable
	var m Message
	for l := range t.lanes.All {
		empty := l
		empty.count = 0
		i := next.add(empty)
		if l.line != 0 {
			next.block(i)
		}
		for m = range t.list(&l) {
			if keep(&m) {
				i = next.block(i)
				next.push(i, m)
			}
		}
	}
	*t = next
}

// shrink gives back the memory of a table that was once much larger. A map never does so by itself.
func (t *laneTable) shrink() {
	const keptItems, wasteFactor = 4096, 8
	if t.peak+t.nodes.Len() > keptItems+wasteFactor*(t.lanes.Len()+t.listed) {
		t.rebuild(func(*Message) bool { return true })
	}
}

func (t *laneTable) freeze() laneTable {
	return laneTable{lanes: t.lanes.Freeze(), blocked: t.blocked, nodes: t.nodes.Freeze(), listed: t.listed}
}

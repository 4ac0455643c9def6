package placement

import (
	"cmp"
	"math"
	"slices"
)

// When a copy must move and fits nowhere, the planner evicts other copies from one
// node, and promises that node's room to the copy. The copy itself moves in a later
// plan, once the evicted ones are gone.
//
// Nothing is stored between plans. The search counts every move that is under way as
// done, so it sees the same cluster however far those moves have got, and makes the
// same promise again. It tries, in this order, a node that needs no eviction; evictions
// from one node; and one move anywhere, after which such evictions are possible.
// Carrying out either of the last two brings the copy to the case before it, so
// evictions cannot go round in circles.

const (
	// searchStepsMax bounds each of the two searches in one plan, to some tens of
	// milliseconds. A step is a look at one node or one copy.
	searchStepsMax = 4 << 20
	// targetsCompared is how many nodes that could be cleared are compared by the bytes that it takes.
	targetsCompared = 8
	// headroom is the part of a disk that is cleared beyond what a copy needs, if that takes little more.
	headroom = 0.005
)

// eviction is a move of one copy, for the sake of another.
type eviction struct {
	queue    *queue
	from, to index
}

// clearing is a way to make room on a target. Its first move, if it has one, makes its evictions possible.
type clearing struct {
	target           index
	first, evictions []eviction
	bytes            int64 // of all those copies
}

var noClearing = clearing{target: none, bytes: math.MaxInt64}

// roomMaker holds what the searches of one plan share.
type roomMaker struct {
	*cluster
	bySize  []*queue   // those that are not empty, largest first
	hosted  [][]*queue // the same for each node, with some that it no longer has
	cleared []bool     // for each node, whether a copy waits for it. No evicted copy goes there.
	// freeBytes is at least the slack of all open nodes together, and mostBytes that of any one.
	// They make short work of the many copies of a drain that does not fit.
	freeBytes, mostBytes  int64
	stepsLeft, firstsLeft int
	// stalled says that some evictions had to wait for room themselves.
	stalled bool
}

// slack is the room that n will have once the moves under way are done. It may be negative.
func (n *node) slack() int64 {
	if n.DiskBytes == 0 {
		return math.MaxInt64 >> 16 // The sum over all nodes must not overflow.
	}
	return n.RoomBytes() - n.bytes - n.promisedBytes - n.stuckBytes
}

// headroomBytes is what n should have free beyond a copy of q. Sizes drift while
// copies move, so a node that was cleared to the byte would have to be cleared again.
func (n *node) headroomBytes(q *queue) int64 { return q.growth + int64(headroom*float64(n.DiskBytes)) }

// makeRoom clears a node for a copy of q beside others, and returns it, or none.
// The copy is to replace the one on from, unless that is none.
func (c *cluster) makeRoom(q *queue, from index, others *set) index {
	if c.room == nil {
		c.room = newRoomMaker(c)
	}
	r := c.room
	if q.bytes > r.freeBytes || q.bytes > r.mostBytes && r.stepsLeft <= 0 {
		return none
	}
	q.pinned = true
	targets := r.targets(q, from, others)
	best := r.cheapest(q, targets, &r.stepsLeft)
	if best.target == none && len(targets) > 0 {
		best = r.afterOneMove(q, targets)
	}
	if best.target == none {
		q.pinned = q.waiting
		r.measure()
		return none
	}
	r.begin(best.first)
	r.begin(best.evictions)
	n := &c.nodes[best.target]
	n.promisedBytes += q.bytes + n.headroomBytes(q)
	q.waiting, c.makingRoom, r.cleared[best.target] = true, true, true
	return best.target
}

func newRoomMaker(c *cluster) *roomMaker {
	r := &roomMaker{
		cluster: c, hosted: make([][]*queue, len(c.nodes)), cleared: make([]bool, len(c.nodes)),
		stepsLeft: searchStepsMax, firstsLeft: searchStepsMax,
	}
	r.measure()
	for i := range c.queues {
		if c.queues[i].bytes > 0 {
			r.bySize = append(r.bySize, &c.queues[i])
		}
	}
	slices.SortFunc(r.bySize, largestFirst)
	for _, q := range r.bySize {
		for _, n := range q.members.all() {
			r.hosted[n] = append(r.hosted[n], q)
		}
	}
	return r
}

func largestFirst(a, b *queue) int {
	return cmp.Or(cmp.Compare(b.bytes, a.bytes), cmp.Compare(a.number, b.number))
}

func (r *roomMaker) measure() {
	r.freeBytes, r.mostBytes = 0, 0
	for _, i := range r.open {
		slack := max(r.nodes[i].slack(), 0)
		r.freeBytes, r.mostBytes = r.freeBytes+slack, max(r.mostBytes, slack)
	}
}

// account notes that a node has gained a copy of q, or lost one.
func (r *roomMaker) account(q *queue, to index, delta int) {
	if n := &r.nodes[to]; delta < 0 && n.open() {
		r.freeBytes, r.mostBytes = r.freeBytes+q.bytes, max(r.mostBytes, n.slack())
	}
	if i, found := slices.BinarySearchFunc(r.hosted[to], q, largestFirst); delta > 0 && !found && q.bytes > 0 {
		r.hosted[to] = slices.Insert(r.hosted[to], i, q)
	}
}

// hopeless reports whether the homeless copies are more than all the room that is left.
func (c *cluster) hopeless() bool {
	lacking := c.missingBytes
	for _, i := range c.open {
		lacking -= max(c.nodes[i].slack()+c.nodes[i].promisedBytes, 0)
	}
	return lacking > 0
}

// target is a node that could hold a copy if it held nothing else.
type target struct {
	node     index
	crowding int // with the queue's other copies, as sharing gives it
}

func (r *roomMaker) targets(q *queue, from index, others *set) (targets []target) {
	r.stepsLeft -= len(r.open)
	for _, i := range r.open {
		n := &r.nodes[i]
		if n.slack()+n.bytes >= q.bytes && r.admits(q, from, i, others) && i != q.cramped && !r.waitsForRoom(q, from, i, others) {
			targets = append(targets, target{i, r.sharing(others, n.rack)})
		}
	}
	return targets
}

// cheapest returns the clearing of one target that moves the fewest bytes, in the best racks that have any.
func (r *roomMaker) cheapest(q *queue, targets []target, steps *int) clearing {
	lacking := func(t target) int64 { return q.bytes - r.nodes[t.node].slack() }
	// Of those that lack nothing the tightest comes first. It was probably cleared for this copy.
	slices.SortFunc(targets, func(a, b target) int {
		x, y := lacking(a), lacking(b)
		return cmp.Or(a.crowding-b.crowding, cmp.Compare(max(x, 0), max(y, 0)), cmp.Compare(y, x), int(a.node-b.node))
	})
	var roomiest []index
	best, found := noClearing, 0
	for i, t := range targets {
		if found > 0 && (found == targetsCompared || t.crowding > targets[i-1].crowding || lacking(t) >= best.bytes) {
			break
		}
		if lacking(t) <= 0 {
			return clearing{target: t.node}
		}
		if *steps <= 0 {
			continue
		}
		if roomiest == nil {
			roomiest = r.roomiestFirst()
		}
		c := r.clear(t.node, lacking(t), slices.Clone(roomiest), steps)
		found += count(c.target != none)
		if c.bytes < best.bytes {
			best = c
		}
	}
	if best.target == none {
		return best
	}
	headroomBytes := r.nodes[best.target].headroomBytes(q)
	ample := r.clear(best.target, lacking(target{node: best.target})+headroomBytes, roomiest, steps)
	if ample.bytes <= best.bytes*3/2+headroomBytes {
		return ample
	}
	return best
}

func (r *roomMaker) roomiestFirst() []index {
	return slices.SortedFunc(slices.Values(r.open), r.roomier)
}

func (r *roomMaker) roomier(a, b index) int {
	return cmp.Or(cmp.Compare(r.nodes[b].slack(), r.nodes[a].slack()), int(a-b))
}

// clear finds evictions that free so many bytes on a node. It goes through the node's copies
// from the largest. It takes each that is not enough, and notes each that would finish the job.
// So if one eviction is enough, it finds one. It leaves the cluster unchanged.
func (r *roomMaker) clear(from index, lacking int64, roomiest []index, steps *int) clearing {
	*steps -= len(roomiest) + len(r.hosted[from])
	best, taken, takenBytes := noClearing, []eviction(nil), int64(0)
	for _, q := range r.hosted[from] {
		if takenBytes+q.bytes >= best.bytes || !r.evictable(q, from) {
			continue
		}
		at := r.destination(q, from, roomiest, steps)
		if at == len(roomiest) {
			continue
		}
		e := eviction{q, from, roomiest[at]}
		if takenBytes+q.bytes >= lacking {
			best = clearing{target: from, evictions: append(slices.Clip(taken), e), bytes: takenBytes + q.bytes}
			continue
		}
		taken, takenBytes = append(taken, e), takenBytes+q.bytes
		r.nodes[e.to].promisedBytes += q.bytes
		for ; at+1 < len(roomiest) && r.roomier(roomiest[at], roomiest[at+1]) > 0; at++ {
			roomiest[at], roomiest[at+1] = roomiest[at+1], roomiest[at]
			*steps--
		}
	}
	for _, e := range taken {
		r.nodes[e.to].promisedBytes -= e.queue.bytes
	}
	return best
}

// evictable reports whether q has a copy on a node, and could give it up.
func (r *roomMaker) evictable(q *queue, from index) bool {
	isDown := func(n index) bool { return r.nodes[n].Down }
	return q.members.has(from) && !q.pinned && !q.blocked && !slices.ContainsFunc(q.members.all(), isDown)
}

// destination returns the position of the first node in roomiest that can take q's copy, or else its length.
func (r *roomMaker) destination(q *queue, from index, roomiest []index, steps *int) int {
	for at, to := range roomiest {
		*steps--
		if r.nodes[to].slack() < q.bytes {
			break
		}
		if !r.cleared[to] && r.admits(q, none, to, &set{}) && r.keepsRacks(q, from, to) {
			return at
		}
	}
	return len(roomiest)
}

// afterOneMove tries every move of one copy, and returns the cheapest clearing that any makes
// possible. Large copies change the most, so they are tried before the steps run out.
func (r *roomMaker) afterOneMove(q *queue, targets []target) clearing {
	best := noClearing
	if r.firstsLeft <= 0 {
		return best
	}
	roomiest := r.roomiestFirst()
	for _, other := range r.bySize {
		members := other.members
		for _, from := range members.all() {
			if !r.nodes[from].open() || !r.evictable(other, from) {
				continue
			}
			for rest := roomiest; r.firstsLeft > 0; rest = rest[1:] {
				if rest = rest[r.destination(other, from, rest, &r.firstsLeft):]; len(rest) == 0 {
					break
				}
				if c := r.after(eviction{other, from, rest[0]}, q, targets); c.bytes < best.bytes {
					best = c
				}
			}
		}
	}
	return best
}

// after is cheapest, as it would be after a first move.
func (r *roomMaker) after(first eviction, q *queue, targets []target) clearing {
	other, before := first.queue, first.queue.members
	shift := func(bytes int64) {
		r.nodes[first.from].bytes -= bytes
		r.nodes[first.to].bytes += bytes
	}
	other.members = before.without(first.from)
	other.members.add(first.to)
	shift(other.bytes)
	r.firstsLeft -= 16 * len(r.open) // for sorting the nodes
	c := r.cheapest(q, targets, &r.firstsLeft)
	shift(-other.bytes)
	other.members = before
	if c.target != none {
		c.first, c.bytes = []eviction{first}, c.bytes+other.bytes
	}
	return c
}

// begin starts some moves, if they all have room already. Otherwise it promises them their
// room, and starts no other eviction in this plan either: the next plan must find these
// moves again, and two searches that each changed what the other finds might never end.
func (r *roomMaker) begin(moves []eviction) {
	for _, e := range moves {
		r.stalled = r.stalled || !r.hasRoom(e.to, e.queue)
		r.nodes[e.to].promisedBytes += e.queue.bytes
	}
	for _, e := range moves {
		if r.stalled {
			e.queue.pinned = true
		} else {
			r.nodes[e.to].promisedBytes -= e.queue.bytes
			r.replace(e.queue, e.from, e.to)
		}
	}
}

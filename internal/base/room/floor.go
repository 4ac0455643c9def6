package room

import (
	"fmt"
	"math/bits"
)

// Once a disk's pool is used up, a queue may grow only within its vhost's floor, which is a part of what the disk still
// has free. So however many vhosts there are, some room is left for the next, and leaders need not know of each other.
//
// The floor goes to the smallest queues first: a queue competes only with those of its vhost that are about its size
// or smaller. So a backlog does not count against a queue that is kept short, and nobody needs to remember what was
// stored before the alarm. Queues with consumers have a floor of their own, since they are the way out.

const (
	// floorShare makes a floor one sixteenth of the free space. That of queues with consumers is a quarter: their acks
	// free room only once they are logged, up to a second later, so it bounds their rate.
	floorShare    = 16
	consumedShare = 4

	// A dead letter frees as much at its source, and nobody can consume it there. So the letters for queues that hold under
	// transitBytes have a larger floor: half of what is free, or consumedTransit times what is free for queues with consumers.
	transitShare    = 2
	transitBytes    = 1 << 20
	consumedTransit = 8

	// classes is the number of size classes. Each is four times as large as the one before, and the last has no bound.
	classes = 17
)

func classOf(bytes int64) int { return min(bits.Len64(uint64(bytes))/2, classes-1) }

// Floors counts what the copies on one node hold, by vhost and by size. Only that node's loop may use it.
type Floors struct {
	vhosts map[string]*floor
}

type floor struct {
	vhost          string
	copies         int
	idle, consumed [classes]int64
	debtBytes      int64
}

// Holding is one copy's part of Floors. The zero value has not joined them.
type Holding struct {
	floor       *floor
	bytes       int64
	hasConsumer bool
	loan        loan
}

// Join returns an empty holding in a vhost.
func (fs *Floors) Join(vhost string) Holding {
	if fs.vhosts == nil {
		fs.vhosts = map[string]*floor{}
	}
	f := fs.vhosts[vhost]
	if f == nil {
		f = &floor{vhost: vhost}
		fs.vhosts[vhost] = f
	}
	f.copies++
	return Holding{floor: f}
}

// Leave ends a holding, if it has joined.
func (fs *Floors) Leave(h *Holding) {
	if !h.Joined() {
		return
	}
	f := h.floor
	h.Set(0, false)
	*h = Holding{}
	f.copies--
	if f.copies > 0 {
		return
	}
	if *f != (floor{vhost: f.vhost}) {
		panic(fmt.Sprintf("a vhost without copies holds %v and %v, and owes %d", f.idle, f.consumed, f.debtBytes))
	}
	delete(fs.vhosts, f.vhost)
}

// Bytes returns what all copies hold.
func (fs *Floors) Bytes() (bytes int64) {
	for _, f := range fs.vhosts {
		bytes += sum(f.idle[:]) + sum(f.consumed[:])
	}
	return bytes
}

func sum(sizes []int64) (total int64) {
	for _, bytes := range sizes {
		total += bytes
	}
	return total
}

// Joined reports whether the holding is counted.
func (h *Holding) Joined() bool { return h.floor != nil }

func (h *Holding) rivals() *[classes]int64 {
	if h.hasConsumer {
		return &h.floor.consumed
	}
	return &h.floor.idle
}

// Set says what the copy holds now.
func (h *Holding) Set(bytes int64, hasConsumer bool) {
	h.rivals()[classOf(h.bytes)] -= h.bytes
	h.floor.debtBytes += h.debtAt(bytes) - h.DebtBytes()
	h.bytes, h.hasConsumer = bytes, hasConsumer
	h.rivals()[classOf(h.bytes)] += h.bytes
	if bytes < h.loan.fromBytes/2 { // Or it could take back room that others have long been using.
		h.CloseLoan()
	}
}

// Cover returns the free space that a disk must have for the copy to grow by so many bytes within its floor.
func (h *Holding) Cover(bytes int64, isLetter bool) int64 {
	usedThrough := func(size int64) int64 { return sum(h.rivals()[:classOf(size)+1]) + bytes }
	cover := floorShare * usedThrough(h.bytes+bytes)
	if h.hasConsumer {
		cover = consumedShare * usedThrough(h.bytes+bytes)
	}
	if !isLetter || h.bytes >= transitBytes {
		return cover
	}
	inTransit := usedThrough(max(h.bytes+bytes, transitBytes))
	if h.hasConsumer {
		return min(cover, inTransit/consumedTransit)
	}
	return min(cover, transitShare*inTransit)
}

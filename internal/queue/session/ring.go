package session

import (
	"math/bits"
)

// ring is a line of pending commands that reuses its memory.
type ring struct {
	slots     []pending // their number is a power of two
	head, len int
}

func (r *ring) at(i int) *pending { return &r.slots[(r.head+i)&(len(r.slots)-1)] }

func (r *ring) push(p pending) {
	if r.len == len(r.slots) {
		r.resize(max(2*r.len, 1))
	}
	*r.at(r.len) = p
	r.len++
}

// insert moves whichever side of i is shorter.
func (r *ring) insert(i int, p pending) {
	r.push(p)
	if i == r.len-1 {
		return
	}
	if i < r.len/2 {
		*r.at(r.len - 1) = pending{}
		r.head = (r.head - 1) & (len(r.slots) - 1)
		for j := range i {
			*r.at(j) = *r.at(j + 1)
		}
	} else {
		for j := r.len - 1; j > i; j-- {
			*r.at(j) = *r.at(j - 1)
		}
	}
	*r.at(i) = p
}

func (r *ring) resize(size int) {
	slots := make([]pending, size)
	for i := range r.len {
		slots[i] = *r.at(i)
	}
	r.slots, r.head = slots, 0
}

func (r *ring) pop() pending {
	first := r.at(0)
	p := *first
	*first = pending{}
	r.head = (r.head + 1) & (len(r.slots) - 1)
	r.len--
	return p
}

// shrink frees what a burst left behind.
func (r *ring) shrink() {
	if r.len == 0 && len(r.slots) > 4 {
		*r = ring{}
	} else if len(r.slots) > 16 && r.len < len(r.slots)/4 {
		r.resize(2 << bits.Len(uint(r.len)))
	}
}

// spareRings lends short rings, so that a session needs none of its own while it has no command.
type spareRings struct{ slots [][]pending }

const spareRingsMax = 256

// get gives r room, if it has none and there is some to spare.
func (s *spareRings) get(r *ring) {
	if last := len(s.slots) - 1; r.slots == nil && last >= 0 {
		r.slots, s.slots[last], s.slots = s.slots[last], nil, s.slots[:last]
	}
}

// put follows shrink, and takes r's room if it is empty.
func (s *spareRings) put(r *ring) {
	if r.len > 0 || r.slots == nil {
		return
	}
	if len(s.slots) < spareRingsMax {
		s.slots = append(s.slots, r.slots)
	}
	*r = ring{}
}

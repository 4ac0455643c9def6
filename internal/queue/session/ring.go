package session

// ring is a line of pending commands that reuses its memory.
type ring struct {
	slots     []pending // their number is a power of two
	head, len int
}

func (r *ring) at(i int) *pending { return &r.slots[(r.head+i)&(len(r.slots)-1)] }

func (r *ring) push(p pending) {
	if r.len == len(r.slots) {
		slots := make([]pending, max(2*r.len, 1))
		n := copy(slots, r.slots[r.head:])
		copy(slots[n:], r.slots[:r.head])
		r.slots, r.head = slots, 0
	}
	*r.at(r.len) = p
	r.len++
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
	}
}

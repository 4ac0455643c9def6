package deadletter

// rope keeps the cursors together while their queue is short of room: none may pass a letter that another has yet to send.
// The last cursor can always go on, and only that frees any room. The zero value holds nobody.
type rope struct {
	last *cursor
	// lastAt is the first letter of last, and othersAt the lowest of any other cursor.
	lastAt, othersAt uint64
}

func (r *rope) lets(c *cursor, position uint64) bool {
	return r.last == nil || position <= r.lastAt || c == r.last && position <= r.othersAt
}

func (f *Forwarder) tie() {
	r := rope{lastAt: none, othersAt: none}
	if len(f.plan.cursors) > 1 && f.source.IsShortOfRoom() {
		for _, c := range f.plan.cursors {
			if f.isAtItsLimit(c) {
				continue
			}
			if first := c.first(); first < r.lastAt {
				r = rope{last: c, lastAt: first, othersAt: r.lastAt}
			} else {
				r.othersAt = min(r.othersAt, first)
			}
		}
	}
	if f.rope = r; r.othersAt != none {
		f.source.StepBy(f.now + lagAfter) // Room may come while the last cursor hears nothing.
	}
}

// isAtItsLimit reports whether a target refuses for its own length. That may last, so it holds up no other.
func (f *Forwarder) isAtItsLimit(c *cursor) bool {
	return c.refusedAt != 0 && f.now-c.refusedAt < refusalLasts && (c.noRoomAt == 0 || c.refusedAt-c.noRoomAt > refusalLasts/2)
}

package peer

import (
	"math"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
)

// Every frame says how many bytes of new messages its receiver may have on their
// way to the sender's disk. So a node's peers stop before its disk is full, and
// need no metadata for that. It is a window, as in TCP, except that bytes count
// as arrived once a round trip that began after them has ended.

const (
	// roomUnit keeps the figure short on the wire.
	roomUnit = 16 << 10
	// A node divides its room among its links, up to this many. More than that
	// hardly ever all send at once.
	roomSharesMax = 32
	// chargePeriod is the least time for which bytes stay charged. It covers the
	// turn that is under way, whose messages have not been written or sent yet.
	chargePeriod = 10 * time.Millisecond
)

// room is a frame's figure: zero for no limit, else one more than a number of roomUnits.
type room uint64

func (r room) bytes() int64 {
	if r == 0 {
		return math.MaxInt64
	}
	return int64(min(r-1, math.MaxInt64/roomUnit)) * roomUnit
}

// window is what one node has room for, and what this one has charged to it.
type window struct {
	room, largest room
	// older was charged before olderUntil, and newer since.
	older, newer int64
	olderUntil   time.Duration
	// asked says that a round trip has been asked for since olderUntil.
	asked bool
}

// ownRoom is this node's figure for each peer, and for itself.
func (m *Mesh) ownRoom() room {
	if m.opts.Room == nil {
		return 0
	}
	share := m.opts.Room() / int64(min(len(m.active)+1, roomSharesMax))
	if m.opts.Burst != nil {
		share = min(share, m.opts.Burst())
	}
	return 1 + room((share+roomUnit-1)/roomUnit)
}

func (m *Mesh) ownLargest() room {
	if m.opts.Largest == nil {
		return 0
	}
	return 1 + room(m.opts.Largest()/roomUnit)
}

// window returns n's, without the charges that have arrived by now, or that never will.
func (m *Mesh) window(n ident.Node) *window {
	w, now := &m.ownWindow, m.loop.Now()
	if n == m.Self() {
		w.room, w.largest = m.ownRoom(), m.ownLargest()
	} else {
		w = &m.link(n).window
	}
	if now-w.olderUntil >= chargePeriod && (m.HeardSince(n, w.olderUntil) || !m.Alive(n)) {
		w.older, w.newer, w.olderUntil, w.asked = w.newer, 0, now, false
	}
	return w
}

// Full reports whether n last said that its disk takes no new messages.
func (m *Mesh) Full(n ident.Node) bool { return m.window(n).room.bytes() == 0 }

// HasRoom reports whether a message may be sent towards n's disk now, after some bytes that are not
// charged yet. It ignores its size, so that a message larger than the window is not held for ever.
func (m *Mesh) HasRoom(n ident.Node, aheadBytes int64) bool {
	w := m.window(n)
	if w.older+w.newer >= w.room.bytes() && w.room.bytes() > 0 && !w.asked {
		w.asked = true
		m.AnsweredSince(n, w.olderUntil) // An idle link would keep the charges until its next heartbeat.
	}
	return w.older+w.newer+aheadBytes < w.room.bytes()
}

// Fits reports whether n's disk can take so many bytes, beside those that are charged to it. A majority that could not
// would hold up all that follows them in the log, even the acks that would make room.
func (m *Mesh) Fits(n ident.Node, bytes int64) bool {
	w := m.window(n)
	return w.older+w.newer+bytes <= w.largest.bytes()
}

// LargestBytes is the largest write that n last said its disk can be sent.
func (m *Mesh) LargestBytes(n ident.Node) int64 { return m.window(n).largest.bytes() }

// Charge counts bytes that are about to be sent towards n's disk.
func (m *Mesh) Charge(n ident.Node, bytes int64) { m.window(n).newer += bytes }

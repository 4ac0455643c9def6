package peer

import (
	"math"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/room"
)

// Every frame says how many bytes of new messages its receiver may have on their
// way to the sender's disk. So a node's peers stop before its disk is full, and
// need no metadata for that. It is a window, as in TCP, except that bytes count
// as arrived once a round trip that began after them has ended.

const (
	// roomUnit keeps the figure short on the wire.
	roomUnit = 16 << 10
	// chargePeriod is the least time for which bytes stay charged. It covers the
	// turn that is under way, whose messages have not been written or sent yet.
	chargePeriod = 10 * time.Millisecond
)

// figure is a size in a frame: zero for no limit, else one more than a number of roomUnits.
type figure uint64

// A window's figure also gives the disk's level. The first release takes reservedFigure for a window of one unit.
const (
	fullFigure     figure = 1
	reservedFigure figure = 2
)

func (f figure) bytes() int64 {
	if f == 0 {
		return math.MaxInt64
	}
	return int64(min(f-1, math.MaxInt64/roomUnit)) * roomUnit
}

// window is what one node has offered, and what this one has charged to it.
type window struct {
	room, largest figure
	// older was charged before olderUntil, and newer since.
	older, newer int64
	olderUntil   time.Duration
	// asked says that a round trip has been asked for since olderUntil.
	asked bool
	// fullAt is until when a peer's alarm was last known to be on, or zero.
	fullAt time.Duration
}

// ownFigures are this node's offer to each peer, and to itself.
func (m *Mesh) ownFigures() (window, largest figure) {
	if m.opts.Room == nil {
		return 0, 0
	}
	o := m.opts.Room(len(m.active) + 1)
	open := max(1+figure((o.WindowBytes+roomUnit-1)/roomUnit), reservedFigure+1)
	return [...]figure{room.Open: open, room.Reserved: reservedFigure, room.Full: fullFigure}[o.Level], 1 + figure(o.LargestBytes/roomUnit)
}

// window returns n's, without the charges that have arrived by now, or that never will.
func (m *Mesh) window(n ident.Node) *window {
	w, now := &m.ownWindow, m.loop.Now()
	if n == m.Self() {
		w.room, w.largest = m.ownFigures()
	} else {
		w = &m.link(n).window
	}
	if now-w.olderUntil >= chargePeriod && (m.HeardSince(n, w.olderUntil) || !m.Alive(n)) {
		w.older, w.newer, w.olderUntil, w.asked = w.newer, 0, now, false
	}
	return w
}

// Full reports whether n last said that its disk's alarm is on.
func (m *Mesh) Full(n ident.Node) bool { return m.window(n).room == fullFigure }

// WasFullWithin reports whether n's alarm is on or, if n is a peer, was on less than so long ago.
func (m *Mesh) WasFullWithin(n ident.Node, d time.Duration) bool {
	w := m.window(n)
	return w.room == fullFigure || w.fullAt != 0 && m.loop.Now()-w.fullAt < d
}

// Room returns n's last offer, less what has been charged to it.
func (m *Mesh) Room(n ident.Node) room.Offer {
	w := m.window(n)
	charged := w.older + w.newer
	o := room.Offer{LargestBytes: max(w.largest.bytes()-charged, 0)}
	switch w.room {
	case fullFigure:
		o.Level = room.Full
	case reservedFigure:
		o.Level = room.Reserved
	default:
		o.WindowBytes = max(w.room.bytes()-charged, 0)
	}
	if charged > 0 && o.WindowBytes == 0 && !w.asked {
		w.asked = true
		m.AnsweredSince(n, w.olderUntil) // An idle link would keep the charges until its next heartbeat.
	}
	return o
}

// Charge counts bytes that are about to be sent towards n's disk.
func (m *Mesh) Charge(n ident.Node, bytes int64) { m.window(n).newer += bytes }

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

// Windows keeps count of the room on the disks of a node and its peers.
type Windows struct {
	mesh *Mesh
	own  window
}

// ownFigures are this node's offer to each peer, and to itself.
func (ws *Windows) ownFigures() (window, largest figure) {
	if ws.mesh.opts.Room == nil {
		return 0, 0
	}
	o := ws.mesh.opts.Room(len(ws.mesh.active) + 1)
	open := max(1+figure((o.WindowBytes+roomUnit-1)/roomUnit), reservedFigure+1)
	return [...]figure{room.Open: open, room.Reserved: reservedFigure, room.Full: fullFigure}[o.Level], 1 + figure(o.LargestBytes/roomUnit)
}

// window returns n's, without the charges that have arrived by now, or that never will.
func (ws *Windows) window(n ident.Node) *window {
	w, now := &ws.own, ws.mesh.loop.Now()
	if n == ws.mesh.Self() {
		w.room, w.largest = ws.ownFigures()
	} else {
		w = &ws.mesh.link(n).window
	}
	if now-w.olderUntil >= chargePeriod && (ws.mesh.HeardSince(n, w.olderUntil) || !ws.mesh.Alive(n)) {
		w.older, w.newer, w.olderUntil, w.asked = w.newer, 0, now, false
	}
	return w
}

// Full reports whether n last said that its disk's alarm is on.
func (ws *Windows) Full(n ident.Node) bool { return ws.window(n).room == fullFigure }

// WasFullWithin reports whether n's alarm is on or, if n is a peer, was on less than so long ago.
func (ws *Windows) WasFullWithin(n ident.Node, d time.Duration) bool {
	w := ws.window(n)
	return w.room == fullFigure || w.fullAt != 0 && ws.mesh.loop.Now()-w.fullAt < d
}

// Room returns n's last offer, less what has been charged to it.
func (ws *Windows) Room(n ident.Node) room.Offer {
	w := ws.window(n)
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
		ws.mesh.AnsweredSince(n, w.olderUntil) // An idle link would keep the charges until its next heartbeat.
	}
	return o
}

// Charge counts bytes that are about to be sent towards n's disk.
func (ws *Windows) Charge(n ident.Node, bytes int64) { ws.window(n).newer += bytes }

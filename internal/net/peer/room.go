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
	// A peer lags if its charges take so long to arrive. Its window then says more about its link than about its disk.
	lateAfter = 100 * time.Millisecond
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
	// askedAt is when a round trip was asked for since olderUntil, or zero.
	askedAt time.Duration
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
		w.older, w.newer, w.olderUntil, w.askedAt = w.newer, 0, now, 0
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
	o := w.offer(charged)
	if charged > 0 && o.WindowBytes == 0 && w.askedAt == 0 {
		w.askedAt = ws.mesh.loop.Now()
		ws.mesh.AnsweredSince(n, w.olderUntil) // An idle link would keep the charges until its next heartbeat.
	}
	return o
}

func (w *window) offer(chargedBytes int64) room.Offer {
	o := room.Offer{LargestBytes: max(w.largest.bytes()-chargedBytes, 0)}
	switch w.room {
	case fullFigure:
		o.Level = room.Full
	case reservedFigure:
		o.Level = room.Reserved
	default:
		o.WindowBytes = max(w.room.bytes()-chargedBytes, 0)
	}
	return o
}

// Offered returns n's last offer as it came.
func (ws *Windows) Offered(n ident.Node) room.Offer { return ws.window(n).offer(0) }

// WouldAdmit reports whether n's disk is open, and has room for a request apart from what is on its way there.
func (ws *Windows) WouldAdmit(n ident.Node, r room.Request) bool {
	o := ws.Offered(n)
	return o.Level == room.Open && r.AheadBytes+r.Bytes <= o.LargestBytes
}

// OnlyLags reports whether n is a peer that WouldAdmit a request, and whose slow round trips keep its window spent.
func (ws *Windows) OnlyLags(n ident.Node, r room.Request) bool {
	if n == ws.mesh.Self() || !ws.WouldAdmit(n, r) {
		return false
	}
	k := ws.mesh.link(n)
	return k.window.askedAt != 0 && ws.mesh.loop.Now()-k.window.askedAt >= lateAfter || k.pace.excess >= lateAfter
}

// Charge counts bytes that are about to be sent towards n's disk. If that is open, and earlier charges have spent its window, it returns those.
func (ws *Windows) Charge(n ident.Node, bytes int64) (spentBytes int64) {
	w := ws.window(n)
	earlier := w.older + w.newer
	w.newer += bytes
	if o := w.offer(earlier); o.Level == room.Open && o.WindowBytes == 0 {
		return earlier
	}
	return 0
}

package multiraft

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/base/wire"
	"github.com/drover-mq/drover/internal/raft/member"
	"github.com/drover-mq/drover/internal/raft/wal"
)

const (
	// A chunk holds what the allowed rate brings in one round trip, or in chunkTime
	// if that is longer. So a slow intake adds little to any one sync, and a long
	// link is kept full. chunksOpenMax may be asked for or unsynced.
	chunkTime     = 10 * time.Millisecond
	chunksOpenMax = 3
	// pullPatience is how long a request for bodies holds a place in the window.
	pullPatience = 3 * time.Second
	// resumeWindow is how long received bodies are kept for a new offer.
	resumeWindow = time.Minute
)

// intake admits the bodies of snapshots, a chunk at a time and in turn, so that
// however many leaders send to this node, its disk sees a bounded extra load.
type intake struct {
	arrivals    []*arrival
	waiting     []*arrival // for room in the window
	openChunks  int
	bytesPerSec int64
	nextPull    time.Duration
	throttle    *loop.Timer
}

// arrival is a snapshot on its way here.
type arrival struct {
	from                envelope
	stream              *wal.Stream
	checkpoint          wal.Checkpoint
	bytes               int64 // as the sender reckons
	next                int   // the first of checkpoint.Live that we lack
	pull                *loop.Timer
	asked               int // bytes, in the last pull
	pulledAt, roundTrip time.Duration
	lastHeard           time.Duration
	decoding            *decoded // once the bodies are all here
	decoded             decoded
}

// SetIntake bounds how fast this node takes in the bodies of snapshots.
func (h *Host) SetIntake(bytesPerSecond int64) { h.bytesPerSec = max(bytesPerSecond, 1) }

// ArrivingBytes is the whole size of the snapshots that are on their way.
func (h *Host) ArrivingBytes() (n int64) {
	for _, a := range h.arrivals {
		n += a.bytes
	}
	return n
}

// Arriving counts the snapshots of which this node holds a part.
func (h *Host) Arriving() int { return len(h.arrivals) }

func (h *Host) arrival(id ident.Group) *arrival {
	if i := slices.IndexFunc(h.arrivals, func(a *arrival) bool { return a.from.group == id }); i >= 0 {
		return h.arrivals[i]
	}
	return nil
}

func (h *Host) receiveOffer(e envelope, r *wire.Reader) {
	bytes := min(max(r.Int(), 0), 1<<48)
	c, bodies := readOffer(e, r)
	im, err := decodeImage(c.State)
	if m, _ := im.config.Find(e.to); r.Err() != nil || err != nil || m.Node != h.mesh.Self() {
		return
	}
	if h.isGone(e.group, e.to) {
		h.tellAbsent(e)
		return
	}
	h.EraseIfRemoved(e.group, im.config)
	g, a := h.groups[e.group], h.arrival(e.group)
	if g != nil && (g.replica != e.to || !g.TakesPart() || g.halted || e.term < g.hard.Term || g.Config().Removed(e.from)) ||
		a != nil && (e.to < a.from.to || e.term < a.from.term) {
		return
	}
	if a != nil && a.from.to != e.to {
		h.abandon(e.group)
		a = nil
	}
	if a == nil {
		a = &arrival{}
		if g != nil {
			a.stream = g.stream
		} else {
			a.stream = h.log.Create(e.group, e.to)
		}
		h.arrivals = append(h.arrivals, a)
	}
	h.stopPulling(a)
	a.from, a.checkpoint, a.bytes, a.next = e, c, bytes, 0
	if g != nil && c.Index <= g.hard.Commit {
		h.finish(a) // Raft only has to say how far it is.
		return
	}
	h.stage(a, bodies)
}

// stage stores the next bodies, and asks for more or finishes.
func (h *Host) stage(a *arrival, bodies [][]byte) {
	live := a.checkpoint.Live
	for i, body := range bodies {
		if index := live[a.next+i]; !a.stream.Holds(index) {
			a.stream.Stage(index, body)
		}
		h.stats.ReceivedBytes += uint64(len(body))
	}
	for a.next < len(live) && a.stream.Holds(live[a.next]) {
		a.next++
	}
	a.lastHeard = h.loop.Now()
	if a.next == len(live) {
		h.decodeArrival(a)
		return
	}
	// The largest decides when a drain ends, so it gets every other turn.
	place := len(h.waiting)
	if !slices.ContainsFunc(h.arrivals, func(o *arrival) bool { return o.bytes > a.bytes }) {
		place = min(place, 1)
	}
	h.waiting = slices.Insert(h.waiting, place, a)
	h.pullMore()
}

// decodeArrival is the last step before finish. Like a pull, it is called off by
// a newer offer, by the sender's failure, and by the end of the arrival.
func (h *Host) decodeArrival(a *arrival) {
	id, c, d := a.from.group, a.checkpoint, new(decoded)
	a.decoding = d
	h.convert(len(c.State), func() { *d = h.decode(id, c) }, func() {
		if a.decoding == d {
			a.decoded = *d
			h.finish(a)
		}
	})
}

func (h *Host) pullMore() {
	for len(h.waiting) > 0 && h.openChunks < chunksOpenMax {
		if wait := h.nextPull - h.loop.Now(); wait > 0 {
			if !h.throttle.Pending() {
				h.throttle = h.loop.After(wait, h.pullMore)
			}
			return
		}
		a := h.waiting[0]
		h.waiting = slices.Delete(h.waiting, 0, 1)
		h.openChunks++
		a.pull = h.loop.After(pullPatience, h.closeChunk)
		a.asked = int(min(max(float64(h.bytesPerSec)*max(a.roundTrip, chunkTime).Seconds(), chunkBytesMin), chunkBytesMax))
		a.pulledAt, h.nextPull = h.loop.Now(), h.loop.Now()
		h.spend(a.asked)
		e := a.from.reply(kindPull, a.from.term)
		h.send(e, wire.Count(wire.Count(wire.Uint(h.begin(e), a.checkpoint.Index), a.next), a.asked), false)
	}
}

func (h *Host) spend(bytes int) {
	h.nextPull += time.Duration(bytes) * time.Second / time.Duration(h.bytesPerSec)
}

func (h *Host) closeChunk() {
	h.openChunks--
	h.pullMore()
}

func (h *Host) stopPulling(a *arrival) {
	a.decoding = nil
	h.waiting = slices.DeleteFunc(h.waiting, func(o *arrival) bool { return o == a })
	if a.pull.Pending() {
		a.pull.Stop()
		h.openChunks--
	}
}

func (h *Host) receiveBodies(e envelope, r *wire.Reader) {
	index, from := r.Uint(), r.Uint()
	bodies := readAttached(r, min(r.Count(), chunkBodiesMax))
	a := h.arrival(e.group)
	// One leader offers one list for an index, so this names the bodies.
	if r.Err() != nil || a == nil || e.from != a.from.from || e.to != a.from.to || e.term != a.from.term ||
		index != a.checkpoint.Index || from != uint64(a.next) || len(bodies) > len(a.checkpoint.Live)-a.next {
		return
	}
	size := 0
	for _, body := range bodies {
		size += len(body)
	}
	h.spend(size - a.asked)
	a.roundTrip = h.loop.Now() - a.pulledAt
	h.stopPulling(a)
	h.openChunks++ // until it is synced
	h.stage(a, bodies)
	h.log.Sync(h.closeChunk)
}

// finish installs a snapshot whose bodies are all here. The answer to the
// leader is Raft's, and leaves once they are synced.
func (h *Host) finish(a *arrival) {
	e, c := a.from, a.checkpoint
	g := h.groups[e.group]
	if g == nil {
		h.forget(a)
		var err error
		if g, err = h.install(a.stream, a.decoded, e.term); err != nil {
			h.opts.Log.Error("refusing a snapshot", "group", e.group, "cause", err)
			return
		}
	}
	defer h.abandon(e.group)
	if g.process(); g.halted || !g.TakesPart() {
		return
	}
	if c.Index > g.hard.Commit && slices.ContainsFunc(c.Live, func(i uint64) bool { return !a.stream.Holds(i) }) {
		return
	}
	im, _ := decodeImage(c.State)
	g.members.meet(member.Member{Replica: e.from, Node: e.node})
	g.raft.OfferSnapshot(e.from, e.term, raftpb.SnapshotMetadata{Index: c.Index, Term: c.Term}, im.config)
	g.process()
}

// adoptOffer replaces the copy by the snapshot that finish has shown to Raft.
func (g *Replica) adoptOffer() {
	d := g.host.arrival(g.id).decoded
	if d.err != nil {
		g.quarantine(d.err)
		return
	}
	g.restore(d)
	g.raft.SnapshotTaken(g.Config())
	g.stream.Install(d.Checkpoint, g.hard)
}

// abandon drops what has arrived of a group's snapshot.
func (h *Host) abandon(id ident.Group) {
	if a := h.arrival(id); a != nil {
		h.forget(a)
		a.stream.Unstage()
		h.opts.OnChange(id)
	}
}

func (h *Host) forget(a *arrival) {
	h.stopPulling(a)
	h.arrivals = slices.DeleteFunc(h.arrivals, func(o *arrival) bool { return o == a })
	h.pullMore()
}

// senderFailed frees the window, and keeps the bodies for the next leader's offer.
func (h *Host) senderFailed(n ident.Node) {
	for _, a := range h.arrivals {
		if a.from.node == n {
			h.stopPulling(a)
		}
	}
	h.pullMore()
}

// ExpireArrivals drops the parts of snapshots that have not grown for a time.
func (h *Host) ExpireArrivals(idle time.Duration) {
	for _, a := range slices.Clone(h.arrivals) {
		if h.loop.Now()-a.lastHeard > idle {
			h.abandon(a.from.group)
		}
	}
}

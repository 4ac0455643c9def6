package multiraft

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-mq/drover/internal/ident"
	"github.com/drover-mq/drover/internal/loop"
	"github.com/drover-mq/drover/internal/member"
	"github.com/drover-mq/drover/internal/wal"
	"github.com/drover-mq/drover/internal/wire"
)

const (
	// pullPatience is how long a request for bodies holds a place in the window.
	pullPatience = 3 * time.Second
	// resumeWindow is how long received bodies are kept for a new offer.
	resumeWindow = time.Minute
	// A snapshot moves by one chunk a round trip, and must outrun its queue's
	// publishers. So where round trips are long, chunks grow to keep up this rate.
	pullBytesPerMilli = 48 << 10
)

// intake admits the bodies of snapshots, a chunk at a time and in turn, so that
// however many leaders send to this node, its disk sees a bounded extra load.
type intake struct {
	arrivals    []*arrival
	waiting     []*arrival // for room in the window
	openBytes   int        // asked for, or received and not yet synced
	windowBytes int
	bytesPerSec int64 // zero for no limit
	nextPull    time.Duration
	throttle    *loop.Timer
}

// arrival is a snapshot on its way here.
type arrival struct {
	from                envelope
	stream              *wal.Stream
	checkpoint          wal.Checkpoint
	next                int // the first of checkpoint.Live that we lack
	pull                *loop.Timer
	lastHeard           time.Duration
	pulledAt, roundTrip time.Duration // of the last request for bodies
}

// SetIntake bounds the snapshot bodies on their way to this node's disk: how
// many bytes at a time, and how many a second if that is not zero.
func (h *Host) SetIntake(windowBytes int, bytesPerSecond int64) {
	h.windowBytes, h.bytesPerSec = windowBytes, bytesPerSecond
	h.pullMore()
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
	c, bodies := readOffer(e, r)
	im, err := decodeImage(c.State)
	if m, _ := im.config.Find(e.to); r.Err() != nil || err != nil || m.Node != h.mesh.Self() || !h.trusted && e.group != ident.MetaGroup {
		return
	}
	if h.isGone(e.group, e.to) {
		h.answerAbsent(e)
		return
	}
	h.EraseIfRemoved(e.group, im.config)
	g, a := h.groups[e.group], h.arrival(e.group)
	if g != nil && (g.replica != e.to || !g.cleared || g.halted || e.term < g.hard.Term) ||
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
	a.from, a.checkpoint, a.next = e, c, 0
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
		h.finish(a)
		return
	}
	h.waiting = append(h.waiting, a)
	h.pullMore()
}

func (h *Host) pullMore() {
	for len(h.waiting) > 0 && (h.openBytes == 0 || h.openBytes+chunkBytes <= h.windowBytes) {
		if wait := h.nextPull - h.loop.Now(); wait > 0 && h.bytesPerSec > 0 {
			if !h.throttle.Pending() {
				h.throttle = h.loop.After(wait, h.pullMore)
			}
			return
		}
		a := h.waiting[0]
		h.waiting = slices.Delete(h.waiting, 0, 1)
		h.openBytes += chunkBytes
		a.pull = h.loop.After(pullPatience, func() { h.closeBytes(chunkBytes) })
		a.pulledAt = h.loop.Now()
		e, wantBytes := a.from.reply(kindPull, a.from.term), uint64(a.roundTrip.Milliseconds())*pullBytesPerMilli
		h.send(e, wire.Uint(wire.Count(wire.Uint(h.begin(e), a.checkpoint.Index), a.next), wantBytes), false)
	}
}

func (h *Host) closeBytes(n int) {
	h.openBytes -= n
	h.pullMore()
}

func (h *Host) stopPulling(a *arrival) {
	h.waiting = slices.DeleteFunc(h.waiting, func(o *arrival) bool { return o == a })
	if a.pull.Pending() {
		a.pull.Stop()
		h.openBytes -= chunkBytes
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
	if h.bytesPerSec > 0 {
		h.nextPull = max(h.nextPull, h.loop.Now()) + time.Duration(size)*time.Second/time.Duration(h.bytesPerSec)
	}
	h.stopPulling(a)
	a.roundTrip = h.loop.Now() - a.pulledAt
	h.openBytes += size
	h.stage(a, bodies)
	h.log.Sync(func() { h.closeBytes(size) })
}

// finish installs a snapshot whose bodies are all here. The answer to the
// leader is Raft's, and leaves once they are synced.
func (h *Host) finish(a *arrival) {
	e, c := a.from, a.checkpoint
	g := h.groups[e.group]
	if g == nil {
		h.forget(a)
		var err error
		if g, err = h.install(a.stream, c, e.term); err != nil {
			h.opts.Log.Error("refusing a snapshot", "group", e.group, "cause", err)
			return
		}
	}
	defer h.abandon(e.group)
	if g.process(); g.halted || !g.cleared {
		return
	}
	if c.Index > g.hard.Commit && slices.ContainsFunc(c.Live, func(i uint64) bool { return !a.stream.Holds(i) }) {
		return
	}
	im, _ := decodeImage(c.State)
	g.setGuest(member.Member{Replica: e.from, Node: e.node})
	g.step(raftpb.Message{
		Type: raftpb.MsgSnap, From: uint64(e.from), To: uint64(e.to), Term: e.term,
		Snapshot: &raftpb.Snapshot{Metadata: raftpb.SnapshotMetadata{Index: c.Index, Term: c.Term, ConfState: confState(im.config)}},
	})
	g.process()
}

// adoptOffer replaces the copy by the snapshot that finish has shown to Raft.
func (g *Group) adoptOffer() {
	c := g.host.arrival(g.id).checkpoint
	if err := g.restore(c); err != nil {
		g.quarantine(err)
		return
	}
	g.stream.Install(c, g.hard)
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

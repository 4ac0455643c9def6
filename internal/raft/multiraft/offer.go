package multiraft

import (
	"math"
	"time"

	"github.com/drover-mq/drover/internal/base/wire"
	"github.com/drover-mq/drover/internal/raft/wal"
)

const (
	// inlineBytesMax is the most that travels with an offer, on the main lane,
	// where the many small snapshots of a drain share frames and syncs.
	inlineBytesMax = 64 << 10
	chunkBytesMin  = 64 << 10
	chunkBytesMax  = 4 << 20
	chunkBodiesMax = 4096
	// offerPatience is how long an offer stands without a request for bodies.
	offerPatience = 5 * time.Second
	// offerTravel is how long after an offer "not here" may still be an older answer.
	offerTravel = 200 * time.Millisecond
)

// offer is a snapshot that a leader holds ready for one follower.
type offer struct {
	Index     uint64
	live      []uint64
	unpin     func()
	arrivesBy time.Duration
	expires   time.Duration
	bytesLeft int64
}

func (f *remote) withdraw() {
	if f.offer != nil {
		f.offer.unpin()
		f.offer = nil
	}
}

// makeOffer sends a follower the present state, unless an offer stands.
func (g *Replica) makeOffer(f *remote) {
	h := g.host
	if f.offer != nil && h.loop.Now() < f.offer.expires {
		return
	}
	f.withdraw()
	// It stands from now, so that its bodies stay. Its time runs once it is sent.
	state := g.freeze()
	o := &offer{state.index, nil, g.stream.Pin(), math.MaxInt64, math.MaxInt64, g.stream.Bytes()}
	f.offer = o
	if f.target, f.targetSet = o.Index, h.loop.Now(); g.appliedTerm != g.hard.Term {
		g.lead.setTarget(f) // A new leader's state can be well behind what is committed.
	}
	var c wal.Checkpoint
	var live []byte
	h.convert(state.roughBytes, func() {
		c = state.encode()
		live = wire.Ascending(nil, c.Live)
	}, func() {
		if f.offer == o {
			g.sendOffer(f, c, live)
		}
	})
}

func (g *Replica) sendOffer(f *remote, c wal.Checkpoint, live []byte) {
	h, o := g.host, f.offer
	// Allow a large state time to travel and be installed.
	from := h.loop.Now() + time.Duration(len(c.State))*time.Microsecond
	o.live, o.arrivesBy, o.expires = c.Live, from+offerTravel, from+offerPatience
	h.stats.Snapshots++

	e := g.envelope(kindOffer, f.Replica)
	b := append(wire.Uint(wire.Uint(wire.Int(h.begin(e), o.bytesLeft), c.Index), c.Term), live...)
	bodies := g.cachedBodies(c.Live)
	b = h.attach(wire.Count(b, len(bodies)), c.State)
	for _, body := range bodies {
		b = h.attach(b, body)
	}
	h.send(e, b, len(c.State) > inlineBytesMax)
}

// cachedBodies returns as many of the first bodies as are cheap to send at once.
func (g *Replica) cachedBodies(live []uint64) (bodies [][]byte) {
	size := 0
	for _, index := range live {
		body, ok := g.stream.Cached(index)
		if size += len(body); !ok || size > inlineBytesMax {
			break
		}
		bodies = append(bodies, body)
	}
	return bodies
}

// readOffer returns the snapshot, and the first of its bodies.
func readOffer(e envelope, r *wire.Reader) (c wal.Checkpoint, bodies [][]byte) {
	c = wal.Checkpoint{Index: r.Uint(), Term: r.Uint()}
	c.Live = r.Ascending(1, c.Index)
	n := r.Count()
	if r.Err() != nil || n > len(c.Live) || c.Index == 0 || c.Index >= counterMax || c.Term == 0 || c.Term > e.term {
		r.Fail()
		return c, nil
	}
	parts := readAttached(r, 1+n)
	c.State = parts[0]
	return c, parts[1:]
}

// receivePull sends the bodies from a position in the offer's list on.
func (g *Replica) receivePull(f *remote, r *wire.Reader) {
	index, from, chunkBytes, o := r.Uint(), r.Uint(), int(min(r.Uint(), chunkBytesMax)), f.offer
	if r.Err() != nil || o == nil || o.Index != index || from >= uint64(len(o.live)) {
		return
	}
	h, rest := g.host, o.live[from:]
	o.expires = h.loop.Now() + offerPatience
	g.Fetch(rest[:min(len(rest), chunkBodiesMax)], chunkBytes, func(bodies [][]byte, err error) {
		if err != nil || f.offer != o {
			return
		}
		e := g.envelope(kindBodies, f.Replica)
		b := wire.Count(wire.Uint(wire.Uint(h.begin(e), index), from), len(bodies))
		for _, body := range bodies {
			b = h.attach(b, body)
			o.bytesLeft = max(0, o.bytesLeft-int64(len(body)))
		}
		h.send(e, b, true)
	})
}

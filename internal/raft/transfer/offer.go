package transfer

import (
	"math"
	"time"

	"github.com/drover-mq/drover/internal/base/wire"
	"github.com/drover-mq/drover/internal/raft/cold"
	"github.com/drover-mq/drover/internal/raft/wal"
)

const (
	// inlineBytesMax is the most that travels with an offer, on the main lane,
	// where the many small snapshots of a drain share frames and syncs.
	inlineBytesMax = 64 << 10
	// offerPatience is how long either end holds to an offer without word from the other.
	offerPatience = 5 * time.Second
	// offerTravel is how long after an offer "not here" may still be an older answer.
	offerTravel = 200 * time.Millisecond
)

// Storage is where a replica keeps its data.
type Storage struct {
	Stream *wal.Stream
	Space  *cold.Space
}

// Bytes is the size of it on disk.
func (s Storage) Bytes() int64 { return s.Stream.Bytes() + s.Space.Bytes() }

// Offer is a snapshot that a leader holds ready for one follower. While it stands,
// the leader keeps all that the snapshot refers to.
type Offer struct {
	// Index is that of the last entry in the snapshot.
	Index uint64
	// BytesLeft is what the follower last said it lacks, or else all of it.
	BytesLeft int64

	service            *Service
	route              Route
	stream             *wal.Stream
	unpin              func()
	arrivesBy, expires time.Duration
}

// NewOffer starts an offer of the state as of now. It stands at once, and its time
// runs from Send. The caller must Withdraw it, and before it makes another on the route.
func (t *Service) NewOffer(r Route, s Storage, index uint64) *Offer {
	unpinStream, unpinSpace := s.Stream.Pin(), s.Space.Pin()
	o := &Offer{
		Index: index, BytesLeft: s.Bytes(), service: t, route: r, stream: s.Stream, arrivesBy: math.MaxInt64, expires: math.MaxInt64,
		unpin: func() { unpinStream(); unpinSpace() },
	}
	t.offers[r] = o
	return o
}

// Withdraw ends the offer. Call it once.
func (o *Offer) Withdraw() {
	o.unpin()
	delete(o.service.offers, o.route)
}

// Stands is false once the follower has gone quiet, or has asked for a newer offer.
func (o *Offer) Stands() bool { return o.service.loop.Now() < o.expires }

// Overdue reports whether the offer should have arrived by now.
func (o *Offer) Overdue() bool { return o.service.loop.Now() > o.arrivesBy }

// Send sends the snapshot, in the leader's present term.
func (o *Offer) Send(term uint64, c wal.Checkpoint) {
	t := o.service
	// Allow a large state time to travel and be installed.
	from := t.loop.Now() + time.Duration(len(c.State))*time.Microsecond
	o.arrivesBy, o.expires = from+offerTravel, from+offerPatience
	t.stats.Offers++

	b := wire.Int(wire.Uint(o.route.begin(kindOffer), term), o.BytesLeft)
	b = wire.Ascending(wire.Uint(wire.Uint(b, c.Index), c.Term), c.Live)
	parts := o.appendCached([][]byte{c.State}, c.Live)
	b = appendSizes(wire.Count(b, len(parts)-1), parts)
	t.send(o.route, len(b)+len(c.State) > inlineBytesMax, b, parts...)
}

// appendCached adds as many of the first entries as are cheap to send at once.
func (o *Offer) appendCached(parts [][]byte, live []uint64) [][]byte {
	size := 0
	for _, index := range live {
		data, cached := o.stream.Cached(index)
		size += len(data)
		if !cached || size > inlineBytesMax {
			break
		}
		parts = append(parts, data)
	}
	return parts
}

// Offered is an Offer as its receiver sees it.
type Offered struct {
	Route
	// LeaderTerm is the term in which it was made.
	LeaderTerm uint64
	Checkpoint wal.Checkpoint

	bytes  int64    // of the whole snapshot, as the leader reckons
	inline [][]byte // the data of the first of Checkpoint.Live
}

func (t *Service) receiveOffer(route Route, r *wire.Reader) {
	o := &Offered{Route: route, LeaderTerm: r.Uint(), bytes: min(max(r.Int(), 0), bytesMax)}
	c := wal.Checkpoint{Index: r.Uint(), Term: r.Uint()}
	c.Live = r.Ascending(1, c.Index)
	inline := r.Count()
	possible := inline <= len(c.Live) && 0 < c.Index && c.Index < counterMax && 0 < c.Term && c.Term <= o.LeaderTerm && o.LeaderTerm < counterMax
	if !possible {
		return
	}
	parts := readSized(r, 1+inline)
	c.State, o.inline = parts[0], parts[1:]
	o.Checkpoint = c
	if r.Err() == nil {
		t.options.OnOffer(o)
	}
}

// bytesMax keeps sums of the sizes that peers claim far from overflow.
const bytesMax = 1 << 48

func (t *Service) receiveProgress(route Route, r *wire.Reader) {
	index, left, renew := r.Uint(), min(max(r.Int(), 0), bytesMax), r.Bool()
	o := t.offers[route]
	if r.Err() != nil || o == nil || o.Index != index {
		return
	}
	o.BytesLeft, o.expires = left, t.loop.Now()+offerPatience
	if renew {
		o.expires = 0
	}
	t.send(route, false, wire.Uint(route.begin(kindStands), index))
}

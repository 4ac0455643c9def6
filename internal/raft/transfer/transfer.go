// Package transfer brings a replica the data that Raft's log cannot: the content
// of a snapshot, and cold blocks that it has lost. It decides nothing about Raft.
//
// A leader makes an [Offer] of its state, which is small. The state names log entries
// and cold blocks, and the receiver's [Arrival] pulls those that it lacks:
//
//	leader    ── offer: the state, and its first 64 KiB of entries ──▶ receiver
//	any member ◀── pull ── a range of blocks, or some entries ──▶
//	leader    ◀── progress, twice a second ── "the offer stands" ──▶
//
// A short queue is complete with the offer, so it costs one message and shares the
// log's next sync. Blocks go straight to cold files, several chunks at once, from
// whichever members answer soonest. The log takes one record to adopt them.
//
// A pull names what it wants in full, and all that it can name is committed and the
// same on every member. So a server keeps no state, and whatever has arrived stays
// good for the next offer, whoever makes it. That is how a transfer resumes. It is
// also how a long one keeps up with a busy queue: the receiver asks for a new offer
// every few seconds, so the leader never keeps much log for it.
//
// All that a node pulls shares one window and one rate (intake.go), so its disk sees
// a bounded extra load however many leaders send to it.
package transfer

import (
	"cmp"
	"math"
	"slices"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/base/wire"
	"github.com/drover-mq/drover/internal/net/peer"
	"github.com/drover-mq/drover/internal/raft/cold"
	"github.com/drover-mq/drover/internal/raft/member"
)

// Replica is a running copy of a group on this node.
type Replica interface {
	ID() ident.Replica
	Config() member.Config
	Applied() uint64
	// Era is that of the last entry applied: see package member.
	Era() uint64
	Fetch(indexes []uint64, maxBytes int, done func(data [][]byte, err error))
	Cold() *cold.Space
}

// Options connect a Service to its node.
type Options struct {
	// Replica returns this node's copy of a group, or nil unless its data can be trusted.
	Replica func(ident.Group) Replica
	// OnOffer passes on an offer, which is ignored unless it is given to Accept.
	OnOffer func(*Offered)
	// OnComplete says that an arrival lacks nothing.
	OnComplete func(*Arrival)
	// Departing says which nodes to pull from first, since they have the least else to do.
	Departing func(ident.Node) bool
	// HasRoom says whether the disk can take so many more bytes.
	HasRoom func(bytes int64) bool
	// Affords says whether it can if it also uses what it holds back.
	Affords func(bytes int64) bool
	// Sync calls done once the log is durable.
	Sync func(done func())
	// ChunkBlocks is the most that one pull asks for, 128 by default.
	ChunkBlocks int
}

// Stats count what a service has done in this run.
type Stats struct {
	Offers, ReceivedBytes, SentBytes uint64
}

// Service is one node's transfers, in both directions. It is used only on the loop.
type Service struct {
	loop    loop.Loop
	mesh    *peer.Mesh
	options Options
	stats   Stats

	offers   map[Route]*Offer
	arrivals []*Arrival // oldest first
	repairs  []*repair
	intake   intake
	ticker   *loop.Timer
}

// New returns a service, which handles peer.Transfer and repairs the store's damage.
func New(l loop.Loop, mesh *peer.Mesh, store *cold.Store, o Options) *Service {
	o.ChunkBlocks = cmp.Or(o.ChunkBlocks, defaultChunkBlocks)
	t := &Service{loop: l, mesh: mesh, options: o, offers: map[Route]*Offer{}}
	t.intake = intake{service: t, bytesPerSecond: math.MaxInt64}
	mesh.Handle(peer.Transfer, t.Receive)
	mesh.Subscribe(t.peerChanged)
	store.OnLack(t.repair)
	for _, space := range store.Staging() {
		t.recoverArrival(space)
	}
	return t
}

// Stats returns the counters.
func (t *Service) Stats() Stats { return t.stats }

// Route is the way from one replica of a group to another, as either end sees it.
type Route struct {
	Group         ident.Group
	Local, Remote ident.Replica
	Node          ident.Node // of Remote
}

// kind is the type of a message. The comments list what follows the route.
type kind uint8

const (
	kindOffer       kind = iota + 1 // see Offer.Send
	kindProgress                    // the offer's index, bytes left, whether to renew it
	kindStands                      // the offer's index
	kindPullBlocks                  // ticket, extent
	kindBlocks                      // the pull's ticket, address, data
	kindPullEntries                 // ticket, most bytes, indexes
	kindEntries                     // the pull's ticket, indexes, their sizes, their data
)

// counterMax keeps terms and indexes far from overflow.
const counterMax = 1 << 62

func (r Route) begin(k kind) []byte {
	return wire.Uint(wire.Uint(wire.Uint(append(make([]byte, 0, 64), byte(k)), r.Group), r.Local), r.Remote)
}

func (t *Service) send(r Route, bulk bool, head []byte, rest ...[]byte) {
	parts := slices.Insert(rest, 0, head)
	if bulk {
		t.mesh.SendBulk(r.Node, peer.Transfer, parts...)
	} else {
		t.mesh.Send(r.Node, peer.Transfer, parts...)
	}
}

// Receive takes a message from a peer.
func (t *Service) Receive(from ident.Node, msg []byte) {
	r := wire.NewReader(msg)
	k := kind(r.Byte())
	route := Route{Group: ident.Group(r.Uint()), Remote: ident.Replica(r.Uint()), Local: ident.Replica(r.Uint()), Node: from}
	possible := route.Group != 0 && route.Local != route.Remote && min(route.Local, route.Remote) > 0 && max(route.Local, route.Remote) < counterMax
	if r.Err() != nil || !possible {
		return
	}
	switch k {
	case kindOffer:
		t.receiveOffer(route, r)
	case kindProgress:
		t.receiveProgress(route, r)
	case kindStands:
		t.receiveStands(route, r)
	case kindPullBlocks:
		t.serveBlocks(route, r)
	case kindPullEntries:
		t.serveEntries(route, r)
	case kindBlocks:
		t.intake.receiveBlocks(route, r)
	case kindEntries:
		t.intake.receiveEntries(route, r)
	}
}

func (t *Service) peerChanged(n ident.Node, e peer.Event) {
	if e == peer.Down || e == peer.Rebooted {
		t.intake.cancel(func(p *pull) bool { return p.route.Node == n })
	}
	if e.OfLink() {
		t.resumeAll()
	}
}

// tickSoon keeps a timer running only while something is on its way here.
func (t *Service) tickSoon() {
	if !t.ticker.Pending() && len(t.arrivals)+len(t.repairs) > 0 {
		t.ticker = t.loop.After(tickPeriod, t.tick)
	}
}

func (t *Service) tick() {
	for _, a := range t.arrivals {
		a.tick()
	}
	t.tickRepairs()
	t.reserveRoom()
	t.resumeAll()
	t.tickSoon()
}

func (t *Service) resumeAll() {
	for _, r := range t.repairs {
		t.intake.enqueue(r)
	}
	for _, a := range t.arrivals {
		t.intake.enqueue(a)
	}
	t.intake.pullMore()
}

// appendSizes lets data follow a message without being copied into it first.
func appendSizes(b []byte, data [][]byte) []byte {
	for _, d := range data {
		b = wire.Count(b, len(d))
	}
	return b
}

// readSized reads what appendSizes wrote for n items, and the data after it.
func readSized(r *wire.Reader, n int) [][]byte {
	sizes, data := make([]int, n), make([][]byte, n)
	for i := range sizes {
		sizes[i] = r.Count()
	}
	for i, size := range sizes {
		data[i] = r.Take(size)
	}
	return data
}

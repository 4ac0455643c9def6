package queuehost

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/loop/virtual"
	"github.com/drover-mq/drover/internal/base/room"
	"github.com/drover-mq/drover/internal/net/peer"
	"github.com/drover-mq/drover/internal/net/peer/memnet"
	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/queue/deadletter"
	"github.com/drover-mq/drover/internal/queue/session"
	"github.com/drover-mq/drover/internal/queue/session/protocol"
	"github.com/drover-mq/drover/internal/raft/cold"
	"github.com/drover-mq/drover/internal/raft/member"
)

const group ident.Group = 7

// world is one queue, with real hosts, sessions and meshes on simulated time.
// Consensus is played by the test, so that it can change leaders at will.
type world struct {
	lags bool // the copies' disks have room, and are only behind
	*virtual.World
	t          testing.TB
	net        *memnet.Net
	nodes      []*node // the first three have copies
	settings   queue.Settings
	spillBytes int64

	log      [][]byte // committed; the first has index 1
	proposed [][]byte
	term     uint64
	leader   *node
	deleted  bool
	observer queue.Queue
	observed int
	shelves  ident.Group // counts those formed
	wakes    int         // of copies

	cut         map[string]bool
	lossRate    float64
	slowness    time.Duration          // added to each commit
	readsFrom   time.Duration          // until then, reads of cold files stand still
	readsStall  func(cold.Extent) bool // if set, says which of them
	readPause   time.Duration          // added to each of those reads
	noRoom      bool
	onlyFloors  bool  // the disks are full, but take what may use a floor
	windowBytes int64 // if set, how much of one batch the disks take
	sealedSaid  int
	targets     targets
}

// node is a machine, and its copy's Group.
type node struct {
	w      *world
	addr   string
	store  *memnet.Store
	loop   *virtual.Loop
	mesh   *peer.Mesh
	port   *memnet.Port
	host   *Host
	client *session.Client
	queue  *session.Queue

	machine  *Machine // nil while it is aboard
	shelf    *shelfCopy
	pages    []*cold.Spill
	applied  int
	term     uint64
	believes ident.Node // to lead
	uptime   Uptime
}

func newWorld(t testing.TB, seed uint64, s queue.Settings) *world {
	w := emptyWorld(t, seed, s)
	w.found()
	w.RunFor(10 * time.Millisecond)
	return w
}

func emptyWorld(t testing.TB, seed uint64, s queue.Settings) *world {
	w := &world{World: virtual.NewWorld(seed), t: t, settings: s, cut: make(map[string]bool)}
	w.spillBytes = []int64{16, 0}[seed%2] // Half the seeds page out whatever waits a moment.
	w.net = memnet.New(w.World)
	w.net.Lose = func(from, to string) bool { return w.cut[from] || w.cut[to] || w.Rand().Float64() < w.lossRate }
	for i := range 6 {
		w.nodes = append(w.nodes, &node{w: w, addr: fmt.Sprint("n", i), store: memnet.NewStore()})
	}
	for _, n := range w.nodes {
		n.boot()
	}
	for _, n := range w.nodes {
		n.meet()
	}
	return w
}

func (w *world) found() {
	for _, n := range w.nodes[:3] {
		n.startCopy()
	}
	w.elect(w.nodes[0])
}

func (w *world) members() []ident.Node {
	return []ident.Node{w.nodes[0].mesh.Self(), w.nodes[1].mesh.Self(), w.nodes[2].mesh.Self()}
}

func (w *world) await(what string, limit time.Duration, done func() bool) {
	w.t.Helper()
	if !w.RunUntil(limit, done) {
		w.t.Fatalf("%s took more than %v; the queue has %+v", what, limit, w.stats())
	}
}

// stats describes the committed state, which no copy may have applied yet.
func (w *world) stats() queue.Stats {
	for ; w.observed < len(w.log); w.observed++ {
		if err := w.observer.Apply(uint64(w.observed+1), w.log[w.observed]); err != nil {
			w.t.Fatal(err)
		}
	}
	return w.observer.Stats()
}

// elect makes n the leader, or nobody if n is nil. Some of the old leader's
// proposals survive, and it takes a while to hear that it is deposed.
func (w *world) elect(n *node) {
	w.log = append(w.log, w.proposed[:w.Rand().IntN(len(w.proposed)+1)]...)
	w.proposed, w.leader = nil, n
	w.term++
	term := w.term
	for _, c := range w.nodes[:3] {
		w.After(time.Duration(w.Rand().IntN(2000))*time.Microsecond, func() {
			c.loop.Post(func() {
				if w.term == term && (c.machine != nil || c.isSeated()) {
					c.follow()
				}
			})
		})
	}
}

func (n *node) follow() {
	if n.isSeated() && n.shelf.seated.applied < len(n.w.log) {
		n.believes = 0
		n.shelf.WakeSeat(queueSeat)
	}
	n.catchUp()
	n.term, n.believes = n.w.term, 0
	if n.w.leader != nil {
		n.believes = n.w.leader.mesh.Self()
	}
	if n.shelf != nil {
		n.shelf.keeper.LeaderChanged()
	}
	if n.machine != nil {
		n.machine.LeaderChanged()
	}
}

func (n *node) catchUp() {
	for n.machine != nil && n.applied < len(n.w.log) {
		n.applied++
		n.machine.Apply(uint64(n.applied), n.w.log[n.applied-1])
	}
}

func (n *node) boot() {
	w := n.w
	n.loop = w.NewLoop()
	n.mesh, n.port = w.net.Mesh(n.loop, n.store, 1, peer.Options{Addr: n.addr})
	n.client = session.NewClient(n.loop, n.mesh, n, session.Limits{})
	n.host = New(n.loop, n.mesh, Options{
		Disks: w, SeatOf: n.seatOf, Uptime: n.uptime,
		SpillBytes: w.spillBytes, SpillAfter: 50 * time.Millisecond,
		Changed: func(ident.Group) { w.sealedSaid++ },
		Courier: func(ident.Group) deadletter.Courier { return courier{n, new(string)} },
	})
}

func (n *node) meet() {
	for _, other := range n.w.nodes {
		if other != n {
			n.mesh.Learn(other.mesh.Self(), other.addr)
		}
	}
	n.queue = n.client.Queue(group, n.w.members())
}

func (n *node) startCopy() {
	n.host.Configure(group, 1, queue.Since{}, n.w.settings)
	n.pages = nil
	n.machine, n.applied, n.believes = n.host.Machine(n), 0, 0
}

func (n *node) kill() {
	n.loop.Kill()
	n.port.Close()
	n.machine = nil
}

func (n *node) restart() {
	n.boot()
	n.meet()
	if n.shelf != nil {
		n.believes = 0
		n.takeShelf(n.shelf.seated, n.isSeated())
	}
	if slices.Contains(n.w.nodes[:3], n) && !n.isSeated() {
		n.startCopy()
	}
}

func (n *node) Locate(_ ident.Group, done func([]ident.Node, bool)) {
	n.loop.After(time.Millisecond, func() { done(n.w.members(), n.w.deleted) })
}

func (n *node) CheckSeal(_ ident.Group, _ uint64, done func(bool)) {
	n.loop.After(time.Millisecond, func() { done(true) })
}

func (n *node) GroupID() ident.Group  { return group }
func (n *node) Config() member.Config { return member.Initial(n.w.members()) }
func (n *node) Term() uint64          { return n.term }
func (n *node) AppliedTerm() uint64   { return n.term }
func (n *node) Leading() bool         { return n.believes == n.mesh.Self() }
func (n *node) Leader() ident.Node    { return n.believes }
func (n *node) Poke()                 {}
func (n *node) Hasten(bool)           {}

func (n *node) Propose(data []byte) error {
	w, term := n.w, n.term
	if term != w.term {
		return nil // It is deposed, and does not know.
	}
	w.proposed = append(w.proposed, data)
	w.After(w.slowness+time.Duration(500+w.Rand().IntN(1000))*time.Microsecond, func() {
		if w.term == term {
			w.log, w.proposed = append(w.log, w.proposed[0]), w.proposed[1:]
			n.loop.Post(n.catchUp)
		}
	})
	return nil
}

func (n *node) Peek(index uint64) ([]byte, bool) { return n.Cached(index) }

func (n *node) Cached(index uint64) ([]byte, bool) {
	return n.w.log[index-1], int(index)+4 > n.applied
}

func (n *node) Fetch(indexes []uint64, _ int, done func([][]byte, error)) {
	n.loop.Go(func() {}, func() {
		if n.w.Rand().IntN(20) == 0 {
			done(nil, errors.New("the log moved"))
			return
		}
		var entries [][]byte
		for _, index := range indexes[:1+n.w.Rand().IntN(len(indexes))] {
			entries = append(entries, n.w.log[index-1])
		}
		done(entries, nil)
	})
}

func (n *node) Spill(page *cold.Spill)         { n.pages = append(n.pages, page) }
func (n *node) PendingBytes(cold.Extent) int64 { return 0 }

func (n *node) ReadCold(e cold.Extent, done func([]byte, error)) {
	if wait := n.w.readsFrom - n.w.Now(); wait > 0 && (n.w.readsStall == nil || n.w.readsStall(e)) {
		n.loop.After(wait, func() { n.ReadCold(e, done) })
		return
	}
	if pause, answer := n.w.readPause, done; pause > 0 {
		done = func(data []byte, err error) { n.loop.After(pause, func() { answer(data, err) }) }
	}
	n.loop.Go(func() {}, func() {
		if n.w.Rand().IntN(20) == 0 {
			done(nil, cold.ErrDamaged)
			return
		}
		done(n.coldBytes(e), nil)
	})
}

// coldBytes returns as much of e as lies in one page.
func (n *node) coldBytes(e cold.Extent) []byte {
	page := n.pages[slices.IndexFunc(n.pages, func(p *cold.Spill) bool { return p.Blocks().Covers(cold.Extent{From: e.From, To: e.From + 1}) })]
	data := slices.Clone(page.Head)
	for _, p := range page.Pieces.All {
		if p.Entry == 0 {
			data = append(data, n.coldBytes(p.Extent)...)
		} else {
			data = append(data, n.w.log[p.Entry-1][p.From:p.To]...)
		}
	}
	data = append(data, make([]byte, cold.BlockBytes)...)
	return data[e.From-page.Address : min(e.To, page.Blocks().To)-page.Address]
}

// publisher sends numbered messages, and keeps the answers.
type publisher struct {
	answers []error
	sent    int
}

func (p *publisher) send(n *node, count, padBytes int) {
	for range count {
		payload := append(fmt.Appendf(nil, "%08d", p.sent), make([]byte, padBytes)...)
		bodyBytes := len(payload)
		if n.w.settings.KeepUnroutable { // It may be routed without its body, so its number stands for its headers.
			bodyBytes = padBytes
		}
		n.queue.Publish(payload, bodyBytes, queue.Terms{}, p, uint64(p.sent))
		p.sent++
	}
}

func (p *publisher) Confirm(_ uint64, err error) { p.answers = append(p.answers, err) }
func (p *publisher) answered() bool              { return len(p.answers) == p.sent }

func idOf(payload []byte) int {
	id, _ := strconv.Atoi(string(payload[:8]))
	return id
}

// consumer keeps what it is given, and acks it if eager.
type consumer struct {
	*session.Consumer
	got   []session.Delivery
	eager bool
	began bool
	ended error
}

func (n *node) consume(o session.ConsumeOptions, eager bool) *consumer {
	c := &consumer{eager: eager}
	c.Consumer = n.queue.Consume(o, c, func(err error) { c.began, c.ended = true, err })
	return c
}

func (c *consumer) Cancelled(err error) { c.ended = err }

func (c *consumer) Deliver(d session.Delivery) {
	if c.got = append(c.got, d); c.eager {
		d.Passed()
		d.Settle(queue.Ack)
	}
}

func (c *consumer) has(n int) func() bool { return func() bool { return len(c.got) >= n } }

// String marks redelivered messages with *.
func (c *consumer) String() string {
	var names []string
	for _, d := range c.got {
		name := strconv.Itoa(idOf(d.Payload))
		if d.Redelivered {
			name += "*"
		}
		names = append(names, name)
	}
	return fmt.Sprint(names)
}

// exchange sends a message of a gateway's first session both ways.
func (w *world) exchange(gateway *node, k protocol.Kind, rest []byte) {
	head := protocol.Header{Kind: k, Group: group, Epoch: queue.Epoch{Boot: gateway.mesh.Boot(), Counter: 1}}.Append(nil)
	gateway.mesh.Send(w.leader.mesh.Self(), peer.ToQueue, head, rest)
	w.leader.mesh.Send(gateway.mesh.Self(), peer.ToGateway, head, rest)
}

// A world is the Disks of all its nodes.

func (w *world) Charge(ident.Group, member.Config, int64) {}

func (w *world) VHost(Replica) string { return "/" }

func (w *world) HasSeveralVHosts() bool { return false }

func (w *world) Refusal(_ ident.Group, _ member.Config, r room.Request) string {
	if w.lags {
		return protocol.CopiesLag
	}
	if w.noRoom || w.onlyFloors && r.Through < room.Full || w.windowBytes > 0 && r.AheadBytes >= w.windowBytes {
		return "low on disk"
	}
	return ""
}

func always() bool { return true }

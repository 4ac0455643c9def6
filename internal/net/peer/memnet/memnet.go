// Package memnet is a network in simulated time, for tests and the simulator.
// Like TCP, a link keeps its order, and loses frames only when it is cut.
package memnet

import (
	"bytes"
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/trust"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/base/loop/virtual"
	"github.com/drover-mq/drover/internal/base/wire"
	"github.com/drover-mq/drover/internal/net/peer"
	"github.com/drover-mq/drover/internal/net/transport"
	"github.com/drover-mq/drover/internal/net/trunk"
)

// Net joins the ports of one world.
type Net struct {
	// Delay gives a frame's time in flight.
	Delay func(from, to string) time.Duration
	// Lose, if set, says whether a frame vanishes without notice.
	Lose func(from, to string) bool
	// Reject, if set, says whether a firewall refuses the connection.
	Reject func(from, to string) bool
	// BytesPerSecond, if set, is what each port can send. The rest waits in one line.
	BytesPerSecond int
	// Rate, if set, gives the bytes a second that one connection carries, or zero for any number.
	// A frame that would wait for backlogMax is lost, as one is that does not fit a real link's queue.
	Rate func(from, to string) int
	// NoRelays loses every relayed frame, so that a cut between two nodes parts them. It does not look inside bundles.
	NoRelays bool

	world    *virtual.World
	ports    map[string]*Port
	memories map[string]Memory
	arrival  map[route]time.Duration
}

const backlogMax = 10 * time.Second

type route struct {
	from, to string
	lane     transport.Lane
}

// Receiver is the part of a peer.Mesh that a network calls.
type Receiver interface {
	Receive(frame []byte)
	ReceivePooled(frame, buffer []byte)
	Broken(addr string, refused bool)
}

// Port is one node's peer.Network.
type Port struct {
	// Receiver gets the port's frames. Until it is set they are lost.
	Receiver Receiver

	net    *Net
	addr   string
	loop   loop.Loop
	closed bool
	hub    *trunk.Hub // if the port is a machine's end of its trunks
	// sentBy is when all that the port was given will have left it.
	sentBy time.Duration
}

// New returns a network on which frames take 100 to 500 µs.
func New(w *virtual.World) *Net {
	return &Net{
		Delay: func(_, _ string) time.Duration { return time.Duration(100+w.Rand().IntN(400)) * time.Microsecond },
		world: w, ports: map[string]*Port{}, memories: map[string]Memory{}, arrival: map[route]time.Duration{},
	}
}

// Listen takes over an address.
func (n *Net) Listen(l loop.Loop, addr string) *Port {
	p := &Port{net: n, addr: addr, loop: l}
	n.ports[addr] = p
	return p
}

// ListenForTrunks takes over the address at which a machine gets its bundles. The loop stands for the thread that reads them.
func (n *Net) ListenForTrunks(l loop.Loop, machine string) (*trunk.Hub, *Port) {
	p := n.Listen(l, trunk.Endpoint.Address(machine))
	p.hub = trunk.NewHub(l.Now, p)
	p.Receiver = hubReceiver{p.hub}
	return p.hub, p
}

type hubReceiver struct{ *trunk.Hub }

func (hubReceiver) ReceivePooled(_, _ []byte) { panic("memnet: blocks on a trunk") }

// Close makes the address refuse frames, as that of a killed process does.
func (p *Port) Close() { p.closed = true }

// Drop implements peer.Network.
func (p *Port) Drop(string) {}

// Send implements peer.Network. It panics if the data of a splice changes before the frame arrives,
// since a real network may read it that late.
func (p *Port) Send(addr string, lane transport.Lane, frame []byte, splices []wire.Splice) {
	n := p.net
	if p.closed || n.NoRelays && p.hub == nil && peer.IsRelayed(frame) || n.Lose != nil && n.Lose(p.addr, addr) {
		return
	}
	frame = wire.AppendSpliced(wire.FrameBuffer(len(frame)+wire.SplicedBytes(splices)), frame, splices)
	splices = slices.Clone(splices)
	r := route{p.addr, addr, lane}
	p.sentBy = max(p.sentBy, n.world.Now())
	if n.BytesPerSecond > 0 {
		p.sentBy += time.Duration(len(frame)) * time.Second / time.Duration(n.BytesPerSecond)
	}
	if n.Rate != nil && !n.occupy(r, len(frame)) {
		return
	}
	n.arrival[r] = max(n.arrival[r], p.sentBy+n.Delay(p.addr, addr))
	flight := n.arrival[r] - n.world.Now()
	if lane == transport.Blocks {
		flight += n.Delay(p.addr, addr) // So that such frames overtake each other.
	}
	n.world.After(flight, func() {
		checkUnchanged(frame, splices)
		receive := func(r Receiver) {
			r.Receive(frame)
			wire.ReturnFrame(frame)
		}
		if lane == transport.Blocks {
			receive = throughPool(frame, splices[0].Data)
		}
		if to := n.ports[addr]; to != nil && !to.closed && (n.Reject == nil || !n.Reject(p.addr, addr)) {
			to.post(receive)
		} else {
			p.post(func(r Receiver) { r.Broken(addr, true) })
		}
	})
}

// throughPool treats the buffers of a frame of blocks as a real link does, so that whoever uses one too long finds other bytes in it.
func throughPool(frame, sent []byte) (receive func(Receiver)) {
	clear(sent)
	wire.Return(sent)
	buffer := wire.Borrow(len(frame))
	copy(buffer, frame)
	return func(r Receiver) { r.ReceivePooled(buffer, buffer) }
}

// occupy gives a frame its time on a capped connection, and reports false if there is no room for it.
func (n *Net) occupy(r route, size int) bool {
	rate, now := n.Rate(r.from, r.to), n.world.Now()
	if rate == 0 {
		return true
	}
	if n.arrival[r]-now > backlogMax {
		return false
	}
	n.arrival[r] = max(n.arrival[r], now) + time.Duration(size)*time.Second/time.Duration(rate)
	return true
}

func checkUnchanged(joined []byte, splices []wire.Splice) {
	before := 0
	for _, s := range splices {
		if !bytes.HasPrefix(joined[before+s.At:], s.Data) {
			panic("memnet: data changed after it was sent by reference")
		}
		before += len(s.Data)
	}
}

func (p *Port) post(f func(Receiver)) {
	p.loop.Post(func() {
		if p.Receiver != nil {
			f(p.Receiver)
		}
	})
}

// Store is a peer.Store in memory, for tests that need no log.
type Store struct {
	Values map[string][]byte
	Synced uint64
	Stall  time.Duration
}

// NewStore returns an empty disk.
func NewStore() *Store { return &Store{Values: map[string][]byte{}} }

// Get implements peer.Store.
func (s *Store) Get(key string) []byte { return s.Values[key] }

// Put implements peer.Store.
func (s *Store) Put(key string, value []byte) { s.Values[key] = value }

// PutCounted implements trust.Store. The write is synced at once.
func (s *Store) PutCounted(key string, value []byte) {
	s.Values[key] = value
	s.Synced++
}

// Sync implements feed.Store.
func (s *Store) Sync(done func()) { done() }

// Position implements trust.Store.
func (s *Store) Position() uint64 { return s.Synced }

// Stalled implements peer.Store.
func (s *Store) Stalled() time.Duration { return s.Stall }

// Memory is a machine's trust.Memory. To clear it is to reboot the machine.
type Memory map[ident.Node]ident.Mark

// Load implements trust.Memory.
func (m Memory) Load(n ident.Node) ident.Mark { return m[n] }

// Store implements trust.Memory.
func (m Memory) Store(n ident.Node, mark ident.Mark) { m[n] = mark }

// Memory returns that of the machine at addr.
func (n *Net) Memory(addr string) Memory {
	if n.memories[addr] == nil {
		n.memories[addr] = Memory{}
	}
	return n.memories[addr]
}

// Anchor is a machine's trust.Anchor.
type Anchor struct {
	// Marks or Receipts may be nil, and none is then kept.
	Marks    Memory
	Receipts map[ident.Node]trust.Receipt
	// Err, if set, is returned by every call that can fail.
	Err error
}

// NewAnchor returns an empty Anchor.
func NewAnchor() *Anchor { return &Anchor{Marks: Memory{}, Receipts: map[ident.Node]trust.Receipt{}} }

// Load implements trust.Anchor.
func (a *Anchor) Load(n ident.Node) (ident.Mark, trust.Receipt, error) {
	return a.Marks[n], a.Receipts[n], a.Err
}

// StoreMark implements trust.Anchor.
func (a *Anchor) StoreMark(n ident.Node, mark ident.Mark) {
	if a.Marks != nil && a.Err == nil {
		a.Marks[n] = mark
	}
}

// StoreReceipt implements trust.Anchor.
func (a *Anchor) StoreReceipt(n ident.Node, r trust.Receipt) error {
	if a.Receipts != nil && a.Err == nil {
		a.Receipts[n] = r
	}
	return a.Err
}

// Log is a node's log, or a Store in its place.
type Log interface {
	peer.Store
	trust.Store
}

// Begin starts a run of the node whose disk is s, named after its address. It returns o
// with the Identity and the Disk filled in.
func (n *Net) Begin(l loop.Loop, s Log, o peer.Options) (peer.Options, *trust.Disk) {
	id, err := peer.Identify(s, o.Addr, 0, l.Rand())
	if err != nil {
		panic(err)
	}
	disk, err := trust.Begin(s, trust.Start{Node: id.Node, Memory: n.Memory(o.Addr), Random: l.Rand().Uint32()})
	if err != nil {
		panic(err)
	}
	o.Identity, o.Disk = id, disk
	return o, disk
}

// Mesh connects a run, after calling Begin if o has no Disk. A cluster of zero leaves a
// new node unjoined.
func (n *Net) Mesh(l loop.Loop, s Log, cluster ident.Cluster, o peer.Options) (*peer.Mesh, *Port) {
	if o.Disk == nil {
		var disk *trust.Disk
		o, disk = n.Begin(l, s, o)
		disk.Synced()
	}
	port := n.Listen(l, o.Addr)
	m := peer.New(l, port, s, o)
	m.SetCluster(cluster)
	port.Receiver = m
	return m, port
}

package node

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/drover-mq/drover/internal/base/wire"
	"github.com/drover-mq/drover/internal/net/transport"
	"github.com/drover-mq/drover/internal/net/trunk"
)

// trunks are the links that a machine's further cells share. They have a transport of their own, whose thread takes no loop's turns.
type trunks struct {
	// isPaced says that their poller pauses between rounds.
	isPaced atomic.Bool

	mu sync.Mutex
	// These are nil until a further cell starts.
	hub   *trunk.Hub
	peers *transport.Transport
}

// trunkHub returns nil for a first cell.
func (n *node) trunkHub() (_ *trunk.Hub, err error) {
	if n.first == nil {
		return nil, nil
	}
	t := &n.siblings.trunks
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.hub != nil {
		return t.hub, nil
	}
	start, net := time.Now(), new(trunkNetwork)
	net.hub = trunk.NewHub(func() time.Duration { return time.Since(start) }, net)
	options := transport.Options{Handler: net, Versions: n.first.core.SpeakableVersions, Log: n.first.config.Log}
	options.Gather = func(round func() (isPaced bool)) { t.isPaced.Store(round()) }
	if net.peers, err = n.first.peers.Share(uint8(trunk.Endpoint), options); err != nil {
		return nil, err
	}
	net.peers.Poller().ReadsTrunks()
	t.hub, t.peers = net.hub, net.peers
	return t.hub, nil
}

// trunkBell is the cell's trunk.Bell.
func (n *node) trunkBell(answer func()) func() {
	ring := n.peers.Poller().Bell(answer)
	return func() { ring(n.siblings.trunks.isPaced.Load()) }
}

// close follows the end of the last further cell.
func (t *trunks) close() {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.peers != nil {
		_ = t.peers.Close() // It has no listener, and nothing is left to save.
	}
}

// linkStats counts a cell's own links. A first cell counts the trunks too.
func (n *node) linkStats() transport.Stats {
	t, stats := &n.siblings.trunks, n.peers.Stats()
	t.mu.Lock()
	defer t.mu.Unlock()
	if n.first == nil && t.peers != nil {
		shared := t.peers.Stats()
		stats.Links, stats.Writes = stats.Links+shared.Links, stats.Writes+shared.Writes
		stats.SentBytes, stats.ReceivedBytes = stats.SentBytes+shared.SentBytes, stats.ReceivedBytes+shared.ReceivedBytes
	}
	return stats
}

// trunkNetwork joins a hub to its transport.
type trunkNetwork struct {
	hub   *trunk.Hub
	peers *transport.Transport
}

func (n *trunkNetwork) Send(addr string, lane transport.Lane, bundle []byte, splices []wire.Splice) {
	n.peers.SendSpliced(addr, lane, bundle, splices)
}

func (n *trunkNetwork) Drop(addr string) { n.peers.Drop(addr) }

func (n *trunkNetwork) Receive(bundles [][]byte, done func()) {
	for _, b := range bundles {
		n.hub.Receive(b)
	}
	done()
}

// ReceivePooled discards the frame, since no node sends blocks to this address.
func (n *trunkNetwork) ReceivePooled(_, _ []byte, done func()) { done() }

func (n *trunkNetwork) Broken(addr string, refused bool) { n.hub.Broken(addr, refused) }

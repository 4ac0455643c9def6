// Package trunk lets the cells of a machine share one connection to each other machine.
//
// A cell's frames to one peer are too far apart to share a packet, but those of all its
// siblings to all of the peer's are not. So they wait together, each for no longer than its
// sender allows, and leave as one bundle:
//
//	bundle  age:u32 (cell:u8 added:uvarint length:uvarint frame)+
//
// The age is that of the bundle when it left, and added is what it was when the frame came.
// Both are in microseconds. So the receiver knows how long a frame has waited, and can leave that out of a round trip.
//
// Frames from one cell to another keep their order. No cell waits for another's loop: each
// has its own timers for what it has added, and its own inbox for what has arrived.
// See docs/internals/links.md and journal/trunks.md.
package trunk

import (
	"encoding/binary"
	"math"
	"sync"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/wire"
	"github.com/drover-mq/drover/internal/net/transport"
)

// Endpoint stands for a cell's number in the address to which bundles are sent.
const Endpoint ident.Cell = math.MaxUint8

const (
	ageBytes = 4
	// fullBytes is the size from which a bundle fills its packets, and does not wait.
	fullBytes = 16 << 10
	// keptBytesMax is the largest buffer that a trunk keeps for its next bundle.
	keptBytesMax = 4 * fullBytes
	// workedWithin is how lately a trunk must have worked for one cell, for another not to close it.
	workedWithin = 2 * time.Second
)

// Network carries bundles. Any goroutine may call it.
type Network interface {
	// Send copies frame and the list of its splices. It may keep their data for a while.
	Send(addr string, lane transport.Lane, frame []byte, splices []wire.Splice)
	Drop(addr string)
}

// Hub is a machine's end of all its trunks. Any goroutine may use it.
type Hub struct {
	now func() time.Duration
	net Network

	mu     sync.RWMutex
	trunks map[string]*trunk // by the other machine's address
	ports  [Endpoint]*Port
	bells  [Endpoint]Bell
}

// NewHub takes a monotonic clock that any goroutine may read.
func NewHub(now func() time.Duration, net Network) *Hub {
	return &Hub{now: now, net: net, trunks: map[string]*trunk{}}
}

func (h *Hub) trunkTo(machine string) *trunk {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.trunks[machine] == nil {
		h.trunks[machine] = &trunk{hub: h, addr: Endpoint.Address(machine)}
	}
	return h.trunks[machine]
}

// Receive deals out a bundle. It keeps nothing of one that has up to wire.LentBytesMax, and never waits for a cell.
func (h *Hub) Receive(bundle []byte) {
	if len(bundle) < ageBytes {
		return
	}
	age, r := uint64(binary.BigEndian.Uint32(bundle)), wire.NewReader(bundle[ageBytes:])
	h.mu.RLock()
	defer h.mu.RUnlock()
	for r.Len() > 0 {
		cell, added, frame := ident.Cell(r.Byte()), r.Uint(), r.Bytes()
		if r.Err() != nil || cell == Endpoint || added > age {
			return
		}
		if p := h.ports[cell]; p != nil {
			p.inbox.put(frame, time.Duration(age-added)*time.Microsecond)
		}
	}
}

// Broken takes the network's word that bundles to addr may have been lost, and passes it to every cell.
func (h *Hub) Broken(addr string, refused bool) {
	h.mu.RLock()
	defer h.mu.RUnlock()
	for _, p := range h.ports {
		if p != nil {
			p.loop.Post(func() { p.broken(addr, refused) })
		}
	}
}

// trunk is the sending end of the connection to one machine.
type trunk struct {
	hub  *Hub
	addr string

	mu sync.Mutex
	// The bundle that is being gathered is empty, or began at openedAt and must leave at dueAt. It is the number-th.
	bundle          []byte
	number          uint64
	openedAt, dueAt time.Duration
	sentAt          time.Duration
	workedAt        time.Duration
	splices         []wire.Splice
}

// add returns the number of the bundle that has the frame.
func (t *trunk) add(to ident.Cell, frame []byte, splices []wire.Splice, w Wait) (number uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	now, size := t.hub.now(), len(frame)+wire.SplicedBytes(splices)
	if len(t.bundle) == 0 {
		t.bundle, t.openedAt, t.dueAt = append(t.bundle, make([]byte, ageBytes)...), now, math.MaxInt64
	}
	t.dueAt, number = min(t.dueAt, max(t.sentAt+w.Gap, now+w.Ride)), t.number
	t.bundle = wire.Count(wire.Uint(append(t.bundle, byte(to)), t.age(now)), size)
	if len(t.bundle)+size < fullBytes {
		t.bundle = wire.AppendSpliced(t.bundle, frame, splices)
		return number
	}
	t.splices = wire.AppendShifted(t.splices, splices, len(t.bundle))
	t.bundle = append(t.bundle, frame...)
	t.send(now)
	return number
}

func (t *trunk) age(now time.Duration) uint32 {
	return uint32(min((now - t.openedAt).Microseconds(), math.MaxUint32))
}

// sendIfDue returns how much longer a bundle has to wait, or zero if it has left.
func (t *trunk) sendIfDue(number uint64) time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	if number != t.number {
		return 0
	}
	now := t.hub.now()
	if now < t.dueAt {
		return t.dueAt - now
	}
	t.send(now)
	return 0
}

// send needs the lock, which keeps the bundles in order.
func (t *trunk) send(now time.Duration) {
	binary.BigEndian.PutUint32(t.bundle, t.age(now))
	t.hub.net.Send(t.addr, transport.Main, t.bundle, t.splices)
	clear(t.splices)
	t.bundle, t.splices, t.sentAt = t.bundle[:0], t.splices[:0], now
	if t.number++; cap(t.bundle) > keptBytesMax {
		t.bundle = nil
	}
}

func (t *trunk) noteWorking() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.workedAt = t.hub.now()
}

// takeRedial reports whether the connection should be closed. The next one gets as long to prove itself.
func (t *trunk) takeRedial() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	now := t.hub.now()
	if now-t.workedAt < workedWithin {
		return false
	}
	t.workedAt = now
	return true
}

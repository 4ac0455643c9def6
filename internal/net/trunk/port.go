package trunk

import (
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/base/wire"
)

// Receiver is a cell's end of its links. It is called on the cell's loop.
type Receiver interface {
	// ReceiveLate takes a frame that has waited in its sender's trunk. It must keep nothing of one that has up to wire.LentBytesMax.
	ReceiveLate(frame []byte, waited time.Duration)
	// Broken says that frames to a cell may have been lost. Refused means that nothing listens on its machine.
	Broken(addr string, refused bool)
}

// Wait says when a frame must leave. It does so earlier if another must.
type Wait struct {
	// Gap is the least time since the last bundle.
	Gap time.Duration
	// Ride is how long the frame may wait for one that is in a hurry.
	Ride time.Duration
}

// Port is one run of a cell's place at its machine's Hub. It is used only on that cell's loop, but for Close.
type Port struct {
	hub     *Hub
	cell    ident.Cell
	machine string
	loop    loop.Loop
	inbox   inbox

	routes    map[string]*Route // by the peer's address; nil for one that no trunk leads to
	shares    map[string]*share // by the trunk's
	touched   []*share          // in this turn
	flushFunc func()
}

// share is a cell's part in one trunk.
type share struct {
	port   *Port
	trunk  *trunk
	routes []*Route
	// latest is the number of the last bundle that the cell has added to. The timer is pending until that has left.
	latest    uint64
	timer     *loop.Timer
	isTouched bool
}

// Route leads to one cell of another machine.
type Route struct {
	share *share
	addr  string
	cell  ident.Cell
}

// A Bell returns a function that never waits, and has answer called on a thread that may take one cell's turns.
type Bell func(answer func()) (ring func())

// UseBell has a cell woken for its frames by a bell, from the next Open on. A post would wake a further thread.
func (h *Hub) UseBell(cell ident.Cell, b Bell) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.bells[cell] = b
}

// Open gives the frames for the cell at addr to r, in place of any earlier run.
func (h *Hub) Open(addr string, l loop.Loop, r Receiver) *Port {
	machine, cell := ident.SplitAddress(addr)
	p := &Port{hub: h, cell: cell, machine: machine, loop: l, routes: map[string]*Route{}, shares: map[string]*share{}}
	empty := p.inbox.empty
	p.inbox.receiver, p.inbox.ring, p.flushFunc = r, func() { l.Post(empty) }, p.flush
	h.mu.Lock()
	defer h.mu.Unlock()
	if bell := h.bells[cell]; bell != nil {
		p.inbox.ring = bell(func() { l.Do(empty) })
	}
	h.ports[cell] = p
	return p
}

// Close has the cell's frames discarded from now on.
func (p *Port) Close() {
	p.hub.mu.Lock()
	defer p.hub.mu.Unlock()
	if p.hub.ports[p.cell] == p {
		p.hub.ports[p.cell] = nil
	}
}

// To returns the route to addr, or nil if that is a sibling or a first cell. A first cell may be all that its machine runs.
func (p *Port) To(addr string) *Route {
	r, isKnown := p.routes[addr]
	if isKnown {
		return r
	}
	if machine, cell := ident.SplitAddress(addr); machine != p.machine && cell != ident.FirstCell {
		t := p.hub.trunkTo(machine)
		if p.shares[t.addr] == nil {
			p.shares[t.addr] = &share{port: p, trunk: t}
		}
		r = &Route{p.shares[t.addr], addr, cell}
		r.share.routes = append(r.share.routes, r)
	}
	p.routes[addr] = r
	return r
}

// Send copies frame and the list of its splices. It leaves at the end of the turn at the earliest, unless it fills the bundle.
func (r *Route) Send(frame []byte, splices []wire.Splice, w Wait) {
	s, p := r.share, r.share.port
	if s.latest = s.trunk.add(r.cell, frame, splices, w); s.isTouched {
		return
	}
	s.isTouched = true
	if p.touched = append(p.touched, s); len(p.touched) == 1 {
		p.loop.Finally(p.flushFunc)
	}
}

func (p *Port) flush() {
	for _, s := range p.touched {
		s.isTouched = false
		s.sendWhenDue()
	}
	p.touched = p.touched[:0]
}

func (s *share) sendWhenDue() {
	switch wait := s.trunk.sendIfDue(s.latest); {
	case wait == 0:
		s.timer.Stop()
	case s.timer == nil:
		s.timer = s.port.loop.After(wait, s.sendWhenDue)
	default:
		s.port.loop.Reset(s.timer, wait)
	}
}

// NoteAnswer says that the peer has just answered a frame which took this route.
func (r *Route) NoteAnswer() { r.share.trunk.noteWorking() }

// Redial closes the trunk's connection, unless some cell has lately had an answer through it. All cells are told of the loss.
func (r *Route) Redial() {
	if t := r.share.trunk; t.takeRedial() {
		t.hub.net.Drop(t.addr)
		t.hub.Broken(t.addr, false)
	}
}

func (p *Port) broken(trunkAddr string, refused bool) {
	if s := p.shares[trunkAddr]; s != nil {
		for _, r := range s.routes {
			p.inbox.receiver.Broken(r.addr, refused)
		}
	}
}

package queuehost

import (
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/queue/session/protocol"
)

const (
	// censusPause is the least time between two censuses of a queue.
	censusPause = 4 * time.Second
	// censusLasts is for how long a census is shown in place of the state's own counts.
	censusLasts = 6 * time.Second
)

// A census counts the messages that clients have yet to acknowledge. The state counts
// more: acks wait for company, at their gateways and then at the leader, for up to a
// second in all. Only the gateways know, so they are asked, and only when figures are
// to be reported. If one does not answer, the state's counts stand.
type census struct {
	id      uint64
	began   time.Duration
	awaited []ident.Node
	sum     int

	// These are from the last that was completed. ended is zero if it agreed with the state.
	ended          time.Duration
	ready, unacked int
}

// Figures describes a local copy for people. Unless they are current, they should be
// asked for again in a few seconds, even if nothing changes.
func (h *Host) Figures(g ident.Group) (s queue.Stats, current bool) {
	m := h.machines[g]
	if m == nil {
		if q := h.seatedState(g); q != nil {
			s = figuresOf(q)
		}
		return s, true
	}
	s = m.figures()
	l := m.leader
	if l == nil || s.Unacked == 0 {
		return s, true
	}
	if l.census == nil {
		l.census = new(census)
	}
	c := l.census
	if c.id == 0 || l.now()-c.began >= censusPause {
		l.beginCensus()
	}
	if c.ended == 0 || l.now()-c.ended >= censusLasts {
		return s, true
	}
	s.Ready, s.Unacked = c.ready, c.unacked
	return s, false
}

// SeatFigures are Figures for a copy that boards. They are the state's own, since a census would stay long after it was out of date.
func (h *Host) SeatFigures(g ident.Group) queue.Stats { return h.machines[g].figures() }

func (l *leader) beginCensus() {
	c, h := l.census, l.host
	h.probes++
	c.id, c.began, c.awaited, c.sum = h.probes, l.now(), nil, 0
	for _, s := range l.state().Sessions() {
		if s.Unsettled() > 0 {
			c.awaited = append(c.awaited, s.Gateway)
			h.send(s.Gateway, protocol.Census{ID: c.id}.Append(h.begin(protocol.KindCensus, l.id, s.Epoch)))
		}
	}
}

func (l *leader) counted(gateway ident.Node, epoch queue.Epoch, answer protocol.Census) {
	c := l.census
	if c == nil {
		return
	}
	i := slices.Index(c.awaited, gateway)
	if i < 0 || answer.ID != c.id {
		return
	}
	c.awaited = slices.Delete(c.awaited, i, i+1)
	s := l.session(gateway, epoch)
	unsettled := int(answer.Unsettled)
	for range s.Deliveries(answer.Seen) { // These were on their way.
		unsettled++
	}
	c.sum += min(unsettled, s.Unsettled())
	if len(c.awaited) > 0 {
		return
	}
	stats, wasShown := l.state().Stats(), c.ended != 0
	c.ended, c.ready, c.unacked = l.now(), l.state().Length(), c.sum
	if c.unacked >= stats.Unacked {
		c.ended = 0
	}
	if wasShown || c.ended != 0 {
		l.host.options.Changed(l.id)
	}
}

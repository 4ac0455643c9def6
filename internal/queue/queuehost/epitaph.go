package queuehost

import (
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/queue/session/protocol"
)

// A sealed queue's copies are erased at once. A gateway that has missed their last answer could then not tell whether its publishes were
// taken, and must nack them. So each node remembers that answer for a while. Nothing but a nack comes of forgetting it.

const (
	// epitaphLasts is twice as long as a gateway waits for an answer.
	epitaphLasts    = time.Minute
	epitaphBytesMax = 2 << 20
	// epitaphItemBytes is roughly what an epitaph, or one of its answers, takes beside the encoded update.
	epitaphItemBytes = 96
)

// An epitaph has what a sealed queue would answer each gateway, encoded.
type epitaph struct {
	group    ident.Group
	until    time.Duration
	bytes    int
	sessions []lastAnswer
	// toOthers is for a session of which no command has applied.
	toOthers []byte
}

type lastAnswer struct {
	gateway ident.Node
	epoch   queue.Epoch
	update  []byte
}

// epitaphs are those of a host.
type epitaphs struct {
	byGroup map[ident.Group]*epitaph
	line    []*epitaph // oldest first
	bytes   int
	timer   *loop.Timer
}

// epitaph returns that of a copy for which mayTellSeal holds.
func (m *Machine) epitaph() *epitaph {
	encode := func(s *queue.Session) []byte {
		u := m.lastUpdate(s)
		return u.Append(nil)
	}
	e := &epitaph{group: m.id, until: m.host.loop.Now() + epitaphLasts, toOthers: encode(&unopened), bytes: epitaphItemBytes}
	for _, s := range m.state().Sessions() {
		a := lastAnswer{s.Gateway, s.Epoch, encode(s)}
		e.sessions, e.bytes = append(e.sessions, a), e.bytes+epitaphItemBytes+len(a.update)
	}
	return e
}

func (es *epitaphs) add(l loop.Loop, e *epitaph) {
	if es.byGroup == nil {
		es.byGroup = map[ident.Group]*epitaph{}
	}
	es.byGroup[e.group], es.line, es.bytes = e, append(es.line, e), es.bytes+e.bytes
	es.trim(l)
}

// trim forgets those that are too old or too many.
func (es *epitaphs) trim(l loop.Loop) {
	for len(es.line) > 0 && (es.bytes > epitaphBytesMax || es.line[0].until <= l.Now()) {
		e := es.line[0]
		es.line[0] = nil
		es.line, es.bytes = es.line[1:], es.bytes-e.bytes
		if es.byGroup[e.group] == e {
			delete(es.byGroup, e.group)
		}
	}
	if len(es.line) == 0 {
		es.byGroup, es.line = nil, nil
	} else if !es.timer.Pending() {
		es.timer = l.After(epitaphLasts, func() { es.trim(l) })
	}
}

// forget is for a queue that has a copy here again, as after a recovery.
func (es *epitaphs) forget(g ident.Group) { delete(es.byGroup, g) }

// answerWithoutACopy answers a request for a queue that has no copy here.
func (h *Host) answerWithoutACopy(gateway ident.Node, head protocol.Header, req *protocol.Request) {
	e := h.epitaphs.byGroup[head.Group]
	if e == nil {
		h.redirect(gateway, head.Group, head.Epoch, &protocol.Redirect{First: req.First, Count: req.Count})
		return
	}
	update := e.toOthers
	for _, a := range e.sessions {
		if a.gateway == gateway && a.epoch == head.Epoch {
			update = a.update
		}
	}
	h.send(gateway, append(h.begin(protocol.KindUpdate, head.Group, head.Epoch), update...))
}

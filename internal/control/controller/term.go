package controller

import (
	"log/slog"
	"time"

	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/net/peer"
)

// term is one term as the metadata's leader. Each part of the leader embeds it,
// to read the state and to schedule work that must not outlive the term.
type term struct {
	*Machine
	loop loop.Loop
	mesh *peer.Mesh
	log  *slog.Logger

	number uint64
	began  time.Duration
	ended  bool
	fence  *fence
	// loading says that some records have no track yet: see loadPart.
	loading bool
}

func newTerm(m *Machine) *term {
	c := m.c
	return &term{Machine: m, loop: c.loop, mesh: c.mesh, log: c.opts.Log, number: m.group.Term(), began: c.loop.Now(), loading: true, fence: newFence(c.loop, m.group.Term())}
}

// current reports whether this node still leads in this term.
func (t *term) current() bool { return t.group.Leading() && t.group.Term() == t.number }

// guard makes f do nothing once the term has ended.
func (t *term) guard(f func()) func() {
	return func() {
		if !t.ended {
			f()
		}
	}
}

// soon runs f later in this turn, unless the term has ended by then.
func (t *term) soon(f func()) { t.loop.Defer(t.guard(f)) }

// after runs f once d has passed, unless the term has ended by then.
func (t *term) after(d time.Duration, f func()) *loop.Timer { return t.loop.After(d, t.guard(f)) }

// offLoop runs work on another goroutine, and then f, unless the term has ended by then.
func (t *term) offLoop(work, f func()) { t.loop.Go(work, t.guard(f)) }

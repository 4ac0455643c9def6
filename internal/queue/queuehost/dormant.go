package queuehost

import (
	"bytes"
	"fmt"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/queue"
)

// foldedBytesMax keeps waking under some tens of microseconds. It is a few hundred messages outside cold files.
const foldedBytesMax = 2 << 10

// folded is the state of an idle copy, as its snapshot. That is a tenth of the size, and has no pointers for the collector to follow.
// A snapshot has all that decides what a queue does next, since new copies are made from one. See journal/dormant-copies.md.
type folded struct {
	snapshot   []byte
	roughBytes int32
	bodiless   bool // it refers to no entry and to no cold block
	// These are asked of all copies every so often, which must not wake them.
	figures           queue.Stats
	ready             int // which is not the length that people are shown
	settings          *queue.Settings
	revision          uint64
	state             queue.State
	configured, timed bool
}

// state returns the replicated state, and wakes the copy for that. What it points to may be kept only until the end of the turn.
func (m *Machine) state() *queue.Queue {
	if m.live == nil {
		m.wake()
	}
	return m.live
}

// blank is the state of a copy that has had no entry. Most are about to be restored, and then never need their own.
var blank = folded{settings: new(queue.Settings)}

func (m *Machine) wake() {
	if m.folded == &blank {
		m.take(new(queue.Queue))
		return
	}
	q, err := queue.Restore(m.folded.snapshot)
	if err != nil {
		panic(fmt.Sprintf("group %d cannot read its own state: %v", m.id, err))
	}
	m.take(q)
}

func (m *Machine) take(q *queue.Queue) {
	q.Spilled, q.Revoked = m.spill, m.leases.revoked
	m.live, m.folded = q, nil
}

// Sleep implements multiraft.Sleeper.
func (m *Machine) Sleep() {
	if m.live == nil || m.memory != (parts{}) || m.isHeldUp || m.leader != nil && !m.leader.rest() {
		return
	}
	frozen := m.live.Freeze()
	if frozen.RoughBytes() > foldedBytesMax {
		return
	}
	snapshot, live, blocks := frozen.Encode()
	settings, revision, configured := m.settings()
	f := &folded{bytes.Clone(snapshot), int32(frozen.RoughBytes()), len(live)+len(blocks) == 0, m.figures(), m.stats().Ready, &settings, revision, m.lifeState(), configured, m.timed()}
	if m.wanted != nil && m.wanted.settings == settings {
		f.settings = &m.wanted.settings // They never change, so one copy will do.
	}
	m.live, m.folded = nil, f
}

// Dormant reports whether a local copy has folded its state.
func (h *Host) Dormant(g ident.Group) bool { return h.machines[g] != nil && h.machines[g].live == nil }

// rest lets go of a leader's empty buffers, and reports whether it has nothing under way that may point into the state.
// Its timer may be set: that is how messages and queues expire on time.
func (l *leader) rest() bool {
	if l.stepping || len(l.log.ops)+len(l.dirty)+len(l.barrier.line)+l.log.inFlight > 0 || l.letters != nil || l.results != nil || l.stats().Unacked > 0 {
		return false
	}
	l.log.ops, l.dirty, l.barrier.line = nil, nil, nil
	return true
}

func (m *Machine) stats() queue.Stats {
	if m.live != nil {
		return m.live.Stats()
	}
	s := m.folded.figures
	s.Ready, s.OldestUnixMillis = m.folded.ready, 0
	return s
}

// figures are the stats as people are shown them.
func (m *Machine) figures() queue.Stats {
	if m.live == nil {
		return m.folded.figures
	}
	return figuresOf(m.live)
}

func figuresOf(q *queue.Queue) queue.Stats {
	s := q.Stats()
	s.Ready, s.OldestUnixMillis = q.Length(), q.OldestUnixMillis()
	return s
}

func (m *Machine) timed() bool {
	if m.live == nil {
		return m.folded.timed
	}
	return m.live.Timed()
}

func (m *Machine) lifeState() queue.State {
	if m.live == nil {
		return m.folded.state
	}
	return m.live.State()
}

func (m *Machine) sealed() bool { return m.lifeState() == queue.Sealed }

func (m *Machine) settings() (s queue.Settings, revision uint64, configured bool) {
	if f := m.folded; f != nil {
		return *f.settings, f.revision, f.configured
	}
	return m.live.Settings()
}

// restsWith reports whether a copy has applied these settings, and a later revision of its record changes nothing else.
func (m *Machine) restsWith(revision uint64, since queue.Since, s *queue.Settings) bool {
	if w := m.wanted; w == nil || revision <= w.revision || w.since != since || w.settings != *s {
		return false
	}
	own, reached, configured := m.settings()
	return configured && reached >= since.Latest() && own == *s
}

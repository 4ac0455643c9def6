package queuehost

import "github.com/drover-mq/drover/internal/queue"

// state returns the replicated state. Most new copies are about to be restored, so it is made only when it is needed.
func (m *Machine) state() *queue.Queue {
	if m.live == nil {
		m.take(new(queue.Queue))
	}
	return m.live
}

func (m *Machine) take(q *queue.Queue) {
	q.Spilled, q.Revoked = m.spill, m.leases.revoked
	m.live = q
}

func (m *Machine) stats() queue.Stats { return m.state().Stats() }

// figures are the stats as people are shown them.
func (m *Machine) figures() queue.Stats { return figuresOf(m.state()) }

func figuresOf(q *queue.Queue) queue.Stats {
	s := q.Stats()
	s.Ready, s.OldestUnixMillis = q.Length(), q.OldestUnixMillis()
	return s
}

func (m *Machine) timed() bool            { return m.state().Timed() }
func (m *Machine) lifeState() queue.State { return m.state().State() }
func (m *Machine) sealed() bool           { return m.lifeState() == queue.Sealed }

func (m *Machine) settings() (s queue.Settings, revision uint64, configured bool) {
	return m.state().Settings()
}

// restsWith reports whether a copy has applied these settings, and a later revision of its record changes nothing else.
func (m *Machine) restsWith(revision uint64, since queue.Since, s *queue.Settings) bool {
	if w := m.wanted; w == nil || revision <= w.revision || w.since != since || w.settings != *s {
		return false
	}
	own, reached, configured := m.settings()
	return configured && reached >= since.Latest() && own == *s
}

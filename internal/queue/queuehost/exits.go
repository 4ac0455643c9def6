package queuehost

import (
	"slices"

	"github.com/drover-mq/drover/internal/base/traffic"
)

// Every copy applies an entry, but only the one that proposed it counts the messages that the entry drops. So nothing is
// counted twice, whether a leader changes, a copy moves or a log is replayed.

// authorship says which entries a copy has proposed in this run of its node.
type authorship struct {
	// terms are those in which it has proposed entries, and whose last entry it may not have applied. They ascend.
	terms []uint64
	// unapplied counts those entries.
	unapplied int
}

func (a *authorship) noteProposal(term uint64) {
	if !slices.Contains(a.terms, term) {
		a.terms = append(a.terms, term)
	}
	a.unapplied++
}

// noteApplied takes the term of the next entry, and reports whether this copy proposed it.
func (a *authorship) noteApplied(term uint64) (isOwn bool) {
	for len(a.terms) > 0 && a.terms[0] < term {
		a.terms = a.terms[1:]
	}
	if len(a.terms) == 0 {
		a.unapplied = 0 // The rest were overwritten.
	}
	isOwn = a.unapplied > 0 && a.terms[0] == term
	if isOwn {
		a.unapplied--
	}
	return isOwn
}

// exits adds up what one entry drops.
type exits struct {
	counts []exitCount
	note   func(traffic.Reason, traffic.Fate, int) // add, made once
}

type exitCount struct {
	why      traffic.Reason
	fate     traffic.Fate
	messages int
}

func (e *exits) add(why traffic.Reason, fate traffic.Fate, messages int) {
	i := slices.IndexFunc(e.counts, func(c exitCount) bool { return c.why == why && c.fate == fate })
	if i < 0 {
		i, e.counts = len(e.counts), append(e.counts, exitCount{why: why, fate: fate})
	}
	e.counts[i].messages += messages
}

// watchExits precedes the applying of an entry, and reportExits follows it.
func (m *Machine) watchExits() {
	isOwn := m.authorship.noteApplied(m.group.AppliedTerm())
	if isOwn {
		m.host.watcher.Left = m.host.exits.note
	}
}

func (m *Machine) reportExits() {
	e := &m.host.exits
	for _, c := range e.counts {
		m.noteLeft(c.why, c.fate, c.messages)
	}
	e.counts = e.counts[:0]
}

func (m *Machine) noteLeft(why traffic.Reason, fate traffic.Fate, messages int) {
	if left := m.host.options.Left; left != nil {
		left(m.group, why, fate, messages)
	}
}

// abandonProposals precedes a copy's end, or a snapshot that skips entries. Its own may have been committed, and nobody else counts them.
func (m *Machine) abandonProposals() {
	if m.authorship.unapplied > 0 && !m.sealed() {
		m.noteLeft(traffic.Uncounted, traffic.Dropped, 0)
	}
	m.authorship = authorship{}
}

// Unrouted implements deadletter.Source.
func (t *letters) Unrouted(count int, isComplete bool) {
	if count > 0 {
		t.leader.noteLeft(traffic.NoDeadLetterRoute, traffic.Dropped, count)
	}
	if !isComplete {
		t.leader.noteLeft(traffic.Uncounted, traffic.Dropped, 0)
	}
}

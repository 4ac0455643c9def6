package fill

import (
	"cmp"
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/raft/cold"
)

const (
	// silenceLasts is how long a node that has let a request time out is asked only for what the others lack.
	silenceLasts = time.Minute
	// promptMax is how long an answer may take, beyond two round trips, from a node that keeps up with a whole window of requests.
	promptMax = 40 * time.Millisecond
)

// server is what this node knows of how another answers its requests.
type server struct {
	node ident.Node
	// owed are the requests that it has yet to answer, oldest first.
	owed []*asked
	// wasPrompt describes its last answer.
	wasPrompt bool
	// silentAt is when it last let a request time out, and turnAt when it was last asked by a task that has no other source.
	silentAt, turnAt time.Duration
}

func (s *Service) server(n ident.Node) *server {
	if s.servers[n] == nil {
		s.servers[n] = &server{node: n}
	}
	return s.servers[n]
}

// isPrompt reports whether an answer that came now would be.
func (s *Service) isPrompt(q *asked) bool {
	return s.loop.Now()-q.sentAt <= promptMax+2*s.mesh.RoundTrip(q.source.node)
}

func (s *Service) keepsUp(v *server) bool {
	return v.wasPrompt && (len(v.owed) == 0 || s.isPrompt(v.owed[0]))
}

// source is a node that may have a copy, in one round of one task.
type source struct {
	*server
	// It has been asked for these blocks, and for the entries below entriesFrom.
	blocks      cold.Set
	entriesFrom uint64

	// These order it among the others: see rankSources.
	isDependable, isDeparting, sparesClients bool
}

// rankSources returns the live sources, best first.
//
// A departing node serves everything for as long as it keeps up, since it leads no busy queue, and the other
// copies then confirm undisturbed. Otherwise the best is the one that owes this node the fewest answers. That needs no
// reports: a member whose disk or network is slow, or is shared with many other receivers, answers later and so is
// asked less. Among equals a departing node comes first, and the leader last.
func (t *task) rankSources() []*source {
	s, r := t.service, t.replica
	live, hasClients := s.liveSources[:0], !s.opts.Scheduler.Idle()
	for _, m := range t.sources {
		if !s.mesh.Alive(m.node) {
			continue
		}
		m.isDependable, m.isDeparting = t.mayDependOn(m.server), s.opts.Departing(m.node)
		m.sparesClients = hasClients && m.isDeparting && s.keepsUp(m.server)
		live = append(live, m)
	}
	slices.SortStableFunc(live, func(a, b *source) int {
		return cmp.Or(
			trueFirst(a.isDependable, b.isDependable),
			trueFirst(a.sparesClients, b.sparesClients),
			cmp.Compare(len(a.owed), len(b.owed)),
			trueFirst(a.isDeparting, b.isDeparting),
			trueFirst(a.node != r.Leader(), b.node != r.Leader()),
		)
	})
	s.liveSources = live
	return live
}

func (t *task) mayDependOn(v *server) bool {
	s, r, n := t.service, t.replica, v.node
	wasSilent := v.silentAt != 0 && s.loop.Now()-v.silentAt < silenceLasts
	isWell := !wasSilent && !s.mesh.Resting(n) && !s.mesh.Sick(n)
	isThere := n == r.Leader() || s.mesh.Heard(n)
	return n != s.mesh.Self() && r.IsMember(n) && isWell && isThere
}

func trueFirst(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return -1
	}
	return 1
}

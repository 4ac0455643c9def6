package transfer

import (
	"cmp"
	"slices"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/raft/cold"
	"github.com/drover-mq/drover/internal/raft/member"
)

// sources are the members that one replica can pull from, and what is known of them.
type sources struct {
	service *Service
	local   cold.Name
	era     uint64
	leader  ident.Replica // the one that made the offer, if any
	members []*source
	watched bool
	// open is the blocks that have been asked for, or are being written.
	open cold.Set
}

type source struct {
	member.Member
	// It has said that it lacks these. It is asked again after the next tick.
	lacksBlocks  cold.Set
	lacksEntries bool
}

func (s *sources) setMembers(c member.Config) {
	watched := s.watched
	s.watch(false)
	s.members = nil
	for _, m := range c.Members {
		if m.Replica != s.local.Replica {
			s.members = append(s.members, &source{Member: m})
		}
	}
	s.watch(watched)
}

// watch has the failure detector look at the members, or stop. A replica that is
// still arriving has no other dealings with them.
func (s *sources) watch(on bool) {
	if s.watched == on {
		return
	}
	s.watched = on
	for _, m := range s.members {
		if on {
			s.service.mesh.Watch(m.Node)
		} else {
			s.service.mesh.Unwatch(m.Node)
		}
	}
}

func (s *sources) forgetLacks() {
	for _, m := range s.members {
		m.lacksBlocks, m.lacksEntries = nil, false
	}
}

func (s *sources) route(m *source) Route {
	return Route{Group: s.local.Group, Local: s.local.Replica, Remote: m.Replica, Node: m.Node}
}

// find returns the member that a message came from, or nil if it is none of ours.
func (s *sources) find(r Route) *source {
	for _, m := range s.members {
		if s.route(m) == r {
			return m
		}
	}
	return nil
}

// ranked returns the live members, best first.
//
// The least busy is the one that owes this node the fewest answers. That needs no
// reports: a member whose disk or network is slow, or is shared with many other
// receivers, answers later and so is asked less. Among equals a departing node
// comes first, and the leader, which has clients to serve, last.
func (s *sources) ranked() []*source {
	t := s.service
	live := slices.DeleteFunc(slices.Clone(s.members), func(m *source) bool { return !t.mesh.Alive(m.Node) })
	slices.SortStableFunc(live, func(a, b *source) int {
		return cmp.Or(
			trueFirst(s.dependable(a), s.dependable(b)),
			cmp.Compare(t.intake.owedBy(a.Node), t.intake.owedBy(b.Node)),
			trueFirst(t.options.Departing(a.Node), t.options.Departing(b.Node)),
			trueFirst(a.Replica != s.leader, b.Replica != s.leader),
		)
	})
	return live
}

// dependable is false of a member that may be dead, is about to stop or has a sick disk.
func (s *sources) dependable(m *source) bool {
	mesh := s.service.mesh
	return (m.Replica == s.leader || mesh.Heard(m.Node)) && !mesh.Resting(m.Node) && !mesh.Sick(m.Node)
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

// nextBlocks plans a pull of the first few of some blocks, or returns nil.
func (s *sources) nextBlocks(wanted cold.Set) *pull {
	wanted = wanted.Minus(s.open)
	if len(wanted) == 0 {
		return nil
	}
	s.watch(true)
	for _, m := range s.ranked() {
		if worthAsking := wanted.Minus(m.lacksBlocks); len(worthAsking) > 0 {
			e := worthAsking[0]
			e.To = min(e.To, e.From+uint64(s.service.options.ChunkBlocks)*cold.BlockBytes)
			return &pull{route: s.route(m), blocks: e}
		}
	}
	return nil
}

// nextEntries plans a pull of some entries, or returns nil. It prefers the leader,
// which alone is sure to keep them.
func (s *sources) nextEntries(indexes []uint64) *pull {
	var best *source
	for _, m := range s.ranked() {
		if !m.lacksEntries && (best == nil || m.Replica == s.leader && s.dependable(m)) {
			best = m
		}
	}
	if best == nil {
		return nil
	}
	return &pull{route: s.route(best), entries: indexes}
}

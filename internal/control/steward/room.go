package steward

import (
	"slices"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/room"
	"github.com/drover-mq/drover/internal/raft/member"
)

// Charge counts new messages against the disk of each copy of a queue that this node leads, and of each that a drain will make.
func (s *Steward) Charge(id ident.Group, config member.Config, bytes int64) {
	for _, m := range config.Members {
		s.mesh.Charge(m.Node, bytes)
	}
	w := s.group(id)
	w.meter.admittedBytes += bytes
	if w.record == nil || len(w.record.Leaving) == 0 {
		return
	}
	s.reserve(w, s.host.Replica(id), bytes)
	for _, a := range s.reserved.moves[id] {
		if !slices.ContainsFunc(config.Members, func(m member.Member) bool { return m.Node == a.node }) {
			s.mesh.Charge(a.node, bytes)
		}
	}
}

// LacksRoom returns the node that a queue's message must wait for, or zero.
//
// A voter or a reserve that lacks room would fall behind, and could not help if another then
// failed: acks and purges commit only after the publishes that it missed. So the
// publishers wait for it, unless it is being replaced and the others are a majority.
// They also wait for a drain's target, unless it is dead or full, and so is about to be given up.
func (s *Steward) LacksRoom(id ident.Group, config member.Config, r room.Request) ident.Node {
	for _, a := range s.reserved.moves[id] {
		if s.mesh.Alive(a.node) && !s.mesh.Full(a.node) && !s.mesh.Room(a.node).Admits(r) {
			return a.node
		}
	}
	var leftBehind ident.Node
	withRoom := make([]ident.Replica, 0, 16)
	for _, m := range config.Members {
		switch {
		case !m.MayVote() || !s.mesh.Alive(m.Node):
		case s.mesh.Room(m.Node).Admits(r):
			withRoom = append(withRoom, m.Replica)
		case s.mayLeaveBehind(id, m.Node):
			leftBehind = m.Node
		default:
			return m.Node
		}
	}
	if leftBehind == 0 || config.Majority(func(m member.Member) bool { return slices.Contains(withRoom, m.Replica) }) {
		return 0
	}
	return leftBehind
}

// mayLeaveBehind reports whether a follower is full, and a move that nothing blocks is replacing it.
func (s *Steward) mayLeaveBehind(id ident.Group, n ident.Node) bool {
	w := s.groups[id]
	replaced := w != nil && w.record != nil && !slices.Contains(w.record.Desired, n) && !w.reason.Blocked()
	return replaced && n != s.mesh.Self() && s.mesh.Full(n)
}

func (s *Steward) fullVoters(config member.Config) (count int) {
	for _, m := range config.Members {
		if m.Voter && s.mesh.Alive(m.Node) && s.mesh.Full(m.Node) {
			count++
		}
	}
	return count
}

package steward

import (
	"maps"
	"slices"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/room"
	"github.com/drover-mq/drover/internal/raft/member"
)

// Charge counts new messages against the disk of each copy of a queue that this node leads, and of each that a drain will make.
func (s *Steward) Charge(id ident.Group, config member.Config, bytes int64) {
	for _, m := range config.Members {
		s.charge(id, m.Node, bytes)
	}
	w := s.group(id)
	w.meter.admittedBytes += bytes
	s.deferrals.hurry(w)
	if !s.mayMove(w) {
		return
	}
	s.reserve(w, s.host.Replica(id), bytes)
	for _, a := range s.reserved.moves[id] {
		if !slices.ContainsFunc(config.Members, func(m member.Member) bool { return m.Node == a.node }) {
			s.charge(id, a.node, bytes)
		}
	}
}

func (s *Steward) charge(id ident.Group, n ident.Node, bytes int64) {
	spentBytes := s.mesh.Windows.Charge(n, bytes)
	if spentBytes > 0 && n != s.mesh.Self() && s.mesh.Alive(n) {
		s.arrears.begin(copyKey{id, n}, spentBytes)
	}
	s.arrears.charge(copyKey{id, n}, bytes)
	if s.isMissed(n) {
		s.reserved.missedBytes[n] += bytes
		s.reserved.missedParts[copyKey{id, n}] += bytes
	}
}

// reviewMissed forgets the nodes that are back, and the messages that are gone. No copy will fetch more than its queue then holds.
func (s *Steward) reviewMissed() {
	r := s.reserved
	clear(r.missedBytes)
	maps.DeleteFunc(r.missedParts, func(k copyKey, _ int64) bool { return !s.isMissed(k.node) })
	for k, bytes := range r.missedParts {
		if g := s.host.Replica(k.group); g != nil {
			bytes = min(bytes, g.Bytes())
		}
		r.missedParts[k] = bytes
		r.missedBytes[k.node] += bytes
	}
}

// IsOnlyBehind reports whether a node that LacksRoom has named has the room, once what is on its way there has arrived.
func (s *Steward) IsOnlyBehind(n ident.Node, r room.Request) bool {
	return !s.outgrows(n, r) && s.mesh.Windows.WouldAdmit(n, r)
}

// isMissed reports whether a drain counts on the room of a node that is down. One that has only just returned may not have heard of that yet.
func (s *Steward) isMissed(n ident.Node) bool {
	return s.earmarks.needed[n.Machine()] && (!s.mesh.Alive(n) || s.mesh.Since(n) < 2*reviewPeriod)
}

// outgrows reports whether a message would take room that a drain needs on a node that is down. That node cannot
// lower its offer, so each of the others may use its share of the last one, and after that only the floors.
func (s *Steward) outgrows(n ident.Node, r room.Request) bool {
	if !s.isMissed(n) {
		return false
	}
	offer := s.mesh.Windows.Room(n)
	if spare, known := s.earmarks.spareBytes[n.Machine()]; known { // This run may never have heard from n.
		offer.LargestBytes = min(offer.LargestBytes, spare/2)
	}
	return !offer.Unrenewed(s.reserved.missedBytes[n], len(s.cluster.Nodes)).Admits(r)
}

// targetRefuses judges a message for a queue that a drain is to bring to n. A target that is full is soon given up.
// If it stays earmarked there is no other, so the queue gets only the floor of a disk that is almost full.
func (s *Steward) targetRefuses(n ident.Node, r room.Request) bool {
	if outgrows := s.outgrows(n, r); outgrows || !s.mesh.Alive(n) {
		return outgrows
	}
	offer := s.mesh.Windows.Room(n)
	if offer.Level == room.Full && s.earmarks.needed[n.Machine()] {
		offer.Level = room.Reserved
	}
	return offer.Level != room.Full && !offer.Admits(r)
}

// LacksRoom returns the node that a queue's message must wait for, or zero.
//
// A voter or a reserve that lacks room would fall behind, and could not help if another then
// failed: acks and purges commit only after the publishes that it missed. So the
// publishers wait for it, unless it is being replaced and the others are a majority.
// One that has room and only lags is left behind too, as far as it will have room to catch up. They also wait for a drain's target, as targetRefuses says.
func (s *Steward) LacksRoom(id ident.Group, config member.Config, r room.Request) ident.Node {
	for _, a := range s.reserved.moves[id] {
		if s.targetRefuses(a.node, r) {
			return a.node
		}
	}
	var leftBehind ident.Node
	withRoom := make([]ident.Replica, 0, 16)
	for _, m := range config.Members {
		switch {
		case s.outgrows(m.Node, r):
			return m.Node
		case !m.MayVote() || !s.mesh.Alive(m.Node):
		case s.isTooFarBehind(m.Node, r):
			return m.Node
		case s.mesh.Windows.Room(m.Node).Admits(r):
			withRoom = append(withRoom, m.Replica)
		case s.mayLeaveBehind(id, m.Node), s.mayLagBehind(id, m.Node, r):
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
	return replaced && n != s.mesh.Self() && s.mesh.Windows.Full(n)
}

func (s *Steward) fullVoters(config member.Config) (count int) {
	for _, m := range config.Members {
		if m.Voter && s.mesh.Alive(m.Node) && s.mesh.Windows.Full(m.Node) {
			count++
		}
	}
	return count
}

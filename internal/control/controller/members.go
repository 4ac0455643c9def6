package controller

import (
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/control/meta/protocol"
)

// A node sums up each of its placement groups in a revision and a checksum. If those are wrong, it is sent all of the
// group's members. That is how it catches up after a restart or a lost message. It is sent those of a group that is moving to it unasked.

const (
	// membersPerTurn take about two milliseconds to pack. membersPause leaves the loop to others.
	membersPerTurn = 1536
	membersPause   = 500 * time.Microsecond
	// A node that has just started gets them startingFactor times as fast. It serves no queue without them, so no client feels that.
	startingFactor = 4
)

// onSummaries takes some of a node's summaries, or all that it has.
func (tr *tracker) onSummaries(n *node, summaries []protocol.GroupSummary, all bool) {
	for _, s := range summaries {
		if s != protocol.Summarize(s.Group, tr.state.Queues.PlacementGroup(s.Group)) {
			tr.oweMembers(n, s.Group)
		}
		if all {
			n.missing.Delete(s.Group)
		}
	}
	if !all {
		return
	}
	for _, id := range tr.state.Queues.Held(n.ID) {
		g := tr.groups.Get(id)
		if g == nil {
			continue
		}
		if n.missing.Get(g.record.Group) != nil {
			n.missing.Delete(g.record.Group)
			tr.oweMembers(n, g.record.Group)
		}
		for t := range g.tracks.All() { // If the node does not say this again, it no longer holds.
			if t.leader == n.ID || slices.ContainsFunc(t.waits, func(w wait) bool { return w.node == n.ID }) {
				n.missing.Put(t.record.Group, t.record)
			}
		}
	}
	n.isStarting = len(n.owed) > 0 && (len(summaries) == 0 || n.vitals.Rejoining) // An earlier leader may have sent it some.
}

func (tr *tracker) oweMembers(n *node, group ident.Group) {
	if !slices.Contains(n.owed, group) {
		n.owed = append(n.owed, group)
	}
	if !slices.Contains(tr.owedNodes, n) {
		tr.owedNodes = append(tr.owedNodes, n)
	}
	if !tr.membersTimer.Pending() {
		tr.membersTimer = tr.after(0, tr.sendMembersPart)
	}
}

// sendMembersPart serves the nodes in turn, one group at a time.
func (tr *tracker) sendMembersPart() {
	for left := membersPerTurn; left > 0 && len(tr.owedNodes) > 0; {
		n := tr.owedNodes[0]
		tr.owedNodes = tr.owedNodes[1:]
		if len(n.owed) > 0 { // A new subscription starts with none.
			cost := tr.sendMembers(n, n.owed[0])
			if n.isStarting {
				cost /= startingFactor
			}
			left, n.owed, tr.owedNodes = left-cost, n.owed[1:], append(tr.owedNodes, n)
		}
		n.isStarting = n.isStarting && len(n.owed) > 0
	}
	if len(tr.owedNodes) > 0 {
		tr.membersTimer = tr.after(membersPause, tr.sendMembersPart)
	}
}

// sendMembers returns its cost, in members.
func (tr *tracker) sendMembers(n *node, id ident.Group) int {
	const messageCost = 16
	g, known := new(meta.PlacementGroup), tr.groups.Get(id)
	if known != nil {
		g = tr.state.Queues.PlacementGroup(id)
	}
	packed := tr.state.Queues.PackMembers(id)
	for _, to := range append(tr.takeFellowStarters(n, id), n) {
		tr.publisher.sendMembers(to, &protocol.GroupMembers{Group: id, Record: g.Record, Packed: packed, Leads: known != nil && known.isLedBy(to.ID)})
	}
	return messageCost + g.Len()
}

// takeFellowStarters returns the other starting nodes that are owed a group, which they no longer are.
// After a blackout all its holders wait, and to pack it is most of the cost.
func (tr *tracker) takeFellowStarters(n *node, id ident.Group) (fellows []*node) {
	known := tr.groups.Get(id)
	if !n.isStarting || known == nil {
		return nil
	}
	for _, other := range tr.owedNodes {
		if other == n || !other.isStarting || !known.record.IsHeldBy(other.ID) {
			continue
		}
		if i := slices.Index(other.owed, id); i >= 0 {
			other.owed, fellows = slices.Delete(other.owed, i, i+1), append(fellows, other)
		}
	}
	return fellows
}

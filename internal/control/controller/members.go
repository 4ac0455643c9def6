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
	// membersPerTurn take about a millisecond to pack, and two to unpack. More are packed off the loop, and a node gets no more from one batch.
	membersPerTurn = 1536
	// membersPerBatch take the loop a few milliseconds to send. membersPause leaves it to others.
	membersPerBatch = 32 << 10
	membersPause    = 500 * time.Microsecond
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
	if !tr.membersTimer.Pending() && !tr.isPacking {
		tr.membersTimer = tr.after(0, tr.sendMembersPart)
	}
}

// sendMembersPart packs and sends the next batch. Only one is on its way at a time.
func (tr *tracker) sendMembersPart() {
	batch, members := tr.takeOwed()
	send := func() {
		for _, p := range batch {
			tr.sendMembers(p)
		}
		if tr.isPacking = false; len(tr.owedNodes) > 0 {
			tr.membersTimer = tr.after(membersPause, tr.sendMembersPart)
		}
	}
	if members <= membersPerTurn {
		send()
		return
	}
	frozen := tr.state.Queues.FreezeMembers(tr.state.Upgrade)
	tr.isPacking = true
	tr.offLoop(func() {
		for _, p := range batch {
			p.packed = frozen.Pack(p.members)
		}
	}, send)
}

// takeOwed serves the nodes in turn, one group at a time. It returns the work, in members.
func (tr *tracker) takeOwed() (batch []*parcel, members int) {
	const messageCost = 16
	given, served := map[*node]int{}, []*node(nil)
	for members < membersPerBatch && len(tr.owedNodes) > 0 {
		n := tr.owedNodes[0]
		if tr.owedNodes = tr.owedNodes[1:]; len(n.owed) == 0 { // A new subscription starts with none.
			n.isStarting = false
			continue
		}
		p := tr.parcelFor(n, n.owed[0])
		cost := messageCost + len(p.members)
		if batch, members, n.owed = append(batch, p), members+cost, n.owed[1:]; n.isStarting {
			cost /= startingFactor
		}
		given[n] += cost
		switch n.isStarting = n.isStarting && len(n.owed) > 0; {
		case len(n.owed) == 0:
		case given[n] < membersPerTurn:
			tr.owedNodes = append(tr.owedNodes, n)
		default:
			served = append(served, n)
		}
	}
	tr.owedNodes = append(tr.owedNodes, served...)
	return batch, members
}

// parcel is the members of one group, on their way to some nodes.
type parcel struct {
	group    ident.Group
	to       []subscriber
	members  []ident.Group
	checksum uint64
	packed   []byte // nil unless they were packed off the loop
}

// subscriber is a node in one of its subscriptions.
type subscriber struct {
	*node
	streamID uint64
}

func (tr *tracker) parcelFor(n *node, id ident.Group) *parcel {
	p := &parcel{group: id}
	if g := tr.state.Queues.PlacementGroup(id); g != nil {
		p.members, p.checksum = g.MemberIDs(), g.Checksum()
	}
	for _, to := range append(tr.takeFellowStarters(n, id), n) {
		p.to = append(p.to, subscriber{to, to.id})
	}
	return p
}

// sendMembers sends a group as it is now. If a member has changed since the group was packed, it is packed again.
func (tr *tracker) sendMembers(p *parcel) {
	g, known := new(meta.PlacementGroup), tr.groups.Get(p.group)
	if known != nil {
		g = tr.state.Queues.PlacementGroup(p.group)
	}
	if p.packed == nil || g.Checksum() != p.checksum {
		p.packed = tr.state.Queues.PackMembers(p.group, tr.state.Upgrade)
	}
	for _, to := range p.to {
		if to.id == to.streamID {
			tr.publisher.sendMembers(to.node, &protocol.GroupMembers{Group: p.group, Record: g.Record, Packed: p.packed, Leads: known != nil && known.isLedBy(to.ID)})
		}
	}
}

// takeFellowStarters returns the other starting nodes that are owed a group, which they no longer are.
// After a blackout all its holders wait, and to pack it is most of the cost.
func (tr *tracker) takeFellowStarters(n *node, id ident.Group) (fellows []*node) {
	known := tr.groups.Get(id)
	if !n.isStarting || known == nil {
		return nil
	}
	for _, holder := range known.record.Holders() {
		other := tr.roster.nodes[holder]
		if other == nil || other == n || !other.isStarting {
			continue
		}
		if i := slices.Index(other.owed, id); i >= 0 {
			other.owed, fellows = slices.Delete(other.owed, i, i+1), append(fellows, other)
		}
	}
	return fellows
}

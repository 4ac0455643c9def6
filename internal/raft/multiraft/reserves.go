package multiraft

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/drover-mq/drover/internal/raft/member"
)

// A group that is down to two voters in mid-move may count its reserves too, and
// each copy chooses for itself (see package member). A voter counts the pair for
// as long as the other is there, since that is the smaller majority. A reserve
// always counts all four: if it has the longest log, nobody else can be elected.

// electorate is the configuration as this copy's Raft has it.
func (g *Replica) electorate() member.Config {
	if g.calledUp {
		return g.config.CalledUp()
	}
	return g.config
}

func (g *Replica) reviewReserves() {
	if needed := g.countsReserves(); needed != g.calledUp {
		before := g.electorate()
		g.calledUp = needed
		g.reseat(before)
		if g.isRaftLeader() {
			g.wake()
		}
	}
}

func (g *Replica) countsReserves() bool {
	if !g.config.HasReserves() {
		return false
	}
	self, _ := g.config.Find(g.replica)
	return self.Reserve || self.Voter && slices.ContainsFunc(g.remotes, func(f *remote) bool { return f.Voter && !g.present(f) })
}

// reseat brings Raft from an earlier electorate to the present one.
func (g *Replica) reseat(before member.Config) {
	var cc raftpb.ConfChangeV2
	add := func(t raftpb.ConfChangeType, m member.Member) {
		cc.Changes = append(cc.Changes, raftpb.ConfChangeSingle{Type: t, NodeID: uint64(m.Replica)})
	}
	now := g.electorate()
	for _, m := range now.Members {
		switch old, was := before.Find(m.Replica); {
		case was && old.Voter == m.Voter:
		case m.Voter:
			add(raftpb.ConfChangeAddNode, m)
		default:
			add(raftpb.ConfChangeAddLearnerNode, m)
		}
	}
	for _, m := range before.Members {
		if now.Removed(m.Replica) {
			add(raftpb.ConfChangeRemoveNode, m)
		}
	}
	if len(cc.Changes) == 0 {
		return
	}
	// Both reserves must come or go at once, or a leader would commit with only one.
	// The library does that in two calls, and between them counts both electorates.
	if g.raft.ApplyConfChange(cc); len(cc.Changes) > 1 {
		g.raft.ApplyConfChange(raftpb.ConfChangeV2{})
	}
}

package multiraft

import (
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/raft/member"
)

// A sick node hands its groups over, but each hand-over needs round trips on its bad link or syncs of its bad disk,
// and clients wait meanwhile. So the healthy followers of a busy group do not wait for that. They hold an ordinary election.

// doubtsLeader reports whether the leader's node has fallen sick since it was chosen, and a majority is healthy.
// One that was chosen in spite of its sickness is left alone, since no other may be allowed to lead.
func (el *election) doubtsLeader() bool {
	r, mesh := el.r, el.r.host.mesh
	isHealthy := func(m member.Member) bool { return r.inReach(m.Node) && !mesh.Sick(m.Node) && !mesh.Resting(m.Node) }
	return mesh.SickSince(r.liveLeader()) > el.yieldedAt && r.Config().Majority(isHealthy)
}

// challenges reports whether this replica should stand although it has a leader.
func (el *election) challenges() bool {
	r := el.r
	if r.lead != nil || !r.takesPart() || !el.doubtsLeader() {
		return false
	}
	isBusy := r.id == ident.MetaGroup || r.LastIndex() > r.applied || r.appliedAt != 0 && el.now()-r.appliedAt < busyWindow
	return isBusy && r.members.isVoter() && r.mayStand() && !r.host.mesh.Sick(r.host.mesh.Self())
}

package multiraft

import (
	"go.etcd.io/raft/v3"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/net/peer"
	"github.com/drover-mq/drover/internal/raft/member"
)

// A sick node hands its groups over, but each hand-over needs round trips on its bad link or syncs of its bad disk,
// and clients wait meanwhile. So the healthy followers of a busy group do not wait for that. They hold an ordinary election.

// doubtsLeader reports whether the leader's node has fallen sick since it was chosen, and a majority is healthy.
// One that was chosen in spite of its sickness is left alone, since no other may be allowed to lead.
func (el *election) doubtsLeader() bool {
	return el.r.host.mesh.SickSince(el.r.liveLeader()) > el.yieldedAt && el.hasHealthyMajority()
}

func (el *election) hasHealthyMajority() bool {
	r, mesh := el.r, el.r.host.mesh
	return r.Config().Majority(func(m member.Member) bool { return r.inReach(m.Node) && !mesh.Sick(m.Node) && !mesh.Resting(m.Node) })
}

// awaitsSlowVote reports whether a candidate needs the vote of a sick node, which may still be syncing it. To stand again would throw that vote away.
func (el *election) awaitsSlowVote() bool {
	isCandidate := el.r.soft.RaftState == raft.StateCandidate && !el.isHopeless
	return isCandidate && el.now()-el.preVotedAt < 4*peer.SlowSyncMax && el.r.members.majorityPresent() && !el.hasHealthyMajority()
}

// awaitsSlowCandidate reports whether a follower that needs a sick node has just been asked for its vote. To stand now would depose
// the winner before it has been heard, and each further election costs several of that node's syncs.
func (el *election) awaitsSlowCandidate() bool {
	wasJustAsked := el.r.soft.RaftState == raft.StateFollower && el.yieldedAt != 0 && el.now()-el.yieldedAt < campaignGap
	return wasJustAsked && el.r.members.majorityPresent() && !el.hasHealthyMajority()
}

// challenges reports whether this replica should stand although it has a leader.
func (el *election) challenges() bool {
	r := el.r
	if r.lead != nil || !r.takesPart() || !el.doubtsLeader() {
		return false
	}
	isBusy := r.id == ident.MetaGroup || r.LastIndex() > r.applied || r.appliedAt != 0 && el.now()-r.appliedAt < busyWindow
	return isBusy && r.members.isVoter() && r.fill.mayStand() && !r.host.mesh.Sick(r.host.mesh.Self())
}

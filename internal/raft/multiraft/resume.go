package multiraft

import (
	"go.etcd.io/raft/v3"

	"github.com/drover-mq/drover/internal/raft/wal"
)

// After a blackout each group's last leader stands at once, and the others leave that to it. So no queue waits for a timer,
// and none has to hand over to its preferred leader afterwards. This only times campaigns. See journal/after-a-blackout.md.

// resumeGaps is how much longer the others then wait.
const resumeGaps = 3

// lastRun is what a replica was when its node stopped, for as long as it has had no leader since.
type lastRun uint8

const (
	isOver lastRun = iota
	led
	followed
	// hasDeferred is followed, once the last leader has shown that it takes part.
	hasDeferred
)

// lastRunOf goes by the vote, since a leader has voted for itself. To take a failed candidate for one costs a pre-vote.
func lastRunOf(s *wal.Stream) lastRun {
	if s.HardState().Vote == uint64(s.Replica()) {
		return led
	}
	return followed
}

func (el *election) hasStood() bool {
	return el.failures > 0 || el.r.soft.RaftState == raft.StateCandidate
}

// resume takes word from a member that takes part, and does not lead.
func (el *election) resume(e envelope) {
	r := el.r
	switch {
	case el.lastRun == isOver || el.hasStood() || e.term > r.hard.Term:
	case el.lastRun == led && r.rejoin.Supports(r.fill.countedEnd()):
		el.campaignNow()
	case el.lastRun == led && r.rejoin.Holder().Replica == e.from: // It has lost its last entries.
		r.rejoin.seekLeader(0)
	case el.lastRun == followed && uint64(e.from) == r.hard.Vote:
		el.lastRun = hasDeferred
		el.campaignAfter(el.delay())
	}
}

// resumeFor takes word from a member whose log is too short for it to stand. If that is the last leader, this replica stands in its place.
func (el *election) resumeFor(e envelope) {
	if el.lastRun >= followed && uint64(e.from) == el.r.hard.Vote && !el.hasStood() {
		el.lastRun = led
		el.campaignNow()
	}
}

package multiraft

import "time"

// slack is what every wait for other members gains while round trips are slow. An election has two of them and two syncs,
// which wait for the same long turns. With fixed waits, an overloaded group would give up each attempt just before it succeeded.
func (r *Replica) slack() time.Duration {
	var quickest time.Duration
	for _, f := range r.members.remotes {
		if took := r.host.mesh.RoundTrip(f.Node); f.MayVote() && r.inReach(f.Node) && (quickest == 0 || took < quickest) {
			quickest = took
		}
	}
	return 4 * quickest.Truncate(campaignGap)
}

// isOverdue reports whether a wait for other members has lasted longer than its usual limit and the slack.
func (r *Replica) isOverdue(wait, limit time.Duration) bool {
	return wait > limit && wait > limit+r.slack()
}

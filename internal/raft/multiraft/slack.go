package multiraft

import (
	"time"

	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/net/peer"
)

// slackReview is how often a timer that the slack has lengthened looks at the slack again.
const slackReview = 500 * time.Millisecond

// slack is what every wait for other members gains while round trips are slow, or this node's syncs, which may stand for all.
// An election has two of them and two syncs,
// which wait for the same long turns. With fixed waits, an overloaded group would give up each attempt just before it succeeded.
func (r *Replica) slack() time.Duration {
	var quickest time.Duration
	for _, f := range r.members.remotes {
		if took := r.host.mesh.RoundTrip(f.Node); f.MayVote() && r.inReach(f.Node) && (quickest == 0 || took < quickest) {
			quickest = took
		}
	}
	return 4 * max(quickest, min(r.host.log.UsualSync(), peer.SlowSyncMax)).Truncate(campaignGap)
}

// isOverdue reports whether a wait for other members has lasted longer than its usual limit and the slack.
func (r *Replica) isOverdue(wait, limit time.Duration) bool {
	return wait > limit && wait > limit+r.slack()
}

// patience is the length of a wait for other members: a fixed time, and a multiple of the slack.
type patience struct {
	fixed  time.Duration
	slacks float64
}

// withSlack is d and one slack.
func withSlack(d time.Duration) patience { return patience{d, 1} }

func (p patience) plus(o patience) patience { return patience{p.fixed + o.fixed, p.slacks + o.slacks} }

func (p patience) times(n float64) patience {
	return patience{time.Duration(n * float64(p.fixed)), n * p.slacks}
}

// arm sets timer to call f once p has passed. The wait shrinks if the slack falls meanwhile, and never grows.
func (p patience) arm(l loop.Loop, timer **loop.Timer, slack func() time.Duration, f func()) {
	(*timer).Stop()
	earliest := l.Now() + p.fixed
	end := func() time.Duration { return earliest + time.Duration(p.slacks*float64(slack())) }
	latest := end()
	var review func()
	review = func() {
		if left := min(latest, end()) - l.Now(); left > 0 {
			*timer = l.After(min(left, slackReview), review)
		} else {
			f()
		}
	}
	*timer = l.After(p.fixed, review)
}

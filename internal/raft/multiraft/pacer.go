package multiraft

import (
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/loop"
)

const (
	// campaignBurst campaigns may start every campaignPace.
	campaignBurst = 64
	campaignPace  = 10 * time.Millisecond
	// busyWindow is how lately a group must have applied an entry to go first.
	busyWindow = 5 * time.Second
)

// campaignPacer spreads out the thousands of campaigns that one dead node sets off,
// and starts first those of the groups that clients are waiting for.
type campaignPacer struct {
	loop       loop.Loop
	busy, idle []*Replica
	started    int // in this burst
	timer      *loop.Timer
}

func (p *campaignPacer) add(r *Replica) {
	recentlyActive := r.appliedAt != 0 && p.loop.Now()-r.appliedAt < busyWindow
	if recentlyActive || r.id == ident.MetaGroup {
		p.busy = append(p.busy, r)
	} else {
		p.idle = append(p.idle, r)
	}
	p.run()
}

func (p *campaignPacer) run() {
	for _, list := range []*[]*Replica{&p.busy, &p.idle} {
		for ; len(*list) > 0 && p.started < campaignBurst; p.started++ {
			r := (*list)[0]
			*list = (*list)[1:]
			r.election.campaign()
		}
	}
	if p.started > 0 && !p.timer.Pending() {
		p.timer = p.loop.After(campaignPace, func() {
			p.started = 0
			p.run()
		})
	}
}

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
	// busyWindow is how lately a group must have applied an entry, or have been asked for, to go before others.
	busyWindow = 5 * time.Second
)

// urgency is how much a group needs a leader.
type urgency uint8

const (
	unused     urgency = iota
	subscribed         // it has idle consumers
	busy               // it has applied an entry lately
	awaited            // a client waits for its answer
	urgencies
)

// campaignPacer spreads out the thousands of campaigns that one dead node sets off,
// and starts first those of the groups that clients are waiting for.
type campaignPacer struct {
	loop loop.Loop
	// A replica that becomes more urgent while it waits is in several lines. The first turn that it gets counts.
	lines   [urgencies][]*Replica
	started int // in this burst
	timer   *loop.Timer
}

// Hasten says that a gateway is looking for the group's leader, and whether a client is sure to be
// waiting for that. If the group needs an election, now or in a moment, that goes before those of idle groups.
func (r *Replica) Hasten(clientWaits bool) {
	r.start()
	el, before := &r.election, r.election.urgency()
	if el.now()-el.askedAt >= busyWindow {
		el.asked = unused
	}
	if el.asked, el.askedAt = max(el.asked, subscribed), el.now(); clientWaits {
		el.asked = awaited
	}
	if el.queued && el.urgency() > before {
		r.host.campaigns.line(r)
	}
}

func (el *election) urgency() (u urgency) {
	r := el.r
	if r.id == ident.MetaGroup {
		return awaited
	}
	if r.appliedAt != 0 && el.now()-r.appliedAt < busyWindow {
		u = busy
	}
	if el.now()-el.askedAt < busyWindow {
		u = max(u, el.asked)
	}
	return u
}

func (p *campaignPacer) add(r *Replica) {
	p.line(r)
	p.run()
}

func (p *campaignPacer) line(r *Replica) {
	u := r.election.urgency()
	p.lines[u] = append(p.lines[u], r)
}

func (p *campaignPacer) run() {
	for u := len(p.lines) - 1; u >= 0; u-- {
		line, burst := &p.lines[u], campaignBurst
		if urgency(u) < busy { // No client waits for these, so fewer start while the loop lags.
			burst = max(int(campaignBurst*campaignPace/loop.Yielding(p.loop, campaignPace)), campaignBurst/8)
		}
		for len(*line) > 0 && p.started < burst {
			r := (*line)[0]
			if *line = (*line)[1:]; len(*line) == 0 {
				*line = nil
			}
			// Most followers in the line have a leader by their turn, and must not use it up.
			if el := &r.election; el.queued && r.leader != 0 && !r.dirty && !el.leaderless() && !el.challenges() {
				el.queued = false
			} else if el.queued {
				p.started++
				el.campaign()
			}
		}
	}
	if p.started > 0 && !p.timer.Pending() {
		p.timer = p.loop.After(campaignPace, func() {
			p.started = 0
			p.run()
		})
	}
}

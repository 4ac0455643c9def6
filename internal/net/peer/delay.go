package peer

import (
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/backoff"
	"github.com/drover-mq/drover/internal/base/ident"
)

const (
	// askAfter is how long a link may make no progress before the peer is asked for
	// an answer. It is just over a beat, so that a healthy link is seldom asked.
	askAfter = 300 * time.Millisecond
	// The peer then has three of its slow round trips to answer, within these bounds.
	answerWaitMin = 450 * time.Millisecond
	answerWaitMax = 2 * time.Second
	// Where a node's links are all slow, the wait may grow further: to swampedWaitMax for a
	// peer that says so of itself, and to overloadWaitMax if this node finds it so, since
	// another leader would then be no easier to reach.
	swampedWaitMax  = 5 * time.Second
	overloadWaitMax = 15 * time.Second
	// The steps of a search for another route are two such round trips apart, within these.
	stepMin = 100 * time.Millisecond
	stepMax = 400 * time.Millisecond
	// roundTripMax is the slowest round trip that still shows a peer to be of use, unless
	// all are slow.
	roundTripMax = 5 * time.Second
	// lagMax bounds the lag and RoundTrip, and so every wait that follows them.
	lagMax = 5 * time.Second
	// delayMemory is how long a slow round trip takes to be forgotten.
	delayMemory = 10 * time.Second
)

// delay is the slowest recent round trip of a link. It includes the waits in both
// nodes' sockets and loops, so it rises with overload before anything is missed.
type delay struct {
	peak, at time.Duration
}

// value falls from the peak to zero in a straight line.
func (d delay) value(now time.Duration) time.Duration {
	left := max(delayMemory-(now-d.at), 0)
	return d.peak * (left / time.Millisecond) / (delayMemory / time.Millisecond)
}

func (d *delay) note(now, roundTrip time.Duration) {
	if roundTrip > d.value(now) {
		d.peak, d.at = roundTrip, now
	}
}

// step is how long an answer is awaited before the next route is tried. Under overload it
// is long: a detour would take twice the bandwidth, and each change of route causes resends.
func (m *Mesh) step(k *link, now time.Duration) time.Duration {
	return max(m.rarity(k).Stretch(max(stepMin, min(2*k.delay.value(now), stepMax))), lagFactor/2*max(k.theirLag, m.lag.value))
}

// Slack is how much longer than usual an answer from n may take just now. Whoever repeats
// a question on a timer should add it, or else slowness would bring more questions.
func (m *Mesh) Slack(n ident.Node) time.Duration {
	slack := m.lag.allowance()
	if k := m.links[n]; k != nil && !k.down && k.sickSince == 0 {
		slack = max(slack, min(lagFactor*k.theirLag, swampedWaitMax))
	}
	return slack
}

// RoundTrip is how long a round trip to n can be expected to take, by the latest one and by the lag of both nodes.
func (m *Mesh) RoundTrip(n ident.Node) time.Duration {
	k := m.links[n]
	if k == nil {
		return 0
	}
	latest := min(k.pace.excess+k.pace.quickest(), k.delay.value(m.loop.Now()), lagMax)
	return max(latest, m.lag.value, k.theirLag)
}

// Strain is for whoever repeats something on a timer.
func (m *Mesh) Strain() backoff.Strain { return m.strain }

// patience is how long k may make no progress before it is down.
func (m *Mesh) patience(k *link, now time.Duration) time.Duration {
	wait := askAfter + m.spread(k) + max(m.rarity(k).Stretch(answerWaitMin), min(3*k.delay.value(now), answerWaitMax),
		min(lagFactor*k.theirLag, swampedWaitMax), m.lag.allowance())
	// A link that has been idle may have to connect first. A peer that still talks
	// is running, and may only be behind with its reading. A frame that may have crossed the question does not show that.
	wasIdle := k.progressAt == 0 || k.quietSince-k.progressAt > silenceLimit
	stillTalks := k.heardAt-k.quietSince > askAfter+stepMin
	if wasIdle || stillTalks {
		return max(wait, silenceLimit)
	}
	return wait
}

// backlog is how long this node's unread frames had waited, when it last said so.
type backlog struct{ waited, saidAt time.Duration }

// value lasts until the next break of a long turn.
func (b backlog) value(now time.Duration) time.Duration {
	if now-b.saidAt >= beatPeriod {
		return 0
	}
	return b.waited
}

// SayBehind sends the heartbeats that are due in the middle of a long turn. They give the wait of the unread frames as
// this node's lag, so its peers wait up to swampedWaitMax for an answer. It is for a node whose successor would be as swamped.
func (m *Mesh) SayBehind(waited time.Duration) {
	now := m.loop.Now()
	m.backlog = backlog{waited, now}
	for _, k := range m.active {
		if !k.down && now-k.lastSent >= beatPeriod {
			m.greet(k)
		}
	}
}

// A link may take lagFactor times the lag. Beyond lagHeavy the network is full, and its
// links differ far more widely, since one lost packet holds up all that is behind it.
const (
	lagFactor      = 8
	lagHeavy       = 100 * time.Millisecond
	heavyLagFactor = 24
)

// lag is how slow a node's links are in general. Neither one slow peer nor one
// standstill raises it, so it shows that this node or the whole network is overloaded.
type lag struct {
	// value is the recent peak of current.
	value time.Duration
	// current goes by each link's latest wait (pace.excess), and standing by its least since the last beat.
	current, standing lastingMedian
	peak              delay
}

// lastingMedian is the median of the links' waits, as far as that has lasted for two beats.
type lastingMedian struct {
	value, last time.Duration
	waits       []time.Duration // of this beat
}

func (m *lastingMedian) endBeat() {
	var median time.Duration
	if len(m.waits) > 0 {
		slices.Sort(m.waits)
		median = m.waits[(len(m.waits)-1)/2]
	}
	m.value, m.last, m.waits = min(median, m.last, lagMax), median, m.waits[:0]
}

// update runs at each beat.
func (g *lag) update(links []*link, now time.Duration) {
	for _, k := range links {
		if k.pace.excessAt != 0 && now-k.pace.excessAt < delayMemory {
			g.current.waits, g.standing.waits = append(g.current.waits, k.pace.excess), append(g.standing.waits, k.pace.takeLeast())
		}
	}
	g.current.endBeat()
	g.standing.endBeat()
	g.peak.note(now, g.current.value)
	g.value = g.peak.value(now)
}

// allowance is how slow any link may be without that saying anything about its peer.
func (g *lag) allowance() time.Duration {
	return min(lagFactor*g.value+heavyLagFactor*max(g.value-lagHeavy, 0), overloadWaitMax)
}

// Lag is how much longer than they need this node's round trips take in general, by
// the latest of each link.
func (m *Mesh) Lag() time.Duration { return m.lag.current.value }

// StandingLag is as much of Lag as even the quickest recent round trips have had. That is a line which never
// empties, and not a node that stands still now and then, which sending less would not help.
func (m *Mesh) StandingLag() time.Duration { return m.lag.standing.value }

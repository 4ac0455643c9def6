package peer

import "time"

const (
	// askAfter is how long a link may make no progress before the peer is asked for
	// an answer. It is just over a beat, so that a healthy link is seldom asked.
	askAfter = 300 * time.Millisecond
	// The peer then has three of its slow round trips to answer, within these bounds.
	answerWaitMin = 450 * time.Millisecond
	answerWaitMax = 2 * time.Second
	// The steps of a search for another route are two such round trips apart, within these.
	stepMin = 100 * time.Millisecond
	stepMax = 400 * time.Millisecond
	// roundTripMax is the slowest round trip that still shows a peer to be of use.
	roundTripMax = 5 * time.Second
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

// delayOf is the round trip to reckon with on k. Either node's other links count
// too: a node that is swamped hears late from all of them, and says so.
func (m *Mesh) delayOf(k *link, now time.Duration) time.Duration {
	return max(k.delay.value(now), k.theirLag, m.lag)
}

// step is how long an answer is awaited before the next route is tried.
func (m *Mesh) step(k *link, now time.Duration) time.Duration {
	return min(max(2*m.delayOf(k, now), stepMin), stepMax)
}

// patience is how long k may make no progress before it is down.
func (m *Mesh) patience(k *link, now time.Duration) time.Duration {
	wait := askAfter + min(max(3*m.delayOf(k, now), answerWaitMin), answerWaitMax)
	// A link that has been idle may have to connect first. A peer that still talks
	// is running, and may only be behind with its reading.
	wasIdle := k.progressAt == 0 || k.quietSince-k.progressAt > silenceLimit
	stillTalks := k.heardAt-k.quietSince > askAfter
	if wasIdle || stillTalks {
		return max(wait, silenceLimit)
	}
	return wait
}

// averageDelay is the mean delay of the links that are in use and up.
func (m *Mesh) averageDelay(now time.Duration) time.Duration {
	var sum, links time.Duration
	for _, k := range m.active {
		if !k.down {
			sum, links = sum+k.delay.value(now), links+1
		}
	}
	return sum / max(links, 1)
}

package peer

import "time"

// Heartbeats are nearly all that an idle node does, and on a crowded machine they alone can fill its
// network. A link that carries no messages has nobody waiting for it, so it is idle, and gets one
// heartbeat a second in place of four. Its first message, or a call of Mesh.Doubt, has a quiet peer asked at once,
// so that no client waits for the slower verdict.

// idleAfter is how long a link of a small cluster must carry nothing to be idle. A large one has
// less network to spare, so there it is divided by the SizeStrain.
const idleAfter = 10 * time.Second

// use notes that a message goes to k or has come from it, or that an answer is wanted. If k was idle, its
// last echo may be older than a busy link's would be. That must neither end Heard nor count as a long silence.
func (m *Mesh) use(k *link) {
	k.unusedBeats = 0
	if !k.idle {
		return
	}
	k.quicken(m.loop.Now(), m.Heard(k.node))
	k.idle = false
}

// quicken must come before k's heartbeats cease to be spread out. A peer that is quiet is asked at once, and has the usual time to answer.
func (k *link) quicken(now time.Duration, isHeard bool) {
	if isHeard {
		k.heardUntil = now + silenceLimit
	}
	if !k.asked {
		k.quietSince = max(k.quietSince, now-askAfter)
	}
}

// reviewIdle runs at each beat, and makes k idle once it has been unused for long enough. A link that this
// node does not watch is never idle: its heartbeats are for the peer, which may be waiting for them.
func (m *Mesh) reviewIdle(k *link) {
	if k.watchers == 0 || k.wide > 0 || k.down || k.route.relay != 0 {
		m.use(k)
		return
	}
	k.unusedBeats++
	k.idle = k.idle || m.SizeStrain().Stretch(time.Duration(k.unusedBeats)*beatPeriod) > idleAfter && !k.asked
}

package peer

import (
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
)

const (
	beatPeriod = 250 * time.Millisecond
	// silenceLimit is the age at which an echo stops proving life. On a quiet
	// link an echo is up to two beats old when the next arrives.
	silenceLimit = 1250 * time.Millisecond
	// stallLimit is how long a sync may take before the node reports itself.
	stallLimit = 2 * time.Second
	// redialPeriod keeps TCP's backoff from outlasting a partition.
	redialPeriod = 3 * time.Second
	// downMemory is how long a dead node is remembered, and probed, once
	// nobody watches it, so that each new user need not find out again.
	downMemory = time.Minute
	// Up to crowdMin loosely watched peers get heartbeats like any other. Those of
	// a larger crowd are asked in turn, about one each crowdGap, and only if silent.
	crowdMin = 32
	crowdGap = 10 * time.Millisecond
)

// health is the detector's part of a link.
type health struct {
	watchers   int
	loose      int  // those of watchers that can wait for a verdict
	asking     bool // the next frame wants an answer
	active     bool
	down       bool
	resting    bool
	introduced bool

	since      time.Duration // when down last changed, or the node restarted
	downAt     time.Duration
	doubtedAt  time.Duration
	graceFrom  time.Duration // silence before this does not count
	keepUntil  time.Duration // heartbeats go on until then without a watcher
	echo       time.Duration // our latest stamp that came back
	theirStamp time.Duration
	lastSent   time.Duration
	lastRedial time.Duration
}

// Watch starts heartbeats with n, until as many calls of Unwatch.
func (m *Mesh) Watch(n ident.Node) {
	if n == m.Self() {
		return
	}
	k := m.link(n)
	if k.watchers++; k.watchers == 1 && m.loop.Now() > k.keepUntil {
		k.graceFrom = m.loop.Now()
		m.greet(k)
	}
	m.activate(k)
}

// Unwatch undoes one Watch.
func (m *Mesh) Unwatch(n ident.Node) {
	if n == m.Self() {
		return
	}
	k := m.links[n]
	// Linger, so that brief watches in a row add up to a verdict.
	if k.watchers--; k.watchers == 0 && k.down {
		k.keepUntil = m.loop.Now() + downMemory
	} else if k.watchers == 0 {
		k.keepUntil = m.loop.Now() + 2*silenceLimit
	}
}

// WatchLoosely is Watch for the peers that a node's clients lead it to, who may be
// the whole cluster. Their heartbeats together cost a fixed amount, so the more
// there are, the later a silent one is found out.
func (m *Mesh) WatchLoosely(n ident.Node) {
	if m.Watch(n); n != m.Self() {
		m.links[n].loose++
	}
}

// UnwatchLoosely undoes one WatchLoosely.
func (m *Mesh) UnwatchLoosely(n ident.Node) {
	if n == m.Self() {
		return
	}
	k := m.links[n]
	if k.loose--; k.watchers == 1 && !k.down && m.crowd > crowdMin {
		k.watchers = 0 // To linger would be to start the heartbeats that it was spared.
		return
	}
	m.Unwatch(n)
}

// Doubt hastens the verdict on a loosely watched peer.
func (m *Mesh) Doubt(n ident.Node) {
	if k := m.links[n]; k != nil {
		k.doubtedAt = m.loop.Now()
	}
}

func (k *link) onlyLoose() bool { return k.loose == k.watchers && (k.loose > 0 || k.down) }

// inCrowd reports whether k is asked now and then, in place of heartbeats.
func (m *Mesh) inCrowd(k *link) bool { return m.crowd > crowdMin && k.onlyLoose() }

func (m *Mesh) crowdPeriod() time.Duration { return time.Duration(m.crowd) * crowdGap }

// spares reports whether k is in the crowd, and it is not its turn to be asked.
func (m *Mesh) spares(k *link) bool {
	if k.down {
		return m.inCrowd(k) && m.loop.Now()-k.lastSent < m.crowdPeriod()
	}
	return m.inCrowd(k) && k.echo >= k.doubtedAt && m.loop.Now()-k.echo < m.crowdPeriod()
}

// Alive is optimistic: it holds unless n was watched and stayed silent,
// refuses connections, or says that its disk has stalled.
func (m *Mesh) Alive(n ident.Node) bool {
	k := m.links[n]
	return k == nil || !k.down
}

// Since is how long Alive has had its present value, in n's present run.
func (m *Mesh) Since(n ident.Node) time.Duration {
	if k := m.links[n]; k != nil {
		return m.loop.Now() - k.since
	}
	return m.loop.Now()
}

// Heard reports whether n has lately completed a round trip.
func (m *Mesh) Heard(n ident.Node) bool {
	k := m.links[n]
	return n == m.Self() || k != nil && !k.down && k.echo != 0 && m.loop.Now()-k.echo < silenceLimit
}

// Rest tells the peers that this node is about to stop.
func (m *Mesh) Rest() {
	m.resting = true
	for _, k := range m.active {
		m.greet(k)
	}
}

// Resting reports whether n has said that it is about to stop.
func (m *Mesh) Resting(n ident.Node) bool {
	k := m.links[n]
	return n == m.Self() && m.resting || k != nil && k.resting
}

// Links counts the peers that this node exchanges heartbeats with.
func (m *Mesh) Links() int { return len(m.active) }

// Broken takes the network's word that frames to addr may have been lost.
func (m *Mesh) Broken(addr string, refused bool) {
	for _, k := range slices.Clone(m.byAddr[addr]) {
		switch {
		case k.down || k.sent == 0:
		case refused:
			m.setDown(k, true)
		default:
			m.greet(k) // If it was killed, the next dial will say so.
			m.emit(k, Reset)
		}
	}
}

func (m *Mesh) activate(k *link) {
	if !k.active {
		k.active = true
		m.active = append(m.active, k)
	}
}

// AnsweredSince reports whether n has completed a round trip that began at t or
// later. If not, it asks n for one now.
func (m *Mesh) AnsweredSince(n ident.Node, t time.Duration) bool {
	if m.HeardSince(n, t) {
		return true
	}
	if k := m.link(n); !k.down {
		k.asking = true
		m.greet(k)
	}
	return false
}

// HeardSince is AnsweredSince without the question.
func (m *Mesh) HeardSince(n ident.Node, t time.Duration) bool {
	if n == m.Self() {
		return true
	}
	k := m.link(n)
	return !k.down && k.echo >= t
}

func (m *Mesh) hear(k *link, h *header) {
	now := m.loop.Now()
	if h.stamp >= k.theirStamp {
		k.theirStamp, k.resting = h.stamp, h.flags&flagResting != 0
	}
	if h.flags&flagWatching != 0 {
		if !k.active {
			k.graceFrom = now
			m.greet(k)
		}
		k.keepUntil = max(k.keepUntil, now+silenceLimit)
		m.activate(k)
	}
	if h.flags&flagAsking != 0 {
		m.greet(k)
	}
	if h.flags&flagStalled != 0 {
		m.setDown(k, true)
		return
	}
	if h.echoBoot == m.Boot() && h.echo <= now {
		k.echo = max(k.echo, h.echo)
	}
	if k.down && k.echo >= k.downAt && now-k.echo < silenceLimit {
		m.setDown(k, false)
	}
}

func (m *Mesh) setDown(k *link, down bool) {
	if k.down == down {
		return
	}
	now := m.loop.Now()
	k.down, k.since, k.lastRedial = down, now, now
	if !down {
		k.keepUntil = min(k.keepUntil, now+silenceLimit)
		m.opts.Log.Debug("peer is up", "peer", k.addr)
		m.emit(k, Up)
		return
	}
	k.downAt, k.keepUntil = now, now+downMemory
	m.activate(k)
	m.opts.Log.Debug("peer is down", "peer", k.addr)
	m.emit(k, Down)
}

func (m *Mesh) beat() {
	now := m.loop.Now()
	// If this node was the one that stood still, the silence proves nothing.
	wasStalled := now-m.lastBeat > 2*beatPeriod
	m.lastBeat = now
	m.crowd = 0
	m.active = slices.DeleteFunc(m.active, func(k *link) bool {
		if k.onlyLoose() {
			m.crowd++
		}
		if k.active = k.watchers > 0 || now < k.keepUntil; !k.active && k.down {
			k.down, k.since = false, now
		}
		return !k.active
	})
	for _, k := range slices.Clone(m.active) {
		spared, redialAfter := m.spares(k), redialPeriod
		if m.inCrowd(k) {
			// A machine that is only overloaded never recovers if the whole cluster keeps dialling it.
			redialAfter = max(redialAfter, 4*m.crowdPeriod())
		}
		if wasStalled || spared {
			k.graceFrom = now
		}
		if k.watchers > 0 && now-max(k.echo, k.graceFrom) > silenceLimit {
			m.setDown(k, true)
		}
		if k.down && now-k.lastRedial > redialAfter && !m.addrInUse(k.addr) {
			k.lastRedial = now
			m.net.Drop(k.addr)
		}
		k.asking = k.asking || m.inCrowd(k) && !spared
		if k.asking || now-k.lastSent > beatPeriod/2 && (!spared || !k.down && now < k.keepUntil) {
			m.greet(k)
		}
	}
}

// addrInUse reports whether a newer disk answers at a dead one's address.
func (m *Mesh) addrInUse(addr string) bool {
	return slices.ContainsFunc(m.byAddr[addr], func(k *link) bool { return m.Heard(k.node) })
}

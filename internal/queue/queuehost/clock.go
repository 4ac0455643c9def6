package queuehost

import (
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/net/peer"
	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/queue/session/protocol"
)

const (
	// takeoverWait is how long a new leader waits for other copies' readings.
	takeoverWait = 500 * time.Millisecond
	// readingLasts is when a busy follower asks again, since monotonic clocks drift.
	readingLasts = time.Minute
	// wallGrain is how far the wall clock may move before the log is told.
	wallGrain = 250 * time.Millisecond
)

// clock is one copy's reading of its queue's time.
//
// The queue's time is the leader's monotonic clock plus an offset, so setting a
// wall clock does nothing to it. A new leader must carry on from the old one.
// Entries do not tell it how: the last may be hours old, and have arrived a moment
// ago in a snapshot. So each copy of a queue that is [queue.Queue.Timed] asks the
// others for the time, and then keeps its own offset. A reading that has travelled
// is behind by its delay, which makes waits longer and never shorter.
//
// The wall clock is used only when no copy in reach has run since the last entry.
// It then says how long they were down.
type clock struct {
	copy *Machine
	// offsetMillis is the queue's time less the loop's. With accuracy Guessed it is
	// only a lower bound, from the entries applied.
	offsetMillis int64
	accuracy     protocol.Accuracy
	// term is that of the leader whose clock this follows.
	// Invariant: it is at least that of the state's Clock.
	term    uint64
	started bool          // offsetMillis has been set
	askAt   time.Duration // the earliest time to ask again
}

func (c *clock) loopMillis() int64 { return c.copy.host.loop.Now().Milliseconds() }
func (c *clock) nowMillis() int64  { return c.loopMillis() + c.offsetMillis }

// applied follows a change of the state.
func (c *clock) applied() {
	state := c.copy.state
	lowerBound := state.NowMillis() - c.loopMillis()
	if term := state.Clock().Term; term > c.term || !c.started {
		// That leader may have started behind our reading. If we kept it, the
		// queue's time would jump ahead when we came to lead.
		c.term, c.offsetMillis, c.started = term, lowerBound, true
		c.accuracy, c.askAt = min(c.accuracy, protocol.Behind), min(c.askAt, c.copy.host.loop.Now()+retryAfter)
	}
	c.offsetMillis = max(c.offsetMillis, lowerBound)
	if c.accuracy == protocol.Guessed && c.following() {
		c.accuracy = protocol.Behind
	}
	c.refresh()
}

// following tells the entries that a leader sends from those that a restart replays.
func (c *clock) following() bool {
	leader := c.copy.group.Leader()
	return leader != 0 && leader != c.copy.host.mesh.Self()
}

// refresh asks for a reading if a follower needs one, and has not just asked.
func (c *clock) refresh() {
	m := c.copy
	if m.leader != nil || !m.state.Timed() {
		return
	}
	if now := m.host.loop.Now(); now >= c.askAt {
		c.askAt = now + retryAfter
		c.tell(c.others(), true)
	}
}

func (c *clock) wantsReading() bool { return c.accuracy != protocol.Exact && c.copy.state.Timed() }

// reached follows the repair of a link, on which a question may have been lost.
func (c *clock) reached(n ident.Node) {
	if c.wantsReading() && slices.Contains(c.others(), n) {
		c.tell([]ident.Node{n}, true)
	}
}

func (c *clock) others() []ident.Node {
	var nodes []ident.Node
	for _, o := range c.copy.group.Config().Members {
		if o.Node != c.copy.host.mesh.Self() {
			nodes = append(nodes, o.Node)
		}
	}
	return nodes
}

// reading is this copy's best idea of the queue's time.
func (c *clock) reading() protocol.Time {
	t := protocol.Time{NowMillis: c.nowMillis(), Term: c.term, Accuracy: c.accuracy}
	if c.accuracy == protocol.Guessed {
		byWall := c.copy.host.loop.Wall().UnixMilli() - c.copy.state.Clock().WallAheadMillis
		t.NowMillis = max(t.NowMillis, byWall)
	}
	return t
}

func (c *clock) tell(nodes []ident.Node, asks bool) {
	h, t := c.copy.host, c.reading()
	t.Asks = asks
	for _, n := range nodes {
		h.mesh.Send(n, peer.ToQueue, t.Append(h.begin(protocol.KindTime, c.copy.id, queue.Epoch{})))
	}
}

func (c *clock) receive(from ident.Node, t protocol.Time) {
	if t.Asks {
		c.tell([]ident.Node{from}, false)
	}
	l := c.copy.leader
	switch {
	case l != nil && !l.takeover.done:
		l.takeover.hear(from, t)
		l.stepSoon()
	case l != nil || t.Accuracy != protocol.Exact || t.Term < c.term:
	case c.accuracy != protocol.Exact || t.Term > c.term || from == c.copy.group.Leader():
		c.set(t.NowMillis, t.Term)
	}
}

func (c *clock) set(nowMillis int64, term uint64) {
	c.offsetMillis = max(nowMillis, c.copy.state.NowMillis()) - c.loopMillis()
	c.term, c.accuracy, c.started = term, protocol.Exact, true
	c.askAt = c.copy.host.loop.Now() + readingLasts
}

// takeover is a new leader's search for the queue's time. It proposes nothing
// meanwhile: a message stamped by a clock that then jumped ahead would expire early.
type takeover struct {
	clock   *clock
	awaited []ident.Node
	until   time.Duration
	done    bool

	// These describe the best reading so far.
	offsetMillis int64
	accuracy     protocol.Accuracy
	// guesses are the offsets of the readings that are only Guessed.
	guesses []int64
}

func (c *clock) beginTakeover() takeover {
	h, own := c.copy.host, c.reading()
	t := takeover{clock: c, until: h.loop.Now() + takeoverWait}
	t.consider(own)
	if c.wantsReading() {
		t.awaited = c.others()
		c.tell(t.awaited, true)
	}
	return t
}

func (t *takeover) hear(from ident.Node, r protocol.Time) {
	i := slices.Index(t.awaited, from)
	if i < 0 {
		return
	}
	t.awaited = slices.Delete(t.awaited, i, i+1)
	if r.Term >= t.clock.term {
		t.consider(r)
	}
}

// consider keeps the most accurate reading. Of guesses it takes the median, or the
// earlier of two, so that one wall clock which is ahead expires nothing.
func (t *takeover) consider(r protocol.Time) {
	offset := r.NowMillis - t.clock.loopMillis()
	switch {
	case r.Accuracy < t.accuracy:
	case r.Accuracy > t.accuracy:
		t.offsetMillis, t.accuracy = offset, r.Accuracy
	case r.Accuracy == protocol.Guessed:
		t.guesses = append(t.guesses, offset)
		slices.Sort(t.guesses)
		t.offsetMillis = t.guesses[(len(t.guesses)-1)/2]
	default:
		t.offsetMillis = max(t.offsetMillis, offset)
	}
}

// finish starts the leader's clock if there is no more to wait for, and reports
// whether it runs.
func (t *takeover) finish(term uint64) bool {
	if t.done {
		return true
	}
	c, h := t.clock, t.clock.copy.host
	mayHearBetter := t.accuracy != protocol.Exact && slices.ContainsFunc(t.awaited, h.mesh.Alive)
	if mayHearBetter && h.loop.Now() < t.until {
		return false
	}
	t.done, t.awaited, t.guesses = true, nil, nil
	c.set(c.loopMillis()+t.offsetMillis, term)
	if c.copy.state.Timed() {
		c.tell(c.others(), false)
	}
	return true
}

package queuehost

import (
	"iter"
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/net/peer"
	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/queue/session/protocol"
	"github.com/drover-mq/drover/internal/queue/session/sweep"
	"github.com/drover-mq/drover/internal/raft/member"
)

const (
	// takeoverWait is how long a new leader waits for other copies' readings.
	takeoverWait = 500 * time.Millisecond
	// wallsAskedMax is how often it asks again, if it needs most of their wall clocks and has not heard them.
	wallsAskedMax = 10
	// readingLasts is when a busy follower asks again, since monotonic clocks drift.
	readingLasts = time.Minute
	// wallGrain is how far the wall clock may move before the log is told.
	wallGrain = 250 * time.Millisecond
	// wallsAgree is how far apart wall clocks may be that are all right.
	wallsAgree = time.Second
)

// clock is one copy's reading of its queue's time.
//
// The queue's time is the leader's monotonic clock plus an offset, so setting a
// wall clock does nothing to it. A new leader must carry on from the old one.
// Entries do not tell it how: the last may be hours old, and have arrived a moment
// ago in a snapshot. So each copy of a queue that is [queue.Queue.Timed] asks the
// others for the time, and then keeps its own offset. A reading that has travelled
// is behind by its delay, which makes waits longer and never shorter. One that has run by a
// copy's own clock may be ahead, so each later entry takes off what it can have gained.
//
// Wall clocks are used only when no copy in reach has had the time from a leader since it started or caught up.
// They then say how long ago the last entry was. That span begins by the latest of the copies'
// clocks, and ends by the earliest: see outageMillis. It is not counted without most of them.
// Nor is it longer than any one machine's clock has advanced: see longestOutageMillis.
// Since all wall clocks may be wrong, some machine's uptime must vouch for it too: see vouchedOutageMillis.
type clock struct {
	*site
	owner clockOwner
	// offset is the queue's time less the loop's. With accuracy Guessed it is only a
	// lower bound, from the entries applied and from the mark of its checkpoint.
	offset   time.Duration
	accuracy protocol.Accuracy
	// asOfMillis is the latest of the queue's times at which the reading is known not to have been ahead.
	asOfMillis int64
	// term is that of the leader whose clock this follows.
	// Invariant: it is at least that of the state's Clock.
	term    uint64
	started bool          // offset has been set
	askAt   time.Duration // the earliest time to ask again
	// heard has the other members' clocks as last heard, against the loop's time.
	heard []queue.Reading
}

// A clockOwner is a Machine or a Shelf.
type clockOwner interface {
	// reachedMillis is a time that the clock has certainly reached.
	reachedMillis() int64
	// lastStamp says when the last entry was made, and what the machines' clocks read.
	lastStamp() stampedEntry
	timed() bool
	// takingOver returns nil unless the owner leads.
	takingOver() *takeover
}

// A stampedEntry is what is needed to time the outage that followed an entry.
type stampedEntry struct {
	atMillis int64
	queue.Clock
	// mayLackUptimes says that it is from before version.Fourth, when a machine kept no uptime over its reboot.
	mayLackUptimes bool
}

func (c *clock) loopNow() time.Duration { return c.host.loop.Now() }
func (c *clock) nowMillis() int64       { return (c.loopNow() + c.offset).Milliseconds() }

// offsetMillis rounds down, so that a clock which is set from it is never ahead.
func (c *clock) offsetMillis() int64 {
	millis := c.offset.Milliseconds()
	if c.offset < time.Duration(millis)*time.Millisecond {
		millis--
	}
	return millis
}

// offsetOf is the offset with which the queue's time would now be the given one.
func (c *clock) offsetOf(millis int64) time.Duration {
	return time.Duration(millis)*time.Millisecond - c.loopNow()
}

// mostGained is how far a reading that was right at some time can have been ahead when the last entry was made.
// What it gains after that shortens a wait only in proportion, as the leader's own clock may.
func (c *clock) mostGained(asOfMillis int64) time.Duration {
	return time.Duration(max(c.owner.reachedMillis()-asOfMillis, 0)) * (time.Millisecond / driftParts)
}

// isSource reports whether the queue's time is this clock's.
func (c *clock) isSource() bool {
	t := c.owner.takingOver()
	return t != nil && t.done
}

// applied follows a change of the state.
func (c *clock) applied(state *queue.Queue) {
	lowerBound := c.offsetOf(state.NowMillis())
	if term := state.Clock().Term; term > c.term || !c.started {
		// That leader may have started behind our reading. If we kept it, the
		// queue's time would jump ahead when we came to lead.
		c.term, c.offset, c.asOfMillis, c.started = term, lowerBound, state.NowMillis(), true
		c.accuracy, c.askAt = min(c.accuracy, protocol.Behind), min(c.askAt, c.loopNow()+retryAfter)
	}
	if !c.isSource() {
		c.offset -= c.mostGained(c.asOfMillis)
	}
	c.offset, c.asOfMillis = max(c.offset, lowerBound), max(c.asOfMillis, state.NowMillis())
	if c.accuracy == protocol.Guessed && c.following() {
		c.accuracy = protocol.Behind
	}
}

// following tells the entries that a leader sends from those that a restart replays.
func (c *clock) following() bool {
	leader := c.members.Leader()
	return leader != 0 && leader != c.host.mesh.Self()
}

// refresh asks for a reading if a follower needs one, and has not just asked.
func (c *clock) refresh() {
	if c.owner.takingOver() == nil && c.owner.timed() && c.loopNow() >= c.askAt {
		c.askAt = c.loopNow() + retryAfter
		c.tell(c.others(), true)
	}
}

func (c *clock) wantsReading() bool { return c.accuracy != protocol.Exact && c.owner.timed() }

// hearNews asks again on each link on which a question may have been lost.
func (c *clock) hearNews(news sweep.News) sweep.Cost {
	if !c.wantsReading() {
		return sweep.Passed
	}
	c.tell(slices.DeleteFunc(c.others(), func(n ident.Node) bool { return !news[n].MayHaveLost }), true)
	return sweep.Served
}

func (c *clock) others() []ident.Node {
	var nodes []ident.Node
	for _, o := range c.members.Config().Members {
		if o.Node != c.host.mesh.Self() {
			nodes = append(nodes, o.Node)
		}
	}
	return nodes
}

func (c *clock) reading() protocol.Time {
	h := c.host
	t := protocol.Time{NowMillis: c.nowMillis(), WallMillis: h.loop.Wall().UnixMilli(), Term: c.term, Accuracy: c.accuracy}
	t.Boot, t.UptimeMillis = h.options.Uptime.Boot, (h.options.Uptime.AtStart + c.loopNow()).Milliseconds()
	if !c.isSource() {
		t.AgeMillis = t.NowMillis - c.asOfMillis
	}
	return t
}

func (c *clock) tell(nodes []ident.Node, asks bool) {
	t := c.reading()
	t.Asks = asks
	for _, n := range nodes {
		c.host.sendTime(n, c.id, t)
	}
}

func (h *Host) sendTime(to ident.Node, g ident.Group, t protocol.Time) {
	h.mesh.Send(to, peer.ToQueue, t.Append(h.begin(protocol.KindTime, g, queue.Epoch{})))
}

func (c *clock) receive(from ident.Node, t protocol.Time) {
	if t.Asks {
		c.tell([]ident.Node{from}, false)
	}
	others := c.others()
	now := c.loopNow().Milliseconds()
	c.heard = slices.DeleteFunc(c.heard, func(r queue.Reading) bool { return r.Node == from || !slices.Contains(others, r.Node) })
	c.heard = append(c.heard, queue.Reading{Node: from, WallMillis: t.WallMillis - now, Boot: t.Boot, UptimeMillis: t.UptimeMillis - now})
	switch takeover := c.owner.takingOver(); {
	case takeover != nil:
		takeover.hear(from, t)
	case t.Accuracy != protocol.Exact || t.Term < c.term:
	case c.accuracy != protocol.Exact || t.Term > c.term || from == c.members.Leader():
		c.set(c.offsetBy(t), t.Term)
		c.asOfMillis = max(t.NowMillis-t.AgeMillis, c.owner.reachedMillis())
	}
}

// offsetBy is the offset that another copy's reading gives. That copy may lack entries which this one has.
func (c *clock) offsetBy(t protocol.Time) time.Duration {
	return c.offsetOf(t.NowMillis) - c.mostGained(t.NowMillis-t.AgeMillis)
}

func (c *clock) set(offset time.Duration, term uint64) {
	c.offset = max(offset, c.offsetOf(c.owner.reachedMillis()))
	c.term, c.accuracy, c.started = term, protocol.Exact, true
	c.askAt = c.loopNow() + readingLasts
}

// wallsMillis returns what the copies' wall clocks read now, in order and in some room, and whether that is most of the voters'.
func (c *clock) wallsMillis(room *[8]int64) (all []int64, most bool) {
	all = append(room[:0], c.host.loop.Wall().UnixMilli())
	for _, r := range c.heard {
		all = append(all, c.loopNow().Milliseconds()+r.WallMillis)
	}
	slices.Sort(all)
	config := c.members.Config()
	return all, 2*len(all) > max(config.Size(member.Before), config.Size(member.After))
}

// outageMillis says how long ago the last entry was made, given its wall time and the copies' wall clocks in order.
//
// It believes the earliest clock, so nothing is early unless all are wrong. It passes over those that read
// earlier than the entry, and so have been set back, only if the others are most of them and agree.
func outageMillis(entryMillis int64, walls []int64) int64 {
	setBack, _ := slices.BinarySearch(walls, entryMillis)
	if rest := walls[setBack:]; len(rest) > setBack && rest[len(rest)-1]-rest[0] <= wallsAgree.Milliseconds() {
		walls = rest
	}
	return max(walls[0]-entryMillis, 0)
}

// readings yields how far the clocks of this machine, and of those heard, are now ahead of some time.
func (c *clock) readings(ofMillis int64) iter.Seq[queue.Reading] {
	return func(yield func(queue.Reading) bool) {
		h, now := c.host, c.loopNow().Milliseconds()
		uptime := h.options.Uptime
		own := queue.Reading{Node: h.mesh.Self(), WallMillis: h.loop.Wall().UnixMilli() - ofMillis, Boot: uptime.Boot, UptimeMillis: uptime.AtStart.Milliseconds() + now - ofMillis}
		if !yield(own) {
			return
		}
		for _, r := range c.heard {
			r.WallMillis, r.UptimeMillis = r.WallMillis+now-ofMillis, r.UptimeMillis+now-ofMillis
			if !yield(r) {
				return
			}
		}
	}
}

func readingOf(stamp *queue.Clock, n ident.Node) (queue.Reading, bool) {
	if i := slices.IndexFunc(stamp.Readings, func(r queue.Reading) bool { return r.Node == n }); i >= 0 {
		return stamp.Readings[i], true
	}
	return queue.Reading{}, false
}

// longestOutageMillis is the most that one machine allows for the time since the last entry, given its
// reading against that entry's time. Only a clock that has run backwards is certainly wrong, and allows anything.
func longestOutageMillis(stamp *queue.Clock, now queue.Reading) int64 {
	then, wasHeard := readingOf(stamp, now.Node)
	switch {
	case !wasHeard:
		return max(now.WallMillis-stamp.WallAheadMillis, 0)
	case now.Boot != 0 && now.Boot == then.Boot:
		return max(now.UptimeMillis-then.UptimeMillis, 0)
	case now.WallMillis-then.WallMillis < -wallsAgree.Milliseconds():
		return queue.Never
	}
	return max(now.WallMillis-then.WallMillis, 0)
}

// vouchedOutageMillis is how much time has certainly passed since the last entry: the most that a machine's uptime has advanced.
func (c *clock) vouchedOutageMillis(last *stampedEntry) (millis int64) {
	if last.mayLackUptimes || c.host.options.Uptime.Boot == 0 {
		return queue.Never
	}
	for now := range c.readings(last.atMillis) {
		if then, _ := readingOf(&last.Clock, now.Node); then.Boot != 0 && now.Boot != 0 {
			millis = max(millis, now.UptimeMillis-then.UptimeMillis)
		}
	}
	return millis
}

// takeover is a new leader's search for the queue's time. It proposes nothing
// meanwhile: a message stamped by a clock that then jumped ahead would expire early.
type takeover struct {
	clock   *clock
	awaited []ident.Node
	until   time.Duration
	asked   int // again
	done    bool

	// These describe the best reading so far.
	offset   time.Duration
	accuracy protocol.Accuracy
}

func (c *clock) beginTakeover() takeover {
	t := takeover{clock: c, until: c.loopNow() + takeoverWait, offset: c.offset, accuracy: c.accuracy}
	if c.wantsReading() {
		t.awaited = c.others()
		c.tell(t.awaited, true)
	}
	return t
}

// hear prefers an exact reading, and keeps the least behind. The others are all lower bounds.
func (t *takeover) hear(from ident.Node, r protocol.Time) {
	t.awaited = slices.DeleteFunc(t.awaited, func(n ident.Node) bool { return n == from })
	switch offset := t.clock.offsetBy(r); {
	case r.Term < t.clock.term, r.Accuracy != protocol.Exact && t.accuracy == protocol.Exact:
	case r.Accuracy == protocol.Exact && t.accuracy != protocol.Exact:
		t.offset, t.accuracy = offset, r.Accuracy
	default:
		t.offset, t.accuracy = max(t.offset, offset), max(t.accuracy, r.Accuracy)
	}
}

// finish starts the leader's clock if there is no more to wait for, and reports
// whether it runs.
func (t *takeover) finish(term uint64) bool {
	if t.done {
		return true
	}
	c := t.clock
	mayHearBetter := t.accuracy != protocol.Exact && slices.ContainsFunc(t.awaited, c.host.mesh.Alive)
	if mayHearBetter && c.loopNow() < t.until {
		return false
	}
	var last stampedEntry
	if t.accuracy != protocol.Exact {
		last = c.owner.lastStamp()
	}
	walls, most := c.wallsMillis(new([8]int64))
	if mayHearBetter && !most && last.Corroborated && t.asked < wallsAskedMax {
		t.asked, t.until = t.asked+1, c.loopNow()+takeoverWait
		c.tell(t.awaited, true)
		return false
	}
	if most && last.Corroborated {
		outage := min(outageMillis(last.atMillis+last.WallAheadMillis, walls), c.vouchedOutageMillis(&last))
		for r := range c.readings(last.atMillis) {
			outage = min(outage, longestOutageMillis(&last.Clock, r))
		}
		t.offset = max(t.offset, c.offsetOf(last.atMillis+outage))
	}
	t.done, t.awaited = true, nil
	c.set(t.offset, term)
	c.asOfMillis = c.nowMillis()
	if c.owner.timed() {
		c.tell(c.others(), true)
	}
	return true
}

package core

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/drover-mq/drover/internal/base/health"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/base/verdict"
	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/base/wire"
	"github.com/drover-mq/drover/internal/net/peer"
)

const (
	// probeKey is written to make the log sync, for a peer that asks how long that takes.
	probeKey = "health/probe"
	// witnessesMax is how many machines are asked.
	witnessesMax = 7
	// hungAfter is how long other work on the disk must take to count as a slow sync. Some of it is large, and no client waits for it.
	hungAfter = 5 * time.Second
	// readBytesMin is what a read costs a disk at least.
	readBytesMin = 64 << 10
)

// examiner shows the node's signs to its judge, and keeps the machine's verdict.
type examiner struct {
	judge   verdict.Judge
	verdict verdict.Verdict
	reads   *readTimer
	work    *timedLoop
	written uint64 // what this cell has added to Siblings.diskBytes for its writes
}

// readTimer times the reads that run off the loop.
type readTimer struct {
	loop      loop.Loop
	diskBytes *atomic.Uint64
	begun     []time.Duration // those that have not ended, in order
	longest   time.Duration   // of those that have ended since the last take
}

func (t *readTimer) take(now time.Duration) time.Duration {
	longest := t.longest
	if t.longest = 0; len(t.begun) > 0 {
		return max(longest, now-t.begun[0])
	}
	return longest
}

// begin is the OnRead of the log and of the cold files.
func (t *readTimer) begin(bytes int) (ended func()) {
	began := t.loop.Now()
	t.diskBytes.Add(uint64(max(bytes, readBytesMin)))
	t.begun = append(t.begun, began)
	return func() {
		i, _ := slices.BinarySearch(t.begun, began)
		t.begun, t.longest = slices.Delete(t.begun, i, i+1), max(t.longest, t.loop.Now()-began)
	}
}

// timedLoop is the loop as the log and the cold files see it. It times all that they do off the loop.
type timedLoop struct {
	loop.Loop
	begun []time.Duration // the work that has not ended, in order
}

// Go implements loop.Loop.
func (t *timedLoop) Go(work, done func()) {
	began := t.Now()
	t.begun = append(t.begun, began)
	t.Loop.Go(work, func() {
		i, _ := slices.BinarySearch(t.begun, began)
		t.begun = slices.Delete(t.begun, i, i+1)
		done()
	})
}

// hungFor is how long the oldest work has taken, if that is too long.
func (t *timedLoop) hungFor(now time.Duration) time.Duration {
	if len(t.begun) == 0 || now-t.begun[0] < hungAfter {
		return 0
	}
	return now - t.begun[0]
}

// Verdict is the health of the node's machine.
func (c *Core) Verdict() verdict.Verdict { return c.examiner.verdict }

// examine runs at each tick of the mesh, which is every verdict.Period.
func (c *Core) examine() {
	judge, now := &c.examiner.judge, c.loop.Now()
	judge.Observe(now, c.signs(now))
	if judge.HasQuestion(now) {
		witnesses := c.Mesh.Sickness.Witnesses(witnessesMax)
		question := wire.Uint(wire.Bool(nil, false), judge.Ask(now, len(witnesses)))
		for _, n := range witnesses {
			c.Mesh.Send(n, peer.Health, question)
		}
	}
	c.followVerdict()
}

func (c *Core) signs(now time.Duration) verdict.Signs {
	e, log := &c.examiner, c.Log.Stats()
	written := max(log.WrittenBytes+uint64(log.PendingBytes)+c.Cold.WrittenBytes(), e.written)
	s := verdict.Signs{Sync: c.Log.TakeLongestWait(), Read: e.reads.take(now), DiskBytes: c.config.Siblings.diskBytes.Add(written - e.written)}
	if hung := e.work.hungFor(now); hung > s.Read { // A read that hangs is named as such.
		s.Sync = max(s.Sync, hung)
	}
	e.written = written
	if c.config.CPUTime != nil {
		s.CPU = c.config.CPUTime()
	}
	if c.config.Restraint != nil {
		s.Restraint = c.config.Restraint()
	}
	s.Failing, _ = c.Disk.Failing()
	s.LinksAreWorst, s.NetworkIsSlow = c.Mesh.Sickness.HasWorstLinks(), c.Mesh.Sickness.NetworkIsSlow()
	return s
}

// receiveHealth takes a peer's question, or its answer.
func (c *Core) receiveHealth(from ident.Node, msg []byte) {
	judge, in, now := &c.examiner.judge, wire.NewReader(msg), c.loop.Now()
	isAnswer, question := in.Bool(), in.Uint()
	if isAnswer {
		if r := readReading(in); in.Err() == nil {
			judge.Answer(now, question, r)
			c.followVerdict()
		}
		return
	}
	if c.Mesh.Stalled() {
		return // It would be far too late.
	}
	if c.Log.Stats().PendingBytes == 0 && !c.DiskFull() {
		c.Log.Put(probeKey, []byte{0})
	}
	c.Log.Sync(func() {
		r := judge.Reading(c.loop.Now(), c.loop.Now()-now)
		head := wire.Uint(wire.Bool(nil, true), question)
		answer := appendReading(head, r)
		if c.ActiveVersion() >= version.Seventh {
			answer = wire.Int(answer, int64(1000*r.Crowding))
		}
		c.Mesh.Send(from, peer.Health, answer)
	})
}

func appendReading(b []byte, r verdict.Reading) []byte {
	b = wire.Int(wire.Int(wire.Int(b, r.Disk), r.Loop), r.LatePerSecond)
	return wire.Int(wire.Int(b, r.Stopped), int64(1000*r.Cores)) // v0.6.0 ignores these, and does not send them.
}

func readReading(in *wire.Reader) verdict.Reading {
	r := verdict.Reading{Disk: time.Duration(in.Int()), Loop: time.Duration(in.Int()), LatePerSecond: time.Duration(in.Int())}
	if in.Len() > 0 {
		r.Stopped, r.Cores = time.Duration(in.Int()), float64(in.Int())/1000
	}
	if in.Len() > 0 {
		r.Crowding = float64(in.Int()) / 1000
	}
	return r
}

// followVerdict tells the peers, the metadata leader and the operator of a change.
func (c *Core) followVerdict() {
	v := c.shareVerdict(c.examiner.judge.Verdict(c.loop.Now()))
	if v == c.examiner.verdict {
		return
	}
	if v.Part != verdict.None && !v.Sick {
		log := c.config.Log.With("part", v.Part.String())
		if v.Part == verdict.Links {
			links := c.Mesh.Sickness.SurveyLinks()
			log = log.With("links", links.Healthy, "slow", links.Slow, "slow_again", links.Recurring, "lag", c.Mesh.Lag().Round(time.Millisecond))
		}
		log.Info("this node was slower than its peers, so they take over its busy queues for a while")
	}
	c.examiner.verdict = v
	c.Mesh.Sickness.SetSick(v.Part != verdict.None)

	c.warnOfVerdict()
	c.Feed.VitalsChanged()
}

// warnOfVerdict also warns of a long standstill that the verdict has excused.
func (c *Core) warnOfVerdict() {
	var sick health.Warning
	if v := c.Verdict(); v.Sick {
		sick = sickWarnings[v.Part]
	}
	for _, code := range []health.Code{health.NodeFrozen, health.DiskSlow, health.LinksSlow} {
		if froze := c.checkup.froze; code == health.NodeFrozen && froze > 0 {
			c.Health.Set(code, true, "the process stood still for %v", froze.Round(100*time.Millisecond))
		} else {
			c.Health.Set(code, code == sick.Code, "%s", sick.Message)
		}
	}
}

// sickWarnings lacks verdict.Faults, whose warning quotes the last fault: see reviewStorage.
var sickWarnings = map[verdict.Part]health.Warning{
	verdict.Process: {Code: health.NodeFrozen, Message: "its process keeps standing still, so it hands over its leaders. It may have a small CPU quota, lack processor time, or be swapping"},
	verdict.Syncs:   {Code: health.DiskSlow, Message: "its disk syncs far more slowly than the others', so it hands over its leaders"},
	verdict.Reads:   {Code: health.DiskSlow, Message: "reads of its disk hang or are slow, so it hands over its leaders"},
	verdict.Links:   {Code: health.LinksSlow, Message: "its network link is far slower than the others', so it hands over its leaders. The link may be lossy, capped or full"},
}

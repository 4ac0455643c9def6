package queuehost

import (
	"time"

	"github.com/drover-mq/drover/internal/queue"
)

// A message's unflagged delivery must be its first. But the queue takes messages back from
// gateways that only seem dead, and such a gateway may still have one to write. So:
//
//   - Every update carries a lease, and a gateway flags what it writes once that has ended.
//     The lease counts from when the last entry that the leader has applied was proposed.
//     Every copy applies that entry later than that, even if the leader has been deposed.
//   - When a copy applies an entry that takes messages back, it sends no flagged delivery
//     until a lease's length after it applied the entry before. By then all leases that
//     rest on earlier entries have ended. Those that rest on later ones exclude the messages.
//
// That needs clocks that run at about the same rate, but no failure detector and no message
// of its own. The length of a lease is in the log (queue.Clock), so that it can grow under
// load. It never shrinks faster than time passes, so the last entry bounds all leases.

const (
	// leaseMin is the longest that a consumer usually waits for what a dead gateway held.
	leaseMin = 1500 * time.Millisecond
	// leaseGrain keeps small changes of the load out of the log.
	leaseGrain = 250 * time.Millisecond
	// leaseMargin is kept back, for the time between a gateway's check and its write.
	leaseMargin = 100 * time.Millisecond
	// Two clocks are taken to differ in rate by less than one part in driftParts.
	driftParts = 1000
)

// leases is what every copy knows of them, by its own clock.
type leases struct {
	// end is when all that rest on the entries applied so far have ended.
	end time.Duration
	// repeatsFrom is when flagged deliveries may be sent.
	repeatsFrom time.Duration
}

// revoked is called while an entry that takes messages back is being applied.
func (ls *leases) revoked() { ls.repeatsFrom = ls.end }

func (ls *leases) applied(state *queue.Queue, now time.Duration) { ls.end = now + leaseLength(state) }

// restored assumes the worst, since a snapshot does not say when its messages came back.
func (ls *leases) restored(state *queue.Queue, now time.Duration) {
	ls.applied(state, now)
	if state.HasRepeats() {
		ls.revoked()
	}
}

func leaseLength(state *queue.Queue) time.Duration {
	return time.Duration(state.Clock().LeaseMillis) * time.Millisecond
}

// lessor is a leader's part.
type lessor struct {
	// proposedEnd is when the leases end that rest on the entries proposed so far.
	proposedEnd time.Duration
	// commitTime is how long the last entry took, until committedAt.
	commitTime, committedAt time.Duration
}

// nextLeaseMillis chooses the length for the entry that is about to be proposed.
func (l *leader) nextLeaseMillis() int64 {
	mesh, now := l.host.mesh, l.now()
	allowance := 2 * l.lessor.commitTime
	if now-l.lessor.committedAt > leaseMin {
		allowance = max(allowance-leaseMin, 0) // That delay may be long over, so it gets no margin on top.
	}
	slowness := (allowance + mesh.Slack(mesh.Self())).Truncate(leaseGrain)
	l.lessor.proposedEnd = max(l.lessor.proposedEnd, l.leases.end, now+min(leaseMin+slowness, queue.LeaseMax))
	return (l.lessor.proposedEnd - now).Milliseconds()
}

// proposedAt is when the last entry applied was proposed, if that was by this leader.
func (l *leader) proposedAt() (_ time.Duration, known bool) {
	return time.Duration(l.state().NowMillis())*time.Millisecond - l.clock.offset, l.takeover.done && l.state().Clock().Term == l.term
}

// leaseEnd is for an update to k, and so on its gateway's clock. It is zero if there is no lease.
func (k *link) leaseEnd() time.Duration {
	l := k.leader
	at, known := l.proposedAt()
	end := at + leaseLength(l.state()) - leaseMargin
	if !known || !k.spoke || end < k.clock.heardAt {
		return 0
	}
	return k.clock.at(end)
}

// repeatWait says when a link's flagged deliveries through some number may be sent. Later
// revocations do not concern them, and must not put them off again and again.
type repeatWait struct {
	through uint64
	until   time.Duration
}

// mayRepeat reports whether a flagged delivery may be sent now. If not, it sets the timer.
func (k *link) mayRepeat(s *queue.Session, d *queue.Delivery) bool {
	l := k.leader
	if d.Number > k.repeats.through {
		k.repeats = repeatWait{s.LastDelivery(), l.leases.repeatsFrom}
	}
	if l.now() < k.repeats.until {
		l.wakeBy(k.repeats.until)
		return false
	}
	return true
}

// timeCommit follows an entry.
func (l *leader) timeCommit() {
	if at, known := l.proposedAt(); known {
		l.lessor.commitTime, l.lessor.committedAt = l.now()-at, l.now()
	}
}

// remoteClock is a lower bound on a gateway's clock, from the quickest of its requests.
type remoteClock struct{ reading, heardAt time.Duration }

func (c remoteClock) at(now time.Duration) time.Duration {
	elapsed := now - c.heardAt
	return c.reading + elapsed - elapsed/driftParts
}

func (c *remoteClock) hear(reading, now time.Duration) {
	if c.heardAt == 0 || reading > c.at(now) {
		*c = remoteClock{reading, now}
	}
}

package queuehost

import (
	"cmp"
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/net/peer"
	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/queue/session/sweep"
	"github.com/drover-mq/drover/internal/raft/member"
)

// outageMin is how long a queue must have been out of use for that not to count towards its expiry. A handover takes far less.
const outageMin = peer.OutageMin

// recordWait is how long after an outage a leader waits for its queue's record. It must serve even if the metadata is down.
const recordWait = 3 * time.Second

// reopenWindow is for how long after an outage each new leader starts the wait for the queue's expiry again.
const reopenWindow = 10 * time.Second

// outages is what a copy knows of the times in which its group had no leader.
type outages struct {
	// metLeader says that some copy has led since this one was started.
	metLeader bool
	wasOnDisk bool // when the node started, so that it is not a new copy
	// leaderlessSince is zero while a leader is known, and before the first news of one.
	leaderlessSince time.Duration
	// reopenUntil follows an outage. Its first leader may hand over before it has committed a Reopen.
	reopenUntil time.Duration
	// doubtUntil is how long a leader that ended an outage waits for its queue's record.
	doubtUntil time.Duration
}

// mayBeOut reports whether the copy has known no leader for long, or at all.
func (o *outages) mayBeOut(now time.Duration) bool {
	return !o.metLeader || o.leaderlessSince != 0 && now-o.leaderlessSince >= outageMin
}

// beginLeading precedes noteLeader, and reports whether the wait for the queue's expiry must start again.
func (o *outages) beginLeading(now time.Duration) (mustReopen bool) {
	if o.mayBeOut(now) {
		o.doubtUntil = now + recordWait
		return true
	}
	return now < o.reopenUntil
}

func (o *outages) noteLeader(isKnown bool, now time.Duration) {
	if !isKnown {
		o.leaderlessSince = cmp.Or(o.leaderlessSince, now)
		return
	}
	if o.mayBeOut(now) && (o.metLeader || o.wasOnDisk) {
		o.reopenUntil = now + reopenWindow
	}
	o.metLeader, o.leaderlessSince = true, 0
}

// A majorityWatch catches an outage that an idle leader sits out: on a slow network it steps down only after many seconds.
type majorityWatch struct {
	// isCutOff says that a majority was silent at the last look.
	isCutOff bool
	lookedAt time.Duration
}

// newMajorityWatch has the first look reach back, for an outage that an earlier leader had yet to record.
func newMajorityWatch(now time.Duration) majorityWatch {
	return majorityWatch{lookedAt: now - reopenWindow}
}

// look reports whether an outage has ended since the last look.
func (w *majorityWatch) look(s *site, o *outages) (hasEnded bool) {
	wasCutOff, since, now := w.isCutOff, w.lookedAt, s.host.loop.Now()
	stayed := func(m member.Member) bool { return !s.host.mesh.OutSince(m.Node, since) }
	w.isCutOff, w.lookedAt = !s.members.Config().Majority(stayed), now
	if w.isCutOff {
		o.reopenUntil = now + reopenWindow
	}
	return wasCutOff && !w.isCutOff
}

// reopen has the next entry start the wait for the queue's expiry again, if it has one.
func (l *leader) reopen() {
	settings, _, _ := l.state().Settings()
	if settings.Expires > 0 && !slices.ContainsFunc(l.log.ops, func(op queue.Op) bool { return op.Kind == queue.Reopen }) {
		l.log.addFirst(queue.Op{Kind: queue.Reopen})
		l.log.urgent = true
	}
}

// reopenIfOverdue catches an outage through which this copy went on leading, as when its machine was frozen.
func (l *leader) reopenIfOverdue() {
	settings, _, _ := l.state().Settings()
	if settings.Expires > 0 && (l.majority.isCutOff || l.clock.nowMillis()-outageMin.Milliseconds() >= l.state().Deadline()) {
		l.reopen()
	}
}

// reopenIfFrozen catches a freeze of the whole node. It must precede any entry, since the sweep that follows one takes a while.
func (l *leader) reopenIfFrozen() {
	if l.freezes != l.host.freezes {
		l.freezes = l.host.freezes
		l.reopen()
	}
}

// watchMajority lists a leader for reviewMajority, if its queue can expire.
func (l *leader) watchMajority() {
	if settings, _, _ := l.settings(); settings.Expires > 0 && l.host.options.Refresh != nil {
		l.host.expiring.Add(l)
	}
}

// These are the costs of a look at a majority, and of an entry.
const (
	lookCost  = 5 * sweep.Passed
	entryCost = 5 * sweep.Served
)

// reviewMajority makes no entry before the outage has ended, so as not to add to an overload.
func (l *leader) reviewMajority() sweep.Cost {
	hasEnded := l.majority.look(&l.site, &l.outages)
	if !hasEnded {
		return lookCost
	}
	l.reopen()
	l.stepSoon()
	return entryCost
}

// awaitsMajority reports whether the leader must propose nothing yet, since any entry would end the queue. An outage
// may just have begun, and the entry would commit after it. The wait ends with a round trip, or else in reopenIfOverdue.
func (l *leader) awaitsMajority() bool {
	nowMillis, dueMillis := l.clock.nowMillis(), l.state().UnusedDeadline()
	if l.expiringSlot == 0 || nowMillis < dueMillis || nowMillis-dueMillis >= outageMin.Milliseconds() {
		return false
	}
	due := l.now() - time.Duration(nowMillis-dueMillis)*time.Millisecond
	if l.group.Config().Majority(func(m member.Member) bool { return l.host.mesh.AnsweredSince(m.Node, due) }) {
		l.reviewMajority()
		return false
	}
	l.wakeBy(l.now() + loop.Grain)
	return true
}

// slowReopensMax keeps the entries of many idle queues from feeding the overload that makes them slow.
const slowReopensMax = 2

// reopenIfSlow precedes the count of an entry as applied. It catches an outage that ended before this leader had noticed it.
func (l *leader) reopenIfSlow() {
	if l.log.inFlight == 0 || l.now()-l.log.lastProposal < outageMin {
		l.slowCommits = 0
	} else if l.slowCommits++; l.slowCommits <= slowReopensMax {
		l.reopen()
	}
}

// doubt is a leader's suspicion that it has missed a change of policy. Each time
// of doubt is known by its end: asked and answered are the last for which that was done.
type doubt struct{ asked, answered time.Duration }

// noteRunning catches a time in which the whole node was frozen.
func (h *Host) noteRunning() {
	now := h.loop.Now()
	if now-h.ranAt >= outageMin+outageMin/2 {
		h.doubtUntil = now + recordWait
	}
	wasFrozen := now-h.ranAt >= outageMin && h.options.Refresh != nil // Only then does it keep noting.
	if h.ranAt = now; wasFrozen {
		h.reopenAll()
	}
}

// reopenAll follows a time in which the node was frozen. So may its queues' other nodes have been.
func (h *Host) reopenAll() {
	h.reopenUntil, h.freezes = h.loop.Now()+reopenWindow, h.freezes+1
	h.expiring.Sweep(func(l *leader) sweep.Cost {
		l.stepSoon()
		return entryCost
	}, nil)
	h.shelves.all.Sweep((*Shelf).reopen, nil)
}

func (h *Host) keepNotingRunning() {
	h.noteRunning()
	h.expiring.Sweep((*leader).reviewMajority, nil)
	h.shelves.all.Sweep((*Shelf).reviewMajority, nil)
	h.loop.Within(outageMin/2, h.keepNotingRunning)
}

// awaitsRecord reports whether the leader must propose nothing yet. After an outage, much may be
// waiting to expire or to overflow, under settings that an operator has replaced meanwhile in order to save it.
func (l *leader) awaitsRecord() bool {
	h, d := l.host, &l.doubt
	until := max(l.outages.doubtUntil, h.doubtUntil)
	if l.now() >= until || d.answered == until || h.options.Refresh == nil {
		return false
	}
	// A transient queue's dead letters wait for no disk, and the answer does. So it asks before it has any.
	settings, _, _ := l.state().Settings()
	mayDrop := l.state().MayDrop()
	if d.asked != until && (mayDrop || settings.Transient && settings.DeadLetter) {
		d.asked = until
		h.options.Refresh(l.id, func() {
			d.answered = max(d.answered, until)
			l.stepSoon()
		})
	}
	if mayDrop {
		l.wakeBy(until)
	}
	return mayDrop
}

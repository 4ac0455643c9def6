package queuehost

import (
	"cmp"
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/net/peer"
	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/raft/member"
)

// outageMin is how long a queue must have been out of use for that not to count towards its expiry. A handover takes far less.
const outageMin = peer.OutageMin

// recordWait is how long after an outage a leader waits for its queue's record. It must serve even if the metadata is down.
const recordWait = 3 * time.Second

// reopenWindow is for how long after an outage each new leader starts the wait for the queue's expiry again.
const reopenWindow = 10 * time.Second

// mayHaveBeenOut reports whether the copy has known no leader for long, or at all.
func (m *Machine) mayHaveBeenOut() bool {
	return !m.metLeader || m.leaderless.until(m.host.loop.Now()) >= outageMin
}

// leaderless is how long a copy has known no leader.
type leaderless struct {
	is    bool
	since time.Duration
}

func (s *leaderless) note(is bool, now time.Duration) {
	if is != s.is {
		*s = leaderless{is, now}
	}
}

func (s *leaderless) until(now time.Duration) time.Duration {
	if !s.is {
		return 0
	}
	return now - s.since
}

// reopen has the next entry start the wait for the queue's expiry again, if it has one.
func (l *leader) reopen() {
	settings, _, _ := l.state().Settings()
	if settings.Expires > 0 && !slices.ContainsFunc(l.ops, func(op queue.Op) bool { return op.Kind == queue.Reopen }) {
		l.addFirst(queue.Op{Kind: queue.Reopen})
		l.urgent = true
	}
}

// reopenIfOverdue catches an outage through which this copy went on leading, as when its machine was frozen.
func (l *leader) reopenIfOverdue() {
	settings, _, _ := l.state().Settings()
	if settings.Expires > 0 && (l.isCutOff || l.clock.nowMillis()-outageMin.Milliseconds() >= l.state().Deadline()) {
		l.reopen()
	}
}

// watchMajority lists a leader for reviewMajorities, if its queue can expire.
func (l *leader) watchMajority() {
	if settings, _, _ := l.settings(); settings.Expires > 0 && !l.isListed && l.host.options.Refresh != nil {
		l.isListed, l.host.expiring = true, append(l.host.expiring, l)
	}
}

// reviewMajorities catches an outage that an idle leader sits out: on a slow network it steps down only after many seconds.
// It makes no entry before the outage has ended, so as not to add to an overload.
func (h *Host) reviewMajorities() {
	h.expiring = slices.DeleteFunc(h.expiring, (*leader).deposed)
	for _, l := range h.expiring {
		l.reviewMajority()
	}
}

func (l *leader) reviewMajority() {
	wasCutOff, since := l.isCutOff, l.reviewedAt
	stayed := func(m member.Member) bool { return !l.host.mesh.OutSince(m.Node, since) }
	l.isCutOff, l.reviewedAt = !l.group.Config().Majority(stayed), l.now()
	if l.isCutOff {
		l.reopenUntil = l.now() + reopenWindow
	} else if wasCutOff {
		l.reopen()
		l.stepSoon()
	}
}

// awaitsMajority reports whether the leader must propose nothing yet, since any entry would end the queue. An outage
// may just have begun, and the entry would commit after it. The wait ends with a round trip, or else in reopenIfOverdue.
func (l *leader) awaitsMajority() bool {
	nowMillis, dueMillis := l.clock.nowMillis(), l.state().UnusedDeadline()
	if !l.isListed || nowMillis < dueMillis || nowMillis-dueMillis >= outageMin.Milliseconds() {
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
	if l.inFlight == 0 || l.now()-l.lastProposal < outageMin {
		l.slowCommits = 0
	} else if l.slowCommits++; l.slowCommits <= slowReopensMax {
		l.reopen()
	}
}

// doubt is a leader's suspicion that it has missed a change of policy. Each time
// of doubt is known by its end: asked and answered are the last for which that was done.
type doubt struct{ until, asked, answered time.Duration }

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
	h.reopenUntil = h.loop.Now() + reopenWindow
	var led []*leader
	for _, m := range h.machines {
		if settings, _, _ := m.settings(); m.leader != nil && settings.Expires > 0 {
			led = append(led, m.leader)
		}
	}
	slices.SortFunc(led, func(a, b *leader) int { return cmp.Compare(a.id, b.id) })
	for _, l := range led {
		l.reopen()
		l.stepSoon()
	}
}

func (h *Host) keepNotingRunning() {
	h.noteRunning()
	h.reviewMajorities()
	h.loop.Within(outageMin/2, h.keepNotingRunning)
}

// awaitsRecord reports whether the leader must propose nothing yet. After an outage, much may be
// waiting to expire or to overflow, under settings that an operator has replaced meanwhile in order to save it.
func (l *leader) awaitsRecord() bool {
	h, d := l.host, &l.doubt
	h.noteRunning()
	until := max(d.until, h.doubtUntil)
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

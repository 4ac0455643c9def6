package queuehost

import (
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/queue/session/sweep"
	"github.com/drover-mq/drover/internal/raft/member"
)

// A leader decides here whether its queue's expiry may run out. outage.go says what counts as an outage.

func (l *leader) canExpire() bool {
	settings, _, _ := l.settings()
	return settings.Expires > 0
}

// reopen has the next entry start the wait for the queue's expiry again, if it has one.
func (l *leader) reopen() {
	if l.canExpire() && !l.holdsReopen() {
		l.log.addFirst(queue.Op{Kind: queue.Reopen})
		l.log.urgent, l.owesReopen = true, true
	}
}

func (l *leader) holdsReopen() bool {
	return slices.ContainsFunc(l.log.ops, func(op queue.Op) bool { return op.Kind == queue.Reopen })
}

// reopenIfOverdue catches an outage through which this copy went on leading, as when its machine was frozen.
func (l *leader) reopenIfOverdue() {
	if l.canExpire() && (l.vigil.isCutOff || l.clock.nowMillis()-outageMin.Milliseconds() >= l.state().Deadline()) {
		l.reopen()
	}
}

// keepVigil precedes any entry.
func (l *leader) keepVigil() {
	if l.vigil.hasMissedTime(l.host) {
		l.reopen()
	}
	if !l.canExpire() {
		l.vigil.vouchBy = 0 // An expiry that is set later counts from then.
		return
	}
	if l.vigil.vouchBy != 0 {
		l.wakeBy(l.vigil.vouchBy)
	}
	if l.host.options.Reach != nil {
		l.host.expiring.Add(l)
	}
}

// reviewOutages makes no entry before an outage has ended, so as not to add to an overload.
func (l *leader) reviewOutages() sweep.Cost {
	hasEnded, hasMissedTime := l.vigil.look(&l.site), l.vigil.hasMissedTime(l.host)
	if !hasEnded && !hasMissedTime {
		return lookCost
	}
	l.reopen()
	l.stepSoon()
	return entryCost
}

// vouchForSpell precedes stepDown.
func (l *leader) vouchForSpell() {
	if l.canExpire() && !l.owesReopen && !l.isSlow() {
		l.passVigil(&l.vigil, &l.outages)
	}
}

// awaitsProof reports whether the leader must propose nothing yet, since any entry would end the queue. An outage may just have
// begun. The wait ends once all who stand between the queue and its users have answered, or else in reopenIfOverdue.
func (l *leader) awaitsProof() bool {
	nowMillis, dueMillis := l.clock.nowMillis(), l.state().UnusedDeadline()
	if nowMillis < dueMillis || nowMillis-dueMillis >= outageMin.Milliseconds() || l.holdsReopen() {
		return false
	}
	due := l.now() - time.Duration(nowMillis-dueMillis)*time.Millisecond
	if l.vigil.vouchBy == 0 && (l.host.options.Reach == nil || l.hasProof(due)) {
		l.reviewOutages()
		return false
	}
	l.wakeBy(l.now() + loop.Grain)
	return true
}

// hasProof asks the majority, the metadata and the queue's gateways for a round trip, and reports whether all have made one since some time.
// It has none if one of those gateways was down of late, since its clients may be about to come back.
func (l *leader) hasProof(since time.Duration) bool {
	h := l.host
	settings, _, _ := l.settings()
	hasMajority := l.group.Config().Majority(func(m member.Member) bool { return h.mesh.AnsweredSince(m.Node, since) })
	hasProof := h.options.Reach.AnsweredSince(since) && hasMajority
	for _, s := range l.state().Sessions() {
		downFor, wasDown := h.options.Reach.Absence(s.Gateway, since-min(settings.Expires, awaitSilent))
		if h.options.Reach.Serves(s.Gateway, s.Epoch.Boot) && !h.hasLostItsClients(s.Gateway, s.Epoch.Boot, downFor) {
			hasProof = h.mesh.AnsweredSince(s.Gateway, since) && !wasDown && hasProof
		}
	}
	return hasProof
}

// slowReopensMax keeps the entries of many idle queues from feeding the overload that makes them slow.
const slowReopensMax = 2

func (l *leader) isSlow() bool { return l.log.inFlight > 0 && l.now()-l.log.lastProposal >= outageMin }

// reopenIfSlow precedes the count of an entry as applied. It catches an outage that ended before this leader had noticed it.
func (l *leader) reopenIfSlow() {
	l.owesReopen = l.owesReopen && (l.log.inFlight != 1 || l.holdsReopen())
	if !l.isSlow() {
		l.slowCommits = 0
	} else if l.slowCommits++; l.slowCommits <= slowReopensMax {
		l.reopen()
	}
}

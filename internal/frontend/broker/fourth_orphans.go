package broker

import (
	"cmp"
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/backoff"
	"github.com/drover-mq/drover/internal/queue/session"
)

// This is for the deliveries of queues that follow version.Fourth, which are sealed while those are held.
//
// A commit may be refused because its jobs then come again. Those of a deleted queue cannot, and their results are all that
// is left of them. So such a commit may exceed a length limit, and waits for a target that is overfull or down.

// retryPauses space the attempts of a commit that waits in that way.
var retryPauses = backoff.Policy{First: 20 * time.Millisecond, Most: 2 * time.Second}

// isOrphan reports whether it finishes a job whose queue is known to be deleted.
func (s settlement) isOrphan() bool { return s.removes() && s.delivery.Lost() == session.ErrGone }

// mayHaveOrphans reports whether one of the commit's queues could be sealed under it.
func (a *atomicCommit) mayHaveOrphans() bool {
	return slices.ContainsFunc(a.ch.tx.underWay, func(s settlement) bool { return s.removes() && !s.delivery.IsOutlasted() })
}

// mayStoreInPart reports whether an orphan's results count for more than atomicity. They do if the commit has none, or if its oldest
// delivery is an orphan. A later one may be only the reply to a call that a live job made.
func (a *atomicCommit) mayStoreInPart() bool {
	if a.sizeBytes > a.ch.b.atomicBytesMax() {
		return a.hasOrphan()
	}
	jobs := slices.DeleteFunc(slices.Clone(a.ch.tx.underWay), func(s settlement) bool { return !s.removes() })
	return len(jobs) > 0 && slices.MinFunc(jobs, func(x, y settlement) int { return cmp.Compare(x.tag, y.tag) }).isOrphan()
}

// liveSources returns the queues that may still hold some of the commit's jobs.
func (a *atomicCommit) liveSources() leftQueues {
	sources := leftQueues{}
	for _, s := range a.ch.tx.underWay {
		if s.removes() && !s.isOrphan() {
			sources.add(s.delivery)
		}
	}
	return sources
}

func (a *atomicCommit) hasOnlyOrphans() bool { return len(a.liveSources()) == 0 }

func (a *atomicCommit) hasOrphan() bool {
	return slices.ContainsFunc(a.ch.tx.underWay, settlement.isOrphan)
}

// askSources sends them a command that does nothing there, so that this node learns of their deletion.
func (a *atomicCommit) askSources(done func()) { a.sendWithdrawal(a.liveSources(), done) }

// failForTarget ends a commit that a target has failed, unless it has an orphan.
func (a *atomicCommit) failForTarget(err *amqp.Error) {
	ch, ts, r := a.ch, &a.targets, a.ch.remains()
	if !a.mayHaveOrphans() || a.partial != nil || ch.err != nil || r != nil && r.refusal != nil {
		a.end(err)
		return
	}
	a.askSources(func() {
		if r != nil {
			r.hasAsked = true
		}
		switch {
		case ch.closed.begun || a.hasLostADelivery():
			a.end(err)
		case a.hasOrphan() && (ts.hasRefused || ts.hasOutage && !a.mayStoreInPart()):
			a.withdraw(a.retry)
		case !a.mayStoreInPart():
			a.end(err)
		case a.hasOnlyOrphans():
			a.goOnWithoutSource()
		default:
			a.storeAndSettle(errPartial)
		}
	})
}

func (a *atomicCommit) retry() {
	if a.isLastChance {
		a.ch.warn("a commit waits for a queue that is full or down, since it settles a job of a deleted queue")
	}
	a.ch.b.loop.After(retryPauses.Pause(a.retries), a.startOver)
	a.retries++
}

// warn logs at most once a second.
func (ch *Channel) warn(text string) {
	if b, now := ch.b, ch.b.loop.Now(); now >= b.quietUntil {
		b.quietUntil = now + time.Second
		b.opts.Log.Warn(text, "vhost", ch.conn.vhost, "user", ch.conn.user)
	}
}

// goOnWithoutSource follows the news that the source is deleted. If no other is left, the commit only publishes.
func (a *atomicCommit) goOnWithoutSource() {
	ch := a.ch
	if !a.hasOnlyOrphans() || ch.closed.begun {
		a.withdraw(a.startOver)
		return
	}
	ch.publisher.atomic, ch.tx.failed = nil, false
	ch.tx.rehearse(ch, a.takeLetters())
}

// startOver commits anew, once step 1 has been undone.
func (a *atomicCommit) startOver() {
	ch := a.ch
	if a.hasLostADelivery() || ch.closed.begun {
		ch.tx.end(ch, errTakenBack)
		return
	}
	next := ch.newAtomicCommit(a.unfinishedLetters(), a.sizeBytes, a.targets.scout)
	ch.publisher.atomic, next.targets.hasUnroutable = next, a.targets.hasUnroutable
	next.retries, ch.tx.failed = a.retries, false
	ch.tx.rehearse(ch, next.letters)
}

// beginOversized is for letters that can only be stored one by one.
func (a *atomicCommit) beginOversized(need commitSize) {
	switch {
	case a.hasLostADelivery() || a.ch.closed.begun:
		a.end(errTakenBack)
	case a.mayStoreInPart():
		a.partial, a.storesItself, a.hasCheckedSource = nil, true, true
		a.publish()
	case a.partial != nil:
		a.publish()
	default:
		a.refuseForVHost(need)
	}
}

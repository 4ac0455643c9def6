package broker

import (
	"cmp"
	"slices"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/queue/session"
)

// A commit may be refused because its jobs then come again. Those of a deleted queue cannot, and their results are all that
// is left of them. So no target fails such a commit whole: the gateway stores its letters itself, beyond any length limit.

// isOrphan reports whether it finishes a job whose queue is known to be deleted.
func (s settlement) isOrphan() bool { return s.removes() && s.delivery.Lost() == session.ErrGone }

// isForOrphans reports whether the commit's oldest delivery is an orphan. A later one may be only the reply to a call that a live job made,
// and must not cost that job its atomicity.
func (a *atomicCommit) isForOrphans() bool {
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

// failForTarget ends a commit that a target has failed, unless it is for orphans. It first sends the sources a command that
// does nothing there, so that this node learns of their deletion.
func (a *atomicCommit) failForTarget(err *amqp.Error) {
	ch, sources := a.ch, a.liveSources()
	if a.partial != nil || ch.err != nil {
		a.end(err)
		return
	}
	a.sendWithdrawal(sources, func() {
		switch {
		case ch.closed.begun || a.hasLostADelivery() || !a.isForOrphans():
			a.end(err)
		case a.hasOnlyOrphans():
			a.goOnWithoutSource()
		default:
			a.storeAndSettle(errPartial)
		}
	})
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
	ch.tx.rehearse(ch, next.letters)
}

// unfinishedLetters leaves out those that have been returned, replied or dropped already.
func (a *atomicCommit) unfinishedLetters() []letter {
	ts := &a.targets
	return slices.DeleteFunc(a.letters, func(l letter) bool { return ts.hasPassed[l.tag] && len(ts.ofLetter[l.tag]) == 0 })
}

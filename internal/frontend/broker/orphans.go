package broker

import (
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/backoff"
	"github.com/drover-mq/drover/internal/queue/session"
)

// A commit may be refused because its jobs then come again. Those of a deleted queue cannot, and their results are all that
// is left of them. So such a commit goes on without that queue, and waits for a target that is full or down.

// orphanPauses come between its tries.
var orphanPauses = backoff.Policy{First: 50 * time.Millisecond, Most: 2 * time.Second}

// isOrphan reports whether it finishes a job whose queue is known to be deleted.
func (s settlement) isOrphan() bool { return s.removes() && s.delivery.Lost() == session.ErrGone }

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

// failOrWait follows a step 1 that a target has failed. The sources get the withdrawal too, so that this node learns of their deletion.
func (a *atomicCommit) failOrWait() {
	ch := a.ch
	a.giveRoomBack(false)
	a.withdrawFrom(a.liveSources(), func() {
		if ch.closed.begun || !slices.ContainsFunc(ch.tx.underWay, settlement.isOrphan) {
			ch.tx.end(ch, errNotCommitted)
			return
		}
		ch.b.loop.After(orphanPauses.Pause(a.refusals), a.startOver)
		a.refusals++
	})
}

// goOnWithoutSource follows a step 2 that has found the source deleted. If no other is left, the gateway
// stores the letters itself.
func (a *atomicCommit) goOnWithoutSource() {
	ch, tx := a.ch, a.ch.tx
	if !a.hasOnlyOrphans() || ch.closed.begun {
		a.withdraw(a.startOver)
		return
	}
	ch.publisher.atomic = nil
	tx.rehearse(ch, a.takeLetters())
}

// startOver commits anew, once step 1 has been undone.
func (a *atomicCommit) startOver() {
	ch := a.ch
	if a.hasLostADelivery() || ch.closed.begun {
		ch.tx.end(ch, errTakenBack)
		return
	}
	next := ch.newAtomicCommit(a.unfinishedLetters(), a.sizeBytes, a.targets.scout)
	next.refusals, ch.publisher.atomic, ch.tx.failed = a.refusals, next, false
	next.targets.hasUnroutable = a.targets.hasUnroutable
	ch.tx.rehearse(ch, next.letters)
}

// unfinishedLetters leaves out those that have been returned, replied or dropped already.
func (a *atomicCommit) unfinishedLetters() []letter {
	ts := &a.targets
	return slices.DeleteFunc(a.letters, func(l letter) bool { return ts.hasPassed[l.tag] && len(ts.ofLetter[l.tag]) == 0 })
}

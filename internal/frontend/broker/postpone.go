package broker

import (
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/control/meta"
)

// postponeMax is how long a settlement waits for the metadata. Consumers must go on without it.
const postponeMax = 2 * time.Second

// A postponement holds the acks and rejects that follow a publish whose exchange is being looked up.
// If there is no such exchange the channel fails, and the message whose result was refused must go back to its queue.
type postponement struct {
	settlements []settlement
	after       []uint64 // for each, the last publish before it
	timer       *loop.Timer
	// closes are the callers of Close that wait for it.
	closes []func()
	// decided lets new consumers at its queues again, if its channel has closed.
	decided []func()
}

func (ch *Channel) postpone(s settlement) {
	if ch.postponed == nil {
		ch.postponed = &postponement{timer: ch.b.loop.After(postponeMax, ch.endPostponement)}
	}
	s.delivery.Committing(true)
	ch.postponed.settlements = append(ch.postponed.settlements, s)
	ch.postponed.after = append(ch.postponed.after, ch.publisher.lastSeq+ch.waitingPublishes())
}

// waitingPublishes counts those that the publisher has yet to be given, as when their user's permissions are costly to check.
func (ch *Channel) waitingPublishes() uint64 { return uint64(len(ch.steps) - ch.waitingOperations) }

// mayRefuse reports whether a publish that has been sent may yet fail the channel.
func (ch *Channel) mayRefuse() bool { return ch.publisher.mayRefuse() || ch.waitingPublishes() > 0 }

func (ch *Channel) reviewPostponement() {
	if ch.postponed != nil && !ch.mayRefuse() {
		ch.endPostponement()
	}
}

// giveBackAllButPostponed is for a close that cannot wait. Its client may be consuming elsewhere already, and must not
// overtake what it has not settled. Nor may it overtake an ack that is undone, so a queue with a postponed settlement serves no new consumer yet.
// The consumers stay, paused, lest an auto-delete queue go before a reject has reached it.
func (ch *Channel) giveBackAllButPostponed(lastSeen uint64) {
	p, undecided := ch.postponed, map[ident.Group]bool{}
	for _, s := range p.settlements {
		if g := s.delivery.Group(); !undecided[g] {
			undecided[g] = true
			p.decided = append(p.decided, s.delivery.Undecided())
		}
	}
	for i := range ch.ledger.entries.Len() {
		e := ch.ledger.entries.At(i)
		if unwritten := e.consumer != nil && e.consumer.noAck && i >= ch.ledger.passedBefore; unwritten || !e.settled {
			ch.giveBackOne(*e, lastSeen)
		}
	}
	for _, con := range ch.consumers {
		con.session.WithholdRest()
	}
}

// afterDecisions makes a consume or a get wait for the postponed settlements of this node's closed channels.
func (b *Broker) afterDecisions(take attempt) attempt {
	return func(q *meta.Queue, failed func(error)) {
		b.sessions.AfterDecisions(q.Group, func() { take(q, failed) })
	}
}

// endPostponement carries the settlements out but undoes those that came after a refused publish.
func (ch *Channel) endPostponement() {
	p := ch.postponed
	if p == nil {
		return
	}
	ch.postponed = nil
	p.timer.Stop()
	stand := len(p.settlements)
	if refused := ch.publisher.refusedAt; refused != 0 {
		stand, _ = slices.BinarySearch(p.after, refused)
	} else if ch.closed.begun && ch.busy { // The publishes behind that operation are unchecked, and it may be waiting for this decision.
		stand, _ = slices.BinarySearch(p.after, ch.publisher.lastSeq+1)
	}
	for i, s := range p.settlements {
		s.delivery.Committing(false)
		if i < stand {
			ch.ledger.settle(s.entry, s.outcome)
		}
	}
	if stand < len(p.settlements) {
		ch.ledger.restore(p.settlements[stand:])
	} else if ch.err == nil && !ch.closed.begun {
		ch.limiter.release()
	}
	if ch.closed.begun {
		ch.releaseDeliveries()
	}
	for _, decided := range p.decided {
		decided()
	}
	for _, done := range p.closes {
		ch.b.loop.Defer(func() { ch.Close(done) })
	}
}

package broker

import (
	"time"

	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/queue/session/protocol"
)

// A library that ends a consumer gives back what it has prefetched, with the frames by which an application gives back a bad job.
// Such a requeue is in doubt, so that no delivery limit drops its message. Some libraries send it before the cancel, so under a
// delivery limit a requeue waits for what the client does next. Nothing of its channel overtakes it, so it only seems to have
// arrived later. See journal/bugs/a-librarys-close-drops-prefetched-jobs.md.

const (
	// Requeues are the application's once the client has been silent for requeueWait, or for lastRequeueWait after one that would drop its message.
	requeueWait     = 20 * time.Millisecond
	lastRequeueWait = 250 * time.Millisecond
	// requeueWaitMax bounds the wait behind further requeues.
	requeueWaitMax = time.Second
)

// requeues are those of a channel that wait, oldest first.
type requeues struct {
	waiting []settlement
	// lastTag is the channel's last delivery before the first of them. A client that gives back a later one has gone on consuming.
	lastTag      uint64
	since, until time.Duration
	timer        *loop.Timer
}

// requeue carries out a settlement that gives a message back and counts as an attempt.
func (ch *Channel) requeue(s settlement) {
	rs, now := &ch.requeues, ch.b.loop.Now()
	mayWait := s.delivery.Counting&protocol.HasDeliveryLimit != 0 && ch.b.version() >= version.Fourth &&
		s.consumer != nil && ch.tx == nil && !ch.isParting(s)
	if !mayWait || s.tag > rs.lastTag {
		ch.goesOn()
	}
	if !mayWait {
		ch.sendRequeue(s, ch.isParting(s))
		return
	}
	if len(rs.waiting) == 0 {
		rs.lastTag, rs.since = ch.ledger.lastTag, now
	}
	rs.waiting = append(rs.waiting, s)
	rs.until = min(max(rs.until, now+waitOf(s)), rs.since+requeueWaitMax)
	rs.timer.Stop()
	rs.timer = ch.b.loop.After(rs.until-now, ch.goesOn)
}

func waitOf(s settlement) time.Duration {
	settings := &s.consumer.queue.Settings
	if limit := settings.DeliveryLimit; limit.Set && int64(s.delivery.Attempts) >= limit.N && !settings.DeadLetter {
		return lastRequeueWait
	}
	return requeueWait
}

// isParting reports whether a requeue follows its consumer's end. Libraries for AMQP 1.0 drain a link, and then release what they hold.
func (ch *Channel) isParting(s settlement) bool {
	con := s.consumer
	return con != nil && (con.isEnding || ch.byTag[con.tag] != con || ch.err != nil || con.isDrained && s.outcome == queue.Requeue)
}

// goesOn precedes whatever shows that the requeues which wait were the application's.
func (ch *Channel) goesOn() { ch.sendRequeues(false) }

// noteEnding precedes the end of a consumer, which may have to wait its turn.
func (con *consumer) noteEnding() {
	con.isEnding = true
	con.ch.sendRequeues(true)
}

func (ch *Channel) sendRequeues(areInDoubt bool) {
	waiting := ch.requeues.waiting
	if len(waiting) == 0 {
		return
	}
	ch.requeues.timer.Stop()
	ch.requeues = requeues{}
	for _, s := range waiting {
		ch.sendRequeue(s, areInDoubt || ch.isParting(s))
	}
	ch.b.loop.Defer(ch.limiter.release) // The caller may be in the midst of the ledger.
}

func (ch *Channel) sendRequeue(s settlement, isInDoubt bool) {
	if isInDoubt {
		s.outcome = s.outcome.InDoubt()
	}
	ch.ledger.settle(ch.ledger.trade(s.entry), s.outcome)
}

package broker

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/queue/session"
)

// A channel times out its own deliveries, since only it knows when its client got them. A timeout counts a delivery attempt,
// so it must be the application's doing. When one falls due, the channel first serves all that its client had sent by then.
// What is still unsettled goes back by ordinary commands. journal/timeouts-in-the-gateway.md has the alternatives.

// argConsumerTimeout, on a consumer, takes the place of its queue's timeout.
const argConsumerTimeout = "x-consumer-timeout"

const (
	// timeoutMillisMax is ten years, as for a queue.
	timeoutMillisMax = 315_360_000_000
	// timeoutGrace is the least time between two checks. A delivery must be overdue at two, so that an ack on its way to the loop counts.
	timeoutGrace = 100 * time.Millisecond
)

// ownTimeout reads a consumer's argument. It is zero if there is none.
func ownTimeout(c Consume) (time.Duration, *amqp.Error) {
	v, given := c.Args[argConsumerTimeout]
	millis, _ := amqp.Int(v)
	if given && (millis < 1 || millis > timeoutMillisMax) {
		return 0, amqp.Errorf(amqp.PreconditionFailed, "invalid arg '%s' for queue '%s': must be an integer from 1 to %d", argConsumerTimeout, c.Queue, int64(timeoutMillisMax)).AsMistake()
	}
	return time.Duration(millis) * time.Millisecond, nil
}

// timeouts watches a channel's deliveries.
type timeouts struct {
	timer   *loop.Timer
	checkAt time.Duration
	// isServed is set while some delivery is overdue. It reports whether all that the client had sent by markedAt has been served.
	isServed func() bool
	markedAt time.Duration
}

// deadline is when the delivery times out, or zero.
func (e *entry) deadline() time.Duration {
	if e.consumer == nil {
		return e.delivery.Deadline(e.handedAt, 0)
	}
	return e.delivery.Deadline(e.handedAt, e.consumer.timeout)
}

// watch makes sure of a check by the deadline of a delivery that is handed over now. It returns the time.
func (ch *Channel) watch(d session.Delivery, con *consumer) moment {
	now := ch.b.node.Loop.Now()
	e := entry{delivery: d, consumer: con, moment: moment{now, ch.conn.waits.total(now)}}
	ch.checkTimeoutsBy(e.deadline())
	return e.moment
}

// checkTimeoutsBy does nothing for a time of zero.
func (ch *Channel) checkTimeoutsBy(at time.Duration) {
	t := &ch.timeouts
	if at == 0 || t.timer.Pending() && t.checkAt <= at {
		return
	}
	now := ch.b.node.Loop.Now()
	at = max(at, now+timeoutGrace+time.Duration(ch.ledger.entries.Len())*passRest)
	if !t.timer.Pending() || at < t.checkAt {
		t.timer.Stop()
		t.timer, t.checkAt = ch.b.node.Loop.After(at-now, ch.checkTimeouts), at
	}
}

// timeoutChanged has every channel look at its deliveries again. One policy may change thousands of queues, so it waits for the rest.
func (b *Broker) timeoutChanged() {
	if b.retiming.Pending() {
		return
	}
	b.retiming = b.node.Loop.After(timeoutGrace, func() {
		loop.InParts(b.node.Loop, slices.Sorted(maps.Keys(b.conns)), b.checkTimeoutsOf)
	})
}

func (b *Broker) checkTimeoutsOf(conns []uint64, _ bool) {
	for _, id := range conns {
		c := b.conns[id]
		if c == nil { // It has closed since the first part.
			continue
		}
		for _, ch := range c.channels {
			if ch.ledger.lastTag > 0 {
				ch.checkTimeoutsBy(b.node.Loop.Now())
			}
		}
	}
}

// undecided yields the deliveries that the client has yet to settle, or whose settlements it has yet to commit.
func (ch *Channel) undecided(yield func(entry) bool) {
	if ch.tx != nil {
		for _, s := range ch.tx.settlements[ch.tx.committing:] {
			if !yield(s.entry) {
				return
			}
		}
	}
	for e := range ch.ledger.entries.All {
		if !e.settled && !yield(e) {
			return
		}
	}
}

func (ch *Channel) checkTimeouts() {
	if ch.closed.begun {
		return
	}
	t, now := &ch.timeouts, ch.b.node.Loop.Now()
	if ch.tx.hasLongCommit(now) { // Its client can settle nothing else meanwhile.
		ch.checkTimeoutsBy(now)
		return
	}
	if t.isServed != nil && t.isServed() {
		t.isServed = nil
		ch.timeOut(t.markedAt)
	}
	var next time.Duration
	for e := range ch.undecided {
		due := e.deadline()
		if due == 0 {
			continue
		}
		next = min(cmp.Or(next, due), due)
		if due <= now && t.isServed == nil && !e.delivery.InOutage() {
			t.isServed, t.markedAt = ch.sink.MarkInput(), now
		}
	}
	ch.checkTimeoutsBy(next)
}

// timeOut gives back the deliveries that were overdue at some time. It does not leave that to the
// channel's close, which waits for a client that does not read.
//
// A consumer that is running, or has its own timeout, loses all that it holds, and its channel fails.
func (ch *Channel) timeOut(overdueAt time.Duration) {
	end := ending{lastSent: ch.sink.LastBegun(), culprits: culprits{}}
	var late []entry
	var ended []*consumer
	isAtFault := map[*consumer]bool{} // has each consumer that ends, with isAtFault of its oldest delivery
	for _, e := range slices.SortedFunc(ch.undecided, func(a, b entry) int { return cmp.Compare(a.tag, b.tag) }) {
		con, due := e.consumer, e.deadline()
		isCulprit, isEnding := isAtFault[con]
		if !isEnding {
			if isLate := due != 0 && due <= overdueAt && !e.delivery.InOutage(); !isLate {
				continue
			}
			isCulprit = ch.blame.isAtFault(ch.conn, e)
			if con != nil && (con.timeout != 0 || ch.consumers.has(con)) {
				isAtFault[con], ended = isCulprit, append(ended, con)
			}
		}
		late, end.culprits[e.tag] = append(late, e), isCulprit
	}
	if len(ended) > 0 { // First, or the channel's other consumers would be given these messages.
		ch.pauseDeliveries()
	}
	keepIfClosed(late)
	end.giveBack(late)
	for _, con := range ended {
		con.session.NoteLeaving(ch.b.node.Loop.Now(), true)
		con.session.Release(queue.Return)
		if ch.err == nil {
			ch.blame.clear() // They have gone back already.
		}
		ch.fail(amqp.Errorf(amqp.PreconditionFailed, "delivery acknowledgement for consumer '%s' of queue '%s' timed out", con.tag, con.queue.Name))
	}
}

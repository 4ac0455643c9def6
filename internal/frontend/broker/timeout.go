package broker

import (
	"math"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/loop"
)

// argConsumerTimeout, on a consumer, takes the place of its queue's timeout. The channel enforces it, and the
// queue spares that consumer's deliveries (session.ConsumeOptions.OwnTimeout).
const argConsumerTimeout = "x-consumer-timeout"

const (
	// timeoutMillisMax is ten years, as for a queue.
	timeoutMillisMax = 315_360_000_000
	// timeoutGrace is the least time between two checks. A delivery must be overdue at two in a row, so that
	// a node which has stood still first reads the acks that came meanwhile.
	timeoutGrace = 250 * time.Millisecond
)

// ownTimeout reads a consumer's argument. It is zero if there is none.
func ownTimeout(c Consume) (time.Duration, *amqp.Error) {
	v, given := c.Args[argConsumerTimeout]
	millis, _ := amqp.Int(v)
	if given && (millis < 1 || millis > timeoutMillisMax) {
		return 0, amqp.Errorf(amqp.PreconditionFailed, "invalid arg '%s' for queue '%s': must be an integer from 1 to %d", argConsumerTimeout, c.Queue, int64(timeoutMillisMax))
	}
	return time.Duration(millis) * time.Millisecond, nil
}

// timeouts watches the deliveries of a channel's consumers that have timeouts of their own.
type timeouts struct {
	timer   *loop.Timer
	checkAt time.Duration
	// suspect is the tag of the first delivery that was overdue at the last check, or zero.
	suspect uint64
}

// dueAt is when a delivery that this consumer gets now will time out, or zero. It makes sure of a check by then.
func (con *consumer) dueAt() time.Duration {
	if con == nil || con.timeout == 0 || con.noAck {
		return 0
	}
	due := con.ch.b.loop.Now() + con.timeout
	if t := &con.ch.timeouts; !t.timer.Pending() || t.suspect == 0 && due+timeoutGrace < t.checkAt {
		con.ch.checkTimeoutsAt(due)
	}
	return due
}

func (ch *Channel) checkTimeoutsAt(at time.Duration) {
	now, t := ch.b.loop.Now(), &ch.timeouts
	t.timer.Stop()
	t.checkAt = max(at, now+timeoutGrace+time.Duration(ch.ledger.entries.Len())*passRest)
	t.timer = ch.b.loop.After(t.checkAt-now, ch.checkTimeouts)
}

func (ch *Channel) checkTimeouts() {
	if ch.err != nil || ch.closed.begun {
		return
	}
	var late entry
	now, next := ch.b.loop.Now(), time.Duration(math.MaxInt64)
	for e := range ch.ledger.entries.All {
		if e.dueAt != 0 && !e.settled {
			if next = min(next, e.dueAt); e.dueAt <= now && late.tag == 0 {
				late = e
			}
		}
	}
	if ch.tx != nil { // A rollback would make these unsettled again.
		for _, s := range ch.tx.settlements {
			if s.dueAt != 0 {
				next = min(next, s.dueAt)
			}
		}
	}
	if sink, canLag := ch.sink.(Lagger); canLag && sink.Lags() {
		late = entry{}
	}
	if late.tag != 0 && late.tag == ch.timeouts.suspect {
		ch.fail(late.consumer.timedOut())
		return
	}
	if ch.timeouts.suspect = late.tag; next != math.MaxInt64 {
		ch.checkTimeoutsAt(next)
	}
}

func (con *consumer) timedOut() *amqp.Error {
	return amqp.Errorf(amqp.PreconditionFailed, "delivery acknowledgement for consumer '%s' of queue '%s' timed out", con.tag, con.queue.Name)
}

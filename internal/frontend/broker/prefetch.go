package broker

import (
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/base/roster"
	"github.com/drover-mq/drover/internal/frontend/uplink"
	"github.com/drover-mq/drover/internal/queue/session"
)

const (
	// withheldMax is how long a channel keeps a delivery that it has no room for.
	withheldMax = 250 * time.Millisecond
	// unappliedMax is how many changes of a consumer's count a channel may have on their way
	// to queues before basic.qos waits. One small frame makes a command for every consumer.
	unappliedMax = 16
	// One turn gives back about giveBackStride deliveries, and the next waits for giveBackPause.
	giveBackStride = 2048
	giveBackPause  = 2 * time.Millisecond
)

// Qos is basic.qos. As in RabbitMQ, a global count is shared by all of the channel's
// consumers and applies at once. Any other applies to each consumer that starts
// later, and ends the global one.
func (ch *Channel) Qos(prefetchCount, prefetchBytes int, global bool, done func(*amqp.Error)) {
	ch.perform(done, func(done func(*amqp.Error)) {
		switch {
		case prefetchBytes != 0:
			done(amqp.Errorf(amqp.NotImplemented, "prefetch_size!=0 (%d)", prefetchBytes))
			return
		case global:
			ch.limiter.setLimit(prefetchCount)
		default:
			ch.consumers.prefetch = prefetchCount
			ch.limiter.setLimit(0)
		}
		ch.limiter.awaitChanges(func() {
			ch.restAfterPass(ch.consumers.list.Len(), func() { done(nil) })
		})
	})
}

// A limiter enforces a channel's global prefetch count.
//
// No queue can see what the others have sent. So each may fill the whole limit, and
// the limiter withholds what is too much. With one consumer nothing ever is. A delivery
// that is withheld for long goes back to its queue, where another client can have it, and
// its consumer is paused until the channel has room.
type limiter struct {
	loop      loop.Loop
	ledger    *ledger
	consumers *consumers

	limit int // zero is none
	// worker lets the sessions keep messages back from all of the channel's consumers at once.
	worker session.Worker

	// withheld has a turn for each delivery that is withheld from a consumer, in order of arrival. Those of
	// deliveries that were given back stay until they reach the front, where there is never one.
	withheld []turn
	// paused consumers have nothing in withheld. They resume one at a time, and have the
	// first claim on room, or a queue with a backlog would keep the others out.
	paused roster.Roster[consumer]
	// resuming is the consumer for which room is being kept, until resumeBy.
	resuming *consumer
	resumeBy time.Duration
	timer    *loop.Timer

	// unapplied counts the commands of setLimit that queues have yet to answer.
	unapplied int
	caughtUp  func() // ends awaitChanges, if that is waiting
}

type turn struct {
	to    *consumer
	until time.Duration
	// giveBacks is the consumer's count when the delivery came.
	giveBacks uint64
}

// trim drops the turns at the front that have lapsed.
func (l *limiter) trim() {
	for len(l.withheld) > 0 && l.withheld[0].giveBacks != l.withheld[0].to.giveBacks {
		l.withheld[0] = turn{}
		l.withheld = l.withheld[1:]
	}
}

// prefetchOf is the count that a consumer's queue enforces. Zero is none.
func (l *limiter) prefetchOf(con *consumer) int {
	if con.prefetch == 0 || l.limit == 0 {
		return max(con.prefetch, l.limit)
	}
	return min(con.prefetch, l.limit)
}

func (l *limiter) hasRoom() bool { return l.limit == 0 || l.ledger.prefetched < l.limit }

func (l *limiter) setLimit(limit int) {
	if limit == l.limit {
		return
	}
	l.limit = limit
	for con := range l.consumers.list.All {
		if con.noAck || con.paused {
			continue
		}
		sent := con.session.SetPrefetch(l.prefetchOf(con), l.changeApplied)
		if sent {
			l.unapplied++
		}
	}
	l.release()
}

func (l *limiter) changeApplied() {
	l.unapplied--
	if l.caughtUp != nil && l.unapplied <= unappliedMax {
		l.caughtUp()
	}
}

// awaitChanges calls done once few changes are unapplied. A queue without a majority
// delays it for CloseWait at most.
func (l *limiter) awaitChanges(done func()) {
	if l.unapplied <= unappliedMax {
		done()
		return
	}
	var timer *loop.Timer
	l.caughtUp = func() {
		timer.Stop()
		l.caughtUp = nil
		l.loop.Defer(done) // The next operation must not start inside a session's callback.
	}
	timer = l.loop.After(uplink.CloseWait, l.caughtUp)
}

// admit passes a delivery to the client, or withholds it.
func (l *limiter) admit(con *consumer, d session.Delivery) {
	itsTurn := l.resuming == con || l.resuming == nil && len(l.withheld) == 0
	if con.noAck || itsTurn && l.hasRoom() {
		con.send(d)
	} else {
		l.withheld, con.withheld = append(l.withheld, turn{con, l.loop.Now() + withheldMax, con.giveBacks}), append(con.withheld, d)
		l.cutRun(con)
		l.wakeSoon()
	}
	l.resumed(con)
}

// release uses the room that the channel has.
func (l *limiter) release() {
	for l.resuming == nil && l.paused.Len()+len(l.withheld) > 0 && l.hasRoom() {
		if l.paused.Len() > 0 {
			l.resume()
			return
		}
		con := l.withheld[0].to
		d := con.withheld[0]
		l.withheld[0], con.withheld[0] = turn{}, session.Delivery{}
		l.withheld, con.withheld = l.withheld[1:], con.withheld[1:]
		l.trim()
		con.send(d)
		if !l.hasRoom() {
			l.cutRun(con)
		}
	}
}

// cutRun gives back at once the rest of a key's run whose start has been sent. The client may
// give that start back, and would not know to do the same with what it is sent afterwards.
func (l *limiter) cutRun(con *consumer) {
	if len(con.withheld) > 0 && con.withheld[0].ContinuesRun {
		l.pause(con)
	}
}

func (l *limiter) pause(con *consumer) {
	l.giveBack(con)
	con.pausedID, con.paused = l.paused.Append(con), true
}

func (l *limiter) resume() {
	con, loop := l.paused.First(), l.loop
	l.unpause(con)
	l.resuming, l.resumeBy = con, loop.Now()+withheldMax
	l.wakeSoon()
	con.session.SetPrefetch(l.prefetchOf(con), func() {
		loop.Defer(func() { l.resumed(con) }) // after the deliveries that came with the answer
	})
}

func (l *limiter) unpause(con *consumer) {
	l.paused.Delete(con.pausedID)
	con.paused = false
}

// resumed stops keeping room for a consumer.
func (l *limiter) resumed(con *consumer) {
	if l.resuming == con {
		l.resuming = nil
		l.release()
	}
}

func (l *limiter) wakeSoon() {
	if !l.timer.Pending() {
		l.timer = l.loop.After(withheldMax/2, l.tick)
	}
}

func (l *limiter) tick() {
	now := l.loop.Now()
	if l.resuming != nil && now >= l.resumeBy {
		l.resumed(l.resuming)
	}
	for given := 0; len(l.withheld) > 0 && now >= l.withheld[0].until; {
		if given >= giveBackStride {
			l.timer.Stop()
			l.timer = l.loop.After(giveBackPause, l.tick)
			break
		}
		con := l.withheld[0].to
		given += len(con.withheld)
		l.pause(con)
	}
	l.release()
	if len(l.withheld) > 0 || l.resuming != nil {
		l.wakeSoon()
	}
}

// giveBack returns all that is withheld from a consumer, and pauses it if there was any.
func (l *limiter) giveBack(con *consumer) {
	if len(con.withheld) > 0 {
		con.session.Withhold(con.withheld[0])
		con.withheld = nil
		con.giveBacks++
		l.trim()
	}
}

// forgetAll precedes the end of all the channel's consumers.
func (l *limiter) forgetAll() {
	for con := range l.consumers.list.All {
		l.giveBack(con)
		con.paused = false
	}
	l.paused, l.resuming = roster.Roster[consumer]{}, nil
}

// forget precedes the end of a consumer. The next tick uses any room that was kept for it.
func (l *limiter) forget(con *consumer) {
	l.giveBack(con)
	if con.paused {
		l.unpause(con)
	}
	if l.resuming == con {
		l.resuming = nil
	}
}

package broker

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/queue/session"
)

// When a channel, a link or a consumer ends, the deliveries that it holds go back to their queues. Some are charged an attempt,
// so that a delivery limit removes a message which keeps ending its workers. A wrong charge can dead-letter a good one, so
// isCharged is the only place that decides this. journal/blame.md has the alternatives.

// outageWait is how long a client must have been waiting for Drover, if its leaving is to count as the doing of an outage.
const outageWait = time.Second

// reactionTime is how soon after a refusal a worker must leave, if its leaving is to count as the doing of that.
const reactionTime = 2 * time.Second

// culprits are the tags of the deliveries that have caused an ending. It is nil if the cause is unknown, and empty if none has.
type culprits map[uint64]bool

// An ending is what a channel knows about why some deliveries go back.
type ending struct {
	// lastSent is the last tag that the client can have seen.
	lastSent uint64
	// unfit is the tag of a message that could not be sent because of its own size, or zero.
	unfit    uint64
	culprits culprits
	// spares is set if the client has just been refused something: see refusals.go.
	spares func(session.Delivery) bool
}

// isCharged reports whether a delivery is charged an attempt.
func (end ending) isCharged(e entry) bool {
	switch {
	case e.consumer != nil && e.consumer.ch.moving.isOn: // No application has had it.
		return false
	case end.unfit != 0:
		return e.tag == end.unfit
	case e.noAck: // It was never written in full.
		return false
	case e.tag > end.lastSent, end.spares != nil && end.spares(e.delivery):
		return false
	}
	return end.culprits == nil || end.culprits[e.tag]
}

// blame is what a channel knows of the cause of its failure.
type blame struct {
	// culprits are the deliveries that have caused it, if that is known.
	culprits culprits
	// WasRefused says that it may be the doing of suspects, which are charged only if it lasts: see refusals.go.
	wasRefused bool
	suspects   culprits
	excuse     *excuse // nil until the channel's first job
}

// record takes the first cause, and the channel's transaction, which may be nil.
// An error that depends on the cluster's state would meet every job alike, so it has no culprits, and at most suspects.
func (b *blame) record(err *amqp.Error, tx *transactional) {
	switch {
	case b.culprits != nil:
	case err.IsMistake():
		b.culprits = tx.culprits()
	default:
		b.culprits, b.wasRefused, b.suspects = culprits{}, isRefusal(err, tx != nil), tx.culprits()
	}
}

// clear says that no delivery is to blame, unless one is known to be.
func (b *blame) clear() {
	if b.culprits == nil {
		b.culprits = culprits{}
	}
}

// isAtFault reports whether a delivery is overdue by its client's own doing. It is not if its queue has taken it back, if the channel
// has failed for another cause, or if the client has spent a quarter of the time in waiting for Drover.
func (b *blame) isAtFault(c *Conn, e entry) bool {
	now := c.b.node.Loop.Now()
	waited := c.waits.total(now) - e.waitedBefore
	return !e.delivery.Void() && (b.culprits == nil || b.culprits[e.tag]) && 4*waited < now-e.handedAt
}

// endingAfter describes the end of the channel, or of one of its links, whose client can have seen the deliveries through some tag.
func (b *blame) endingAfter(c *Conn, lastSent uint64) ending {
	now := c.b.node.Loop.Now()
	if c.isEvicted || b.culprits == nil && c.waits.current(now) >= outageWait {
		return ending{culprits: culprits{}}
	}
	end := ending{lastSent: lastSent, culprits: b.culprits}
	switch followsRefusal := b.excuse != nil && now < b.excuse.until; {
	case b.wasRefused:
		end.culprits, end.spares = b.suspects, c.spares
	case followsRefusal && b.culprits == nil:
		end.spares = c.spares
	}
	return end
}

// An excuse comes of a connection's first refusal after a channel's first job. A worker that outlasts that does not
// leave because of refusals, so later ones must not shield a message that crashes it.
type excuse struct{ until time.Duration }

// awaitExcuse follows each job.
func (b *blame) awaitExcuse(c *Conn) {
	if b.excuse != nil {
		return
	}
	if c.nextExcuse == nil {
		c.nextExcuse = new(excuse)
	}
	b.excuse = c.nextExcuse
}

// excuse follows a refusal that is no mistake of the client's.
func (c *Conn) excuse() {
	if e := c.nextExcuse; e != nil {
		e.until, c.nextExcuse = c.b.node.Loop.Now()+reactionTime, nil
	}
}

// endingByClose describes the end of the channel.
func (ch *Channel) endingByClose() ending {
	if unfit := ch.sink.Unfit(); unfit != 0 {
		return ending{unfit: unfit}
	}
	return ch.blame.endingAfter(ch.conn, ch.sink.LastSeen())
}

// noteCause records the cause of the channel's failure, unless it has failed already.
func (ch *Channel) noteCause(err *amqp.Error) {
	if ch.err == nil {
		ch.blame.record(err, ch.tx)
	}
}

// isRefusal reports whether an error may be what one job always meets. A commit's 406 can stand for an outage.
func isRefusal(err *amqp.Error, hasTransactions bool) bool {
	if err.Code == amqp.PreconditionFailed {
		return err != errDropped && (!hasTransactions || err.Limit != "")
	}
	return err.Code == amqp.AccessRefused || err.Code == amqp.NotFound || err.Code == amqp.ResourceLocked
}

// asConflict marks the refusal of a declare, a bind or a delete as the client's mistake, if it contradicts what exists.
func asConflict(err *amqp.Error) *amqp.Error {
	if err != nil && err.Limit == "" && (err.Code == amqp.PreconditionFailed || err.Code == amqp.ResourceLocked) {
		return err.AsMistake()
	}
	return err
}

// blamingConflicts applies asConflict to an answer.
func (a answer[T]) blamingConflicts() answer[T] {
	return func(result T, err *amqp.Error) { a(result, asConflict(err)) }
}

// changeRouting is perform for a change of an exchange or a binding, where a missing name is a mistake too.
func (ch *Channel) changeRouting(done func(*amqp.Error), run func(done func(*amqp.Error))) {
	ch.perform(done, func(done func(*amqp.Error)) {
		run(func(err *amqp.Error) {
			if err != nil && err.Code == amqp.NotFound {
				err = err.AsMistake()
			}
			done(asConflict(err))
		})
	})
}

// noteRefusal precedes the refusal of an operation or a publish.
func (ch *Channel) noteRefusal(err *amqp.Error) {
	if !err.IsMistake() {
		ch.conn.excuse()
	}
	if !ch.isSession || EndsSession(err) {
		ch.noteCause(err)
	}
}

// byQueue splits deliveries by their queues. Each part is in order of tag.
func byQueue(held []entry) (parts [][]entry) {
	queues := map[ident.Group][]entry{}
	for _, e := range held {
		queues[e.delivery.Group()] = append(queues[e.delivery.Group()], e)
	}
	for _, g := range slices.Sorted(maps.Keys(queues)) {
		slices.SortFunc(queues[g], func(a, b entry) int { return cmp.Compare(a.tag, b.tag) })
		parts = append(parts, queues[g])
	}
	return parts
}

// giveBack returns deliveries to their queues. A queue delivers after each command, so the oldest go first.
// Those that are charged share one command, of which a queue with x-crash-blames charges only the first.
func (end ending) giveBack(held []entry) {
	for _, part := range byQueue(held) {
		var charged, later []session.Delivery
		for _, e := range part {
			switch {
			case end.isCharged(e):
				charged = append(charged, e.delivery)
			case len(charged) > 0:
				later = append(later, e.delivery)
			default:
				e.delivery.Settle(queue.Return)
			}
		}
		session.Charge(charged)
		for _, d := range later {
			d.Settle(queue.Return)
		}
	}
}

// sharedOutcome reports whether some deliveries all have one consumer and one outcome, so that its release can give them back.
func (end ending) sharedOutcome(held []entry) (o queue.Outcome, isShared bool) {
	con, isCharged := held[0].consumer, end.isCharged(held[0])
	o = queue.Return
	if isCharged {
		o = queue.Crash
	}
	return o, con != nil && !slices.ContainsFunc(held, func(e entry) bool { return e.consumer != con || end.isCharged(e) != isCharged })
}

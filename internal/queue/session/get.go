package session

import (
	"time"

	"github.com/drover-mq/drover/internal/base/backoff"
	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/queue/session/protocol"
)

// A Get that finds a queue empty while letters are due asks again, up to getRepeatsMax times. A source
// needs two commits for each parcel, so a client that polls empties a short queue faster than it is refilled.
const getRepeatsMax = 6

var getPauses = backoff.Policy{First: 2 * time.Millisecond, Most: 64 * time.Millisecond}

// get is one call of Get.
type get struct {
	queue     *Queue
	autoAck   bool
	done      func(d *Delivery, ready int, err error)
	getter    *Consumer // of the command that is on its way, if any
	repeats   int
	abandoned bool
}

// Get takes one message, or gives nil if none is ready. The delivery needs
// Passed and, unless autoAck, Settle, like any other. After abandon, done is
// not called and the message stays in its place.
func (q *Queue) Get(autoAck bool, done func(d *Delivery, ready int, err error)) (abandon func()) {
	g := &get{queue: q, autoAck: autoAck, done: done}
	if s := q.session(); q.worker.isolationIn(s) != nil {
		q.Stats(g.inspected)
	} else if s.backlogged {
		g.take()
	} else {
		s.peek(true, g.peeked)
	}
	return g.abandon
}

// inspected answers a worker that must be given nothing beside its suspect. The queue has heard of it all the same, since a Get is a use.
func (g *get) inspected(_ queue.Stats, err error) {
	if !g.abandoned {
		g.done(nil, 0, err)
	}
}

func (g *get) peeked(_ protocol.Counts, empty bool) {
	if !empty {
		g.take()
	} else if !g.abandoned {
		g.done(nil, 0, nil)
	}
}

func (g *get) take() {
	if !g.abandoned {
		s := g.queue.session()
		g.getter = g.queue.take(g.autoAck, func(d *Delivery, ready int, err error) {
			if d != nil || err != nil || !s.lettersDue || g.repeats == getRepeatsMax {
				g.done(d, ready, err)
				return
			}
			s.client.loop.After(getPauses.Pause(g.repeats), g.take)
			g.getter, g.repeats = nil, g.repeats+1
		})
	}
}

func (g *get) abandon() {
	if g.abandoned = true; g.getter != nil {
		g.getter.abandon()
	}
}

func (q *Queue) take(autoAck bool, done func(*Delivery, int, error)) *Consumer {
	c := q.session().newGet(ConsumeOptions{AutoAck: autoAck, worker: q.worker}, q.ping, q.client.loop.Now(), done)
	if q.isLate() {
		c.giveUpIfUnheard()
		c.askWhenHeard()
	} else {
		c.askForOne()
	}
	return c
}

// Undo gives back the message of a Get that no client has seen. It stays unflagged, unless the queue has delivered another since.
func (d Delivery) Undo() {
	c, s := d.consumer, d.consumer.session
	if s.closed || d.Void() {
		d.Settle(queue.Return)
	} else if d.forget() {
		s.submit(pending{Command: queue.Command{Verb: queue.Cancel, Consumer: c.id, N: d.number - s.voided - 1}, lasting: true})
	}
}

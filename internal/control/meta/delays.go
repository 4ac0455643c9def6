package meta

import (
	"cmp"
	"strings"
	"time"

	"github.com/drover-mq/drover/internal/amqp/routing"
	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/queue"
)

// An exchange of the type routing.Delayed has a queue of its own, in which messages wait until they are due.
// That is placed, moved and shown like any other, and comes and goes with its exchange. No client can name it.

// DelayQueuePrefix and the name of an exchange make that of its queue.
const DelayQueuePrefix = "amq.delayed."

// RebindWait follows the declaration of an exchange that the metadata had forgotten. Its backlog may be due, and its bindings can
// only come later. So for that long a message without a route waits, with those behind it, where it would otherwise be dropped.
// One with a route is sent along it, and is also kept for the queues that are bound later.
const RebindWait = 10 * time.Minute

// Delays reports whether the queue is an exchange's own.
func (q *Queue) Delays() bool { return q.Settings.Order.Delays }

// delaySettings are all that such a queue has. No policy may drop its messages or send them elsewhere.
func (q *Queue) delaySettings() queue.Settings {
	exchange := cmp.Or(q.Settings.DeadLetterExchange, strings.TrimPrefix(q.Name, DelayQueuePrefix))
	return queue.Settings{Order: queue.Order{Delays: true}, DeadLetter: true, DeadLetterExchange: exchange, AutoDelete: q.Settings.AutoDelete}
}

// DelayDeclaration returns the declaration of the exchange's queue, or nil if it needs none.
func (e Exchange) DelayDeclaration() *DeclareQueue {
	if e.Type != routing.Delayed {
		return nil
	}
	return &DeclareQueue{VHost: e.VHost, Name: DelayQueuePrefix + e.Name, Durable: true, InitialMembers: e.InitialMembers}
}

// addDelayQueue gives a new exchange its queue, if it needs one. It finds one only after a recovery of the metadata.
func (s *State) addDelayQueue(v *vhost, e *Exchange) *Error {
	c := e.DelayDeclaration()
	if e.DelayQueue, e.InitialMembers, e.BindingsDueMillis = 0, nil, 0; c == nil {
		return nil
	}
	q := s.Queues.Lookup(Name{c.VHost, c.Name})
	switch {
	case q != nil && !q.Delays():
		return Errorf(Precondition, "exchange '%s' needs the name of queue '%s' in vhost '%s'", e.Name, c.Name, c.VHost)
	case q == nil && !s.Nodes.canTake(c.InitialMembers, nil):
		return Errorf(Unavailable, "no node can take the messages of exchange '%s': see `drover status` for nodes that are down, full or drained", e.Name)
	case q == nil:
		if err := s.checkNewQueue(v, *c); err != nil {
			return err
		}
		if (s.EraStart != 0 || s.RestoreCount != 0) && s.Queues.hasRenamedDelays(v, e.Name) {
			e.BindingsDueMillis = s.now.Add(RebindWait).UnixMilli()
		}
		q = s.addQueue(v, *c, queue.Order{Delays: true})
	default:
		e.BindingsDueMillis = s.now.Add(RebindWait).UnixMilli()
	}
	e.DelayQueue = q.Group
	return nil
}

// addPartedQueue makes a delayed exchange's queue without the exchange, as a Readmit does.
func (s *State) addPartedQueue(v *vhost, c DeclareQueue) *Queue {
	q := s.addQueue(v, c, queue.Order{Delays: true})
	s.VHosts.awaitBindings(q)
	return q
}

// hasRenamedDelays reports whether an exchange's former queue was taken back under another name.
func (t *QueueTable) hasRenamedDelays(v *vhost, exchange string) bool {
	for id := range v.queues.All() {
		if _, q := t.records.Brief(id); q.Renamed && q.Delays() && q.Settings.DeadLetterExchange == exchange {
			return true
		}
	}
	return false
}

// awaitBindings begins a RebindWait for a queue that is taken back after its exchange has been declared again.
func (t *VHostTable) awaitBindings(q *Queue) {
	if x := t.exchange(Name{q.VHost, q.Settings.DeadLetterExchange}); x != nil && q.Delays() {
		x.BindingsDueMillis = t.step.now.Add(RebindWait).UnixMilli()
		t.rerouted(x, nil, false)
	}
}

// endsWithItsQueue reports whether an exchange is auto-delete, and must outlast its last binding while messages wait in it.
// Only its queue knows when none does. So that is told to seal itself then, and takes the exchange along.
func (t *VHostTable) endsWithItsQueue(x *exchange) bool {
	return x != nil && x.AutoDelete && x.DelayQueue != 0 && t.step.upgrade.Active >= version.Fourth
}

// ifEndsWithItsQueue returns the record of such an exchange, or else nil.
func (t *VHostTable) ifEndsWithItsQueue(x *exchange) *Exchange {
	if !t.endsWithItsQueue(x) {
		return nil
	}
	return new(x.Exchange)
}

// setEnding tells the queue of such an exchange whether to seal itself once it is empty.
func (s *State) setEnding(x *exchange, isEnding bool) {
	if !s.VHosts.endsWithItsQueue(x) {
		return
	}
	if q := *s.Queues.Record(x.DelayQueue); q.Settings.AutoDelete != isEnding {
		q.Settings.AutoDelete = isEnding
		s.putQueue(q)
	}
}

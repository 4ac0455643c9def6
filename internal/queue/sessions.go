package queue

import (
	"cmp"
	"slices"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/invariant"
	"github.com/drover-mq/drover/internal/base/roster"
)

// sessions has all that a queue knows of its clients: each gateway's session, the consumers in their order, and what they hold.
//
// A consumer is subscribed, or Awaited after a fence, or TimedOut, or unknown. Only a subscribed one gets messages. Its deliveries
// belong to its session, and may outlast it.
type sessions struct {
	all       []*Session // by gateway
	consumers turns
	handover  handover
	streak    streak
	// repeatsFromMillis is when the leases on all revoked deliveries have ended.
	repeatsFromMillis int64
}

// streak is the latest deliveries, as far back as they all went to one consumer.
type streak struct {
	gateway  ident.Node
	consumer uint64
	from     uint64 // the number of the first
}

func (k streak) includes(s *Session, d *Delivery) bool {
	return k.gateway == s.Gateway && k.consumer == d.Consumer && k.from <= d.Number
}

func (ss *sessions) search(gateway ident.Node) (int, bool) {
	return slices.BinarySearchFunc(ss.all, gateway, func(s *Session, n ident.Node) int { return cmp.Compare(s.Gateway, n) })
}

// latest returns a gateway's session, or nil.
func (ss *sessions) latest(gateway ident.Node) *Session {
	if i, ok := ss.search(gateway); ok {
		return ss.all[i]
	}
	return nil
}

// find returns nil unless the session is its gateway's latest.
func (ss *sessions) find(gateway ident.Node, epoch Epoch) *Session {
	if s := ss.latest(gateway); s != nil && s.Epoch == epoch {
		return s
	}
	return nil
}

// open returns a gateway's latest session. If it has none, that gets the given epoch.
func (ss *sessions) open(gateway ident.Node, epoch Epoch) *Session {
	i, ok := ss.search(gateway)
	if !ok {
		ss.all = slices.Insert(ss.all, i, &Session{Gateway: gateway, Epoch: epoch})
	}
	return ss.all[i]
}

// replace gives a session that has been fenced a later epoch, which numbers its consumers and deliveries afresh.
func (ss *sessions) replace(s *Session, epoch Epoch) {
	if s.Busy() {
		invariant.Broken("session %v of %d is replaced with %d consumers and %d deliveries", s.Epoch, s.Gateway, s.consumers.Len(), s.held.live)
	}
	*s = Session{Gateway: s.Gateway, Epoch: epoch, Awaited: s.Awaited}
	if ss.streak.gateway == s.Gateway {
		ss.streak = streak{}
	}
}

// noteFenced follows the end of all of a session's consumers and deliveries.
func (ss *sessions) noteFenced(e *env, s *Session) {
	if ss.handover.gateway == s.Gateway {
		ss.handover = handover{}
	}
	s.held, s.TimedOut, s.FencedThrough = ledger{}, nil, s.lastDelivery
	e.touch(s)
}

// inUse reports whether the queue has a consumer, or awaits one.
func (ss *sessions) inUse() bool {
	return ss.consumers.count > 0 || slices.ContainsFunc(ss.all, func(s *Session) bool { return len(s.Awaited) > 0 })
}

// onlyAwaits reports whether it does the latter alone.
func (ss *sessions) onlyAwaits() bool { return ss.consumers.count == 0 && ss.inUse() }

// deliveries yields all that consumers hold.
func (ss *sessions) deliveries(yield func(*Delivery) bool) {
	for _, s := range ss.all {
		for d := range s.Deliveries(0) {
			if !yield(d) {
				return
			}
		}
	}
}

// deliver records the delivery of a message under a consumer's name.
func (ss *sessions) deliver(e *env, s *Session, consumer uint64, m *Message) {
	s.lastDelivery++
	if m.IsSuspect() && s.consumer(consumer) != nil {
		s.consumer(consumer).holdsSuspect = true
	}
	if ss.streak.gateway != s.Gateway || ss.streak.consumer != consumer {
		ss.streak = streak{s.Gateway, consumer, s.lastDelivery}
	}
	// The consumer's time starts no earlier than the leader can be sure to send the message.
	s.held.add(Delivery{Message: *m, Number: s.lastDelivery, Consumer: consumer, atMillis: max(e.nowMillis, ss.repeatsFromMillis)})
	e.touch(s)
}

// settle ends a delivery. Its session must then be swept.
func (ss *sessions) settle(s *Session, d *Delivery) {
	if c := s.consumer(d.Consumer); c != nil && c.unacked > 0 {
		c.unacked--
		c.holdsSuspect = c.holdsSuspect && !d.IsSuspect()
		c.noteCredit()
	}
	if ss.handover.awaits(s, d.Consumer) {
		ss.handover.unsettled--
	}
	s.held.settle(d)
}

// noteRevoked is for a delivery that is taken back unasked, or flagged. Its gateway may still be about to write it.
func (ss *sessions) noteRevoked(e *env) {
	ss.repeatsFromMillis = max(ss.repeatsFromMillis, min(e.nowMillis+e.clock.LeaseMillis, millisMax))
	if e.Revoked != nil {
		e.Revoked()
	}
}

// flagAll flags every delivery as a repeat.
func (ss *sessions) flagAll(e *env) {
	ss.noteRevoked(e)
	for _, s := range ss.all {
		s.RevokedThrough = s.lastDelivery
		for d := range s.Deliveries(0) {
			s.held.edit(d).Redelivered = true
		}
	}
}

// reconfigure precedes a change of settings. A timeout that they bring in counts from now, and each gateway must be told of it.
func (ss *sessions) reconfigure(e *env, next *Settings) {
	if next.ConsumerTimeout == e.settings.ConsumerTimeout {
		return
	}
	for _, s := range ss.all {
		if next.ConsumerTimeout > 0 && e.settings.ConsumerTimeout <= 0 {
			s.restartTimeouts(0, e.nowMillis, true)
		}
		e.touch(s)
	}
}

// seal drops everything but the sessions' numbers and results, from which a
// gateway can still tell exactly which of its commands applied.
func (ss *sessions) seal(e *env) {
	for _, s := range ss.all {
		s.consumers, s.held, s.TimedOut, s.Awaited = roster.Roster[consumer]{}, ledger{}, nil, nil
		e.touch(s)
	}
	ss.consumers, ss.handover = turns{}, handover{}
}

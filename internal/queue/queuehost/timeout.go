package queuehost

import (
	"time"

	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/queue/session/protocol"
)

// A consumer timeout counts a delivery attempt, so it must be the application's doing. When one is due, the leader
// probes the gateway, which sends its acks ahead of its answer. Only then does the leader propose a TimeOut, and
// only for deliveries that the gateway has seen. A gateway that never answers is fenced, which counts nothing.

// overdue is the part of a link that waits for that answer.
type overdue struct {
	// probe is a reading of Host.probes, or zero. through is the last delivery that was overdue when it was sent.
	probe, through uint64
	// nextAt is the earliest time for the next such probe.
	nextAt time.Duration
	// ahead is the last command that the gateway sent before its latest answer.
	ahead uint64
}

func (l *leader) consumerTimeout() time.Duration {
	settings, _, _ := l.state.Settings()
	return settings.ConsumerTimeout
}

// reviewTimeouts takes the next step towards timing out k's overdue deliveries, or sets the timer.
func (l *leader) reviewTimeouts(k *link, s *queue.Session) {
	o, due := &k.overdue, l.state.SettleDeadline(s)
	if due == queue.Never || !l.busy(k) || !holdsAnyThrough(s, max(k.sent, k.seen)) {
		o.probe = 0
		return
	}
	if !l.takeover.done {
		l.wakeBy(l.now() + expiryGrain)
		return
	}
	if o.probe != 0 {
		if k.answered < o.probe || k.accepted < o.ahead || len(k.held) > 0 {
			return
		}
		o.probe = 0
		l.add(queue.Op{Kind: queue.TimeOut, Gateway: k.gateway, Epoch: k.epoch, First: min(o.through, k.seen)}, true)
	}
	left := time.Duration(min(due-l.clock.nowMillis(), time.Hour.Milliseconds())) * time.Millisecond
	if at := max(l.now()+left, o.nextAt); at > l.now() {
		l.wakeBy(at + expiryGrain)
	} else {
		l.probe(k)
		o.probe, o.through, o.nextAt = k.probed, l.lastOverdue(s), l.now()+retryAfter/4
	}
	l.askWhatItHasSeen(k)
}

func holdsAnyThrough(s *queue.Session, number uint64) bool {
	for d := range s.Deliveries(0) {
		return d.Number <= number
	}
	return false
}

func (l *leader) lastOverdue(s *queue.Session) (number uint64) {
	latest := l.clock.nowMillis() - l.consumerTimeout().Milliseconds()
	for d := range s.Deliveries(0) {
		if d.AtMillis() > latest {
			break
		}
		number = d.Number
	}
	return number
}

// askWhatItHasSeen keeps a quiet gateway's deliveries from seeming to have reached it late.
func (l *leader) askWhatItHasSeen(k *link) {
	switch at := k.heardAt + retryAfter; {
	case k.seen >= k.sent || k.answered < k.probed:
	case l.now() >= at:
		l.probe(k)
	default:
		l.wakeBy(at)
	}
}

// postponeIfLate starts the timeouts again of deliveries that an outage has kept from their gateway until now.
// A link's first request does not say when they arrived.
func (l *leader) postponeIfLate(k *link, req *protocol.Request) {
	if !k.synced || req.Seen <= k.seen || l.consumerTimeout() <= 0 {
		return
	}
	for d := range l.session(k.gateway, k.epoch).Deliveries(k.seen) {
		mayBeLate := !l.takeover.done || l.clock.nowMillis()-d.AtMillis() >= outageMin.Milliseconds()
		if d.Number <= req.Seen && mayBeLate {
			l.add(queue.Op{Kind: queue.Postpone, Gateway: k.gateway, Epoch: k.epoch, First: k.seen}, true)
		}
		return
	}
}

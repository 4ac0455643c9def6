package queuehost

import (
	"time"

	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/queue/session/protocol"
)

// Gateways time out their own consumers. One of v0.3.0 leaves that to the leader, so this file is needed for as long as
// cluster version 2 is. Once in each timeout the leader probes such a gateway, and then takes back what that had already
// seen at its previous answer. So a timeout may take twice as long as it should, but it never comes early.

// sweep is the part of a link that does so.
type sweep struct {
	isNeedless bool // the gateway has said that it owns its timeouts
	// probe is a reading of Host.probes, or zero.
	probe uint64
	// The gateway had seen the deliveries through this number before seenAt.
	through uint64
	seenAt  time.Duration
	// ahead is the gateway's last ack, which must come before the TimeOut, and spared has what its clients may have settled since.
	ahead  uint64
	spared queue.Spared
	// freshAt is the latest protocol.Request.FreshAt.
	freshAt time.Duration
}

func (w *sweep) noteAnswer(req *protocol.Request) {
	w.isNeedless, w.ahead = req.Settled == protocol.OwnsTimeouts, req.Settled
	if w.probe != 0 {
		w.spared.Merge([]byte(req.Spared))
	}
}

// noteRequest spares the deliveries that the gateway counts as new, as it does all after it has stood still.
func (w *sweep) noteRequest(req *protocol.Request) {
	if req.FreshAt > w.freshAt {
		w.freshAt, w.through = req.FreshAt, min(w.through, req.FreshAfter)
	}
}

func (l *leader) consumerTimeout() time.Duration {
	settings, _, _ := l.state().Settings()
	return settings.ConsumerTimeout
}

// sweepTimeouts takes the next step of k's sweep, or sets the timer.
func (l *leader) sweepTimeouts(k *link, s *queue.Session) {
	w := &k.sweep
	if w.isNeedless || s.Unsettled() == 0 || l.consumerTimeout() <= 0 || !l.busy(k) {
		w.probe = 0
		return
	}
	if k.answered < w.probe {
		return
	}
	hasOverdue := w.probe != 0 && s.HoldsAnyThrough(w.through, w.spared)
	awaitsAcks := hasOverdue && (k.accepted < w.ahead || len(k.held) > 0)
	if w.probe != 0 && !awaitsAcks {
		if hasOverdue {
			l.add(queue.Op{Kind: queue.TimeOut, Gateway: k.gateway, Epoch: k.epoch, First: w.through, Commands: w.spared.Encode()}, true)
		}
		w.probe, w.through, w.seenAt = 0, k.seen, l.now()
	}
	period := max(l.consumerTimeout(), retryAfter/4)
	if w.seenAt == 0 || l.now() >= w.seenAt+period {
		l.probe(k)
		w.probe, w.seenAt, w.spared = k.probed, l.now(), queue.Spared{}
	}
	l.wakeBy(w.seenAt + period)
}

package queuehost

import (
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/queue/session/protocol"
)

// claimantWait is how long other gateways' messages are deferred for the sake of one session's claim.
// A message would end that claim, so a queue that is always published to could never be purged or deleted.
// This only helps the claim to stand. Whether it does is decided by the queue: see claim.go there.
type claimantWait struct {
	link  *link
	until time.Duration
	// usedBy is the number of the command with which the claim has served its purpose, or zero.
	usedBy uint64
}

// noteClaims follows the acceptance of a batch.
func (ad *admission) noteClaims(k *link, b *batch) {
	i := slices.IndexFunc(ad.claimants, func(w claimantWait) bool { return w.link == k })
	wait := claimantWait{link: k, until: ad.leader.now() + b.claimWait}
	switch {
	case b.claimWait > 0 && i < 0:
		ad.claimants = append(ad.claimants, wait)
	case b.claimWait > 0:
		ad.claimants[i] = wait
	case b.usesClaim && i >= 0:
		ad.claimants[i].usedBy = k.accepted
	}
}

// noteWritten takes a request that has Unwritten filled in. Each other gateway with deliveries sends one before a Claim passes the barrier.
func (k *link) noteWritten(req *protocol.Request) {
	if !req.Unwritten {
		k.written = max(k.written, req.Seen)
	}
}

// logWritten tells the queue which of its deliveries have reached a client.
func (l *leader) logWritten() {
	for _, k := range l.links {
		if k.written > 0 && l.session(k.gateway, k.epoch).Unsettled() > 0 {
			l.log.add(queue.Op{Kind: queue.Written, Gateway: k.gateway, Epoch: k.epoch, First: k.written}, true)
		}
	}
}

// yieldsToAClaim reports whether k's messages must wait. Its gateway keeps asking until they need not.
func (ad *admission) yieldsToAClaim(k *link) bool {
	l := ad.leader
	ad.claimants = slices.DeleteFunc(ad.claimants, func(w claimantWait) bool {
		return l.now() >= w.until || w.usedBy != 0 && l.session(w.link.gateway, w.link.epoch).Applied >= w.usedBy
	})
	return slices.ContainsFunc(ad.claimants, func(w claimantWait) bool { return w.link != k })
}

package publisher

import (
	"slices"

	"github.com/drover-mq/drover/internal/frontend/quota"
)

// resultSlackBytes is how much larger than its job a result may be.
const resultSlackBytes = 4 << 10

// jobs are what a channel has been given to acknowledge.
type jobs struct {
	isWorker bool
	// earnedBytes is the size of those deliveries, less what it has published since its vhost has had a limit.
	earnedBytes int64
}

// NoteJob follows a delivery that needs an ack.
func (pb *Publisher) NoteJob(bytes int) {
	pb.jobs.isWorker, pb.jobs.earnedBytes = true, pb.jobs.earnedBytes+int64(bytes)+resultSlackBytes
}

// IsWorker reports whether there has been any.
func (pb *Publisher) IsWorker() bool { return pb.jobs.isWorker }

// IsBlocked reports whether a message waits for its vhost.
func (pb *Publisher) IsBlocked() bool { return pb.awaitsVHost }

// AwaitsRoom reports whether one waits for that, or for disk space.
func (pb *Publisher) AwaitsRoom() bool { return pb.awaitsVHost || pb.deferredLegs > 0 }

// mayAdvance reports whether a publish may enter a vhost that is full.
func (pb *Publisher) mayAdvance(p *flight) bool {
	bytes, needsNoRoom := int64(len(p.Payload)), p.isOnlyReply()
	if pb.vets(p) {
		bytes, needsNoRoom = pb.commit.Needs(needsNoRoom)
	}
	return !pb.b.tenants.BlocksAll() && (needsNoRoom || pb.tenant.HasAdvance() && bytes <= pb.jobs.earnedBytes)
}

// MayAdvance implements quota.Publisher.
func (pb *Publisher) MayAdvance() bool { return len(pb.line) > 0 && pb.mayAdvance(pb.line[0]) }

// Unblock implements quota.Publisher.
func (pb *Publisher) Unblock() {
	pb.awaitsVHost = false
	pb.b.Loop.Defer(pb.pump)
}

// ChargeStorage counts messages that are on their way against the vhost's limit, and returns how much that was.
func (pb *Publisher) ChargeStorage(s quota.Size) quota.Size {
	if !pb.tenant.LimitsBytes() {
		return quota.Size{}
	}
	pb.jobs.earnedBytes = max(pb.jobs.earnedBytes-s.Bytes, 0)
	pb.b.tenants.Charge(pb.tenant, s)
	return s
}

// ReleaseStorage ends such a charge.
func (pb *Publisher) ReleaseStorage(charged quota.Size, mayBeStored bool) {
	switch {
	case charged.Bytes == 0:
	case mayBeStored:
		pb.tenant.NoteStored(charged)
	default:
		pb.b.tenants.Refund(pb.tenant, charged)
	}
}

// CouldNeverStore reports whether so many bytes are more than the vhost's limit.
func (pb *Publisher) CouldNeverStore(bytes int64) bool { return pb.tenant.CouldNeverStore(bytes) }

// awaitVHost reports whether the vhost may store no more. If so, pump is called when it may.
func (pb *Publisher) awaitVHost(p *flight) (mustWait bool) {
	mustWait = pb.b.tenants.WhyBlocked(pb.tenant) != "" && (pb.awaitsVHost || !pb.mayAdvance(p))
	if mustWait && !pb.awaitsVHost {
		pb.awaitsVHost = true
		pb.tenant.Block(pb)
		pb.client.AwaitsVHost()
	}
	return mustWait
}

// AbandonIfBlocked fails the messages of a closing channel whose vhost is full, since that may last for ever.
func (pb *Publisher) AbandonIfBlocked() {
	if pb.awaitsVHost {
		pb.tenant.Forget(pb)
		pb.awaitsVHost, pb.halted = false, true
		pb.pump()
	}
}

// RefuseBlocked fails those that wait for their vhost, and that the client yields.
func (pb *Publisher) RefuseBlocked() {
	if !pb.awaitsVHost {
		return
	}
	line := pb.line
	pb.line = slices.DeleteFunc(slices.Clone(line), func(p *flight) bool { return pb.client.Yields(p.Request) })
	for _, p := range line {
		if pb.client.Yields(p.Request) {
			p.failed = true
			pb.legEnded(p)
		}
	}
	pb.pump()
}

// A queue whose disks lack room defers the publishes for it. A
// channel with such a publish is blocked, and other channels are not.

// Held implements session.Waiter.
func (pb *Publisher) Held(reason string) {
	was := pb.deferredLegs > 0
	if reason != "" {
		pb.deferredLegs++
	} else {
		pb.deferredLegs--
	}
	if is := pb.deferredLegs > 0; is != was {
		pb.client.Deferred(reason)
	}
}

// Abandoned implements session.Waiter.
func (pb *Publisher) Abandoned() bool { return pb.client.Abandoned() }

// Held implements session.Waiter.
func (ln *lane) Held(reason string) { ln.pb.Held(reason) }

// Abandoned implements session.Waiter.
func (ln *lane) Abandoned() bool { return ln.pb.Abandoned() }

// Yields implements session.Yielder.
func (pb *Publisher) Yields(id uint64) bool { return pb.client.Yields(pb.b.publishes.of(id).Request) }

// IsWorker implements session.Debtor.
func (ln *lane) IsWorker() bool { return ln.pb.IsWorker() }

// Yields implements session.Yielder.
func (ln *lane) Yields(id uint64) bool { return ln.pb.Yields(id) }

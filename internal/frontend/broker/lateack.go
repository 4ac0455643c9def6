package broker

import (
	"crypto/sha256"
	"slices"
	"sort"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/queue"
)

// An ack that follows its result's rejection is from a worker that has given the result up, or from one that never looked.
// The first must not get its job again, and the second must not lose it. So the job leaves its queue for the quarantine,
// unless the worker has shown that it heard: by sending the result again, or by giving the job back.

// refusalsMax bounds the rejected results that a session tells apart.
const refusalsMax = 256

// A refusedResult is a rejected message that its client has not been seen to react to.
type refusedResult struct {
	publish, lastJob uint64
	digest           [sha256.Size]byte
	// isInvalid says that the message itself was at fault. isMerged says that this stands for older ones too, so that no reaction ends it.
	isInvalid, isMerged bool
}

// refusedResults are in order of publish, and so of lastJob.
type refusedResults []refusedResult

func (rs refusedResults) through(publish uint64) refusedResults {
	return rs[:sort.Search(len(rs), func(i int) bool { return rs[i].publish > publish })]
}

func (rs refusedResults) with(r refusedResult) refusedResults {
	if rs = slices.Insert(rs, len(rs.through(r.publish)), r); len(rs) > refusalsMax {
		rs = slices.Delete(rs, 0, 1)
		rs[0].isMerged = true
	}
	return rs
}

// noteFate follows the answer to a message that may be a result.
func (ch *Channel) noteFate(l *letter, f fate) {
	rs := &ch.rejections
	switch {
	case f == saved && len(rs.open) > 0 && ch.settling.round.mayInclude(rs.open[len(rs.open)-1].publish):
		digest, number := ch.digestOf(l.message), l.number
		rs.open = slices.DeleteFunc(rs.open, func(r refusedResult) bool { return r.digest == digest && r.publish < number && !r.isMerged })
	case f < unsaved || l.unconfirmed:
	case l.message == nil:
		rs.open = rs.open.with(refusedResult{publish: l.number, lastJob: l.lastJob, isInvalid: true})
	case !ch.consumesTargetOf(l):
		rs.open = rs.open.with(refusedResult{publish: l.number, lastJob: l.lastJob, digest: ch.digestOf(l.message)})
	}
}

// digestOf is the same for a message that is sent again. JMS gives each sending a new ID and time.
func (ch *Channel) digestOf(m amqp.Message) [sha256.Size]byte {
	if !ch.settling.round.isSerial {
		return sha256.Sum256(m)
	}
	p := m.Header().WithoutSections().Raw()
	p.MessageID, p.Timestamp = nil, nil
	return sha256.Sum256(m.WithHeader(p.Append(nil)))
}

// outcomeOf decides a settlement whose turn has come.
func (ch *Channel) outcomeOf(w gated) queue.Outcome {
	if w.isUndone {
		return ch.repeatOrSetAside(w.entry)
	}
	rs := &ch.rejections
	earlier := rs.open.through(w.after)
	mayBeOwn := func(r refusedResult) bool {
		return w.tag <= r.lastJob && (w.round <= r.publish || ch.settling.round.isUneven)
	}
	switch {
	case len(earlier) == 0 || !mayBeOwn(earlier[len(earlier)-1]):
	case w.outcome != queue.Ack:
		if i := slices.IndexFunc(earlier, func(r refusedResult) bool { return mayBeOwn(r) && !r.isMerged }); i >= 0 {
			rs.open = slices.Delete(rs.open, i, i+1)
		}
	case ch.b.version() < version.Fourth:
	case rs.hasAckedAhead && !earlier[len(earlier)-1].isInvalid, !w.maySetAside():
		return ch.repeatOrSetAside(w.entry)
	default:
		return queue.SetAside
	}
	return w.outcome
}

// repeatOrSetAside decides for the job of a worker that is known not to wait for outcomes.
func (ch *Channel) repeatOrSetAside(e entry) queue.Outcome {
	if ch.b.spares(e.delivery) || !e.maySetAside() {
		return queue.Return
	}
	return queue.SetAside
}

// maySetAside is false for a job from the quarantine, which has nowhere else to go.
func (e entry) maySetAside() bool {
	return e.consumer != nil && e.consumer.queue.Name != meta.QuarantineQueue
}

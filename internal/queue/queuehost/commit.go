package queuehost

import (
	"cmp"
	"slices"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/room"
	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/queue/session/protocol"
)

// passage is a gateway's wait for the results of a Commit to reach their queues.
type passage struct {
	gateway ident.Node
	epoch   queue.Epoch
	protocol.Passage
}

// awaitPassage ignores a question about a Commit that this copy has not applied, since the positions then mean nothing to it.
func (l *leader) awaitPassage(p passage) {
	if l.session(p.gateway, p.epoch).Applied < p.Number || l.state().Sealed() {
		return
	}
	if l.passages == nil {
		l.passages = new([]passage)
	}
	if p.IsRepeated {
		l.tellPassage(p)
		if p.IsRepeated = false; slices.Contains(*l.passages, p) {
			return
		}
	}
	*l.passages = append(*l.passages, p)
	l.stepSoon()
}

// reviewPassages follows a step of the forwarder.
func (l *leader) reviewPassages() {
	if l.passages == nil {
		return
	}
	line, hasPassed := l.state().Store().Line(queue.ResultLine), func(from, to uint64) bool { return false }
	if l.results != nil {
		oldest := slices.MinFunc(*l.passages, func(a, b passage) int { return cmp.Compare(a.From, b.From) })
		hasPassed = l.results.forwarder.Passed(oldest.From)
	}
	*l.passages = slices.DeleteFunc(*l.passages, func(p passage) bool {
		to := min(p.To, line.End) // A salvage may have shortened the line.
		hasReachedTarget := p.Target != 0 && l.results != nil && l.results.forwarder.PassedTo(p.Target, to)
		if p.IsOver = to <= max(line.HeadFrom, p.From) || hasReachedTarget || hasPassed(p.From, to); p.IsOver {
			l.tellPassage(p)
		}
		return p.IsOver
	})
	if len(*l.passages) == 0 {
		l.passages = nil
	}
}

func (l *leader) tellPassage(p passage) {
	p.LossRevision = l.state().Store().LossRevision()
	l.host.send(p.gateway, p.Append(l.host.begin(protocol.KindPassage, l.id, p.epoch)))
}

// admitsCommit reports whether the queue's disks have room for a Commit. Its acks are what makes room, so it does not wait behind
// deferred messages, and its results count as letters in transit however large the queue is.
func (ad *admission) admitsCommit(aheadBytes, bytes int64) bool {
	l := ad.leader
	disks := l.host.options.Disks
	if disks == nil {
		return true
	}
	l.joinFloors()
	passingBytes := l.state().Store().ResultBytes() + int64(l.log.waitingBytes+l.log.inFlightBytes) + aheadBytes + bytes
	r := room.Request{AheadBytes: aheadBytes, Bytes: bytes, Through: room.Full, CoverBytes: l.holding.CoverInTransit(passingBytes)}
	return disks.Refusal(l.id, l.group.Config(), r) == ""
}

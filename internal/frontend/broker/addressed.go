package broker

import (
	"strings"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/queue/deadletter"
)

// The result of an atomic commit was routed by its gateway, under its user's permissions and by the bindings of that moment.
// It carries those queues as its address, so the queue that passes it on does not route it again.

// afterCommit makes a result ready to be passed on.
func afterCommit(payload amqp.Message) deadletter.Message {
	address, m := payload.CutEnvelope()
	terms := termsOf(m.Header())
	if terms.Options = queue.IsResult | queue.HeadOfAddress(address).Options; terms.Options&queue.IsRestored == 0 {
		terms.Options |= queue.NeverDied
	}
	return deadletter.Message{Payload: m, BodyBytes: len(m.Body()), Address: address, Terms: terms, FreedBytes: len(payload)}
}

// asRestored takes the source out of a result's address. That queue may have lasted while its targets were deleted and restored.
// A target may remember the result's ID and yet have lost it, so it is never dropped as a repeat.
func asRestored(payload amqp.Message) amqp.Message {
	address, m := payload.CutEnvelope()
	if address == nil {
		return payload
	}
	a := queue.ReadAddress(address)
	return append(amqp.AppendEnvelope(nil, queue.Address{Options: queue.IsRestored, To: a.To}.Append(nil)), m...)
}

// addressees returns those of a result's queues that are not known to be deleted.
func (s *survey) addressees(a queue.Address) (targets []deadletter.Target) {
	isRestored := a.Commit.Source != s.group // Then only the names mean anything.
	for _, t := range a.To {
		switch {
		case !isRestored && !s.deleted[t.Group]:
			targets = append(targets, deadletter.Target{Name: t.Name, Group: t.Group})
		case (isRestored || t.IsByName) && strings.HasPrefix(t.Name, meta.DelayQueuePrefix):
			targets = append(targets, s.delayQueueOf(strings.TrimPrefix(t.Name, meta.DelayQueuePrefix))...)
		case isRestored || t.IsByName:
			if q := s.record(t.Name); q != nil {
				targets = append(targets, deadletter.Target{Name: q.Name, Group: q.Group})
			}
		}
	}
	return targets
}

// delayQueueOf returns an exchange's own queue, if it has one. No lookup by name finds that.
func (s *survey) delayQueueOf(exchange string) []deadletter.Target {
	s.resolver.seq = wholeSurvey
	if x, _ := s.resolver.Find(exchange); x.DelayQueue.Group != 0 {
		return []deadletter.Target{{Name: x.DelayQueue.Name, Group: x.DelayQueue.Group}}
	}
	return nil
}

// noteDeleted counts as a change of the bindings, so that a queue which takes the name gets its results in order.
func (c *courier) noteDeleted(g ident.Group) {
	if c.deleted == nil || len(c.deleted) == seenMax {
		c.deleted = map[ident.Group]bool{}
	}
	c.deleted[g] = true
	c.bindings.hasChanged = c.bindings.hasChanged || c.hasResults
}

func (c *courier) Inquire(id queue.CommitID, isWanted func() bool, done func()) {
	c.handle(deadletter.Target{Name: c.queue, Group: c.group}).Inquire(id, isWanted, done)
}

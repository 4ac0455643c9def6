package courier

import (
	"strings"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/form"
	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/queue/deadletter"
)

// The result of an atomic commit was routed by its gateway, under its user's permissions and by the bindings of that moment.
// It carries those queues as its address, so the queue that passes it on does not route it again.

// afterCommit makes a result ready to be passed on.
func afterCommit(payload amqp.Message) deadletter.Message {
	address, m := payload.CutEnvelope()
	terms := form.TermsOf(m.Header())
	terms.Options = queue.IsResult | queue.HeadOfAddress(address).Options
	if terms.Options&queue.IsRestored == 0 {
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
func (s *routeBatch) addressees(a queue.Address) (targets []deadletter.Target) {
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
func (s *routeBatch) delayQueueOf(exchange string) []deadletter.Target {
	x := s.router.Exchange(exchange)
	if x.DelayQueue.Group != 0 {
		return []deadletter.Target{{Name: x.DelayQueue.Name, Group: x.DelayQueue.Group}}
	}
	return nil
}

// deletedMax bounds the deleted queues that a courier remembers.
const deletedMax = 4096

// noteDeleted counts as a change of the bindings, so that a queue which takes the name gets its results in order.
func (c *courier) noteDeleted(g ident.Group) {
	if c.deleted == nil || len(c.deleted) == deletedMax {
		c.deleted = map[ident.Group]bool{}
	}
	c.deleted[g] = true
	if c.hasResults {
		c.bindings.NoteChange()
	}
}

func (c *courier) Inquire(id queue.CommitID, isWanted func() bool, done func()) {
	c.handle(deadletter.Target{Name: c.queue, Group: c.group}).Inquire(id, isWanted, done)
}

// orQuarantine returns the targets of a result. If a tool has brought it and all of its queues are gone, that is the quarantine.
func (s *routeBatch) orQuarantine(m *deadletter.Message, targets []deadletter.Target) []deadletter.Target {
	if len(targets) > 0 || !m.IsBrought() {
		return targets
	}
	q := s.record(meta.QuarantineQueue)
	if q == nil {
		return nil // The routeBatch starts again once the queue is declared.
	}
	s.noteQuarantine("a tool has brought it for a queue that is gone")
	return []deadletter.Target{{Name: q.Name, Group: q.Group}}
}

// quarantinedForAddressee names the queue for which such a result was meant, so that it can be moved there.
func quarantinedForAddressee(m *deadletter.Message) amqp.Message {
	to := m.Book.Complete(queue.ReadAddress(m.Address)).To
	if len(to) == 0 || to[0].Name == meta.QuarantineQueue {
		return m.Payload
	}
	return amqp.Message(m.Payload).Quarantined(to[0].Name)
}

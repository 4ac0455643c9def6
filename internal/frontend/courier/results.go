package courier

import (
	"maps"
	"slices"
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

// addressees returns those of a result's queues that are not known to be deleted, and the quarantine if the result depended on any other.
func (s *routeBatch) addressees(m *deadletter.Message) (targets []deadletter.Target) {
	a := m.Book.Complete(queue.ReadAddress(m.Address))
	isRestored := a.Commit.Source != s.group // Then only the names mean anything.
	isOrphaned := false
	for _, t := range a.To {
		before := len(targets)
		switch {
		case !isRestored && !s.gone.has(t.Group):
			targets = append(targets, deadletter.Target{Name: t.Name, Group: t.Group})
		case (isRestored || t.IsByName) && strings.HasPrefix(t.Name, meta.DelayQueuePrefix):
			targets = append(targets, s.delayQueueOf(strings.TrimPrefix(t.Name, meta.DelayQueuePrefix))...)
		case isRestored || t.IsByName:
			if q := s.record(t.Name); q != nil {
				targets = append(targets, deadletter.Target{Name: q.Name, Group: q.Group})
			}
		}
		isOrphaned = isOrphaned || len(targets) == before && !isSpareIn(&a, t)
	}
	if isOrphaned || len(targets) == 0 && m.IsBrought() {
		return s.addQuarantine(targets)
	}
	return targets
}

// isSpareIn reports whether a result may go with one of its queues that has ended before it came. Nobody
// can tell any more how that has ended, so only a subscriber's copy may. An address from before version.Seventh has no queue.IsSpare.
func isSpareIn(a *queue.Address, t queue.Addressee) bool {
	return a.Options&queue.KeepIfStranded == 0 && !t.IsByName && (a.Options&queue.IsSpare != 0 || len(a.To) > 1)
}

// delayQueueOf returns an exchange's own queue, if it has one. No lookup by name finds that.
func (s *routeBatch) delayQueueOf(exchange string) []deadletter.Target {
	x := s.router.Exchange(exchange)
	if x.DelayQueue.Group != 0 {
		return []deadletter.Target{{Name: x.DelayQueue.Name, Group: x.DelayQueue.Group}}
	}
	return nil
}

// goneQueues are the targets that have proved gone, each with the position after the last message that its source then had.
// One is remembered until those messages have left, however many there are. A later result that names it finds out again.
type goneQueues struct {
	until map[ident.Group]uint64
	// sweepAt is the size at which it next forgets some.
	sweepAt int
}

func (g *goneQueues) has(id ident.Group) bool {
	_, is := g.until[id]
	return is
}

func (g *goneQueues) add(id ident.Group, line queue.LineStats) {
	if g.until == nil {
		g.until = map[ident.Group]uint64{}
	}
	if len(g.until) >= g.sweepAt {
		maps.DeleteFunc(g.until, func(_ ident.Group, until uint64) bool { return until <= line.HeadFrom })
		g.sweepAt = 2 * len(g.until)
	}
	g.until[id] = line.End
}

// noteGone counts as a change of the bindings, so that a queue which takes the name gets its results in order.
func (c *courier) noteGone(g ident.Group, line queue.LineStats) {
	if c.hasResults {
		c.gone.add(g, line)
		c.bindings.NoteChange()
	}
}

func (c *courier) Inquire(id queue.CommitID, isWanted func() bool, done func()) {
	c.handle(deadletter.Target{Name: c.queue, Group: c.group}).Inquire(id, isWanted, done)
}

func (s *routeBatch) addQuarantine(targets []deadletter.Target) []deadletter.Target {
	q := s.record(meta.QuarantineQueue)
	if q == nil {
		return nil // The routeBatch starts again once the queue is declared.
	}
	s.noteQuarantine("it is a transaction's message, and its queue has ended before it came")
	return append(targets, deadletter.Target{Name: q.Name, Group: q.Group})
}

// quarantinedResult returns a result as the quarantine takes it. It names the queue for which the result was meant, so that it can be moved there.
func (c *courier) quarantinedResult(m *deadletter.Message) (amqp.Message, queue.Terms) {
	to := m.Book.Complete(queue.ReadAddress(m.Address)).To
	if len(to) == 0 || slices.ContainsFunc(to, func(t queue.Addressee) bool { return t.Name == meta.QuarantineQueue }) {
		return m.Payload, m.Terms
	}
	meant := max(slices.IndexFunc(to, func(t queue.Addressee) bool { return c.gone.has(t.Group) }), 0)
	return amqp.Message(m.Payload).Quarantined(to[meant].Name), queue.Terms{Options: m.Terms.Options} // Nothing expires there.
}

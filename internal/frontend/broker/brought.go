package broker

import (
	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/queue/deadletter"
)

// orQuarantine returns the targets of a result. If a tool has brought it and all of its queues are gone, that is the quarantine.
func (s *survey) orQuarantine(m *deadletter.Message, targets []deadletter.Target) []deadletter.Target {
	if len(targets) > 0 || !m.IsBrought() {
		return targets
	}
	q := s.record(meta.QuarantineQueue)
	if q == nil {
		return nil // The survey starts again once the queue is declared.
	}
	s.b.noteQuarantine(s.courier, "a tool has brought it for a queue that is gone")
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

// loopOf returns the queues that x-death names, if its latest death is not the first of its kind.
func loopOf(deaths []any) (names []string) {
	if deaths[0].(amqp.Table)["count"] == int64(1) {
		return nil
	}
	for _, entry := range deaths {
		death, _ := entry.(amqp.Table)
		names = append(names, shortString(death["queue"]))
	}
	return names
}

package migrate

import (
	"errors"
	"slices"
)

// The mover takes a queue's messages in the order in which the source delivers them. A target that ranks them by
// priority in another way would deliver them in another order. Drover can be told to keep the order (amqp.RanksFirst).
// With RabbitMQ as the target the mover stops at the first message that could change its place, unless the operator consents.

// ranking is how a queue orders messages by their priorities.
type ranking int

const (
	// notAtAll is first in, first out.
	notAtAll ranking = iota
	// inTwoClasses delivers two messages above usualPriority for each other one, as the quorum queues of RabbitMQ 4.0 to 4.2 do.
	inTwoClasses
	// strictly delivers the highest priority first.
	strictly
)

// usualPriority is what a quorum queue takes a message without one to have.
const usualPriority = 4

var errReorders = errors.New("the next message has a priority, by which the target's queue would deliver in another order than the source's. " +
	"Run this again with --allow-reordering if that does not matter, or consume the queue at the source")

var errMayReorder = errors.New("the target ranks priorities differently, and to stop at a message that has one would cost attempts that the queue's delivery limit does not leave. " +
	"Run this again with --allow-reordering if the order does not matter or no message has a priority, or raise the limit to 3")

func (p product) ranking(l listed) ranking {
	isQuorum := l.Type == "quorum"
	if p.isDrover {
		isQuorum = l.Arguments["x-queue-type"] == "quorum"
	}
	switch {
	case l.Arguments["x-max-priority"] != nil && (p.isDrover || !isQuorum), isQuorum && (p.isDrover || p.atLeast(4, 3)):
		return strictly
	case isQuorum && p.atLeast(4, 0):
		return inTwoClasses
	}
	return notAtAll
}

// reorders reports whether a queue could change the order in which another has delivered.
func (r ranking) reorders(source ranking) bool {
	return r == inTwoClasses || r == strictly && source != strictly
}

func (q *queue) stopsAtPriority() bool {
	return q.guardsOrder && q.targetRanking.reorders(q.sourceRanking)
}

// mayReorderAfter returns how many of a batch's first messages keep their order at the target, or errReorders if none does.
func (q *queue) mayReorderAfter(batch []message) (int, error) {
	if !q.stopsAtPriority() || slices.ContainsFunc(batch, message.isOnLastAttempt) { // To stop would drop that one.
		return len(batch), nil
	}
	switch n := slices.IndexFunc(batch, func(m message) bool {
		priority, has := m.Header.Priority()
		return has && (priority > usualPriority || priority < usualPriority && q.targetRanking == strictly)
	}); n {
	case -1:
		return len(batch), nil
	case 0:
		return 0, errReorders
	default:
		return n, nil
	}
}

// notePriorities names the queues that the two brokers rank differently.
func (j *Job) notePriorities(all []listed) {
	var differing []string
	for _, l := range all {
		source, asDeclared := j.fromProduct.ranking(l), l
		if asDeclared.Type, _ = l.Arguments["x-queue-type"].(string); l.Type == "quorum" && !j.fromProduct.isDrover {
			asDeclared.Type, asDeclared.Arguments = "quorum", map[string]any{"x-queue-type": "quorum"}
		}
		if j.toProduct.ranking(asDeclared) != source && j.reasonToSkip(l) == "" {
			differing = append(differing, l.path())
		}
	}
	if j.toProduct.isDrover {
		j.noteQueues(differing, "These queues will deliver strictly by priority, from 31 down to 0, which the source does not. "+
			"Moved messages keep the source's order, and go before those that the target already has, or is sent later")
	} else {
		j.noteQueues(differing, "The target ranks priorities differently in these queues. "+
			"Where that could change the order, a queue stops at its first message with such a priority, unless you give --allow-reordering")
	}
}

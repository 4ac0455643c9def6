package form

import (
	"github.com/drover-mq/drover/internal/amqp/routing"
	"github.com/drover-mq/drover/internal/queue"
)

// Stakes are the options that tell a queue what a message has at stake there. Without either, the queue keeps the message if its consumer fails.
const Stakes = queue.KeepIfStranded | queue.IsSpare

// StakeOf returns those of a publish, a result, a dead letter or a delayed message in the queues of its route.
// needsAQueue says that it would be returned or kept if it had no route. isDisplaced says that it would have gone elsewhere but for the queue.
// Further names in CC and BCC do not count as further queues, since they may lead to the same queue, or to none.
func StakeOf(r *routing.Route, needsAQueue, isDisplaced bool) queue.Options {
	hasOneQueue := !r.ByName && len(r.Queues) == 1 || r.ByName && len(r.Queues) == 0
	switch {
	case isDisplaced, needsAQueue && hasOneQueue:
		return queue.KeepIfStranded
	case r.IsBroadcast && !r.ByName:
		return queue.IsSpare
	}
	return 0
}

// SetStake replaces a message's stake. A message can be routed more than once, and the last time counts.
func SetStake(t *queue.Terms, stake queue.Options) { t.Options = t.Options&^Stakes | stake }

package session

import "github.com/drover-mq/drover/internal/queue"

// inDoubt returns the form of an outcome for which no delivery limit drops a message, even in a queue that follows
// version.Fourth. It is sent under version.Fifth too, since a queue's leader may be the last to hear of that.
func inDoubt(o queue.Outcome) queue.Outcome {
	switch o {
	case queue.Requeue:
		return queue.RequeueInDoubt
	case queue.Fail:
		return queue.FailInDoubt
	default:
		return o
	}
}

package queue

import "github.com/drover-mq/drover/internal/amqp"

// ttlOf returns the TTL of a new message. With OutlivesTTL, the command has what was left of the one that it had elsewhere.
// That lengthens the queue's TTL, and like any queue's TTL it does not follow the message to a queue that has none.
func (q *Queue) ttlOf(c *Command) Limit {
	asked, own := c.TTLMillis, q.settings.MessageTTLMillis
	switch outlives := c.Options&OutlivesTTL != 0 && q.isFourth; {
	case q.takesAsStored(c), outlives && !asked.Set:
		return asked
	case outlives:
		own.N = max(own.N, asked.N)
		expiration, has := amqp.Message(c.Data).Header().TTL()
		if asked = (Limit{}); has {
			asked = LimitOf(expiration.Milliseconds())
		}
	}
	if own.Set && (!asked.Set || own.N < asked.N) {
		return own
	}
	return asked
}

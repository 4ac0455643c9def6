package broker

import (
	"github.com/drover-mq/drover/internal/control/feed"
	"github.com/drover-mq/drover/internal/queue"
)

// markBroadcast gives queue.IsBroadcast to a letter that an exchange has routed to several queues, or that was published to a fanout.
// A letter can be routed more than once, and the last time counts.
func (l *letter) markBroadcast(entrance *feed.Route, queues int) {
	l.terms.Options &^= queue.IsBroadcast
	if queues > 1 || entrance != nil && entrance.Exchange.Type == "fanout" {
		l.terms.Options |= queue.IsBroadcast
	}
}

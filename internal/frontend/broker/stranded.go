package broker

import (
	"github.com/drover-mq/drover/internal/queue"
)

const stranded = "its temporary queue could not keep it, since its consumer's node had failed"

// keepIfStranded sets or clears queue.KeepIfStranded. A message can be routed more than once, and the last time counts.
func (b *Broker) keepIfStranded(t *queue.Terms, is bool) {
	t.Options &^= queue.KeepIfStranded
	if is {
		t.Options |= queue.KeepIfStranded
	}
}

// wouldReturn reports whether a message is to be kept because its publisher would have it back, but for its one queue.
// Further names in CC and BCC do not count, since they may lead to the same queue, or to none.
func (p *publish) wouldReturn(route *letterRoute) bool {
	if route.ByName {
		return p.mandatory && len(route.Queues) == 0
	}
	return p.mandatory && len(route.Queues) == 1
}

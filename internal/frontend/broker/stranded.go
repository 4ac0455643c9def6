package broker

import (
	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/queue"
)

const stranded = "its temporary queue could not keep it, since its consumer's node had failed"

// keepIfStranded sets or clears queue.KeepIfStranded. A message can be routed more than once, and the last time counts.
func (b *Broker) keepIfStranded(t *queue.Terms, is bool) {
	if t.Options &^= queue.KeepIfStranded; is && b.version() >= version.Fourth {
		t.Options |= queue.KeepIfStranded
	}
}

// wouldReturn reports whether a message is to be kept because its publisher would have it back, but for its one queue.
// That is not so under max-stored-bytes, where minutes of a dead subscriber's messages could block the vhost from the quarantine.
func (pb *publisher) wouldReturn(p *publish, route *letterRoute) bool {
	queues := len(route.Queues)
	if route.ByName {
		queues += 1 + len(route.moreKeys)
	}
	return p.mandatory && queues == 1 && !pb.tenant.bounded
}

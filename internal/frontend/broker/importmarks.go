package broker

import (
	"github.com/drover-mq/drover/internal/amqp/routing"
	"github.com/drover-mq/drover/internal/control/meta"
)

// importMarks is what a walk has met of an import that is under way.
type importMarks struct {
	// unfinished says that an exchange lacked some of its bindings, and held that one had yet to be opened.
	unfinished, held bool
}

func (m *importMarks) note(x *meta.Exchange) {
	m.unfinished, m.held = m.unfinished || x.Unfinished, m.held || x.Held
}

// forbid reports whether a publish with this route must not be confirmed.
//
// An import's bindings take effect before the alternates that its policies give. So a new binding can keep a message
// from one exchange's alternate, and lead it to another that has none yet. See journal/bug-import-bypasses-an-alternate.md.
func (m *importMarks) forbid(route *routing.Route, b *Broker, vhost string) bool {
	if m.unfinished || len(route.Queues) > 0 || route.ByName {
		return m.unfinished
	}
	if m.held || !route.HasFallback {
		return m.held
	}
	cluster := b.metadata.Cluster()
	return cluster != nil && cluster.IsHeld(vhost)
}

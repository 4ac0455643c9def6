package broker

import (
	"github.com/drover-mq/drover/internal/amqp/routing"
	"github.com/drover-mq/drover/internal/control/meta"
)

// importMarks is what a walk has met of an import that is under way.
type importMarks struct {
	// unfinished says that an exchange lacked some of its bindings, and awaited that one or its new bindings had yet to be opened.
	unfinished, awaited bool
	// closed says that an exchange took no publishes yet.
	closed bool
}

func (m *importMarks) note(x *meta.Exchange) {
	m.unfinished, m.awaited = m.unfinished || x.Unfinished, m.awaited || x.AwaitsImport()
	m.closed = m.closed || x.Closed()
}

// forbid reports whether a publish with this route must not be confirmed.
func (m *importMarks) forbid(route *routing.Route) bool {
	return m.unfinished || m.awaited && len(route.Queues) == 0 && !route.ByName
}

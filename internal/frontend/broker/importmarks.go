package broker

import (
	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/routing"
	"github.com/drover-mq/drover/internal/control/meta"
)

// importMarks is what a walk has met of an import that is under way.
type importMarks struct {
	// unfinished says that an exchange lacked some of its bindings, and awaited that one or its new bindings had yet to be opened.
	unfinished, awaited bool
	// closed says that an exchange took no publishes yet.
	closed bool
	// staged are the bindings that may yet take the message, of the exchanges that show theirs.
	staged []stagedBindings
}

func (m *importMarks) note(x *meta.Exchange, staged stagedBindings) {
	m.unfinished, m.closed = m.unfinished || x.Unfinished, m.closed || x.Closed()
	// Any binding of the other types takes a message, or may once its delay is over.
	if x.ShowsStaged && !x.Closed() && (x.Type == "direct" || x.Type == "topic" || x.Type == "headers") {
		m.staged = append(m.staged, staged)
	} else {
		m.awaited = m.awaited || x.AwaitsImport()
	}
}

// tryStaged follows a walk that has reached no queue. It adds its work to the route's.
func (m *importMarks) tryStaged(w *routing.Walker, keys []string, h amqp.Header, route *routing.Route) {
	for _, staged := range m.staged {
		if m.awaited || route.TooCostly() {
			return
		}
		later, hasEnded := w.Walk(staged.exchange, keys, h, staged)
		route.Steps += later.Steps
		m.awaited = !hasEnded || len(later.Queues) > 0
	}
}

// stagedBindings are those of an exchange that are not in force yet. It is zero unless the lease shows them.
type stagedBindings struct {
	exchange string
	stage    uint64
	table    routing.Table
}

func newStagedBindings(x *meta.Exchange) stagedBindings {
	if !x.ShowsStaged {
		return stagedBindings{}
	}
	return stagedBindings{x.Name, x.Stage, routing.NewTable(declaredExchange(*x).RoutingType(), x.Args)}
}

func (s stagedBindings) has(b meta.Binding) bool { return s.stage != 0 && b.Stage == s.stage }

// Find implements routing.Finder. It abandons a walk that reaches another exchange, which may route the message.
func (s stagedBindings) Find(name string) (routing.Exchange, bool) {
	return routing.Exchange{Table: s.table}, name == s.exchange
}

// forbid reports whether a publish with this route must not be confirmed.
func (m *importMarks) forbid(route *routing.Route) bool {
	return m.unfinished || m.awaited && len(route.Queues) == 0 && !route.ByName
}

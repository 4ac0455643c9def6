package router

import (
	"maps"
	"slices"

	"github.com/drover-mq/drover/internal/amqp/policy"
	"github.com/drover-mq/drover/internal/amqp/routing"
	"github.com/drover-mq/drover/internal/control/feed"
	"github.com/drover-mq/drover/internal/control/meta"
)

// Table is the feed.Router of a leased exchange.
type Table struct {
	routing.Exchange
	BindingsDueMillis int64
	// added and removed count the changes of its bindings.
	added, removed uint64
	// onward counts its bindings to each exchange.
	onward map[string]int
}

// NewTable makes the table of an exchange, for the feed.
func NewTable(x meta.Exchange) feed.Router {
	return &Table{Exchange: routing.Exchange{
		Table: routing.NewTable(DeclaredExchange(x).RoutingType(), x.Args), Alternate: x.Alternate, HasAlternate: x.HasAlternate,
		DelayQueue: routing.Target{Name: meta.DelayQueuePrefix + x.Name, Group: x.DelayQueue}, AutoDelete: x.AutoDelete,
	}, BindingsDueMillis: x.BindingsDueMillis}
}

// Add implements feed.Router.
func (r *Table) Add(b meta.Binding) {
	r.added++
	r.Table.Add(tableEntry(b))
	r.countOnward(b, 1)
}

// Remove implements feed.Router.
func (r *Table) Remove(b meta.Binding) {
	r.removed++
	r.Table.Remove(tableEntry(b))
	r.countOnward(b, -1)
}

func (r *Table) countOnward(b meta.Binding, change int) {
	if !b.ToExchange {
		return
	}
	if r.onward == nil {
		r.onward = map[string]int{}
	}
	r.onward[b.Destination] += change
	if r.onward[b.Destination] <= 0 {
		delete(r.onward, b.Destination)
	}
}

func tableEntry(b meta.Binding) routing.Binding {
	return routing.Binding{Key: b.Key, Args: b.Args, To: routing.Target{Name: b.Destination, Group: b.Group}}
}

// DeclaredExchange gives a record the form of a declaration.
func DeclaredExchange(x meta.Exchange) policy.Exchange {
	return policy.Exchange{
		VHost: x.VHost, Name: x.Name, Type: x.Type,
		Durable: x.Durable, AutoDelete: x.AutoDelete, Internal: x.Internal, Args: x.Args,
	}
}

// IsTopic reports whether an exchange routes by topic.
func IsTopic(x *feed.Route) bool { return DeclaredExchange(x.Exchange).RoutingType() == "topic" }

// TableOf returns that of a leased exchange.
func TableOf(x *feed.Route) *Table { return x.Router.(*Table) }

// OnwardExchanges returns those to which the exchange is bound, in order.
func (r *Table) OnwardExchanges() []string { return slices.Sorted(maps.Keys(r.onward)) }

// ImportMarks is what a walk has met of an import that is under way.
type ImportMarks struct {
	// unfinished says that an exchange lacked some of its bindings, and awaited that one or its new bindings had yet to be opened.
	unfinished, Awaited bool
	// Closed says that an exchange took no publishes yet.
	Closed bool
}

func (m *ImportMarks) note(x *meta.Exchange) {
	m.unfinished, m.Awaited = m.unfinished || x.Unfinished, m.Awaited || x.AwaitsImport()
	m.Closed = m.Closed || x.Closed()
}

// Forbid reports whether a publish with this route must not be confirmed.
func (m *ImportMarks) Forbid(route *routing.Route) bool {
	return m.unfinished || m.Awaited && len(route.Queues) == 0 && !route.ByName
}

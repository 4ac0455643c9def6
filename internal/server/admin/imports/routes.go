package imports

import (
	"cmp"

	"github.com/drover-mq/drover/internal/amqp/routing"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/queue"
)

// routes tells from definitions whether any of a queue's dead letters can reach another queue.
type routes struct {
	exchanges map[meta.Name]*routeExchange
	queues    map[meta.Name]bool
	known     map[letterAddress]bool
	walker    routing.Walker
}

type routeExchange struct {
	kind      string
	alternate any
	bindings  []routing.Binding
	// tables holds the bindings by the type as which they are matched.
	tables map[string]routing.Table
}

// letterAddress is where a queue sends its dead letters. Without hasKey each has its own key.
type letterAddress struct {
	vhost, exchange, key string
	hasKey               bool
}

// builtInKinds has the exchanges that every vhost has, and no export lists.
var builtInKinds = map[string]string{"amq.direct": "direct", "amq.topic": "topic", "amq.fanout": "fanout", "amq.headers": "headers", "amq.match": "headers"}

func newRoutes(d *meta.Definitions, policies []meta.Policy) *routes {
	r, sets := &routes{exchanges: map[meta.Name]*routeExchange{}, queues: map[meta.Name]bool{}, known: map[letterAddress]bool{}}, setsOf(Origin{}, policies)
	add := func(x meta.Exchange) {
		m, _ := sets[x.VHost].MatchExchange(x.Name)
		alternate := cmp.Or(x.Args["alternate-exchange"], sets[x.VHost].Apply(m).Definition["alternate-exchange"])
		r.exchanges[meta.Name{VHost: x.VHost, Name: x.Name}] = &routeExchange{kind: x.Type, alternate: alternate, tables: map[string]routing.Table{}}
	}
	for _, x := range d.Exchanges {
		add(x)
	}
	for _, q := range d.Queues {
		r.queues[meta.Name{VHost: q.VHost, Name: q.Name}] = true
	}
	for _, b := range d.Bindings {
		source, to := meta.Name{VHost: b.VHost, Name: b.Source}, routing.Target{Name: b.Destination}
		if r.exchanges[source] == nil && builtInKinds[b.Source] != "" {
			add(meta.Exchange{VHost: b.VHost, Name: b.Source, Type: builtInKinds[b.Source]})
		}
		if !b.ToExchange {
			to.Group = 1 // Any but zero stands for a queue.
		}
		if x := r.exchanges[source]; x != nil && (b.ToExchange || r.queues[meta.Name{VHost: b.VHost, Name: b.Destination}]) {
			x.bindings = append(x.bindings, routing.Binding{Key: b.Key, Args: b.Args, To: to})
		}
	}
	return r
}

// keepLetters reports whether a queue with these settings keeps any of its dead letters, itself or in another queue.
func (r *routes) keepLetters(vhost string, s queue.Settings) bool {
	if !s.DeadLetter || s.KeepUnroutable {
		return s.DeadLetter
	}
	to := letterAddress{vhost, s.DeadLetterExchange, s.DeadLetterKey, s.ReplacesKey}
	if _, isKnown := r.known[to]; !isKnown {
		route, hasEnded := r.walker.Walk(to.exchange, []string{to.key}, nil, routeFinder{routes: r, to: to})
		r.known[to] = !hasEnded || len(route.Queues) > 0 || route.ByName && (!to.hasKey || r.queues[meta.Name{VHost: vhost, Name: to.key}])
	}
	return r.known[to]
}

// routeFinder takes every binding to match, unless the letters' key decides that.
type routeFinder struct {
	*routes
	to letterAddress
}

// Find implements routing.Finder.
func (f routeFinder) Find(name string) (routing.Exchange, bool) {
	x, kind := f.exchanges[meta.Name{VHost: f.to.vhost, Name: name}], "fanout"
	if x == nil {
		return routing.Exchange{}, true
	}
	if f.to.hasKey && (x.kind == "direct" || x.kind == "topic") {
		kind = x.kind
	}
	alternate, hasAlternate := x.alternate.(string)
	if x.tables[kind] == nil {
		x.tables[kind] = routing.NewTable(kind, nil)
		for _, b := range x.bindings {
			x.tables[kind].Add(b)
		}
		if hasAlternate && kind == "fanout" && x.kind != "fanout" { // The real bindings may not match.
			x.tables[kind].Add(routing.Binding{To: routing.Target{Name: alternate}})
		}
	}
	return routing.Exchange{Table: x.tables[kind], Alternate: alternate, HasAlternate: hasAlternate}, true
}

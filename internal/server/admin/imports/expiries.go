package imports

import (
	"slices"
	"sync"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/routing"
	"github.com/drover-mq/drover/internal/control/meta"
)

// Expiries tells from a broker's definitions what becomes of a message that expires. It is kept if it comes to rest in
// a queue without a TTL. One that returns to a queue in which it has expired is dropped as a cycle.
type Expiries struct {
	mu     sync.Mutex // guards routes
	routes *routes
	queues map[meta.Name]behaviour
}

// ExpiriesOf reads an export.
func ExpiriesOf(f File) *Expiries {
	return &Expiries{routes: newRoutes(&f.Definitions, f.Policies), queues: behaviours(f)}
}

// MayKeep reports whether a message that expires in a queue is kept, if it has the right key and headers.
func (e *Expiries) MayKeep(vhost, queue string) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.follow(queue, routeFinder{routes: e.routes, to: letterAddress{vhost: vhost}}, nil, map[string]bool{})
}

// Keeps is MayKeep for one message.
func (e *Expiries) Keeps(vhost, queue, key string, h amqp.Header) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.follow(queue, routeFinder{routes: e.routes, to: letterAddress{vhost: vhost, key: key, hasKey: true}, isExact: true}, h, map[string]bool{})
}

func (e *Expiries) follow(queue string, f routeFinder, h amqp.Header, passed map[string]bool) bool {
	s := e.queues[meta.Name{VHost: f.to.vhost, Name: queue}].Settings
	if passed[queue] = true; !s.DeadLetter {
		return false
	}
	if s.ReplacesKey {
		f.to.key, f.to.hasKey = s.DeadLetterKey, true
	}
	route, hasEnded := e.routes.walker.Walk(s.DeadLetterExchange, []string{f.to.key}, h, f)
	if !hasEnded || route.ByName && !f.to.hasKey {
		return !f.isExact
	}
	targets := slices.Clone(route.Queues)
	if route.ByName && e.routes.queues[meta.Name{VHost: f.to.vhost, Name: f.to.key}] {
		targets = append(targets, routing.Target{Name: f.to.key})
	}
	return len(targets) == 0 && s.KeepUnroutable || slices.ContainsFunc(targets, func(t routing.Target) bool {
		hasTTL := e.queues[meta.Name{VHost: f.to.vhost, Name: t.Name}].Settings.MessageTTLMillis.Set
		return !passed[t.Name] && (!hasTTL || e.follow(t.Name, f, h, passed))
	})
}

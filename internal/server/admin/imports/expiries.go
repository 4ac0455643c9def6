package imports

import (
	"slices"
	"sync"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/routing"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/queue"
)

// Expiries tells from a broker's definitions what becomes of a message that expires. It is kept if it comes to rest in
// a queue that has no TTL, expiry or limit to drop it by. One that returns to a queue which it has left is dropped as a cycle.
type Expiries struct {
	mu         sync.Mutex // guards routes
	routes     *routes
	queues     map[meta.Name]behaviour
	isRabbitMQ bool
}

// ExpiriesOf reads an export.
func ExpiriesOf(f File) *Expiries {
	return &Expiries{routes: newRoutes(&f.Definitions, f.Policies), queues: behaviours(f), isRabbitMQ: f.Origin.IsRabbitMQ}
}

// TTL returns the one that a queue gives its messages, in milliseconds.
func (e *Expiries) TTL(vhost, name string) queue.Limit {
	return e.queues[meta.Name{VHost: vhost, Name: name}].Settings.MessageTTLMillis
}

// MayKeep reports whether a message that expires in a queue is kept, if it has the right key and headers.
func (e *Expiries) MayKeep(vhost, queue string) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.follow(queue, routeFinder{routes: e.routes, to: letterAddress{vhost: vhost}}, nil, false, map[string]bool{})
}

// KeepsAll reports whether a message that expires in a queue is kept, whatever its key and headers.
func (e *Expiries) KeepsAll(vhost, queue string) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.follow(queue, routeFinder{routes: e.routes, to: letterAddress{vhost: vhost}}, nil, true, map[string]bool{})
}

// Keeps is MayKeep for one message.
func (e *Expiries) Keeps(vhost, queue, key string, h amqp.Header) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.follow(queue, routeFinder{routes: e.routes, to: letterAddress{vhost: vhost, key: key, hasKey: true}, isExact: true}, h, true, map[string]bool{})
}

// follow answers a doubt with no if it must be sure, and otherwise with yes.
func (e *Expiries) follow(from string, f routeFinder, h amqp.Header, mustBeSure bool, passed map[string]bool) bool {
	settings := func(name string) queue.Settings { return e.queues[meta.Name{VHost: f.to.vhost, Name: name}].Settings }
	s, hasDoubts := settings(from), false
	if passed[from] = true; !s.DeadLetter {
		return false
	}
	if s.ReplacesKey {
		f.to.key, f.to.hasKey = s.DeadLetterKey, true
	}
	// RabbitMQ drops a letter that a full queue refuses, unless it is sent at least once. Drover lets it wait.
	mayDrop := func(to queue.Settings) bool {
		refuses := (to.MaxLength.Set || to.MaxBytes.Set) && to.Overflow != queue.DropHead
		return to.Expires > 0 || refuses && e.isRabbitMQ && !s.KeepUnroutable
	}
	if mustBeSure {
		f.doubt = func(choices []routing.Binding) bool {
			hasDoubts = true
			return !slices.ContainsFunc(choices, func(b routing.Binding) bool {
				return b.To.Group == 0 || mayDrop(settings(b.To.Name)) || passesOn(settings(b.To.Name))
			})
		}
	}
	route, hasEnded := e.routes.walker.Walk(s.DeadLetterExchange, []string{f.to.key}, h, f)
	if !hasEnded || route.ByName && !f.to.hasKey {
		return !mustBeSure
	}
	targets := slices.Clone(route.Queues)
	if route.ByName && e.routes.queues[meta.Name{VHost: f.to.vhost, Name: f.to.key}] {
		targets = append(targets, routing.Target{Name: f.to.key})
	}
	return len(targets) == 0 && s.KeepUnroutable && !hasDoubts || slices.ContainsFunc(targets, func(t routing.Target) bool {
		to := settings(t.Name)
		return !passed[t.Name] && !mayDrop(to) && (!passesOn(to) || e.follow(t.Name, f, h, mustBeSure, passed))
	})
}

// passesOn reports whether a queue may make a dead letter of a message that nobody consumes.
func passesOn(s queue.Settings) bool {
	killsRefused := s.Overflow == queue.RejectPublishDLX && s.DeadLetter && (s.MaxLength.Set || s.MaxBytes.Set)
	return s.MessageTTLMillis.Set || evicts(s) || killsRefused
}

package broker

import (
	"cmp"
	"slices"
	"strings"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/auth"
	"github.com/drover-mq/drover/internal/amqp/policy"
	"github.com/drover-mq/drover/internal/control/feed"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/form"
	"github.com/drover-mq/drover/internal/frontend/publisher"
	"github.com/drover-mq/drover/internal/frontend/router"
	"github.com/drover-mq/drover/internal/frontend/uplink"
)

// A topic permission also applies where a message reaches its exchange indirectly. A publish is checked at every topic exchange
// on its way. A route is checked when a user makes it, so that few dead letters need go to the quarantine: see keyholder.go.

// limitsKeys reports whether somebody has written down, for some exchange, the routing keys with which the user may publish.
func (c *Conn) limitsKeys() bool {
	if token := c.bearer.token; token != nil {
		return token.LimitsKeys
	}
	return c.topics != nil
}

// limitsKeysAt is limitsKeys for one exchange. A token needs no scope for an exchange that others have bound to the one that it uses.
func (c *Conn) limitsKeysAt(exchange string) bool {
	p, restricted := c.topicPermission(exchange)
	return restricted && (c.bearer.token == nil || p.HasPattern(auth.Write))
}

// forbids says why a message may not take a route, which leads through some topic exchanges.
func (a *acceptor) forbids(msg publisher.Message, topicExchanges []string) (err *amqp.Error) {
	entrance := msg.Payload.Exchange()
	if msg.Committing { // The user's rights may have shrunk since the publish.
		err = a.mayPublish(entrance)
	}
	for _, exchange := range topicExchanges {
		if isEntrance := exchange == string(entrance); isEntrance && msg.Committing || !isEntrance && a.conn.limitsKeysAt(exchange) {
			err = cmp.Or(err, a.conn.mayUseKeys(auth.Write, exchange, append([]string{form.View(msg.Payload.RoutingKey())}, msg.MoreKeys()...)...))
		}
	}
	return err
}

// A routeCheck follows a new route through the exchanges to which it leads.
type routeCheck struct {
	c *Conn
	// key is the one that every message gets on the route, if there is one.
	key     *string
	reached map[string]bool
	pending []string
	done    func(*amqp.Error)
}

// checkRoute refuses a route to an exchange by which the user could get keys past its topic permissions.
func (c *Conn) checkRoute(exchange string, key *string, done func(*amqp.Error)) {
	r := &routeCheck{c: c, key: key, done: done}
	if exchange == "" || !c.limitsKeys() && r.refusalAt(exchange) == nil {
		done(nil)
		return
	}
	r.reached = map[string]bool{exchange: true, "": true}
	r.visit(exchange, r.refusalAt(exchange))
}

// refusalAt is the verdict on an exchange, should that be of the type topic.
func (r *routeCheck) refusalAt(exchange string) *amqp.Error {
	switch p, restricted := r.c.topicPermission(exchange); {
	case !restricted || p.AllowsAll(auth.Write):
		return nil
	case r.key != nil:
		return r.c.mayUseKeys(auth.Write, exchange, *r.key)
	}
	return amqp.Errorf(amqp.AccessRefused, "user '%s' may not use every topic in exchange '%s' in vhost '%s', so it may route there "+
		"only dead letters with an x-dead-letter-routing-key", r.c.user, exchange, r.c.vhost)
}

func (r *routeCheck) visit(exchange string, refusal *amqp.Error) {
	r.c.b.node.Metadata.Lease(r.c.vhost, exchange, func(x *feed.Route, err error) {
		switch {
		case uplink.Unanswered(err):
			r.done(fromMetadata(err))
		case refusal != nil && (err == nil && router.IsTopic(x) || r.mayBecomeTopic(exchange, err == nil)):
			r.done(refusal)
		case err == nil && r.c.limitsKeys():
			r.goOn(append(router.TableOf(x).OnwardExchanges(), x.Exchange.Alternate))
		default:
			r.goOn(nil)
		}
	})
}

// mayBecomeTopic reports whether the user's limit on an exchange must apply whatever its present type, since a route outlasts the exchange.
func (r *routeCheck) mayBecomeTopic(exchange string, exists bool) bool {
	mayDelete := !strings.HasPrefix(exchange, reservedPrefix) && r.c.may(auth.Configure, anExchange, exchange) == nil
	return r.c.limitsKeysAt(exchange) && (!exists || mayDelete)
}

// goOn adds some exchanges to those that are to be visited, and visits the next.
func (r *routeCheck) goOn(more []string) {
	for _, exchange := range more {
		if !r.reached[exchange] {
			r.reached[exchange], r.pending = true, append(r.pending, exchange)
		}
	}
	if len(r.pending) == 0 {
		r.done(nil)
		return
	}
	next, refusal := r.pending[0], (*amqp.Error)(nil)
	r.pending = r.pending[1:]
	if r.c.limitsKeysAt(next) {
		refusal = r.refusalAt(next)
	}
	r.visit(next, refusal)
}

// checkDeadLetterRoute is checkRoute for the route in a queue's arguments.
func (c *Conn) checkDeadLetterRoute(args amqp.Table, done func(*amqp.Error)) {
	exchange, _ := args["x-dead-letter-exchange"].(string)
	var key *string
	if given, ok := args["x-dead-letter-routing-key"].(string); ok {
		key = &given
	}
	c.checkRoute(exchange, key, done)
}

// create makes the queue, or finds the one that has its name. A user may declare again a queue whose route it could not make.
func (t *topology) create(want policy.Queue, done answer[QueueInfo]) {
	t.conn.checkDeadLetterRoute(want.Args, func(refusal *amqp.Error) {
		if refusal == nil {
			t.createPermitted(want, done)
			return
		}
		t.useCurrentQueue(want.Name, 0, func(*amqp.Error) { done.refuse(refusal) }, func(q *meta.Queue, _ func(error)) {
			if conflict := t.conn.conflict(want, q); conflict != nil {
				done.refuse(conflict)
			} else {
				t.count(q, true, done, func(error) { done.refuse(refusal) })
			}
		})
	})
}

// createExchange is create for an exchange.
func (t *topology) createExchange(x meta.Exchange, done func(*amqp.Error)) {
	alternate, _ := x.Args["alternate-exchange"].(string)
	t.conn.checkRoute(alternate, nil, func(refusal *amqp.Error) {
		if refusal == nil {
			t.createPermittedExchange(x, done)
			return
		}
		t.b.node.Metadata.Lease(x.VHost, x.Name, func(r *feed.Route, err error) {
			if err == nil && !r.Exchange.Doomed && !r.Exchange.AutoDelete {
				refusal = router.DeclaredExchange(x).Equivalent(router.DeclaredExchange(r.Exchange))
			}
			done(refusal)
		})
	})
}

// bind is create for a binding.
func (t *topology) bind(b meta.Binding, done func(*amqp.Error)) {
	if !b.ToExchange {
		t.changeBinding(b, meta.Bind{Binding: b}, done)
		return
	}
	t.conn.checkRoute(b.Destination, nil, func(refusal *amqp.Error) {
		if refusal == nil {
			t.changeBinding(b, meta.Bind{Binding: b}, done)
			return
		}
		t.findBindings(Binding{Source: b.Source, Destination: b.Destination, ToExchange: true, Key: b.Key}, func(found []Binding, _ *amqp.Error) {
			if slices.ContainsFunc(found, func(f Binding) bool { return f.Args.Equal(b.Args) }) {
				refusal = nil
			}
			done(refusal)
		})
	})
}

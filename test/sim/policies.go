package sim

import (
	"io"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/routing"
	"github.com/drover-mq/drover/internal/control/feed"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/broker"
)

// Policies is Run with impatient operators, who set and delete the policies and bindings without which messages would be dropped.
// Whatever is published after such a policy was answered must be delivered. So must the messages of a queue that is not durable.
func Policies(seed uint64, w io.Writer) Result {
	return run(seed, w, func(c *cluster) {
		c.lifetimeOf("exempt").exemptions()
		c.lifetimeOf("alternate").alternates()
		c.lifetimeOf("rebound").rebinds()
		fleeting := c.lifetimeOf("fleeting")
		fleeting.declaration.Durable = false
		fleeting.autoDeletes()
	})
}

// exemptions has a queue that is declared while a policy exempts it from a limit of zero.
func (l *lifetime) exemptions() {
	c, name := l.c, l.declaration.Name
	limit := func(policy string, priority int, length int64) step {
		return c.enact(meta.PutPolicy{Policy: meta.Policy{VHost: "/", Name: policy, Pattern: "^" + name + "$", Priority: priority, Definition: amqp.Table{"max-length": length}}})
	}
	remove := func(next func()) {
		c.insist("delete "+name, func(ch *broker.Channel, done func(*amqp.Error)) {
			ch.DeleteQueue(name, false, false, func(_ int, err *amqp.Error) { done(err) })
		}, next)
	}
	l.repeat(l.forfeit, remove, limit("none", 0, 0), c.enact(meta.DeletePolicy{VHost: "/", Name: name}),
		c.together(l.declare, limit(name, 1, 1<<40)), l.publish, l.linger, l.drain, l.sweep)
}

// alternates has an exchange whose only route is an alternate exchange, which a policy gives it.
func (l *lifetime) alternates() {
	c, name := l.c, l.declaration.Name
	spare := name + "-spare"
	l.exchange = name
	exchange := func(name string) step {
		return c.enact(meta.DeclareExchange{Exchange: meta.Exchange{VHost: "/", Name: name, Type: "fanout", Durable: true}})
	}
	lease := func(next func()) {
		for _, n := range c.where(c.serving) {
			n.loop.Post(func() { n.Feed.Lease("/", name, func(*feed.Route, error) {}) })
		}
		c.After(c.between(0, 3*time.Second), next)
	}
	check := func(next func()) {
		for _, n := range c.where((*node).running) {
			if route, routes := n.Feed.Leased("/", name); routes && !route.Exchange.HasAlternate {
				c.failf("%s routes without an alternate exchange whose policy has been answered", n.name)
			}
		}
		next()
	}
	policy := meta.Policy{VHost: "/", Name: name, Pattern: "^" + name + "$", ApplyTo: "exchanges", Definition: amqp.Table{"alternate-exchange": spare}}
	l.repeat(l.declare, exchange(name), exchange(spare), c.enact(meta.Bind{Binding: meta.Binding{VHost: "/", Source: spare, Destination: name}}),
		c.enact(meta.DeletePolicy{VHost: "/", Name: name}), lease, c.enact(meta.PutPolicy{Policy: policy}), check, l.publish, l.drain, l.sweep)
}

// rebinds has an auto-delete delayed exchange that loses its only binding, both while it is empty and while messages wait in it.
// If they are due before it is bound again, its alternate exchange takes them to the same queue.
func (l *lifetime) rebinds() {
	c, name := l.c, l.declaration.Name
	l.exchange, l.header = name, (&amqp.Properties{Headers: amqp.Table{"x-delay": pick(c, 50, 3000)}}).Encode()
	x := broker.ExchangeDeclare{Name: name, Type: routing.Delayed, Durable: true, AutoDelete: true, Args: amqp.Table{"x-delayed-type": "fanout", "alternate-exchange": "amq.direct"}}
	ask := func(what string, operation func(*broker.Channel, func(*amqp.Error))) step {
		return func(next func()) { c.insist(what+" "+name, operation, next) }
	}
	binding := broker.Binding{Source: name, Destination: name}
	declare := ask("declare exchange", func(ch *broker.Channel, done func(*amqp.Error)) { ch.DeclareExchange(x, done) })
	bind := ask("bind", func(ch *broker.Channel, done func(*amqp.Error)) { ch.Bind(binding, done) })
	unbind := ask("unbind", func(ch *broker.Channel, done func(*amqp.Error)) { ch.Unbind(binding, done) })
	l.repeat(l.declare, c.enact(meta.Bind{Binding: meta.Binding{VHost: "/", Source: "amq.direct", Destination: name, Key: name}}),
		declare, bind, unbind, declare, bind, l.publish, unbind, l.drain, l.sweep)
	l.queue.entrance = meta.DelayQueuePrefix + name
}

// enact has an operator ask for a command until it is answered. The operator soon gives up on each try, and makes the next through any node.
func (c *cluster) enact(cmd meta.Command) step {
	return func(next func()) {
		var ended error
		end := func(then func()) {
			if ended == nil {
				ended = meta.ErrWithdrawn
				c.After(0, then)
			}
		}
		c.After(c.between(0, pick(c, 50*time.Millisecond, time.Second, 10*time.Second)), func() { end(func() { c.enact(cmd)(next) }) })
		n := c.any(c.serving)
		if n == nil {
			return
		}
		c.tell("OPERATOR, through %s: %T%+v", n.name, cmd, cmd)
		n.loop.Post(func() {
			n.Feed.DoIf(cmd, func() error { return ended }, func(_ meta.Result, err error) {
				if _, deletes := cmd.(meta.DeletePolicy); err == nil || deletes && meta.KindOf(err) == meta.NotFound {
					end(next)
				}
			})
		})
	}
}

// together begins some steps at about the same time, and ends with the last of them.
func (c *cluster) together(steps ...step) step {
	return func(next func()) {
		left := len(steps)
		ended := func() {
			if left--; left == 0 {
				next()
			}
		}
		for _, s := range steps {
			c.After(c.between(0, 4*(c.shape.netDelay+c.shape.diskDelay)), func() { s(ended) })
		}
	}
}

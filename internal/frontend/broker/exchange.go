package broker

import (
	"cmp"
	"strings"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/auth"
	"github.com/drover-mq/drover/internal/base/traffic"
	"github.com/drover-mq/drover/internal/control/feed"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/router"
	"github.com/drover-mq/drover/internal/queue"
)

// reservedPrefix starts the names that only the broker may give.
const reservedPrefix = "amq."

var errDefaultExchange = amqp.Errorf(amqp.AccessRefused, "operation not permitted on the default exchange").AsMistake()

// DeclareExchange is exchange.declare.
func (ch *Channel) DeclareExchange(d ExchangeDeclare, done func(*amqp.Error)) {
	ch.counts.Add(traffic.RoutingChanges)
	ch.changeRouting(done, func(done func(*amqp.Error)) {
		x := meta.Exchange{
			VHost: ch.conn.vhost, Name: cleanName(d.Name), Type: d.Type,
			Durable: d.Durable, AutoDelete: d.AutoDelete, Internal: d.Internal, Args: d.Args,
		}
		switch {
		case x.Name == "":
			done(errDefaultExchange)
		case d.Passive:
			// Every vhost has the reserved ones, and libraries ask about them to test a connection.
			if err := ch.conn.mayUse(anExchange, x.Name); err != nil && !strings.HasPrefix(x.Name, reservedPrefix) {
				done(err)
				return
			}
			ch.b.node.Metadata.Lease(x.VHost, x.Name, func(_ *feed.Route, err error) {
				if meta.KindOf(err) == meta.NotFound {
					done(notFound(anExchange, x.Name, x.VHost))
				} else {
					done(fromMetadata(err))
				}
			})
		default:
			ch.topology.declareExchange(x, done)
		}
	})
}

func (t *topology) declareExchange(x meta.Exchange, done func(*amqp.Error)) {
	want := router.DeclaredExchange(x)
	err := cmp.Or(t.conn.may(auth.Configure, anExchange, x.Name), want.Check(t.b.version()))
	if alternate, ok := x.Args["alternate-exchange"].(string); ok && err == nil {
		err = cmp.Or(t.conn.may(auth.Read, anExchange, x.Name), t.conn.may(auth.Write, anExchange, alternate))
	}
	if err != nil {
		done(err)
		return
	}
	// A lease is as good as the metadata's word, and most declares are repeats.
	// A channel that repeats its own gets one, or each would be an entry of the metadata.
	reserved, repeated := strings.HasPrefix(x.Name, reservedPrefix), x.Name == t.lastExchange
	t.lastExchange = x.Name
	if _, leased := t.b.node.Metadata.Leased(x.VHost, x.Name); !leased && !reserved && !repeated {
		t.createExchange(x, done)
		return
	}
	t.b.node.Metadata.Lease(x.VHost, x.Name, func(r *feed.Route, err error) {
		switch {
		case err == nil && (r.Exchange.Doomed || r.Exchange.AutoDelete): // Its end may be on its way, and must not take what is declared now.
			t.createExchange(x, done)
		case err == nil:
			done(want.Equivalent(router.DeclaredExchange(r.Exchange)))
		case meta.KindOf(err) != meta.NotFound:
			done(fromMetadata(err))
		case reserved:
			done(reservedName(anExchange, x.Name))
		default:
			t.createExchange(x, done)
		}
	})
}

// createPermittedExchange asks the metadata, which answers with the exchange that it has by then.
func (t *topology) createPermittedExchange(x meta.Exchange, done func(*amqp.Error)) {
	t.doWhile(meta.DeclareExchange{Exchange: x}, t.isAwaited, func(r meta.Result, err error) {
		if err != nil {
			done(fromMetadata(err))
			return
		}
		done(router.DeclaredExchange(x).Equivalent(router.DeclaredExchange(*r.Exchange)))
	})
}

// DeleteExchange is exchange.delete. It succeeds if there is no such exchange.
func (ch *Channel) DeleteExchange(name string, ifUnused bool, done func(*amqp.Error)) {
	ch.DeleteExchangeIf(name, ifUnused, "", func(_ error, refusal *amqp.Error) { done(refusal) })
}

// DeleteExchangeIf is DeleteExchange for an exchange that must be as expected. If it is not, unmet says so.
func (ch *Channel) DeleteExchangeIf(name string, ifUnused bool, expected meta.Expected, done func(unmet error, refusal *amqp.Error)) {
	var unmet error
	ch.counts.Add(traffic.RoutingChanges)
	ch.changeRouting(func(refusal *amqp.Error) { done(unmet, refusal) }, func(done func(*amqp.Error)) {
		name, vhost := cleanName(name), ch.conn.vhost
		switch err := ch.conn.may(auth.Configure, anExchange, name); {
		case name == "":
			done(errDefaultExchange)
		case strings.HasPrefix(name, reservedPrefix):
			done(amqp.Errorf(amqp.AccessRefused, "deletion of system exchange '%s' in vhost '%s' not allowed", name, vhost).AsMistake())
		case err != nil:
			done(err)
		default:
			cmd := meta.DeleteExchange{VHost: vhost, Name: name, IfUnused: ifUnused, If: expected}
			ch.topology.doWhile(cmd, ch.topology.isAwaited, func(_ meta.Result, err error) {
				if meta.KindOf(err) == meta.Unexpected {
					unmet, err = err, nil
				}
				done(ch.topology.explainLateness(fromMetadata(err)))
			})
		}
	})
}

// Bind is queue.bind or exchange.bind. Once it is answered, every node routes by the binding.
func (ch *Channel) Bind(b Binding, done func(*amqp.Error)) {
	ch.counts.Add(traffic.RoutingChanges)
	ch.changeRouting(done, func(done func(*amqp.Error)) {
		binding, err := ch.topology.checkBinding(b)
		err = cmp.Or(err, amqp.CheckArguments(b.Args))
		if err != nil { // The metadata checks x-match, if the exchange reads it.
			done(err)
			return
		}
		ch.topology.bind(binding, done)
	})
}

// Unbind is queue.unbind or exchange.unbind. It succeeds if there is no such binding.
func (ch *Channel) Unbind(b Binding, done func(*amqp.Error)) {
	ch.counts.Add(traffic.RoutingChanges)
	ch.perform(done, func(done func(*amqp.Error)) {
		binding, err := ch.topology.checkBinding(b)
		err = cmp.Or(err, amqp.CheckArguments(b.Args))
		if err != nil {
			done(err)
			return
		}
		ch.topology.changeBinding(binding, meta.Unbind{Binding: binding}, func(err *amqp.Error) { done(ch.topology.explainLateness(unlessNotFound(err))) })
	})
}

func (t *topology) checkBinding(b Binding) (meta.Binding, *amqp.Error) {
	out := meta.Binding{
		VHost: t.conn.vhost, Source: cleanName(b.Source), Destination: cleanName(b.Destination),
		ToExchange: b.ToExchange, Key: b.Key, Args: b.Args,
	}
	kind := anExchange
	if !b.ToExchange {
		kind = aQueue
		var err *amqp.Error
		out.Destination, err = t.queueName(b.Destination)
		if err != nil {
			return out, err
		}
		if b.Destination == "" && b.Key == "" {
			out.Key = out.Destination
		}
	}
	if out.Source == "" || out.Destination == "" {
		return out, errDefaultExchange
	}
	return out, cmp.Or(t.conn.may(auth.Write, kind, out.Destination), t.conn.may(auth.Read, anExchange, out.Source))
}

// changeBinding applies cmd unless b's key is not permitted, or b leads to another connection's exclusive queue.
func (t *topology) changeBinding(b meta.Binding, cmd meta.Command, done func(*amqp.Error)) {
	t.conn.checkBindingKey(b, func(err *amqp.Error) {
		switch {
		case err != nil:
			done(err)
		case b.ToExchange:
			t.command(cmd, done)
		default:
			t.changeQueueBinding(b.Destination, cmd, done)
		}
	})
}

// changeQueueBinding looks the queue up first, because the command goes by name, and so no seal would show a cached
// record to be stale. A bind saves that round trip if it can, by having the metadata check the cached record.
func (t *topology) changeQueueBinding(name string, cmd meta.Command, done func(*amqp.Error)) {
	refuse := func(err *amqp.Error) {
		if _, unbinds := cmd.(meta.Unbind); unbinds && err.Code == amqp.NotFound { // An abandoned bind may be on its way, and find a new queue.
			t.command(cmd, done)
		} else {
			done(err)
		}
	}
	bind, binds := cmd.(meta.Bind)
	lookUpFirst := func() {
		t.useCurrentQueue(name, 0, refuse, func(q *meta.Queue, failed func(error)) {
			if !binds || q.Deleters == 0 {
				t.command(cmd, done)
				return
			}
			// The seal of a delete that was abandoned may be on its way. This use of the queue ends its claim.
			t.b.node.Handle(q).Stats(func(_ queue.Stats, err error) {
				if err != nil {
					failed(err)
				} else {
					t.command(cmd, done)
				}
			})
		})
	}
	q, isCached := t.b.node.Metadata.Cached(t.conn.vhost, name)
	if !binds || !isCached || t.conn.lockedOutOf(q) {
		lookUpFirst()
		return
	}
	bind.If = q.Seen()
	t.doWhile(bind, t.isAwaited, func(_ meta.Result, err error) {
		if meta.KindOf(err) == meta.Unexpected {
			lookUpFirst()
		} else {
			done(fromMetadata(err))
		}
	})
}

// cleanName drops line ends, as RabbitMQ does.
func cleanName(name string) string {
	return strings.ReplaceAll(strings.ReplaceAll(name, "\n", ""), "\r", "")
}

func reservedName(kind, name string) *amqp.Error {
	return amqp.Errorf(amqp.AccessRefused, "%s name '%s' contains reserved prefix 'amq.*'", kind, name).AsMistake()
}

func unlessNotFound(err *amqp.Error) *amqp.Error {
	if err != nil && err.Code == amqp.NotFound {
		return nil
	}
	return err
}

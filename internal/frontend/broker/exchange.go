package broker

import (
	"cmp"
	"strings"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/auth"
	"github.com/drover-mq/drover/internal/amqp/policy"
	"github.com/drover-mq/drover/internal/amqp/routing"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/feed"
	"github.com/drover-mq/drover/internal/control/meta"
)

// reservedPrefix starts the names that only the broker may give.
const reservedPrefix = "amq."

var errDefaultExchange = amqp.Errorf(amqp.AccessRefused, "operation not permitted on the default exchange").AsMistake()

// router is the feed.Router of a leased exchange.
type router struct {
	routing.Exchange
	bindingsDueMillis int64
	// added and removed count the changes of its bindings.
	added, removed uint64
	// onward counts its bindings to each exchange.
	onward map[string]int
}

func newRouter(x meta.Exchange) feed.Router {
	return &router{Exchange: routing.Exchange{
		Table: routing.NewTable(declaredExchange(x).RoutingType(), x.Args), Alternate: x.Alternate, HasAlternate: x.HasAlternate,
		DelayQueue: routing.Target{Name: meta.DelayQueuePrefix + x.Name, Group: x.DelayQueue}, AutoDelete: x.AutoDelete,
	}, bindingsDueMillis: x.BindingsDueMillis}
}

func (r *router) Add(b meta.Binding) {
	r.added++
	r.Table.Add(tableEntry(b))
	r.countOnward(b, 1)
}

func (r *router) Remove(b meta.Binding) {
	r.removed++
	r.Table.Remove(tableEntry(b))
	r.countOnward(b, -1)
}

func (r *router) countOnward(b meta.Binding, change int) {
	if !b.ToExchange {
		return
	}
	if r.onward == nil {
		r.onward = map[string]int{}
	}
	if r.onward[b.Destination] += change; r.onward[b.Destination] <= 0 {
		delete(r.onward, b.Destination)
	}
}

// IsLocal implements routing.Locator.
func (pb *publisher) IsLocal(g ident.Group) bool {
	return pb.b.opts.HasCopy != nil && pb.b.opts.HasCopy(g)
}

// IntN implements routing.Locator.
func (pb *publisher) IntN(n int) int { return pb.b.loop.Rand().IntN(n) }

func tableEntry(b meta.Binding) routing.Binding {
	return routing.Binding{Key: b.Key, Args: b.Args, To: routing.Target{Name: b.Destination, Group: b.Group}}
}

func declaredExchange(x meta.Exchange) policy.Exchange {
	return policy.Exchange{
		VHost: x.VHost, Name: x.Name, Type: x.Type,
		Durable: x.Durable, AutoDelete: x.AutoDelete, Internal: x.Internal, Args: x.Args,
	}
}

// DeclareExchange is exchange.declare.
func (ch *Channel) DeclareExchange(d ExchangeDeclare, done func(*amqp.Error)) {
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
			ch.b.metadata.Lease(x.VHost, x.Name, func(_ *feed.Route, err error) {
				if meta.KindOf(err) == meta.NotFound {
					done(notFound(anExchange, x.Name, x.VHost))
				} else {
					done(fromMetadata(err))
				}
			})
		default:
			ch.declareExchange(x, done)
		}
	})
}

func (ch *Channel) declareExchange(x meta.Exchange, done func(*amqp.Error)) {
	want := declaredExchange(x)
	err := cmp.Or(ch.conn.may(auth.Configure, anExchange, x.Name), want.Check(ch.b.version()))
	if alternate, ok := x.Args["alternate-exchange"].(string); ok && err == nil {
		err = cmp.Or(ch.conn.may(auth.Read, anExchange, x.Name), ch.conn.may(auth.Write, anExchange, alternate))
	}
	if err != nil {
		done(err)
		return
	}
	// A lease is as good as the metadata's word, and most declares are repeats.
	// A channel that repeats its own gets one, or each would be an entry of the metadata.
	reserved, repeated := strings.HasPrefix(x.Name, reservedPrefix), x.Name == ch.lastExchange
	ch.lastExchange = x.Name
	if _, leased := ch.b.metadata.Leased(x.VHost, x.Name); !leased && !reserved && !repeated {
		ch.createExchange(x, done)
		return
	}
	ch.b.metadata.Lease(x.VHost, x.Name, func(r *feed.Route, err error) {
		switch {
		case err == nil && (r.Exchange.Doomed || r.Exchange.AutoDelete): // Its end may be on its way, and must not take what is declared now.
			ch.createExchange(x, done)
		case err == nil:
			done(want.Equivalent(declaredExchange(r.Exchange)))
		case meta.KindOf(err) != meta.NotFound:
			done(fromMetadata(err))
		case reserved:
			done(reservedName(anExchange, x.Name))
		default:
			ch.createExchange(x, done)
		}
	})
}

// createPermittedExchange asks the metadata, which answers with the exchange that it has by then.
func (ch *Channel) createPermittedExchange(x meta.Exchange, done func(*amqp.Error)) {
	ch.doWhile(meta.DeclareExchange{Exchange: x}, ch.isAwaited, func(r meta.Result, err error) {
		if err != nil {
			done(fromMetadata(err))
			return
		}
		done(declaredExchange(x).Equivalent(declaredExchange(*r.Exchange)))
	})
}

// DeleteExchange is exchange.delete. It succeeds if there is no such exchange.
func (ch *Channel) DeleteExchange(name string, ifUnused bool, done func(*amqp.Error)) {
	ch.DeleteExchangeIf(name, ifUnused, "", func(_ error, refusal *amqp.Error) { done(refusal) })
}

// DeleteExchangeIf is DeleteExchange for an exchange that must be as expected. If it is not, unmet says so.
func (ch *Channel) DeleteExchangeIf(name string, ifUnused bool, expected meta.Expected, done func(unmet error, refusal *amqp.Error)) {
	var unmet error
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
			ch.doWhile(cmd, ch.isAwaited, func(_ meta.Result, err error) {
				if meta.KindOf(err) == meta.Unexpected {
					unmet, err = err, nil
				}
				done(fromMetadata(err))
			})
		}
	})
}

// Bind is queue.bind or exchange.bind. Once it is answered, every node routes by the binding.
func (ch *Channel) Bind(b Binding, done func(*amqp.Error)) {
	ch.changeRouting(done, func(done func(*amqp.Error)) {
		binding, err := ch.checkBinding(b)
		if err = cmp.Or(err, amqp.CheckArguments(b.Args)); err != nil { // The metadata checks x-match, if the exchange reads it.
			done(err)
			return
		}
		ch.bind(binding, done)
	})
}

// Unbind is queue.unbind or exchange.unbind. It succeeds if there is no such binding.
func (ch *Channel) Unbind(b Binding, done func(*amqp.Error)) {
	ch.perform(done, func(done func(*amqp.Error)) {
		binding, err := ch.checkBinding(b)
		if err = cmp.Or(err, amqp.CheckArguments(b.Args)); err != nil {
			done(err)
			return
		}
		ch.changeBinding(binding, meta.Unbind{Binding: binding}, func(err *amqp.Error) { done(unlessNotFound(err)) })
	})
}

func (ch *Channel) checkBinding(b Binding) (meta.Binding, *amqp.Error) {
	out := meta.Binding{
		VHost: ch.conn.vhost, Source: cleanName(b.Source), Destination: cleanName(b.Destination),
		ToExchange: b.ToExchange, Key: b.Key, Args: b.Args,
	}
	kind := anExchange
	if !b.ToExchange {
		kind = aQueue
		var err *amqp.Error
		if out.Destination, err = ch.queueName(b.Destination); err != nil {
			return out, err
		}
		if b.Destination == "" && b.Key == "" {
			out.Key = out.Destination
		}
	}
	if out.Source == "" || out.Destination == "" {
		return out, errDefaultExchange
	}
	return out, cmp.Or(ch.conn.may(auth.Write, kind, out.Destination), ch.conn.may(auth.Read, anExchange, out.Source))
}

// changeBinding applies cmd unless b's key is not permitted, or b leads to another connection's exclusive queue.
func (ch *Channel) changeBinding(b meta.Binding, cmd meta.Command, done func(*amqp.Error)) {
	ch.conn.checkBindingKey(b, func(err *amqp.Error) {
		switch {
		case err != nil:
			done(err)
		case b.ToExchange:
			ch.command(cmd, done)
		default:
			ch.changeQueueBinding(b.Destination, cmd, done)
		}
	})
}

// changeQueueBinding looks the queue up first, because the command goes by name, and so no seal would show a cached
// record to be stale. A bind saves that round trip if it can, by having the metadata check the cached record.
func (ch *Channel) changeQueueBinding(name string, cmd meta.Command, done func(*amqp.Error)) {
	refuse := func(err *amqp.Error) {
		if _, unbinds := cmd.(meta.Unbind); unbinds && err.Code == amqp.NotFound { // An abandoned bind may be on its way, and find a new queue.
			ch.command(cmd, done)
		} else {
			done(err)
		}
	}
	lookUpFirst := func() {
		ch.useCurrentQueue(name, 0, refuse, func(*meta.Queue, func(error)) { ch.command(cmd, done) })
	}
	bind, binds := cmd.(meta.Bind)
	q, isCached := ch.b.metadata.Cached(ch.conn.vhost, name)
	if !binds || !isCached || ch.conn.lockedOutOf(q) {
		lookUpFirst()
		return
	}
	bind.If = q.Seen()
	ch.doWhile(bind, ch.isAwaited, func(_ meta.Result, err error) {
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

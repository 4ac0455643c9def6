package broker

import (
	"strings"
	"testing"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/publisher"
)

// publishing returns the refusal of a publish, and checks that it and the next are nacked.
func (a *app) publishing(exchange string, p amqp.Properties) *amqp.Error {
	a.sendWith(exchange, "q", "refused", p)
	a.send("", "q", "after the refusal")
	a.r.settle()
	a.wantConfirms("--")
	return a.failed
}

func (r *rig) addUser(name, pattern string) {
	r.apply(meta.PutUser{User: meta.User{Name: name}})
	r.apply(meta.PutPermission{Permission: meta.Permission{User: name, VHost: "/", Configure: pattern, Write: pattern, Read: pattern}})
}

// refusalRig has the queues "q" (with a message), "busy" (with an exclusive
// consumer) and "locked", and the exchanges "x" (bound) and "internal".
func refusalRig(t *testing.T) *rig {
	r := newRig(t)
	a := r.connect(0)
	a.fill("q", nil, "m")
	a.durable("busy", nil)
	a.ok(a.consume(Consume{Queue: "busy", Exclusive: true}))
	a.mustDeclare(QueueDeclare{Name: "locked", Exclusive: true})
	a.ok(a.exchange(ExchangeDeclare{Name: "x", Type: "direct"}))
	a.ok(a.exchange(ExchangeDeclare{Name: "internal", Type: "direct", Internal: true}))
	a.ok(a.bind(Binding{Source: "x", Destination: "q"}))
	return r
}

type refusalCase struct {
	want string
	do   func(a *app) *amqp.Error
}

func declaring(d QueueDeclare) func(*app) *amqp.Error {
	return func(a *app) *amqp.Error { return refusal(a.declare(d)) }
}

func declaringExchange(d ExchangeDeclare) func(*app) *amqp.Error {
	return func(a *app) *amqp.Error { return a.exchange(d) }
}

func binding(b Binding) func(*app) *amqp.Error {
	return func(a *app) *amqp.Error { return a.bind(b) }
}

func consuming(all ...Consume) func(*app) *amqp.Error {
	return func(a *app) (err *amqp.Error) {
		for _, c := range all {
			a.ok(err)
			err = a.consume(c)
		}
		return err
	}
}

func publishing(exchange string, p amqp.Properties) func(*app) *amqp.Error {
	return func(a *app) *amqp.Error { return a.publishing(exchange, p) }
}

func runRefusals(t *testing.T, r *rig, user string, cases []refusalCase) {
	for _, c := range cases {
		a := r.connectAs(1, user)
		wantRefusal(t, c.do(a), c.want)
		wantRefusal(t, a.try(a.TxSelect), c.want) // the channel is over
		a.conn.Close(nil)
		r.settle()
	}
	if n, _ := r.connect(0).purge("q"); n != 1 {
		t.Errorf("the refusals left %d messages of 1", n)
	}
}

func TestRefusals(t *testing.T) {
	const locked = "405 cannot obtain exclusive access to locked queue"
	runRefusals(t, refusalRig(t), "admin", []refusalCase{
		{"403 queue name 'amq.q' contains reserved prefix", declaring(QueueDeclare{Name: "amq.q"})},
		{"404 no queue 'none' in vhost '/'", declaring(QueueDeclare{Name: "none", Passive: true})},
		{"404 no previously declared queue", declaring(QueueDeclare{Passive: true})},
		{"406 inequivalent arg 'durable'", declaring(QueueDeclare{Name: "q"})},
		{"406 invalid arg 'x-max-priority'", declaring(QueueDeclare{Name: "new", Args: amqp.Table{"x-max-priority": 256}})},
		{locked, declaring(QueueDeclare{Name: "q", Durable: true, Exclusive: true})},
		{locked, declaring(QueueDeclare{Name: "locked", Exclusive: true})},
		{locked, declaring(QueueDeclare{Name: "locked", Passive: true})},
		{locked, consuming(Consume{Queue: "locked"})},
		{locked, binding(Binding{Source: "x", Destination: "locked"})},
		{locked, func(a *app) *amqp.Error { return a.unbind(Binding{Source: "x", Destination: "locked"}) }},
		{locked, func(a *app) *amqp.Error { return refusal(a.get("locked", true)) }},
		{locked, func(a *app) *amqp.Error { return refusal(a.purge("locked")) }},
		{locked, func(a *app) *amqp.Error { return refusal(a.delete("locked", false, false)) }},
		{"406 queue 'busy' in vhost '/' in use", func(a *app) *amqp.Error { return refusal(a.delete("busy", true, false)) }},
		{"406 queue 'q' in vhost '/' not empty", func(a *app) *amqp.Error { return refusal(a.delete("q", false, true)) }},
		{"404 no queue 'none'", func(a *app) *amqp.Error { return refusal(a.purge("none")) }},

		{"403 default exchange", declaringExchange(ExchangeDeclare{Type: "direct"})},
		{"403 exchange name 'amq.x' contains reserved prefix", declaringExchange(ExchangeDeclare{Name: "amq.x", Type: "direct"})},
		{"404 no exchange 'none' in vhost '/'", declaringExchange(ExchangeDeclare{Name: "none", Passive: true})},
		{"406 inequivalent arg 'type'", declaringExchange(ExchangeDeclare{Name: "x", Type: "topic"})},
		{"406 inequivalent arg 'durable'", declaringExchange(ExchangeDeclare{Name: "amq.topic", Type: "topic"})},
		{"406 unknown exchange type", declaringExchange(ExchangeDeclare{Name: "new", Type: "random"})},
		{"403 default exchange", func(a *app) *amqp.Error { return a.deleteExchange("", false) }},
		{"403 deletion of system exchange", func(a *app) *amqp.Error { return a.deleteExchange("amq.topic", false) }},
		{"406 exchange 'x' in vhost '/' in use", func(a *app) *amqp.Error { return a.deleteExchange("x", true) }},
		{"403 default exchange", binding(Binding{Destination: "q"})},
		{"403 default exchange", binding(Binding{Source: "x", ToExchange: true})},
		{"404 no exchange 'none'", binding(Binding{Source: "none", Destination: "q"})},
		{"404 no queue 'none'", binding(Binding{Source: "x", Destination: "none"})},
		{"406 Invalid x-match", binding(Binding{Source: "amq.headers", Destination: "q", Args: amqp.Table{"x-match": "most"}})},

		{"404 no exchange 'none' in vhost '/'", publishing("none", amqp.Properties{})},
		{"403 cannot publish to internal exchange", publishing("internal", amqp.Properties{})},
		{"406 user_id property set to 'other'", publishing("", amqp.Properties{UserID: "other"})},
		{"406 invalid expiration 'soon'", publishing("", amqp.Properties{Expiration: "soon"})},
		{"406 CC must be an array", publishing("", amqp.Properties{Headers: amqp.Table{"CC": "q"}})},
		{"406 fast reply consumer does not exist", publishing("", amqp.Properties{ReplyTo: publisher.ReplyTo})},

		{"404 no queue 'none'", consuming(Consume{Queue: "none"})},
		{"403 in exclusive use", consuming(Consume{Queue: "busy"})},
		{"530 attempt to reuse consumer tag 'c'", consuming(Consume{Queue: publisher.ReplyTo, NoAck: true, Tag: "c"}, Consume{Queue: "q", Tag: "c"})},
		{"406 invalid arg 'x-priority'", consuming(Consume{Queue: "q", Args: amqp.Table{"x-priority": "high"}})},
		{"406 invalid arg 'x-stream-offset'", consuming(Consume{Queue: "q", Args: amqp.Table{"x-stream-offset": 0}})},
		{"406 reply consumer cannot acknowledge", consuming(Consume{Queue: publisher.ReplyTo})},
		{"406 reply consumer already set", consuming(Consume{Queue: publisher.ReplyTo, NoAck: true}, Consume{Queue: publisher.ReplyTo, NoAck: true})},
		{"406 unknown delivery tag 7", func(a *app) *amqp.Error { a.Settle(7, false, Ack); return a.failed }},
		{"540 prefetch_size!=0", func(a *app) *amqp.Error { return a.try(func(done func(*amqp.Error)) { a.Qos(1, 1, false, done) }) }},
		{"540 requeue=false", func(a *app) *amqp.Error { return a.try(func(done func(*amqp.Error)) { a.Recover(false, done) }) }},
		{"406 not transactional", func(a *app) *amqp.Error { return a.try(a.TxCommit) }},
		{"406 not transactional", func(a *app) *amqp.Error { return a.try(a.TxRollback) }},
		{"406 a transaction may hold at most", func(a *app) *amqp.Error {
			a.do(a.TxSelect)
			m := amqp.NewMessage("", "q", nil, []byte(strings.Repeat("x", 1<<20)))
			for tag := range uint64(64) {
				a.Publish(m, false, tag)
			}
			return a.failed
		}},
		{"506 operations are waiting", func(a *app) *amqp.Error {
			a.DeclareExchange(ExchangeDeclare{Name: "amq.match", Passive: true}, a.ok)
			for range waitingOperationsMax {
				a.TxSelect(func(*amqp.Error) {})
			}
			return a.try(a.TxSelect)
		}},
	})
}

func TestPermissions(t *testing.T) {
	r := refusalRig(t)
	r.addUser("guest", "^own")
	a := r.connectAs(1, "guest")
	a.durable("own", nil)
	a.ok(a.exchange(ExchangeDeclare{Name: "own", Type: "direct"}))
	runRefusals(t, r, "guest", []refusalCase{
		{"403 configure access to queue 'q' in vhost '/' refused for user 'guest'", declaring(QueueDeclare{Name: "q", Durable: true})},
		{"403 configure access to queue 'amq.gen-", declaring(QueueDeclare{})},
		{"403 write access to exchange 'x'", declaring(QueueDeclare{Name: "own2", Args: amqp.Table{"x-dead-letter-exchange": "x"}})},
		{"403 configure access to queue 'q'", func(a *app) *amqp.Error { return refusal(a.delete("q", false, false)) }},
		{"403 read access to queue 'q'", func(a *app) *amqp.Error { return refusal(a.purge("q")) }},
		{"403 read access to queue 'q'", func(a *app) *amqp.Error { return refusal(a.get("q", true)) }},
		{"403 read access to queue 'q'", consuming(Consume{Queue: "q"})},
		{"403 configure access to exchange 'x'", declaringExchange(ExchangeDeclare{Name: "x", Type: "direct"})},
		{"403 write access to exchange 'x'", declaringExchange(ExchangeDeclare{Name: "own2", Type: "direct", Args: amqp.Table{"alternate-exchange": "x"}})},
		{"403 configure access to exchange 'x'", func(a *app) *amqp.Error { return a.deleteExchange("x", false) }},
		{"403 read access to exchange 'x'", binding(Binding{Source: "x", Destination: "own"})},
		{"403 write access to queue 'q'", binding(Binding{Source: "own", Destination: "q"})},
		{"403 write access to exchange 'x'", binding(Binding{Source: "own", Destination: "x", ToExchange: true})},
		{"403 write access to queue 'q'", func(a *app) *amqp.Error { return a.unbind(Binding{Source: "x", Destination: "q"}) }},
		{"403 write access to exchange 'x'", publishing("x", amqp.Properties{})},
		{"403 write access to exchange 'amq.default'", publishing("", amqp.Properties{})},
	})
}

func TestAccessIsWithdrawnFromOpenConnections(t *testing.T) {
	r := newRig(t)
	b := r.nodes[1].broker
	wantRefusal(t, refusal(b.Connect("admin", "none", nil)), "530 vhost none not found")
	wantRefusal(t, refusal(b.Connect("guest", "/", nil)), "530 access to vhost '/' refused for user 'guest'")

	r.addUser("guest", ".*")
	var revoked *amqp.Error
	c, _ := b.Connect("guest", "/", func(err *amqp.Error) { revoked = err })
	a := r.open(c)
	a.send("", "q", "allowed")
	r.addUser("guest", "^own")
	a.send("", "q", "refused")
	wantRefusal(t, a.failed, "403 write access")
	a.ok(revoked)
	r.apply(meta.DeleteUser{Name: "guest"})
	wantRefusal(t, revoked, "320 refused for user 'guest'")

	r.open(b.ConnectTrusted("/")).durable("q", nil)
}

func TestAConnectionDoesNotPassToANewUserOfTheSameName(t *testing.T) {
	r := newRig(t)
	r.addUser("clerk", "^own")
	n := r.nodes[1]
	var revoked *amqp.Error
	c, _ := n.broker.Connect("clerk", "/", func(err *amqp.Error) { revoked = err })

	hear := n.onCluster
	n.onCluster = func(*meta.Cluster) {}
	r.apply(meta.DeleteUser{Name: "clerk"})
	r.addUser("clerk", ".*")
	hear(n.Cluster())

	wantRefusal(t, revoked, "320 user 'clerk' was deleted")
	_, err := r.open(c).declare(QueueDeclare{Name: "payroll"})
	wantRefusal(t, err, "403 configure access")
}

func TestAConsumerEndsWithTheRightToReadItsQueue(t *testing.T) {
	r := newRig(t)
	r.addUser("clerk", ".*")
	kept, lost := r.connectAs(1, "clerk"), r.connectAs(1, "clerk")
	kept.durable("own", nil)
	kept.ok(kept.consume(Consume{Queue: "own"}))
	lost.durable("payroll", nil)
	lost.ok(lost.consume(Consume{Queue: "payroll"}))
	r.addUser("clerk", "^own")
	kept.ok(kept.failed)
	wantRefusal(t, lost.failed, "403 read access to queue 'payroll'")
}

func TestMovingAForgedLetterBackDoesNotEscapeATopicPermission(t *testing.T) {
	r := newRig(t)
	r.addUser("clerk", ".*")
	r.apply(meta.PutTopicPermission{Permission: meta.TopicPermission{User: "clerk", VHost: "/", Exchange: "amq.topic", Write: "^own"}})
	a := r.connectAs(1, "clerk")
	a.durable("dead", nil)
	a.durable("work", amqp.Table{"x-dead-letter-exchange": "", "x-dead-letter-routing-key": "dead"})
	for _, key := range []string{"own.key", "foreign.key"} {
		death := amqp.Table{"queue": "work", "exchange": "amq.topic", "routing-keys": []any{key}}
		a.sendWith("", "dead", key, amqp.Properties{Headers: amqp.Table{"x-death": []any{death}}})
		letter := a.mustGet("dead", false)
		_, err := call(a, func(done func(bool, *amqp.Error)) { a.MoveBack(letter, done) })
		a.ok(err)
	}
	r.wantQueue("work", "own.key")
}

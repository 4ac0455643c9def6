package broker

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/control/meta"
)

// europeans returns two ways to connect with only the keys that begin with "eu." in some topic exchanges.
func (r *rig) europeans(exchanges ...string) map[string]func() *app {
	r.addUser("eu", ".*")
	scopes := "configure:*/* write:*/* read:*/*"
	for _, exchange := range exchanges {
		r.apply(meta.PutTopicPermission{Permission: meta.TopicPermission{User: "eu", VHost: "/", Exchange: exchange, Write: `^eu\.`}})
		scopes += " write:*/" + exchange + "/eu.*"
	}
	r.settle()
	return map[string]func() *app{
		"local": func() *app { return r.connectAs(1, "eu") },
		"token": func() *app { return r.connectWith(r.token("ann", time.Hour, scopes)) },
	}
}

func deadLettering(name, exchange string, key ...string) QueueDeclare {
	d := QueueDeclare{Name: name, Durable: true, Args: amqp.Table{"x-dead-letter-exchange": exchange}}
	for _, key := range key {
		d.Args["x-dead-letter-routing-key"] = key
	}
	return d
}

func TestAUserMakesNoRoutePastItsTopicPermission(t *testing.T) {
	r := newRig(t)
	admin, feeds := r.connect(0), Binding{Source: "amq.fanout", Destination: "amq.topic", ToExchange: true}
	spills := ExchangeDeclare{Name: "spills", Type: "direct", Args: amqp.Table{"alternate-exchange": "amq.topic"}}
	admin.ok(admin.bind(feeds))
	admin.ok(admin.exchange(spills))
	admin.mustDeclare(deadLettering("given", "amq.topic"))
	for who, connect := range r.europeans("amq.topic", "planned") {
		wantRefusal(t, refusal(connect().declare(deadLettering("q", "amq.topic", "us.1"))), "403 topic 'us.1'")
		for _, exchange := range []string{"amq.topic", "amq.fanout", "spills"} {
			wantRefusal(t, refusal(connect().declare(deadLettering("us.2", exchange))), "403 may not use every topic in exchange 'amq.topic'")
		}
		wantRefusal(t, refusal(connect().declare(deadLettering("q", "planned"))), "403 every topic in exchange 'planned'")
		connect().ok(connect().exchange(ExchangeDeclare{Name: "planned", Type: "direct"}))
		wantRefusal(t, refusal(connect().declare(deadLettering("q", "planned", "us.1"))), "403 topic 'us.1'")
		wantRefusal(t, connect().exchange(ExchangeDeclare{Name: "own", Type: "direct", Args: spills.Args}), "403 every topic")
		wantRefusal(t, connect().bind(Binding{Source: "amq.direct", Destination: "amq.topic", ToExchange: true}), "403 every topic")

		a := connect()
		a.mustDeclare(deadLettering(who+"-keyed", "amq.topic", "eu.1"))
		a.mustDeclare(deadLettering(who+"-elsewhere", "amq.direct"))
		a.mustDeclare(deadLettering("given", "amq.topic"))
		a.ok(a.exchange(spills))
		a.ok(a.bind(feeds))
	}
	r.connectWith(r.token("bob", time.Hour, "configure:*/* read:*/* write:*/*/*")).mustDeclare(deadLettering("free", "amq.topic"))
}

func TestAPublishIsCheckedAtEveryTopicExchangeOnItsWay(t *testing.T) {
	r := newRig(t)
	admin := r.connect(0)
	admin.durable("q", nil)
	admin.ok(admin.exchange(ExchangeDeclare{Name: "spills", Type: "direct", Args: amqp.Table{"alternate-exchange": "amq.topic"}}))
	for _, kind := range []string{"topic", "fanout"} {
		admin.ok(admin.exchange(ExchangeDeclare{Name: "late-" + kind, Type: "x-delayed-message", Durable: true, Args: amqp.Table{"x-delayed-type": kind}}))
	}
	for _, source := range []string{"amq.fanout", "late-fanout"} {
		admin.ok(admin.bind(Binding{Source: source, Destination: "amq.topic", ToExchange: true}))
	}
	for _, source := range []string{"amq.topic", "late-topic"} {
		admin.ok(admin.bind(Binding{Source: source, Destination: "q", Key: "#"}))
	}
	delayed := amqp.Properties{Headers: amqp.Table{"x-delay": int64(10)}}
	for _, connect := range r.europeans("amq.topic", "late-topic") {
		for _, exchange := range []string{"spills", "amq.fanout", "late-topic", "late-fanout"} {
			a := connect()
			for _, key := range []string{"eu.1", "us.1"} {
				a.sendWith(exchange, key, exchange+" "+key, delayed)
				r.settle()
			}
			wantRefusal(t, a.failed, "403 topic 'us.1'")
			r.wantQueue("q", exchange+" eu.1")
		}
	}
}

func TestABindingDoesNotHideTheAlternateOfADelayedMessage(t *testing.T) {
	r := newRig(t)
	admin := r.connect(0)
	admin.durable("mine", nil)
	admin.ok(admin.exchange(ExchangeDeclare{Name: "late", Type: "x-delayed-message", Durable: true, Args: amqp.Table{"x-delayed-type": "direct", "alternate-exchange": "amq.topic"}}))
	admin.ok(admin.bind(Binding{Source: "late", Destination: "mine", Key: "us.1"}))
	for _, connect := range r.europeans("amq.topic") {
		a := connect()
		a.sendWith("late", "us.1", "", amqp.Properties{Headers: amqp.Table{"x-delay": int64(10)}})
		r.settle()
		wantRefusal(t, a.failed, "403 topic 'us.1'")
	}
}

func TestATokenWithoutKeysMayNameAnExchangeThatItDeclaresNext(t *testing.T) {
	r := newRig(t)
	r.connectWith(r.token("ann", time.Hour, "configure:*/* read:*/* write:*/*")).mustDeclare(deadLettering("q", "planned"))
}

func TestARouteThatIsOlderThanALimitKeepsToIt(t *testing.T) {
	r := newRig(t)
	admin := r.connect(0)
	a := r.connectWith(r.token("ann", time.Hour, "configure:*/* read:*/* write:*/*"))
	a.mustDeclare(relay("relay", "planned", "us.1"))
	admin.durable("q", nil)
	admin.ok(admin.exchange(ExchangeDeclare{Name: "planned", Type: "topic"}))
	admin.ok(admin.bind(Binding{Source: "planned", Destination: "q", Key: "#"}))
	a.send("", "relay", "letter")
	r.settle()
	r.wantQueue("q")
	r.wantQueue(meta.QuarantineQueue, "letter")
}

func TestACommitIsCheckedByTheRightsOfItsMoment(t *testing.T) {
	r := newRig(t)
	admin := r.connect(0)
	admin.durable("q", nil)
	admin.ok(admin.bind(Binding{Source: "amq.topic", Destination: "q", Key: "#"}))
	for narrower, want := range map[string]string{"write:*/*/eu.*": "403 topic 'us.1'", "read:*/*": "403 write access to exchange"} {
		a := r.connectWith(r.token("ann", time.Hour, "write:*/*/*"))
		a.do(a.TxSelect)
		a.send("amq.topic", "us.1", "late")
		r.settle()
		a.ok(a.conn.Renew(r.token("ann", time.Hour, narrower)))
		wantRefusal(t, a.try(a.TxCommit), want)
	}
	r.wantQueue("q")
}

func TestAUsersNameIsNoTopicWildcard(t *testing.T) {
	r := newRig(t)
	r.connect(0).durable("q", nil)
	for user, isAllowed := range map[string]bool{"ann": true, "a#b": true, "#": false, "*": false, "ann.#": false} {
		r.addUser(user, ".*")
		r.apply(meta.PutTopicPermission{Permission: meta.TopicPermission{User: user, VHost: "/", Exchange: "amq.topic", Read: `^orders\.{username}$`}})
		r.settle()
		if err := r.connectAs(1, user).bind(Binding{Source: "amq.topic", Destination: "q", Key: "orders." + user}); (err == nil) != isAllowed {
			t.Errorf("user %q: %v", user, err)
		}
	}
}

func TestDefinitionsAreShownOnlyToUsersWithAPermission(t *testing.T) {
	r := newRig(t)
	admin, binding := r.connect(0), Binding{Source: "amq.direct", Destination: "q"}
	admin.durable("q", nil)
	admin.ok(admin.bind(binding))
	r.addUser("nobody", "^$")
	for user, isAllowed := range map[string]bool{"admin": true, "nobody": false} {
		a, b := r.connectAs(1, user), r.connectAs(1, user)
		found, listErr := call(a, func(done func([]Binding, *amqp.Error)) { a.Bindings(binding, done) })
		describeErr := b.try(func(done func(*amqp.Error)) {
			b.DescribeQueue(QueueDeclare{Name: "q", Passive: true}, func(_ QueueDescription, _ bool, err *amqp.Error) { done(err) })
		})
		if (len(found) == 1) != isAllowed || (listErr == nil) != isAllowed || (describeErr == nil) != isAllowed {
			t.Errorf("%s gets %v, %v and %v", user, found, listErr, describeErr)
		}
	}
}

func TestAPassiveDeclareNeedsSomePermission(t *testing.T) {
	r := newRig(t)
	admin := r.connect(0)
	admin.durable("q", nil)
	admin.ok(admin.exchange(ExchangeDeclare{Name: "q", Type: "direct"}))
	for scope, want := range map[string][2]bool{
		"configure:*/q": {true, true}, "write:*/q": {true, true}, "read:*/q": {true, true}, "write:*/amq.default": {true, false}, "read:*/other": {},
	} {
		connect := func() *app { return r.connectWith(r.token("ann", time.Hour, scope)) }
		ofQueue, ofExchange := refusal(connect().declare(QueueDeclare{Name: "q", Passive: true})), connect().exchange(ExchangeDeclare{Name: "q", Passive: true})
		if [2]bool{ofQueue == nil, ofExchange == nil} != want {
			t.Errorf("%s gets %v and %v", scope, ofQueue, ofExchange)
		}
		admin.ok(connect().exchange(ExchangeDeclare{Name: "amq.direct", Passive: true}))
	}
}

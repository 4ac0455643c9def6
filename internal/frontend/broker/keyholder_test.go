package broker

import (
	"fmt"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/control/meta"
)

// relay returns a queue whose messages die at once.
func relay(name, exchange string, key ...string) QueueDeclare {
	d := deadLettering(name, exchange, key...)
	d.Args["x-message-ttl"] = 0
	return d
}

// watchTopics binds the queue "q" to all of amq.topic.
func (r *rig) watchTopics() (admin *app) {
	admin = r.connect(0)
	admin.durable("q", nil)
	admin.ok(admin.bind(Binding{Source: "amq.topic", Destination: "q", Key: "#"}))
	return admin
}

func TestAnothersRouteKeepsToThePublishersTopicPermission(t *testing.T) {
	for _, who := range []string{"local", "token"} {
		r := newRig(t)
		admin := r.watchTopics()
		for _, d := range []QueueDeclare{relay("eu.1", "amq.topic"), relay("us.1", "amq.topic"), relay("keyed", "amq.topic", "dead"), relay("hop", "", "us.1")} {
			admin.mustDeclare(d)
		}
		a := r.europeans("amq.topic")[who]()
		a.mustDeclare(relay("own-hop", "", "us.1"))
		forged := amqp.Table{keyholderHeader: "uadmin"}
		for _, key := range []string{"eu.1", "us.1", "keyed", "hop", "own-hop"} {
			a.sendWith("", key, key, amqp.Properties{Headers: forged})
			r.settle()
		}
		a.sendWith("", "eu.1", "copied", amqp.Properties{Headers: amqp.Table{"BCC": []any{"us.2"}}})
		r.settle()
		admin.send("", "us.1", "unlimited")
		r.settle()
		r.wantQueue("q", "eu.1", "keyed", "hop", "unlimited")
		r.wantQueue(meta.QuarantineQueue, "us.1", "own-hop", "copied")
	}
}

func TestARouteKeepsToALimitThatItsDeclarerGetsLater(t *testing.T) {
	r := newRig(t)
	admin := r.watchTopics()
	r.addUser("eu", ".*")
	r.connectAs(1, "eu").mustDeclare(relay("relay", "amq.topic", "us.1"))
	admin.send("", "relay", "before")
	r.settle()
	r.europeans("amq.topic")["local"]().send("", "relay", "after")
	r.settle()
	r.wantQueue("q", "before")
	r.wantQueue(meta.QuarantineQueue, "after")
}

func TestADelayedMessageKeepsToItsLimitOnALaterBinding(t *testing.T) {
	r := newRig(t)
	admin := r.watchTopics()
	admin.ok(admin.exchange(ExchangeDeclare{Name: "late", Type: "x-delayed-message", Durable: true, Args: amqp.Table{"x-delayed-type": "fanout"}}))
	a := r.europeans("amq.topic")["local"]()
	for _, key := range []string{"us.1", "eu.1"} {
		a.sendWith("late", key, key, amqp.Properties{Headers: amqp.Table{"x-delay": time.Minute.Milliseconds()}})
	}
	r.settle()
	admin.ok(admin.bind(Binding{Source: "late", Destination: "amq.topic", ToExchange: true}))
	r.world.RunFor(2 * time.Minute)
	r.wantQueue("q", "eu.1")
	r.wantQueue(meta.QuarantineQueue, "us.1")
}

func TestScopesThatAMessageCannotCarryStillLimitIt(t *testing.T) {
	r, scopes := newRig(t), "write:*/*"
	r.watchTopics().mustDeclare(relay("us.1", "amq.topic"))
	for i := range 200 {
		scopes += fmt.Sprintf(" write:*/other%d/eu.*", i)
	}
	r.connectWith(r.token("ann", time.Hour, scopes+" write:*/amq.topic/eu.*")).send("", "us.1", "letter")
	r.settle()
	r.wantQueue(meta.QuarantineQueue, "letter")
}

func TestAConsumerSeesNothingOfAKeyholder(t *testing.T) {
	a := newRig(t).europeans("amq.topic")["local"]()
	for _, headers := range []amqp.Table{nil, {}, {"own": "value"}} {
		m := amqp.NewMessage("", "q", amqp.Properties{Headers: headers}.Encode(), []byte("body"))
		if stored := a.conn.withKeyholder(m); len(stored) == len(m) || string(withoutTrail(stored)) != string(m) {
			t.Errorf("%q is stored as %q, and delivered as %q", m, stored, withoutTrail(stored))
		}
	}
}

package broker

import (
	"fmt"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/form"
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
		forged := amqp.Table{form.KeyholderHeader: "uadmin"}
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
		if stored := a.conn.withKeyholder(m); len(stored) == len(m) || string(form.WithoutTrail(stored)) != string(m) {
			t.Errorf("%q is stored as %q, and delivered as %q", m, stored, form.WithoutTrail(stored))
		}
	}
}

func TestEachOfManyScopesAllowsItsLetters(t *testing.T) {
	r, scopes := newRig(t), "write:*/*"
	admin := r.watchTopics()
	for i := range 500 {
		scopes += fmt.Sprintf(" write:*/amq.topic/eu.%d", i)
	}
	a := r.connectWith(r.token("ann", time.Hour, scopes))
	for _, key := range []string{"eu.0", "eu.499", "us.1"} {
		admin.mustDeclare(relay(key, "amq.topic"))
		a.send("", key, key)
		r.settle()
	}
	for _, key := range []string{"eu.498", "us.2"} {
		for _, field := range []string{"CC", "BCC"} {
			a.sendWith("", "eu.499", field+" "+key, amqp.Properties{Headers: amqp.Table{field: []any{key}}})
			r.settle()
		}
	}
	r.wantQueue("q", "eu.0", "eu.499", "CC eu.498", "BCC eu.498")
	r.wantQueue(meta.QuarantineQueue, "us.1", "CC us.2", "BCC us.2")
	if stored := a.conn.withKeyholder(amqp.NewMessage("", "eu.1", amqp.Properties{}.Encode(), nil)); len(stored) > 100 {
		t.Errorf("an empty message takes %d bytes", len(stored))
	}
}

func TestADeclareRenewsItsDeclarersScopes(t *testing.T) {
	r := newRig(t)
	declare := func(name, write string) {
		r.connectWith(r.token(name, time.Hour, "configure:*/* read:*/* write:"+write)).mustDeclare(relay("jobs", "dead"))
		r.settle()
	}
	declare("ann", "*/*")
	admin := r.watchTopics()
	admin.ok(admin.exchange(ExchangeDeclare{Name: "dead", Type: "topic", Durable: true}))
	admin.ok(admin.bind(Binding{Source: "dead", Destination: "q", Key: "#"}))
	for _, step := range [][3]string{{"ann", "*/*", "limited"}, {"bob", "*/*/*", "another's"}, {"ann", "*/*/*", "mended"}, {"ann", "*/*", "older token"}} {
		declare(step[0], step[1])
		admin.send("", "jobs", step[2])
		r.settle()
	}
	r.wantQueue("q", "mended", "older token")
	r.wantQueue(meta.QuarantineQueue, "limited", "another's")
}

func TestADelayedMessageMovesBackFromTheQuarantine(t *testing.T) {
	r := newRig(t)
	admin := r.watchTopics()
	admin.ok(admin.exchange(ExchangeDeclare{Name: "late", Type: "x-delayed-message", Durable: true, Args: amqp.Table{"x-delayed-type": "fanout"}}))
	r.europeans("amq.topic")["local"]().sendWith("late", "us.1", "due", amqp.Properties{Headers: amqp.Table{"x-delay": time.Minute.Milliseconds()}})
	r.settle()
	admin.ok(admin.bind(Binding{Source: "late", Destination: "amq.topic", ToExchange: true}))
	r.world.RunFor(2 * time.Minute)

	letter := admin.mustGet(meta.QuarantineQueue, false)
	if moved, err := call(admin, func(done func(bool, *amqp.Error)) { admin.MoveBack(letter, done) }); !moved || err != nil {
		t.Fatalf("moved: %v, with the error %v", moved, err)
	}
	r.world.RunFor(5 * time.Second)
	r.wantQueue(meta.QuarantineQueue)
	if waited, _ := admin.mustGet("q", true).Message.Header().Field("x-delay"); waited != -time.Minute.Milliseconds() {
		t.Errorf("x-delay is %v", waited)
	}
}

package broker

import (
	"testing"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/test/known"
)

// Each of stateErrors has a worker's channel refused something because of the cluster's state.
var stateErrors = map[string]func(a *app){
	"a closed vhost": func(a *app) {
		a.r.apply(meta.SetLimit{Limit: meta.Limit{Tenant: meta.Tenant{VHost: "/"}, Kind: meta.MaxStoredBytes}})
		a.r.settle()
		a.send("amq.fanout", "", "result")
	},
	"a lost permission": func(a *app) {
		a.r.apply(meta.PutPermission{Permission: meta.Permission{User: "admin", VHost: "/", Configure: ".*", Write: "^other$", Read: ".*"}})
		a.r.settle()
		a.send("", "out", "result")
	},
	"a topic permission": func(a *app) {
		a.r.apply(meta.PutTopicPermission{Permission: meta.TopicPermission{User: "admin", VHost: "/", Exchange: "amq.topic", Write: "^other$", Read: ".*"}})
		a.r.settle()
		a.send("amq.topic", "key", "result")
	},
	"a full queue":    func(a *app) { a.send("", "full", "result") },
	"a missing queue": func(a *app) { a.Get("missing", false, func(*Delivery, *amqp.Error) {}) },
	"a queue with other arguments": func(a *app) {
		a.DeclareQueue(QueueDeclare{Name: "full", Durable: true}, func(QueueInfo, *amqp.Error) {})
	},
}

func TestAnErrorThatDependsOnTheClusterChargesNothing(t *testing.T) {
	for name, meet := range stateErrors {
		for _, way := range []string{"a consumer", "gets", "a link", "a transaction", "two consumers"} {
			t.Run(name+"/"+way, func(t *testing.T) {
				r := newRig(t)
				admin := r.connect(0)
				admin.durable("full", amqp.Table{"x-max-length": 0, "x-overflow": "reject-publish"})
				h := newHolder(r, way, amqp.Table{"x-delivery-limit": 0})
				admin.ok(admin.bind(Binding{Source: "amq.fanout", Destination: "out"}))
				a := h.app
				if way == "two consumers" { // This worker has another channel for its other work.
					a = r.open(h.conn)
				}
				if meet(a); a.tx != nil {
					a.Settle(1, false, Ack)
					a.TxCommit(func(*amqp.Error) {})
				}
				r.world.RunFor(reactionTime / 2)
				h.conn.Close(nil)
				r.wantCharged(amqp.Table{}, "")
			})
		}
	}
}

func TestAJobThatMakesItsWorkerErrIsCharged(t *testing.T) {
	declare := func(d QueueDeclare) func(*app) {
		return func(a *app) { a.DeclareQueue(d, func(QueueInfo, *amqp.Error) {}) }
	}
	for name, err := range map[string]func(*app){
		"a bad argument":    declare(QueueDeclare{Name: "later", Durable: true, Args: amqp.Table{"x-message-ttl": -1}}),
		"a reserved name":   declare(QueueDeclare{Name: "amq.mine", Durable: true}),
		"a passive declare": declare(QueueDeclare{Name: "missing", Passive: true}),
		"a probe elsewhere": func(a *app) { declare(QueueDeclare{Name: "missing", Passive: true})(a.r.open(a.conn)) },
		"a default binding": func(a *app) { a.bind(Binding{Destination: "out"}) },
		"another user's ID": func(a *app) { a.sendWith("", "out", "result", amqp.Properties{UserID: "other"}) },
		"no reply consumer": func(a *app) { a.sendWith("", "out", "result", amqp.Properties{ReplyTo: replyTo}) },
		"a stray rollback":  func(a *app) { a.TxRollback(func(*amqp.Error) {}) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			h := newHolder(r, "a consumer", amqp.Table{})
			err(h.app)
			r.world.RunFor(reactionTime / 4)
			h.conn.Close(nil)
			r.wantCharged(amqp.Table{}, "1234")
		})
	}
}

// Each of mishaps may be the fault of one job, or of none.
var mishaps = map[string]func(a *app){
	"a return":           func(a *app) { a.send("", "undeclared", "result") },
	"a size":             func(a *app) { a.NoteTooLarge() },
	"a nack elsewhere":   func(a *app) { a.r.connect(1).send("", "full", "result") },
	"an error elsewhere": func(a *app) { a.r.connect(1).send("missing", "", "result") },
}

func TestAJobIsChargedForMishapsOnlyOnceTheyHaveLasted(t *testing.T) {
	for name, meet := range mishaps {
		for _, args := range []amqp.Table{{}, {"x-delayed-retry-type": "all", "x-delayed-retry-min": 100}} {
			t.Run(name, func(t *testing.T) {
				r := newRig(t)
				admin := r.connect(0)
				args["x-delivery-limit"] = 1
				admin.durable("full", amqp.Table{"x-max-length": 0, "x-overflow": "reject-publish"})
				admin.fill("in", args, "1", "2")
				var got []Delivery
				for range 7 {
					a := r.connect(1)
					got = append(got, *a.mustGet("in", false))
					meet(a)
					r.world.RunFor(reactionTime / 4)
					a.conn.Close(nil)
					r.world.RunFor(doubtPatience * 2 / 5)
				}
				wantStrings(t, "attempts", attempts(got), "1:0", "1:0", "1:0", "1:0", "1:1", "2:0", "2:0")
			})
		}
	}
}

func TestARefusalOnAWorkersConnectionToAnotherNodeChargesNothing(t *testing.T) {
	known.Bug(t, "unseen-refusals-use-up-attempts", "the jobs charged")
	r := newRig(t)
	h, second := newHolder(r, "a consumer", amqp.Table{}), r.connect(0)
	stateErrors["a lost permission"](second)
	r.world.RunFor(reactionTime / 4)
	h.conn.Close(nil)
	wantStrings(t, "the jobs charged", r.chargedIn("in"))
}

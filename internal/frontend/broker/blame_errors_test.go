package broker

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/publisher"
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
		"other arguments":   declare(QueueDeclare{Name: "out", Durable: true, Args: amqp.Table{"x-message-ttl": 1}}),
		"another type": func(a *app) {
			a.exchange(ExchangeDeclare{Name: "x", Type: "direct"})
			a.exchange(ExchangeDeclare{Name: "x", Type: "topic"})
		},
		"a misspelt binding": func(a *app) { a.bind(Binding{Source: "missing", Destination: "out"}) },
		"a refused delete":   func(a *app) { a.DeleteQueue("in", true, false, func(int, *amqp.Error) {}) },
		"a default binding":  func(a *app) { a.bind(Binding{Destination: "out"}) },
		"another user's ID":  func(a *app) { a.sendWith("", "out", "result", amqp.Properties{UserID: "other"}) },
		"no reply consumer":  func(a *app) { a.sendWith("", "out", "result", amqp.Properties{ReplyTo: publisher.ReplyTo}) },
		"a stray rollback":   func(a *app) { a.TxRollback(func(*amqp.Error) {}) },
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

// Each of unseenRefusals may be the fault of one job, or of none.
var unseenRefusals = map[string]func(a *app){
	"a return":           func(a *app) { a.send("", "undeclared", "result") },
	"a missing exchange": func(a *app) { a.send("missing", "", "result") },
	"another connection": func(a *app) { a.r.connect(1).send("missing", "", "result") },
	"another node":       func(a *app) { a.r.connect(0).send("missing", "", "result") },
	"another system":     func(*app) {},
}

// crashOn has a worker take the first job of the queue "in", meet something, and leave.
func (r *rig) crashOn(meet func(*app)) Delivery {
	a := r.connect(1)
	d := *a.mustGet("in", false)
	meet(a)
	r.world.RunFor(reactionTime / 4)
	a.conn.Close(nil)
	r.settle()
	return d
}

func TestAJobThatCrashesWearOutIsKeptAndCanMoveBack(t *testing.T) {
	for name, meet := range unseenRefusals {
		for route, args := range map[string]amqp.Table{
			"none":       {},
			"no binding": {"x-dead-letter-exchange": "amq.fanout"},
			"missing":    {"x-dead-letter-exchange": "missing"},
			"a cycle":    {"x-dead-letter-exchange": ""},
		} {
			t.Run(name+"/"+route, func(t *testing.T) {
				r := newRig(t)
				a := r.connect(0)
				args["x-delivery-limit"] = 1
				a.fill("in", args, "1", "2")
				r.crashOn(meet)
				r.crashOn(meet)
				r.wantQueue("in", "2")
				letter := a.mustGet(meta.QuarantineQueue, false)
				if death := letter.lastDeath(); death["reason"] != "delivery_limit" {
					t.Errorf("its death is %v", death)
				}
				a.ok(refusal(call(a, func(done func(bool, *amqp.Error)) { a.MoveBack(letter, done) })))
				r.wantQueue("in", "1*")
			})
		}
	}
}

func TestAWornOutJobIsKeptIfItsDelayedExchangeHasNoRoute(t *testing.T) {
	r := newRig(t)
	a := r.connect(0)
	a.ok(a.exchange(ExchangeDeclare{Name: "late", Type: "x-delayed-message", Durable: true, Args: amqp.Table{"x-delayed-type": "fanout"}}))
	a.durable("in", amqp.Table{"x-delivery-limit": 0, "x-dead-letter-exchange": "late"})
	a.sendWith("", "in", "1", amqp.Properties{Headers: amqp.Table{"x-delay": 500}})
	r.settle()
	r.crashOn(func(*app) {})
	r.world.RunFor(time.Minute)
	letter := a.mustGet(meta.QuarantineQueue, false)
	a.ok(refusal(call(a, func(done func(bool, *amqp.Error)) { a.MoveBack(letter, done) })))
	r.world.RunFor(time.Minute)
	r.wantQuarantined("1*")
}

func TestAWornOutJobThatAQueueHasTakenIsNotAlsoQuarantined(t *testing.T) {
	for _, isTaken := range []bool{true, false} {
		r := newRig(t)
		a := r.connect(0)
		a.ok(a.exchange(ExchangeDeclare{Name: "x", Type: "fanout", Durable: true}))
		a.durable("dead", nil)
		a.durable("full", amqp.Table{"x-max-length": 0, "x-overflow": "reject-publish"})
		a.ok(a.bind(Binding{Source: "x", Destination: "full"}))
		dead, kept := []string{}, []string{"1"}
		if isTaken {
			a.ok(a.bind(Binding{Source: "x", Destination: "dead"}))
			dead, kept = kept, dead
		}
		a.fill("in", amqp.Table{"x-delivery-limit": 0, "x-dead-letter-exchange": "x"}, "1")
		r.crashOn(func(*app) {})
		r.world.RunFor(5 * time.Second)
		a.do(func(done func(*amqp.Error)) { a.DeleteExchange("x", false, done) })
		r.world.RunFor(time.Minute)
		r.wantQueue("dead", dead...)
		r.wantQuarantined(kept...)
	}
}

func TestOnlyAJobThatIsRejectedIsDropped(t *testing.T) {
	r := newRig(t)
	r.connect(0).fill("in", amqp.Table{"x-delivery-limit": 1}, "nacked", "crashed first", "crashed last", "rejected")
	crash, nack, reject := func(*app) {}, func(a *app) { a.Settle(1, false, Requeue) }, func(a *app) { a.Settle(1, false, Reject) }
	for _, meet := range []func(*app){nack, nack, crash, nack, nack, crash, crash, reject} {
		r.crashOn(meet)
	}
	r.wantQueue("in")
	r.wantQueue(meta.QuarantineQueue, "nacked", "crashed first", "crashed last")
}

func TestAWornOutJobTakesItsDeadLetterRoute(t *testing.T) {
	r := newRig(t)
	a := r.connect(0)
	a.durable("dead", nil)
	a.fill("in", amqp.Table{"x-delivery-limit": 0, "x-dead-letter-exchange": "", "x-dead-letter-routing-key": "dead"}, "1")
	r.crashOn(func(*app) {})
	r.wantQueue("dead", "1")
	if r.state.Queues.Lookup(meta.Name{VHost: "/", Name: meta.QuarantineQueue}) != nil {
		t.Error("the quarantine was declared")
	}
}

func TestARetryQueueDoesNotDropAWornOutJobAsACycle(t *testing.T) {
	r := newRig(t)
	a := r.connect(0)
	a.durable("wait", amqp.Table{"x-message-ttl": 10, "x-dead-letter-exchange": "", "x-dead-letter-routing-key": "in"})
	a.fill("in", amqp.Table{"x-delivery-limit": 0, "x-dead-letter-exchange": "", "x-dead-letter-routing-key": "wait"}, "1")
	r.crashOn(func(*app) {})
	r.wantQueue(meta.QuarantineQueue, "1")
}

func TestAJobWhoseResultIsAlwaysNackedIsChargedOnceThatHasLastedAndCannotDropIt(t *testing.T) {
	want := []string{"1:0", "1:0", "1:0", "1:0", "1:1", "2:0", "2:0"}
	for _, args := range []amqp.Table{{}, {"x-delayed-retry-type": "all", "x-delayed-retry-min": 100}} {
		r := newRig(t)
		admin := r.connect(0)
		args["x-delivery-limit"] = 1
		admin.durable("full", amqp.Table{"x-max-length": 0, "x-overflow": "reject-publish"})
		admin.fill("in", args, "1", "2")
		var got []Delivery
		for range want {
			got = append(got, r.crashOn(stateErrors["a full queue"]))
			r.world.RunFor(refusalPatience * 2 / 5)
		}
		wantStrings(t, "attempts", attempts(got), want...)
	}
}

func refuseForLong(t *testing.T, stateError string) (got []Delivery) {
	r := newRig(t)
	admin := r.connect(0)
	admin.durable("out", nil)
	admin.ok(admin.bind(Binding{Source: "amq.fanout", Destination: "out"}))
	admin.fill("in", amqp.Table{"x-delivery-limit": 5}, "1")
	for range 4 {
		got = append(got, r.crashOn(func(a *app) {
			a.do(a.TxSelect)
			stateErrors[stateError](a)
			a.Settle(1, false, Ack)
			a.TxCommit(func(*amqp.Error) {})
		}))
		r.world.RunFor(refusalPatience)
	}
	return got
}

func TestAClosedVHostChargesNothingHoweverLongItLasts(t *testing.T) {
	wantStrings(t, "attempts", attempts(refuseForLong(t, "a closed vhost")), "1:0", "1:0", "1:0", "1:0")
}

func TestALostPermissionChargesNothingForFiveMinutesAndDropsNothingAfterThem(t *testing.T) {
	r := newRig(t)
	admin := r.connect(0)
	admin.durable("out", nil)
	admin.ok(admin.bind(Binding{Source: "amq.fanout", Destination: "out"}))
	admin.fill("in", amqp.Table{"x-delivery-limit": 0}, "1")
	var got []Delivery
	for range 4 {
		r.wantKept()
		got = append(got, r.crashOn(stateErrors["a lost permission"]))
		r.world.RunFor(refusalPatience * 2 / 5)
	}
	wantStrings(t, "attempts", attempts(got), "1:0", "1:0", "1:0", "1:0")
	r.wantKept("1")
}

func TestNoRefusalLetsAJobBlockItsQueueForEver(t *testing.T) {
	for name, meet := range stateErrors {
		if name == "a closed vhost" { // It holds this publish, and refuses nothing.
			continue
		}
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			admin := r.connect(0)
			admin.durable("full", amqp.Table{"x-max-length": 0, "x-overflow": "reject-publish"})
			admin.ok(admin.bind(Binding{Source: "amq.fanout", Destination: "full"}))
			admin.fill("in", amqp.Table{"x-delivery-limit": 5}, "1")
			var got []Delivery
			for range 4 {
				got = append(got, r.crashOn(meet))
				r.world.RunFor(refusalPatience * 3 / 5)
			}
			wantStrings(t, "attempts", attempts(got), "1:0", "1:0", "1:0", "1:1")
		})
	}
}

package controller_test

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/policy"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/queue"
)

func (r *rig) recordsByName() map[string]*meta.Queue {
	records := map[string]*meta.Queue{}
	for _, q := range r.queues(meta.QueueQuery{}).Queues {
		records[q.Record.Name] = q.Record
	}
	return records
}

func TestAnUntypedQueueKeepsTheTypeThatWasItsVHostsDefault(t *testing.T) {
	r := newRig(t, 1, 5, 3)
	for _, name := range []string{"classic", "quorum"} {
		p := lengthPolicy(name, ".", 5)
		p.ApplyTo = name + "_queues"
		r.bystander().do(meta.PutPolicy{Policy: p})
	}
	for _, name := range []string{"", "classic", "quorum"} {
		r.bystander().do(meta.LabelVHost{Label: meta.VHostLabel{Name: "/", DefaultQueueType: name}})
		r.bystander().do(meta.DeclareQueue{VHost: "/", Name: "under-" + name, Durable: true})
	}
	r.bystander().do(meta.DeclareQueue{VHost: "/", Name: "ranked", Durable: true, Args: amqp.Table{"x-max-priority": 3}})
	r.bystander().do(meta.DeclareQueue{VHost: "/", Name: "brief", Durable: true, AutoDelete: true})
	r.bystander().do(meta.DeclareQueue{VHost: "/", Name: "named", Durable: true, Args: amqp.Table{"x-queue-type": "classic"}})
	r.bystander().do(meta.PutPolicy{Policy: meta.Policy{VHost: "/", Name: "outranked", Priority: -1, Definition: amqp.Table{"max-length": 9}}}) // All are matched again.
	type facts struct {
		argument    any
		policy      string
		maxPriority uint8
	}
	records := r.recordsByName()
	for name, want := range map[string]facts{
		"under-": {nil, "quorum", 0}, "under-classic": {"classic", "classic", 0}, "under-quorum": {"quorum", "quorum", 31},
		"ranked": {nil, "quorum", 3}, "brief": {nil, "classic", 0}, "named": {"classic", "classic", 0},
	} {
		q := records[name]
		if got := (facts{q.Args["x-queue-type"], q.Policy, q.Settings.Order.MaxPriority}); got != want || q.FormerPolicies != 0 {
			t.Errorf("%s has %+v, and not %+v from its first record on", name, got, want)
		}
	}
}

func TestAVHostsDefaultsReachTheQueuesThatHaveNoValueOfTheirOwn(t *testing.T) {
	r := newRig(t, 1, 5, 3)
	declare := func(name string, args amqp.Table) {
		r.bystander().do(meta.DeclareQueue{VHost: "/", Name: name, Durable: true, Args: args})
	}
	set := func(d policy.Defaults) {
		r.bystander().do(meta.LabelVHost{Label: meta.VHostLabel{Name: "/", Defaults: d}})
	}
	want := func(name string, limit queue.Limit, timeout time.Duration) {
		t.Helper()
		if s := r.recordsByName()[name].Settings; s.DeliveryLimit != limit || s.ConsumerTimeout != timeout {
			t.Errorf("%s has the limit %v and the timeout %v, and not %v and %v", name, s.DeliveryLimit, s.ConsumerTimeout, limit, timeout)
		}
	}
	declare("early", amqp.Table{"x-queue-type": "quorum"})
	declare("classic", amqp.Table{"x-queue-type": "classic"})
	declare("patient", amqp.Table{"x-delivery-limit": -1, "x-consumer-timeout": 3_600_000})
	set(policy.Defaults{DeliveryLimit: new(int64(20)), ConsumerTimeoutMillis: new(int64(60_000))})
	want("early", queue.LimitOf(20), time.Minute)
	want("classic", queue.Limit{}, time.Minute)
	want("patient", queue.Limit{}, time.Hour)

	declare("late", nil)
	r.bystander().do(meta.PutPolicy{Policy: meta.Policy{VHost: "/", Name: "p", Pattern: "^early", Definition: amqp.Table{"delivery-limit": 50}}})
	want("late", queue.LimitOf(20), time.Minute)
	want("early", queue.LimitOf(50), time.Minute)
	r.bystander().do(meta.DeletePolicy{VHost: "/", Name: "p"})
	want("early", queue.LimitOf(20), time.Minute)

	set(policy.Defaults{DeliveryLimit: new(int64(0))})
	want("late", queue.LimitOf(0), time.Minute)
	set(policy.Defaults{DeliveryLimit: new(int64(policy.None)), ConsumerTimeoutMillis: new(int64(policy.None))})
	want("late", queue.Limit{}, 0)
}

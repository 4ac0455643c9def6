package meta

import (
	"bytes"
	"testing"

	"github.com/drover-mq/drover/internal/amqp/policy"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/queue"
)

func (f fixture) raise() {
	f.upgrade(1, 2, 3)
	f.ok(Finalize{})
	f.ok(Raise{version.Supported.Newest, []ident.Node{1, 2, 3}})
}

func untyped(name string) DeclareQueue {
	return DeclareQueue{VHost: "/", Name: name, Durable: true, InitialMembers: []ident.Node{1, 2, 3}}
}

var strictLabel = VHostLabel{Name: "/", DefaultQueueType: "classic", Defaults: policy.Defaults{DeliveryLimit: new(int64(0))}, Protected: new(true)}

func TestVersionTwoStoresNothingOfAVHostsNewSettings(t *testing.T) {
	newer, older := newOlderFixture(t), newOlderFixture(t)
	newer.ok(LabelVHost{Label: strictLabel, By: "ann"})
	older.ok(LabelVHost{Label: VHostLabel{Name: "/", DefaultQueueType: "classic"}})
	newer.ok(newer.Typed(untyped("q")))
	older.ok(untyped("q"))
	if !bytes.Equal(newer.Snapshot(), older.Snapshot()) || len(newer.Audit.All()) > 0 {
		t.Error("the state is not what the older release would have")
	}
}

func TestAnUpgradeLeavesUntypedQueuesTheirPolicies(t *testing.T) {
	f := newOlderFixture(t)
	f.ok(LabelVHost{Label: VHostLabel{Name: "/", DefaultQueueType: "classic"}})
	f.ok(PutPolicy{Policy: Policy{VHost: "/", Name: "p", ApplyTo: "quorum_queues", Definition: map[string]any{"max-length": 1}}})
	c := f.Typed(untyped("old"))
	c.Match.Policy = "p"
	old := f.ok(c).Queue
	f.raise()
	if found := f.SweepVHost("/").Next(f.VHosts.Policies("/"), 10, 1<<30); len(found) > 0 {
		t.Errorf("the upgrade has changed %+v", found)
	}
	if again := f.Typed(untyped("old")); f.ok(again).Queue != old || again.Declaration().Equivalent(declaration(old), version.Third) != nil {
		t.Error("the queue cannot be declared again")
	}
	if q := f.ok(f.Typed(untyped("new"))).Queue; declaration(q).Type() != "classic" {
		t.Errorf("a new queue has the arguments %v", q.Args)
	}
}

func TestADeclarationThatWasTypedUnderAnotherDefaultIsSentAgain(t *testing.T) {
	f := newOlderFixture(t)
	f.raise()
	stale := f.Typed(untyped("q"))
	f.ok(LabelVHost{Label: VHostLabel{Name: "/", DefaultQueueType: "classic"}})
	f.refused(stale, Unavailable, "changed meanwhile")
}

func TestAVHostsSettingsOutliveASnapshotAndANewDescription(t *testing.T) {
	f := newOlderFixture(t)
	f.raise()
	f.ok(LabelVHost{Label: strictLabel})
	f.ok(LabelVHost{Label: VHostLabel{Name: "/", Description: "the shop"}})
	f.State = must(Restore(f.Snapshot()))
	q := f.ok(untyped("q")).Queue
	if q.Settings.DeliveryLimit != queue.LimitOf(0) {
		t.Errorf("the delivery limit is %v", q.Settings.DeliveryLimit)
	}
	f.refused(DeleteVHost{Name: "/", QueuesFirst: true}, Precondition, "protected from deletion")
	if len(f.Access().Listed().Permissions) == 0 || f.Queues.Record(q.Group).Deleters > 0 {
		t.Error("the refused deletion has begun")
	}
	f.ok(LabelVHost{Label: VHostLabel{Name: "/", Protected: new(false)}})
	f.ok(DeleteVHost{Name: "/"})
	f.ok(PutVHost{Name: "/"})
	if q := f.ok(untyped("q")).Queue; q.Settings.DeliveryLimit.Set {
		t.Error("a new vhost of the same name has inherited the limit")
	}
}

func TestWhatAnUpgradeMeansForConsumers(t *testing.T) {
	f := newOlderFixture(t)
	declare := func(name string, args map[string]any) {
		c := untyped(name)
		c.Args = args
		f.ok(c)
	}
	record := func(name string) *Queue { return f.Queues.Lookup(Name{"/", name}) }
	declare("ledger", map[string]any{"x-queue-type": "quorum", "x-single-active-consumer": true})
	declare("old", map[string]any{"x-single-active-consumer": true})
	if record("ledger").Settings.ActiveYields {
		t.Error("a queue has a setting that the older release cannot read")
	}
	f.raise()
	declare("new", nil)
	f.ok(ApplyPolicies{VHost: "/", Matches: []Matched{{Group: record("ledger").Group}}})
	f.State = must(Restore(f.Snapshot()))
	if !record("ledger").Settings.ActiveYields || record("old").Settings.ActiveYields {
		t.Error("only the quorum queue's consumer must yield")
	}
	if !record("old").ShowsAttempts(false) || record("new").ShowsAttempts(false) {
		t.Error("only the older untyped queue must show attempts")
	}
}

func TestAQueueThatWasForgottenComesBackWithWhatItsTypeMeant(t *testing.T) {
	f := newFixture(t, 3)
	before := f.Snapshot()
	ledger := untyped("ledger")
	ledger.Args = map[string]any{"x-queue-type": "quorum", "x-single-active-consumer": true}
	forgotten := []*Queue{f.ok(untyped("plain")).Queue, f.ok(ledger).Queue}
	f.State = must(Restore(before))
	f.ok(Rewind{EraStart: 1 << 40})
	for _, q := range forgotten {
		f.ok(Readmit{Queue: q})
	}
	if f.Queues.Lookup(Name{"/", "plain"}).ShowsAttempts(false) || !f.Queues.Lookup(Name{"/", "ledger"}).Settings.ActiveYields {
		t.Error("the untyped queue must still hide attempts, and the quorum queue's consumer must still yield")
	}
}

package meta

import (
	"fmt"
	"testing"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/routing"
	"github.com/drover-mq/drover/internal/base/ident"
)

func (f fixture) stillQueues() (count int) {
	for _, q := range f.Queues.Records() {
		if q.Settings.Still {
			count++
		}
	}
	return count
}

func TestARestoreHoldsItsQueuesThroughPoliciesAndSnapshotsUntilItEnds(t *testing.T) {
	f, fills := newFixture(t, 1), map[ident.Group]Fill{}
	for n := range releasesPerEntry {
		fills[f.declare(fmt.Sprint(n), 1).Group] = Fill{Saved: ident.Group(n + 1)}
	}
	begin := BeginRestore{RestoreScope: RestoreScope{Backup: "a"}}
	number := f.ok(begin).Ticket
	f.ok(NoteFills{Number: number, Fills: fills})
	f.ok(Import{Definitions: Definitions{Queues: []*Queue{
		{VHost: "/", Name: "expiring", Durable: true, Args: amqp.Table{"x-expires": int64(10)}, InitialMembers: []ident.Node{1}},
		{VHost: "/", Name: "lasting", Durable: true, InitialMembers: []ident.Node{1}},
	}}})
	f.ok(ApplyPolicies{VHost: "/", Matches: []Matched{{Group: f.Queues.Lookup(Name{"/", "0"}).Group}}})
	f.State = must(Restore(f.Snapshot()))
	if f.stillQueues() != releasesPerEntry+1 || f.ok(begin).Ticket != number {
		t.Fatalf("%d queues are still, under the restores %v", f.stillQueues(), f.OpenRestores())
	}
	f.refused(BeginRestore{RestoreScope: RestoreScope{Backup: "b", VHost: "/"}}, Precondition, "has not finished")
	for f.ok(EndRestore{Number: number, GivesUp: true}).Changed {
		f.refused(EndRestore{Number: number}, Precondition, "released")
	}
	if f.stillQueues() > 0 || len(f.OpenRestores()) > 0 {
		t.Errorf("%d queues are still, under the restores %v", f.stillQueues(), f.OpenRestores())
	}
}

func TestOnlyARestoreDeclaresWhatTheFirstReleaseAccepted(t *testing.T) {
	f := newFixture(t, 1)
	old := Import{Definitions: Definitions{Queues: []*Queue{
		{VHost: "/", Name: "q", Durable: true, Args: amqp.Table{"x-max-priority": int64(5), "x-group-header": "parcel"}, InitialMembers: []ident.Node{1}},
	}}}
	if len(f.ok(old).Skipped) != 1 {
		t.Error("a plain import has made the queue")
	}
	if f.ok(BeginRestore{RestoreScope: RestoreScope{Backup: "a"}}); len(f.ok(old).Skipped) > 0 {
		t.Error(f.ok(old).Skipped)
	}
}

func TestARestoreKeepsWhatARecoveryWasKeeping(t *testing.T) {
	f := newFixture(t, 1)
	f.ok(NoteFills{Number: f.ok(BeginRestore{RestoreScope: RestoreScope{Backup: "a"}}).Ticket, AwaitsRoutes: true})
	f.ok(Import{Definitions: Definitions{Queues: []*Queue{
		{VHost: "/", Name: "q.recovered-7", Durable: true, Args: amqp.Table{"x-expires": int64(10)}, InitialMembers: []ident.Node{1}},
	}}})
	if s := f.Queues.Lookup(Name{"/", "q.recovered-7"}).Settings; s.Expires != 0 || f.RoutesDueMillis != f.now.Add(RerouteWait).UnixMilli() {
		t.Errorf("the queue expires after %v, and routes are due at %d", s.Expires, f.RoutesDueMillis)
	}
}

func TestAQueueThatIsRestoredWithoutItsDelayedExchangeWaitsForTheBindings(t *testing.T) {
	for _, name := range []string{"amq.delayed.later", "amq.delayed.later.recovered-7"} {
		f := newFixture(t, 1)
		f.ok(BeginRestore{RestoreScope: RestoreScope{Backup: "a"}})
		declare := DeclareQueue{VHost: "/", Name: name, Durable: true, DelaysFor: "later", InitialMembers: []ident.Node{1}}
		q := f.ok(declare).Queue
		if !q.Delays() || q.Settings.DeadLetterExchange != "later" || f.ok(declare).Changed {
			t.Errorf("%s has %+v, or was made twice", name, q.Settings)
		}
		f.ok(DeclareExchange{Exchange: Exchange{VHost: "/", Name: "later", Type: routing.Delayed, Args: amqp.Table{routing.DelayedType: "fanout"}, InitialMembers: []ident.Node{1}}})
		if x := f.VHosts.exchange(Name{"/", "later"}); x.BindingsDueMillis == 0 || (x.DelayQueue == q.Group) == q.Renamed {
			t.Errorf("beside %s the exchange is %+v", name, x.Exchange)
		}
	}
}

func TestAQueueThatIsEnteredWhileARestoreEndsIsReleasedToo(t *testing.T) {
	f, fills := newFixture(t, 1), map[ident.Group]Fill{}
	first := f.declare("first", 1).Group
	for n := range 2*releasesPerEntry + 1 {
		fills[f.declare(fmt.Sprint(n), 1).Group] = Fill{Saved: 1}
	}
	number := f.ok(BeginRestore{RestoreScope: RestoreScope{Backup: "a"}}).Ticket
	f.ok(NoteFills{Number: number, Fills: fills})
	f.ok(EndRestore{Number: number})
	f.ok(NoteFills{Number: number, Fills: map[ident.Group]Fill{first: {Saved: 1}}})
	for f.ok(EndRestore{Number: number}).Changed {
	}
	if f.stillQueues() > 0 {
		t.Errorf("%d queues are still", f.stillQueues())
	}
}

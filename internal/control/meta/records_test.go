package meta

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/ident"
)

func TestRecordsGiveBackWhatWasPutAndFreeItsParts(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 0))
	kinds := make([]Queue, 20)
	for i := range kinds {
		if fillAtRandom(r, reflect.ValueOf(&kinds[i]).Elem()); i%5 > 0 {
			kinds[i].Owner = Owner{}
		}
	}
	var records Records
	want := map[ident.Group]*Queue{}
	for step := range 5000 {
		q := kinds[r.IntN(len(kinds))]
		q.Group, q.Name, q.Revision = ident.Group(1+r.IntN(600)), fmt.Sprint(r.Uint32()), r.Uint64N(3)
		frozen, before := records.Freeze(), want[q.Group]
		if r.IntN(3) == 0 {
			records.Delete(q.Group)
			delete(want, q.Group)
		} else {
			records.Put(&q)
			want[q.Group] = &q
		}
		if !reflect.DeepEqual(records.Get(q.Group), want[q.Group]) || !reflect.DeepEqual(frozen.Get(q.Group), before) {
			t.Fatalf("step %d: a record has changed", step)
		}
		if other := want[ident.Group(1+r.IntN(600))]; other != nil {
			like := *records.Like(other.Group)
			if like.Group, like.Name = other.Group, other.Name; !reflect.DeepEqual(&like, other) {
				t.Fatalf("step %d: %+v is not like %+v", step, like, other)
			}
		}
	}
	if records.profiles.users.Len() > len(kinds) || records.whole.Len() > len(want)/3 {
		t.Errorf("%d records have %d profiles, and %d are whole", len(want), records.profiles.users.Len(), records.whole.Len())
	}
	for id := range want {
		records.Delete(id)
	}
	if left := records.Len() + records.whole.Len() + records.profiles.users.Len() + records.placings.users.Len(); left > 0 {
		t.Errorf("%d items are left", left)
	}
}

// Restore has its own way to fill the indexes of grouped queues.
func TestARestoredCatalogOfGroupsIsIndexedAndFreedAlike(t *testing.T) {
	f := newFixture(t, 5)
	f.ok(PutVHost{Name: "other"})
	empty := f.VHosts.weight
	for i := range 300 {
		c := declarationOn(fmt.Sprint("q", i/2), ident.Node(1+i%3), 4, 5)
		c.VHost, c.Args = []string{"/", "other"}[i%2], amqp.Table{"x-message-ttl": int64(i % 7), "x-dead-letter-exchange": fmt.Sprint(i % 40)}
		if q := f.grouping(c).Result.Queue; i%10 == 0 {
			f.ok(SetUnattended{q.Group, true})
		}
	}
	checkIndexedAndFreedAlike(t, f, must(Restore(f.Snapshot())), empty)
	checkIndexedAndFreedAlike(t, f, must(restoreParts(partsOf(f.State, 500))), empty)
}

func checkIndexedAndFreedAlike(t *testing.T, f fixture, s *State, empty weight) {
	restored := fixture{s, t}
	if restored.VHosts.weight != f.VHosts.weight || !reflect.DeepEqual(placementsOf(restored.State), placementsOf(f.State)) {
		t.Errorf("the catalog weighs %+v, and %+v after a snapshot", f.VHosts.weight, restored.VHosts.weight)
	}
	for id, g := range f.Queues.groups {
		members := must(UnpackMembers(restored.Queues.PackMembers(id, restored.Upgrade)))
		if restored.Queues.groups[id].Checksum() != g.Checksum() || members.Checksum() != g.Checksum() || !reflect.DeepEqual(members.IDs(), g.MemberIDs()) {
			t.Errorf("group %d has changed", id)
		}
	}
	for _, q := range f.Queues.Records()[1:] {
		if found := restored.Queues.Lookup(Name{q.VHost, q.Name}); !reflect.DeepEqual(found, q) {
			t.Fatalf("%+v has become %+v", q, found)
		}
		for _, queues := range []*QueueTable{&f.Queues, &s.Queues} {
			if want := *queues.Like(q.Group); !reflect.DeepEqual(*queues.LikeMember(queues.groups[q.Shared.Group], q.Group), want) {
				t.Fatalf("the group of %+v has another record of it", q)
			}
		}
		restored.ok(DeleteQueue{Group: q.Group})
	}
	if left := restored.Queues.records.profiles.users.Len() + restored.Queues.records.placings.users.Len() + len(restored.Queues.groups); left > 0 || restored.VHosts.weight != empty {
		t.Errorf("%d items are left, which weigh %+v", left, restored.VHosts.weight)
	}
}

func TestNamesWithTheSameHashAreToldApart(t *testing.T) {
	defer func(own uint64) { hashMask = own }(hashMask)
	hashMask = 3
	r, f, want := rand.New(rand.NewPCG(1, 0)), newFixture(t, 3), map[Name]ident.Group{}
	f.ok(PutVHost{Name: "other"})
	for step := range 1000 {
		name := Name{[]string{"/", "other"}[r.IntN(2)], fmt.Sprint(r.IntN(15))}
		if got := f.Queues.named(name.VHost, name.Name); got != want[name] {
			t.Fatalf("step %d: %v is queue %d, and should be %d", step, name, got, want[name])
		}
		if want[name] != 0 {
			f.ok(DeleteQueue{Group: want[name]})
			delete(want, name)
		} else {
			c := declarationOn(name.Name, 1, 2, 3)
			c.VHost = name.VHost
			want[name] = f.grouping(c).Result.Queue.Group
		}
		if step%100 == 0 {
			f.State = must(Restore(f.Snapshot()))
		}
	}
}

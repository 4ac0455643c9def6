package meta

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/policy"
	"github.com/drover-mq/drover/internal/base/ident"
)

// Whatever state the commands can reach, its snapshot must fit in a frame, and be readable again.
// Otherwise no voter can be added, and none that has checkpointed it can start.

func TestACatalogStopsGrowingBeforeItIsTooLargeToSend(t *testing.T) {
	const argumentBytes = 100 << 10
	f, args := newFixture(t, 3), amqp.Table{"note": strings.Repeat("x", argumentBytes)}
	accepted := 0
	for ; accepted*argumentBytes < 2*snapshotBytesMax; accepted++ {
		if out := f.run(DeclareExchange{Exchange: Exchange{VHost: "/", Name: fmt.Sprint(accepted), Type: "direct", Args: args}}); out.Err != nil {
			break
		}
	}
	if bytes := accepted * argumentBytes; bytes < snapshotBytesMax*9/10 || bytes > snapshotBytesMax+argumentBytes {
		t.Fatalf("the catalog took %d MiB of arguments", bytes>>20)
	}
}

func TestTheCatalogsWeightBoundsItsSnapshot(t *testing.T) {
	long := strings.Repeat("n", 200)
	args := amqp.Table{"text": long, "list": []any{int64(1), 0.5, amqp.Table{long: []byte(long)}}}
	for kind, command := range map[string]func(name string) Command{
		"queues": func(name string) Command {
			return DeclareQueue{VHost: "/", Name: name, Durable: true, Args: args, InitialMembers: []ident.Node{1, 2, 3}}
		},
		"queues that share nothing": func(name string) Command {
			own := amqp.Table{"x-dead-letter-exchange": name, "x-dead-letter-routing-key": name, "x-message-ttl": 1 << 31, "x-max-length-bytes": 1 << 60}
			return DeclareQueue{VHost: "/", Name: name, Durable: true, Args: own, InitialMembers: []ident.Node{1, 2, 3}}
		},
		"exchanges": func(name string) Command {
			return DeclareExchange{Exchange: Exchange{VHost: "/", Name: name, Type: "headers", Durable: true, AutoDelete: true, Internal: true, Args: args}}
		},
		"bindings": func(name string) Command {
			return Bind{Binding: Binding{VHost: "/", Source: "amq.direct", Destination: "amq.fanout", ToExchange: true, Key: name, Args: args}}
		},
		"policies": func(name string) Command { return policyOf(name, name) },
	} {
		for _, f := range []fixture{newFixture(t, 3), newOlderFixture(t)} {
			if kind == "queues that share nothing" && !f.Upgrade.packs() {
				continue // The first release weighs these a quarter too low, which the room in a frame covers.
			}
			bytes, weight := len(f.Snapshot()), f.VHosts.snapshotWeight(f.VHosts.weight)
			for i := range 100 {
				f.ok(command(fmt.Sprint(long, i)))
			}
			f.Audit.audit = nil // It has a bound of its own.
			if grown, weighed := int64(len(f.Snapshot())-bytes), f.VHosts.snapshotWeight(f.VHosts.weight)-weight; grown > weighed {
				t.Errorf("under version %d, %s take %d bytes, and weigh %d", f.Upgrade.Active, kind, grown, weighed)
			}
		}
	}
}

func TestASnapshotWithALargeMapCanBeRead(t *testing.T) {
	const pastTheDecodersDefault = 1<<17 + 1
	f := newFixture(t, 3)
	for i := range uint64(pastTheDecodersDefault) {
		f.applyOnce(Origin{Node: 1, Boot: 1, Seq: 2 + i, Floor: 1}, DeleteExchange{VHost: "/", Name: "absent"})
	}
	if _, err := Restore(f.Snapshot()); err != nil {
		t.Fatal(err)
	}
}

// fillCatalog declares exchanges in a vhost until it has made so many, or one is refused. It returns how many it made.
func (f *fixture) fillCatalog(vhost string, most int) (made int) {
	for ; made < most; made++ {
		declare := DeclareExchange{Exchange: Exchange{VHost: vhost, Name: fmt.Sprint(f.VHosts.ExchangeCount()), Type: "direct"}}
		if must(f.Apply(Entry{CatalogBytesMax: 4 << 20, Requests: []Request{{Command: must(EncodeCommand(declare))}}}))[0].Err != nil {
			break
		}
	}
	return made
}

func TestAVHostThatFillsTheCatalogDoesNotStopALargeNeighbour(t *testing.T) {
	f := newFixture(t, 3)
	for i := range 10 {
		f.ok(PutVHost{Name: fmt.Sprint(i)})
	}
	f.fillCatalog("0", 1200) // That is about three times an equal share.
	f.fillCatalog("1", math.MaxInt)
	if made := f.fillCatalog("0", 100); made < 100 {
		t.Errorf("the neighbour could declare only %d more exchanges", made)
	}
}

func TestTwoVHostsThatFillTheCatalogDoNotStopAThird(t *testing.T) {
	f := newFixture(t, 3)
	for _, name := range []string{"first", "second"} {
		f.ok(PutVHost{Name: name})
	}
	f.fillCatalog("first", math.MaxInt)
	f.fillCatalog("second", math.MaxInt)
	if made := f.fillCatalog("/", math.MaxInt); made < 100 {
		t.Errorf("the third vhost could declare only %d exchanges", made)
	}
	if bytes := f.VHosts.weight.bytes(3, f.Upgrade.Active); bytes > 5<<20 {
		t.Errorf("the catalog takes %d bytes, under a limit of 4 MiB", bytes)
	}
}

// A policy's name and settings are copied into every record that it applies to.
func TestTheCatalogsWeightCoversWhatAPolicyAddsToRecords(t *testing.T) {
	t.Run("version 2", func(t *testing.T) { weighWhatAPolicyAdds(t, newOlderFixture(t)) })
	t.Run("version 3", func(t *testing.T) { weighWhatAPolicyAdds(t, newFixture(t, 3)) })
}

func weighWhatAPolicyAdds(t *testing.T, f fixture) {
	const count = 100
	long := strings.Repeat("n", 255)
	bytes, before := len(f.Snapshot()), f.VHosts.weight
	apply := ApplyPolicies{VHost: "/"}
	for i := range count {
		q := f.ok(DeclareQueue{VHost: "/", Name: fmt.Sprint(i), Durable: true, InitialMembers: []ident.Node{1, 2, 3}}).Queue
		f.ok(DeclareExchange{Exchange: Exchange{VHost: "/", Name: fmt.Sprint(i), Type: "direct"}})
		match := policy.Match{Policy: long}
		apply.Matches = append(apply.Matches, Matched{Group: q.Group, Match: match}, Matched{Exchange: fmt.Sprint(i), Match: match})
	}
	put := PutPolicy{Policy: Policy{VHost: "/", Name: long, Definition: amqp.Table{"dead-letter-exchange": long, "dead-letter-routing-key": long, "alternate-exchange": long}}}
	without := f.VHosts.weight
	f.ok(put)
	f.ok(apply)
	f.Audit.audit = nil
	if grown, weighed := int64(len(f.Snapshot())-bytes), f.VHosts.snapshotWeight(f.VHosts.weight)-f.VHosts.snapshotWeight(before); grown > weighed {
		t.Errorf("the records take %d bytes, and weigh %d", grown, weighed)
	}
	if f.ok(DeletePolicy{VHost: "/", Name: long}); f.VHosts.weight != without {
		t.Errorf("the catalog weighs %v, and weighed %v", f.VHosts.weight, without)
	}
	f.VHosts.weigh(f.VHosts.vhosts["/"], weight{encodedBytes: snapshotBytesMax - f.VHosts.weight.encodedBytes - count*int64(len(long))}, +1)
	f.refused(put, Precondition, "no room")
}

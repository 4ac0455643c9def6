package meta

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/drover-mq/drover/internal/amqp"
)

func TestOneQueuesBindingsAreFoundWithoutTheOthers(t *testing.T) {
	f := newFixture(t, 3)
	f.declare("a", 1)
	f.declare("b", 1)
	for i := range 12 {
		f.ok(Bind{Binding: Binding{VHost: "/", Source: []string{"amq.topic", "amq.direct", "amq.topic"}[i%3], Destination: []string{"a", "b"}[i%2], Key: fmt.Sprint(i)}})
	}
	want := slices.DeleteFunc(f.Routing(RoutingQuery{Bindings: true}).Bindings, func(b Binding) bool { return b.Destination != "a" })
	if got := f.Routing(RoutingQuery{Bindings: true, Queue: "a"}).Bindings; len(want) != 6 || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, want %+v", got, want)
	}
	if got := f.Routing(RoutingQuery{Bindings: true, Queue: "a", Exchange: "amq.direct"}).Bindings; len(got) != 2 {
		t.Errorf("from one exchange there are %+v", got)
	}
}

// A destination's bindings pass from a list to a map as they become many, and a snapshot indexes them anew.
func TestBindingsAreFoundHoweverManyADestinationHas(t *testing.T) {
	r, f := rand.New(rand.NewPCG(1, 0)), newFixture(t, 3)
	f.declare("q", 1)
	empty, bound := f.VHosts.weight, map[string]bool{}
	for step := range 4000 {
		b := Binding{VHost: "/", Source: []string{"amq.topic", "amq.headers"}[r.IntN(2)], Destination: "q", Key: fmt.Sprint("a.", r.IntN(fewBindings/2))}
		if b.Args = (amqp.Table{"n": r.Int64N(2)}); r.IntN(4) == 0 {
			b.Destination, b.ToExchange = "amq.fanout", true
		}
		name, binds := fmt.Sprint(b), r.IntN(20) > step/400%2*20
		cmd := map[bool]Command{false: Unbind{Binding: b}, true: Bind{Binding: b}}[binds]
		if changed := f.ok(cmd).Changed; changed != (bound[name] != binds) {
			t.Fatalf("step %d: binding %t has changed something: %t", step, binds, changed)
		}
		if bound[name] = binds; step%37 == 0 {
			f.State = must(Restore(f.Snapshot()))
		}
		if !binds {
			delete(bound, name)
		}
		if in := &f.VHosts.vhosts["/"].inbound; in.count(destination{name: "q"})+in.count(destination{"amq.fanout", true}) != len(bound) || len(bound) == 0 && f.VHosts.weight != empty {
			t.Fatalf("step %d: there should be %d bindings, and the catalog weighs %+v", step, len(bound), f.VHosts.weight)
		}
	}
}

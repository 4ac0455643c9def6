package meta

import (
	"fmt"
	"reflect"
	"testing"
)

// bindMany gives each queue some bindings from "many", and one from amq.direct.
func bindMany(f fixture, queues, each int) {
	f.ok(DeclareExchange{Exchange: Exchange{VHost: "/", Name: "many", Type: "topic"}})
	for i := range queues {
		name := fmt.Sprint("q", queues, "-", i)
		f.declare(name, 1)
		f.ok(Bind{Binding: Binding{VHost: "/", Source: "amq.direct", Destination: name}})
		for j := range each {
			f.ok(Bind{Binding: Binding{VHost: "/", Source: "many", Destination: name, Key: fmt.Sprint("commands.for.the.device.", i, ".", j)}})
		}
	}
}

func TestALargeExchangeIsPagedAsItWasAndLeavesNothingBehind(t *testing.T) {
	f, source := newFixture(t, 1), Name{"/", "many"}
	bindMany(f, 100, 2)
	bindMany(f, 2, scanAbove/2)
	want, frozen := f.VHosts.Bindings(source), FreezeBindings(f.State, source)
	f.ok(DeleteExchange{VHost: "/", Name: "many"})

	var got []*Binding
	pages := 0
	for next := uint64(0); pages == 0 || next != 0; pages++ {
		var page BindingPage
		page, next = frozen.Page(next)
		for b := range page.Bindings(source) {
			got = append(got, &b)
		}
	}
	if pages < 2 || !reflect.DeepEqual(got, want) {
		t.Errorf("%d pages have %d bindings, and not the %d that were frozen", pages, len(got), len(want))
	}
	if restored := must(Restore(f.Snapshot())); restored.VHosts.weight != f.VHosts.weight {
		t.Errorf("the catalog weighs %+v; want %+v", f.VHosts.weight, restored.VHosts.weight)
	}
	for _, name := range []string{"q100-7", "q2-1"} {
		if left := f.VHosts.vhosts["/"].inbound.count(destination{name: name}); left != 1 {
			t.Errorf("%d bindings lead to %s", left, name)
		}
	}
}

func BenchmarkDeletingAnExchangeOfAMillionQueues(b *testing.B) {
	for range b.N {
		b.StopTimer()
		f := newFixture(b, 1)
		bindMany(f, 1_000_000, 1)
		b.StartTimer()
		f.ok(DeleteExchange{VHost: "/", Name: "many"})
	}
}

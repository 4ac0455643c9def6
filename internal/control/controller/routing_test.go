package controller_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/control/feed"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/control/meta/protocol"
)

func binding(key string) meta.Binding {
	return meta.Binding{VHost: "/", Source: "amq.direct", Destination: "q0", Key: key}
}

func (h *host) lease() *feed.Route {
	h.r.t.Helper()
	return must(h.r, func(done func(*feed.Route, error)) { h.feed.Lease("/", "amq.direct", done) })
}

func TestBindIsAnsweredOnceHoldersKnow(t *testing.T) {
	r := newRig(t, 1, 7, 3)
	r.declare(1)
	holder, binder := r.hosts[5], r.hosts[6]
	router := holder.lease().Router.(keys)
	began := r.world.Now()
	for i := range 100 {
		key := fmt.Sprint(i)
		if binder.do(meta.Bind{Binding: binding(key)}); router[key] != 1 {
			t.Fatalf("bind %d was answered before the holder's router had it", i)
		}
	}
	if took := r.world.Now() - began; took > time.Second {
		t.Errorf("binds waited for timers: %v", took)
	}

	holder.cut = true
	binder.do(meta.Bind{Binding: binding("late")})
	if _, ok := holder.feed.Leased("/", "amq.direct"); ok {
		t.Error("a bind was answered while a holder that missed it still routes")
	}
	holder.cut = false
	if holder.lease().Router.(keys)["late"] != 1 {
		t.Error("a new lease lacks the binding")
	}
}

// Whatever fails, no node may route without a binding that was answered.
func TestNoStaleRouteUnderFaults(t *testing.T) {
	for seed := range uint64(8) {
		r := newRig(t, seed, 7, 3)
		r.declare(1)
		rnd, answered := r.world.Rand(), []string(nil)
		r.lossRate = 0.05
		for i := range 1500 {
			if i%150 == 0 {
				for _, h := range r.hosts {
					h.cut = false
				}
				r.hosts[rnd.IntN(len(r.hosts))].cut = true
				if leader := r.metaLeader(); leader != nil && rnd.IntN(2) == 0 {
					leader.cut = true
				}
			}
			if key := fmt.Sprint(i); i%10 == 0 {
				r.hosts[rnd.IntN(len(r.hosts))].feed.Do(meta.Bind{Binding: binding(key)}, func(_ meta.Result, err error) {
					if err == nil {
						answered = append(answered, key)
					}
				})
			}
			r.world.RunFor(40 * time.Millisecond)
			for _, h := range r.hosts {
				route, ok := h.feed.Leased("/", "amq.direct")
				if !ok {
					h.feed.Lease("/", "amq.direct", func(*feed.Route, error) {})
					continue
				}
				for _, key := range answered {
					if n := route.Router.(keys)[key]; n != 1 {
						t.Fatalf("seed %d: %s routes with %d bindings of key %s", seed, h.name, n, key)
					}
				}
			}
		}
		if len(answered) < 30 {
			t.Errorf("seed %d: only %d binds were answered", seed, len(answered))
		}
	}
}

func TestNewLeaderWaitsOutLeasesOnlyIfThereWereAny(t *testing.T) {
	r := newRig(t, 2, 7, 3)
	r.declare(1)
	h := r.bystander()
	bindAfterFailover := func(key string) time.Duration {
		began := r.world.Now()
		r.metaLeader().kill()
		h.do(meta.Bind{Binding: binding(key)})
		return r.world.Now() - began
	}
	if took := bindAfterFailover("a"); took > time.Second {
		t.Errorf("without leases: %v", took)
	}
	r.metaLeader().lease()
	if took := bindAfterFailover("b"); took < protocol.LeasePeriod {
		t.Errorf("with leases: %v", took)
	}
}

func TestWithoutAMetadataMajority(t *testing.T) {
	r := newRig(t, 3, 3, 3)
	r.declare(3)
	h := r.metaLeader()
	lookup := func(name string) (*meta.Queue, error) {
		return await(r, func(done func(*meta.Queue, error)) { h.feed.LookupFresh("/", name, done) })
	}
	q, _ := lookup("q1")
	if _, err := lookup("nothing"); meta.KindOf(err) != meta.NotFound {
		t.Errorf("a missing queue: %v", err)
	}
	h.cut = true // it still believes that it leads
	if again, ok := h.feed.Cached("/", "q1"); !ok || again != q {
		t.Error("a known queue was forgotten")
	}
	if _, err := lookup("nothing"); meta.KindOf(err) != meta.Unavailable || !strings.Contains(err.Error(), "majority") {
		t.Errorf("a deposed leader vouched for a queue's absence: %v", err)
	}
}

func TestLocateProvesDeletion(t *testing.T) {
	r := newRig(t, 4, 4, 2)
	r.declare(1)
	g := slices.Max(slices.Collect(maps.Keys(r.byNum)))
	locate := func(g ident.Group) protocol.Location {
		return must(r, func(done func(protocol.Location, error)) {
			r.hosts[3].feed.Locate(g, func(nodes []ident.Node, gone bool) {
				done(protocol.Location{Nodes: nodes, Gone: gone}, nil)
			})
		})
	}
	if l := locate(g); len(l.Nodes) != 3 || l.Nodes[0] != r.byNum[g].leader.id() {
		t.Errorf("%+v", l)
	}
	r.hosts[1].do(meta.DeleteQueue{Group: g})
	if !locate(g).Gone || locate(g+1).Gone || locate(g-1).Gone {
		t.Error("only a group that once existed can be gone")
	}
	r.checkCopies()
}

func TestAccessChangesAreSeenAtOnce(t *testing.T) {
	r := newRig(t, 5, 4, 2)
	r.hosts[3].do(meta.PutUser{User: meta.User{Name: "ada"}})
	if _, ok := r.hosts[3].feed.Cluster().User("ada"); !ok {
		t.Error("the asker does not see its own change")
	}
	r.world.RunFor(5 * time.Millisecond)
	if _, ok := r.hosts[2].feed.Cluster().User("ada"); !ok {
		t.Error("another node does not see it")
	}
	if _, err := r.hosts[3].try(meta.FinishDrain{}); meta.KindOf(err) != meta.Refused {
		t.Errorf("a controller's command from outside: %v", err)
	}
}

func TestImportAndExport(t *testing.T) {
	r := newRig(t, 6, 3, 3)
	d := meta.Definitions{VHosts: []string{"v"}}
	for i := range 1200 {
		name := fmt.Sprint("q", i)
		d.Queues = append(d.Queues, &meta.Queue{VHost: "v", Name: name, Durable: true})
		d.Bindings = append(d.Bindings, meta.Binding{VHost: "v", Source: "amq.topic", Destination: name, Key: name})
	}
	d.Queues = append(d.Queues, &meta.Queue{VHost: "missing", Name: "q", Durable: true})
	if skipped := r.hosts[1].do(meta.Import{Definitions: d}).Skipped; len(skipped) != 1 {
		t.Errorf("skipped %q", skipped)
	}
	got := must(r, func(done func(*meta.Definitions, error)) { r.hosts[2].feed.Definitions(true, done) })
	page := r.queues(meta.QueueQuery{Search: "q11", Offset: 1, Limit: 2})
	if len(got.Queues) != 1200 || len(got.Bindings) != 1200 || page.Total != 111 || page.Queues[0].Name != "q110" {
		t.Errorf("%d queues, %d bindings, page %+v", len(got.Queues), len(got.Bindings), page)
	}
	if newer := r.queues(meta.QueueQuery{NewerThan: page.Queues[0].Record.Group}); newer.Total != 1200-111 {
		t.Errorf("%d queues are newer than q110", newer.Total)
	}
}

func TestLongListsComeInPartsWithEveryItemOnce(t *testing.T) {
	const count, withArguments = 2*meta.PartItems + 100, 100
	r := newRig(t, 6, 3, 3)
	d := meta.Definitions{VHosts: []string{"a", "b"}}
	for i := range count {
		vhost, name := d.VHosts[i%2], fmt.Sprint("n", i)
		var args amqp.Table
		if i < withArguments {
			args = amqp.Table{"pad": make([]any, 4000)}
		}
		d.Queues = append(d.Queues, &meta.Queue{VHost: vhost, Name: name, Args: args})
		d.Exchanges = append(d.Exchanges, meta.Exchange{VHost: vhost, Name: name, Type: "direct", Args: args})
		d.Bindings = append(d.Bindings, meta.Binding{VHost: vhost, Source: []string{"amq.direct", "amq.direct", name}[i%3], Destination: name, Args: args})
	}
	if skipped := r.hosts[1].do(meta.Import{Definitions: d}).Skipped; len(skipped) > 0 {
		t.Fatal(skipped[0])
	}
	lists := map[string][]string{}
	for _, q := range r.queues(meta.QueueQuery{}).Queues {
		lists["queues"] = append(lists["queues"], q.Name)
	}
	for _, next := range []*meta.RoutingQuery{{}, {Bindings: true}} {
		for next != nil {
			part := must(r, func(done func(*meta.RoutingPart, error)) { r.hosts[2].feed.Routing(*next, done) })
			for _, x := range part.Exchanges {
				if !strings.HasPrefix(x.Name, "amq.") {
					lists["exchanges"] = append(lists["exchanges"], x.Name)
				}
			}
			for _, b := range part.Bindings {
				lists["bindings"] = append(lists["bindings"], b.Destination)
			}
			if next = part.Next; len(part.Exchanges)+len(part.Bindings) > meta.PartItems {
				t.Fatal("a part is too long")
			}
		}
	}
	for _, kind := range []string{"queues", "exchanges", "bindings"} {
		names := lists[kind]
		if distinct := len(slices.Compact(slices.Sorted(slices.Values(names)))); len(names) != count || distinct != count {
			t.Errorf("%d %s were listed, and %d are distinct", len(names), kind, distinct)
		}
	}
}

func TestANodeDoesNotKeepTheRoutesOfWhatWasDeletedAfterItsLease(t *testing.T) {
	r := newRig(t, 1, 3, 3)
	r.declare(1)
	holder := r.bystander()
	holder.do(meta.Bind{Binding: binding("key")})
	router := holder.lease().Router.(keys)
	r.world.RunFor(4 * protocol.LeasePeriod)

	r.metaLeader().do(meta.Unbind{Binding: binding("key")})
	r.world.RunFor(time.Second)
	if router["key"] != 0 {
		t.Error("a node whose lease has run out still holds the binding")
	}
}

// slowLoop holds back the work that is sent off the loop, while held is not nil.
type slowLoop struct {
	loop.Loop
	held *[]func()
}

func (l *slowLoop) Go(work, then func()) {
	if l.held == nil {
		l.Loop.Go(work, then)
		return
	}
	*l.held = append(*l.held, func() {
		work()
		then()
	})
}

func TestALargeRouterIsBuiltOffTheLoopAndMissesNoChange(t *testing.T) {
	r := newRig(t, 1, 3, 3)
	r.declare(1)
	holder, binder := r.bystander(), r.metaLeader()
	var many meta.Import
	for i := range 2000 {
		many.Definitions.Bindings = append(many.Definitions.Bindings, binding(fmt.Sprintf("%0200d", i)))
	}
	binder.do(many)

	var built []keys
	var held []func()
	holder.feed.SetRouters(func(meta.Exchange) feed.Router {
		built, holder.feedLoop.held = append(built, keys{}), &held
		return built[len(built)-1]
	})
	var route *feed.Route
	holder.feed.Lease("/", "amq.direct", func(leased *feed.Route, _ error) { route = leased })
	r.until("the grant", time.Second, func() bool { return len(built) > 0 })
	if len(built[0]) > 0 {
		t.Fatalf("%d bindings were added on the loop", len(built[0]))
	}

	binder.do(meta.Bind{Binding: binding("late")})
	held[0]()
	if route == nil || len(built) != 1 || len(built[0]) != 2001 || built[0]["late"] != 1 {
		t.Errorf("leased: %t, with %d bindings in the first of %d routers", route != nil, len(built[0]), len(built))
	}
}

// bindPages gives amq.direct more bindings than fit in one answer, and returns how many.
func bindPages(binder *host) int {
	var many meta.Import
	for i := range 12_000 {
		many.Definitions.Bindings = append(many.Definitions.Bindings, binding(fmt.Sprintf("%0200d", i)))
	}
	binder.do(many)
	return len(many.Definitions.Bindings)
}

func TestBindingsAreFetchedInPagesAndThenOnlyKeptCurrent(t *testing.T) {
	r := newRig(t, 1, 5, 3)
	r.declare(1)
	holder, binder := r.bystander(), r.metaLeader()
	want, routers := bindPages(binder), 0
	holder.feed.SetRouters(func(meta.Exchange) feed.Router {
		routers++
		return keys{}
	})
	holder.feed.Lease("/", "amq.direct", func(*feed.Route, error) {})
	var largeAnswers []func() // They are decoded off the loop.
	for i := range 4000 {     // So every page and every renewal meets a change.
		binder.feed.Do(meta.Bind{Binding: binding(fmt.Sprint(i))}, func(meta.Result, error) { want++ })
		r.world.RunFor(time.Millisecond)
		if _, ok := holder.feed.Leased("/", "amq.direct"); ok {
			holder.feedLoop.held = &largeAnswers
		}
	}
	if len(largeAnswers) > 0 {
		t.Error("a renewal was answered with bindings")
	}
	r.world.RunFor(100 * time.Millisecond)
	if route, ok := holder.feed.Leased("/", "amq.direct"); !ok || routers != 1 || want != 16_000 || len(route.Router.(keys)) != want {
		t.Fatalf("leased: %v, after %d routers were built for %d bindings", ok, routers, want)
	}
}

func TestAFetchOfBindingsBeginsAgainUnderANewLeader(t *testing.T) {
	r := newRig(t, 1, 7, 3)
	r.declare(1)
	holder, leader := r.bystander(), r.metaLeader()
	want := bindPages(leader)
	holder.feed.SetRouters(func(meta.Exchange) feed.Router {
		if leader.up {
			leader.kill()
		}
		return keys{}
	})
	route := must(r, func(done func(*feed.Route, error)) { holder.feed.Lease("/", "amq.direct", done) })
	if got := len(route.Router.(keys)); got != want {
		t.Errorf("it routes by %d of %d bindings", got, want)
	}
}

// Either kind of change would leave the Router void, and the next change could do the same to the next one.
func TestHeavyChangesWaitUntilTheRouterThatIsBeingBuiltHasServed(t *testing.T) {
	bindings := func(queue string) (many meta.Import) {
		for i := range 2000 {
			b := binding(fmt.Sprintf("%s%0100d", queue, i))
			b.Destination = queue
			many.Definitions.Bindings = append(many.Definitions.Bindings, b)
		}
		return many
	}
	for _, deletes := range []bool{true, false} {
		r := newRig(t, 1, 3, 3)
		holder, binder := r.bystander(), r.metaLeader()
		r.declare(2)
		binder.do(bindings("q0"))
		var change meta.Command = bindings("q1")
		want := 4000
		if deletes {
			binder.do(change)
			q := binder.do(meta.DeclareQueue{VHost: "/", Name: "q1", Durable: true}).Queue
			change, want = meta.DeleteQueue{Group: q.Group}, 2000
		}

		var held []func()
		holder.feed.SetRouters(func(meta.Exchange) feed.Router {
			if held == nil {
				holder.feedLoop.held = &held
			}
			return keys{}
		})
		served, answered := false, false
		holder.feed.Lease("/", "amq.direct", func(_ *feed.Route, err error) { served = err == nil })
		r.until("the build", time.Second, func() bool { return len(held) > 0 })
		binder.feed.Do(change, func(meta.Result, error) { answered = true })
		r.world.RunFor(time.Second)
		holder.feedLoop.held = nil
		if held[0](); !served || answered {
			t.Errorf("as the build ended, %T was answered: %t; the publisher was served: %t", change, answered, served)
		}
		r.until("the answer", time.Second, func() bool { return answered })
		if got := len(holder.lease().Router.(keys)); got != want {
			t.Errorf("after %T the router has %d keys", change, got)
		}
	}
}

func TestNoEntryRemovesMoreThanItsShareOfBindings(t *testing.T) {
	const count = 4 * meta.RemovalsPerEntry
	exchange := func(i int) string { return fmt.Sprint("x", i) }
	for _, chains := range []int{1, 500} {
		r := newRig(t, 1, 3, 3)
		var all meta.Import
		d := &all.Definitions
		for i := range count {
			d.Exchanges = append(d.Exchanges, meta.Exchange{VHost: "/", Name: exchange(i), Type: "fanout", AutoDelete: true})
			// One long chain, or many wide ones.
			if to := map[int]int{1: i - 1, 500: i % 500}[chains]; i >= chains {
				d.Bindings = append(d.Bindings, meta.Binding{VHost: "/", Source: exchange(i), Destination: exchange(to), ToExchange: true})
			}
		}
		leader, standard := r.metaLeader(), r.status().Totals.Exchanges
		leader.do(all)
		for i := range chains {
			leader.feed.Do(meta.DeleteExchange{VHost: "/", Name: exchange(i)}, func(meta.Result, error) {})
		}
		r.world.RunFor(time.Second)

		state, _ := meta.Restore(r.founding)
		for _, data := range r.log {
			var entry meta.Entry
			before := state.VHosts.ExchangeCount()
			if err := meta.Decode(data, &entry); err != nil {
				t.Fatal(err)
			}
			if _, err := state.Apply(entry); err != nil || before-state.VHosts.ExchangeCount() > meta.RemovalsPerEntry+500 {
				t.Errorf("with %d chains, one entry deleted %d exchanges: %v", chains, before-state.VHosts.ExchangeCount(), err)
			}
		}
		if left := state.VHosts.ExchangeCount() - standard; left != 0 {
			t.Errorf("of %d chains, %d exchanges are left", chains, left)
		}
	}
}

func TestANewLeaderFinishesTheDeletionOfAChainOfExchanges(t *testing.T) {
	r := newRig(t, 1, 3, 3)
	exchange := func(i int) string { return fmt.Sprint("x", i) }
	var all meta.Import
	d := &all.Definitions
	for i := range 4 * meta.RemovalsPerEntry {
		d.Exchanges = append(d.Exchanges, meta.Exchange{VHost: "/", Name: exchange(i), Type: "fanout", AutoDelete: true})
		if i > 0 {
			d.Bindings = append(d.Bindings, meta.Binding{VHost: "/", Source: exchange(i), Destination: exchange(i - 1), ToExchange: true})
		}
	}
	leader := r.metaLeader()
	leader.do(meta.DeclareExchange{Exchange: meta.Exchange{VHost: "/", Name: "never bound", Type: "fanout", AutoDelete: true}})
	before := r.status().Totals.Exchanges
	leader.do(all)
	leader.do(meta.DeleteExchange{VHost: "/", Name: exchange(0)})
	leader.kill()
	r.world.RunFor(10 * time.Second)
	if left := r.status().Totals.Exchanges - before; left != 0 {
		t.Errorf("%d exchanges are left", left)
	}
}

package controller_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/feed"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/control/meta/protocol"
)

const promptly = 300 * time.Millisecond

// handOver gives the metadata to another voter, if there is one in reach.
func (r *rig) handOver() {
	g := r.byNum[ident.MetaGroup]
	if live := r.liveVoters(g); len(live) > 1 {
		for old := g.leader; g.leader == old; {
			g.leader = live[r.world.Rand().IntN(len(live))]
		}
		g.term++
		r.replicate()
	}
}

func (h *host) doPromptly(what string, cmd meta.Command) {
	h.r.t.Helper()
	began := h.r.world.Now()
	if h.do(cmd); h.r.world.Now()-began > promptly {
		h.r.t.Errorf("%s took %v", what, h.r.world.Now()-began)
	}
}

func TestAPlannedChangeOfLeaderHoldsNoBind(t *testing.T) {
	r := newRig(t, 1, 8, 3)
	r.declare(1)
	r.hosts[7].lease()
	r.hosts[7].kill() // Its lease runs out, and then it counts no more.
	r.world.RunFor(protocol.LeasePeriod + time.Second)
	for i := range 10 {
		for _, h := range r.hosts[:7] {
			h.lease()
		}
		for range 1 + i%2 { // The first successor may not have heard from anybody.
			r.handOver()
		}
		key := fmt.Sprint(i)
		r.hosts[i%7].doPromptly("a new binding", meta.Bind{Binding: binding(key)})
		for _, h := range r.hosts[:7] {
			if route, ok := h.feed.Leased("/", "amq.direct"); ok && route.Router.(keys)[key] != 1 {
				t.Fatalf("%s routes without binding %d", h.name, i)
			}
		}
	}
}

func TestOnlyAnUnsettledBindingWaitsForASilentHolder(t *testing.T) {
	for _, silent := range []func(*rig) *host{(*rig).metaLeader, (*rig).bystander} {
		r := newRig(t, 1, 7, 3)
		r.declare(1)
		holder := silent(r)
		holder.lease()
		holder.do(meta.Bind{Binding: binding("old")})
		r.world.RunFor(200 * time.Millisecond)
		holder.cut = true
		h, answers := r.bystander(), 0
		for range 2 { // The second finds the binding there, and must wait all the same.
			h.feed.Do(meta.Bind{Binding: binding("new")}, func(_ meta.Result, err error) {
				if _, routes := holder.feed.Leased("/", "amq.direct"); routes || err != nil {
					t.Errorf("answered with %v, and the silent holder routes: %v", err, routes)
				}
				answers++
			})
			r.world.RunFor(200 * time.Millisecond)
			h.doPromptly("a binding that all know", meta.Bind{Binding: binding("old")})
			h.doPromptly("an unbind of nothing", meta.Unbind{Binding: binding("never")})
			r.handOver()
		}
		r.until("the lease runs out", protocol.LeasePeriod+time.Second, func() bool { return answers == 2 })
	}
}

func TestNoBindWaitsForANodeThatStoppedInOrder(t *testing.T) {
	r := newRig(t, 1, 7, 3)
	r.declare(1)
	old := r.metaLeader()
	old.lease()
	r.handOver()
	r.world.RunFor(20 * time.Millisecond)
	r.until("it ends its leases", promptly, old.feed.EndLeases)
	if _, err := await(r, func(done func(*feed.Route, error)) { old.feed.Lease("/", "amq.direct", done) }); err == nil {
		t.Error("it still routes")
	}
	r.world.RunFor(20 * time.Millisecond)
	old.kill()
	r.bystander().doPromptly("a new binding", meta.Bind{Binding: binding("new")})
}

// Each key is bound twice, through different nodes, while leaders change far more often than leases run out.
func TestNoStaleRouteAcrossManyLeaders(t *testing.T) {
	for seed := range uint64(12) {
		r := newRig(t, seed, 7, 3)
		r.declare(1)
		rnd, answered := r.world.Rand(), map[string]bool{}
		anyHost := func() *host { return r.hosts[rnd.IntN(len(r.hosts))] }
		r.lossRate = 0.02 * float64(seed%3)
		for i := range 3000 {
			if i%300 == 0 {
				for _, h := range r.hosts {
					h.cut = false
				}
				anyHost().cut = rnd.IntN(2) == 0
			}
			if rnd.IntN(40) == 0 {
				r.handOver()
			}
			if key := fmt.Sprint(i / 30); i%15 == 0 {
				anyHost().feed.Do(meta.Bind{Binding: binding(key)}, func(_ meta.Result, err error) {
					if err == nil {
						answered[key] = true
					}
				})
			}
			r.world.RunFor(10 * time.Millisecond)
			for _, h := range r.hosts {
				route, ok := h.feed.Leased("/", "amq.direct")
				if !ok {
					h.feed.Lease("/", "amq.direct", func(*feed.Route, error) {})
					continue
				}
				for key := range answered {
					if n := route.Router.(keys)[key]; n != 1 {
						t.Fatalf("seed %d: %s routes with %d bindings of key %s", seed, h.name, n, key)
					}
				}
			}
		}
		if len(answered) < 60 {
			t.Errorf("seed %d: only %d of 100 bindings were answered", seed, len(answered))
		}
	}
}

func TestANewLeaderDoesNotBeginTheWaitForADeadHolderAgain(t *testing.T) {
	r := newRig(t, 1, 7, 3)
	r.declare(1)
	holder := r.bystander()
	holder.lease()
	holder.kill()
	r.world.RunFor(protocol.LeasePeriod - time.Second)
	r.handOver()
	r.world.RunFor(2 * time.Second)
	r.bystander().doPromptly("a bind after the lease's end", meta.Bind{Binding: binding("new")})
}

// To the leader, a firewall that rejects connections looks just like a killed process.
func TestABindWaitsForAHolderBehindAFirewall(t *testing.T) {
	r := newRig(t, 1, 7, 3)
	r.declare(1)
	holder := r.bystander()
	holder.lease()
	r.net.Reject = func(from, to string) bool { return from == holder.name || to == holder.name }
	r.world.RunFor(2 * time.Second)
	binder := r.hosts[0]
	if binder == holder {
		binder = r.hosts[1]
	}
	binder.do(meta.Bind{Binding: binding("new")})
	if route, ok := holder.feed.Leased("/", "amq.direct"); ok && route.Router.(keys)["new"] == 0 {
		t.Error("the holder routes without a binding that has been answered")
	}
}

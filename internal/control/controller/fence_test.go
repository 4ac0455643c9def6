package controller_test

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
)

func TestALateDeclareOrBindAppliesOnlyIfItsClientStillWaits(t *testing.T) {
	declare := meta.DeclareExchange{Exchange: meta.Exchange{VHost: "/", Name: "x", Type: "fanout", AutoDelete: true}}
	binding := meta.Binding{VHost: "/", Source: "x", Destination: "amq.fanout", ToExchange: true}
	for _, c := range []struct{ late, later meta.Command }{
		{meta.Bind{Binding: binding}, meta.Unbind{Binding: binding}},
		{meta.Bind{Binding: binding}, declare},
		{declare, meta.DeleteExchange{VHost: "/", Name: "x"}},
	} {
		for _, outcome := range []error{meta.ErrWithdrawn, nil} {
			r := newRig(t, 1, 5, 3)
			slow, gaveUp := r.bystander(), error(nil)
			wanted := func() error { return gaveUp }
			must(r, func(done func(meta.Result, error)) { slow.feed.Do(declare, done) })
			must(r, func(done func(meta.Result, error)) { slow.feed.DoIf(meta.PutVHost{Name: "other"}, wanted, done) })
			r.world.RunFor(time.Second)
			usual := r.net.Delay
			r.net.Delay = func(from, _ string) time.Duration {
				if from == slow.name {
					return 300 * time.Millisecond
				}
				return time.Millisecond
			}
			var answers []error
			slow.feed.DoIf(c.late, wanted, func(_ meta.Result, err error) { answers = append(answers, err) })
			r.world.RunFor(10 * time.Millisecond)
			gaveUp, r.net.Delay = outcome, usual
			r.metaLeader().feed.Do(c.later, func(meta.Result, error) {})
			if r.world.RunFor(5 * time.Second); len(answers) != 1 || answers[0] != outcome {
				t.Errorf("%T after %T got %v, want %v", c.late, c.later, answers, outcome)
			}
		}
	}
}

// A node's first declare in a term is always turned back.
func TestADeclareThatIsTurnedBackIsPlacedOnlyOnce(t *testing.T) {
	for seed := range uint64(5) {
		r := newRig(t, seed, 6, 3)
		r.world.RunFor(5 * time.Second)
		copies := map[ident.Node]int{}
		for _, h := range r.hosts {
			cmd := meta.DeclareQueue{VHost: "/", Name: h.name, Durable: true}
			made := must(r, func(done func(meta.Result, error)) { h.feed.DoIf(cmd, func() error { return nil }, done) })
			for _, n := range made.Queue.Desired {
				copies[n]++
			}
		}
		for n, count := range copies {
			if count != 3 {
				t.Errorf("seed %d: node %v has %d of the 18 copies", seed, n, count)
			}
		}
	}
}

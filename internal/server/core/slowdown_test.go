package core

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/health"
	"github.com/drover-mq/drover/internal/base/verdict"
)

func isSlowLinks(w health.Warning) bool { return w.Code == health.LinksSlow }

// slowDown gives every frame a delay, under load. It returns for how long each node then suspects its own link. None may be named.
func (r *rig) slowDown(delay func() time.Duration) map[string]time.Duration {
	const step = 50 * time.Millisecond
	var clients []*client
	for i := range 60 {
		clients = append(clients, r.client(r.nodes[i%len(r.nodes)], r.declare(r.nodes[0], fmt.Sprint("q", i))))
	}
	r.converge(r.nodes[0])
	r.offer(clients, 100, 5*time.Second)
	r.net.Delay = func(_, _ string) time.Duration { return delay() }
	blamed := map[string]time.Duration{}
	for range 5 * time.Second / step {
		r.offer(clients, 100, step)
		for _, n := range r.nodes {
			if n.Verdict().Part == verdict.Links {
				blamed[n.name] += step
			}
			if n.Verdict().Sick || slices.ContainsFunc(n.Health.Warnings(), isSlowLinks) {
				r.Fatalf("%s says that it is sick: %v", n.name, n.Health.Warnings())
			}
		}
	}
	return blamed
}

func (r *rig) upTo(longest time.Duration) func() time.Duration {
	return func() time.Duration { return time.Duration(r.Rand().Int64N(int64(longest))) }
}

func TestNoNodeBlamesItsOwnLinkWhenAllBecomeSlowAtOnce(t *testing.T) {
	r := newRig(t, 1, 6)
	if blamed := r.slowDown(r.upTo(400 * time.Millisecond)); len(blamed) > 0 {
		t.Errorf("these called their links slower than the others': %v", blamed)
	}
}

// thenSlower is a network in which the first notices of a slowdown are overtaken by the verdicts.
func (r *rig) thenSlower() func() time.Duration {
	var began time.Duration
	return func() time.Duration {
		if began == 0 {
			began = r.Now()
		}
		if r.Now()-began < 150*time.Millisecond {
			return 150 * time.Millisecond
		}
		return time.Second
	}
}

func TestAVerdictOnALinkIsWithdrawnOnceThePeersSayThatAllAreSlow(t *testing.T) {
	r := newRig(t, 1, 6)
	for name, length := range r.slowDown(r.thenSlower()) {
		if length > time.Second {
			t.Errorf("%s blamed its link for %v", name, length)
		}
	}
}

func TestStatusBlamesNoNodeForASlowNetwork(t *testing.T) {
	eachSeed(t, 6, func(r *rig) {
		r.slowDown(r.thenSlower())
		r.RunFor(time.Duration(r.Rand().Int64N(int64(15 * time.Second))))
		status := call(r, r.nodes[0], r.nodes[0].Feed.Status)
		i := slices.IndexFunc(status.Warnings, isSlowLinks)
		if i < 0 || len(status.Warnings[i].Nodes) > 0 {
			r.Errorf("the warnings are %v", status.Warnings)
		}
		for _, n := range status.Nodes {
			if n.SickPart != "" {
				r.Errorf("status blames the %s of %s", n.SickPart, n.Name)
			}
		}
		r.net.Delay = func(_, _ string) time.Duration { return time.Millisecond }
		r.await("the warning ends", func() bool { return !r.warns(health.LinksSlow) })
	})
}

package core

import (
	"fmt"
	"testing"
	"time"

	"github.com/drover-mq/drover/test/known"
)

// slowDown gives every frame a delay, under load. It returns for how long each node then calls its own link slow.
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
			if n.Mesh.LinksAreSlow() {
				blamed[n.name] += step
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

func TestNoNodeBlamesItsOwnLinkWhileThePeersNoticesAreOnTheirWay(t *testing.T) {
	known.Bug(t, "slow-network-is-blamed-on-single-nodes", "called their links slower than the others")
	r := newRig(t, 1, 6)
	if blamed := r.slowDown(r.thenSlower()); len(blamed) > 0 {
		t.Errorf("these called their links slower than the others': %v", blamed)
	}
}

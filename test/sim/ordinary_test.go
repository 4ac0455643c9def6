package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
)

// The ordinary events need no operator, and every queue confirms within backWithin of the
// last start. rejoin_test.go has those in which a node is dead already, or all restart.

// ordinary plays an event on clusters of the given sizes, in three racks.
func ordinary(t *testing.T, name string, sizes []int, event func(scene)) {
	for _, nodes := range sizes {
		t.Run(fmt.Sprint(name, ", of ", nodes), func(t *testing.T) {
			t.Parallel()
			stage(t, 3, nodes, 3, func(s scene) {
				s.manyQueues()
				event(s)
				s.expectService(backWithin)
			})
		})
	}
}

func (s scene) anyVoter() *node { return pick(s.cluster, s.voters(ident.MetaGroup)...) }

func TestAnyOneFailure(t *testing.T) {
	failures := map[string]func(scene, *node){
		"killed":        func(s scene, n *node) { s.kill(n) },
		"without power": func(s scene, n *node) { s.cutPower(n) },
		"unmounted": func(s scene, n *node) {
			s.cutPower(n)
			s.mends = append(s.mends, s.unmount(n))
			s.await("it joins", backWithin, func() bool { return s.nameless(n) })
		},
		"restored": func(s scene, n *node) {
			old := s.snapshotOf(n)
			s.expectService(backWithin)
			s.cutPower(n)
			s.restore(old)
			s.start(n)
			s.pass(time.Second) // It starts twice if a peer exposes it.
		},
	}
	for name, fail := range failures {
		ordinary(t, name, []int{3, 6}, func(s scene) { fail(s, s.anyVoter()) })
	}
}

func TestARollingReboot(t *testing.T) {
	for _, name := range []string{"stopped and rebooted", "without power"} {
		ordinary(t, name, []int{3, 6}, func(s scene) {
			for _, n := range s.nodes {
				stops[name](s.cluster, n)
				s.pass(s.between(0, 3*time.Second))
				s.start(n)
				s.expectServiceThrough(n, backWithin)
			}
		})
	}
}

func TestSomeProcessesEndAndOneStaysAway(t *testing.T) {
	for _, name := range []string{"stopped", "killed"} {
		ordinary(t, name, []int{3, 5, 8}, func(s scene) {
			missing := s.anyVoter()
			for _, n := range s.where(func(n *node) bool { return n == missing || s.oneIn(2) }) {
				stops[name](s.cluster, n)
			}
			s.startAll(missing)
		})
	}
}

func TestADeathDuringAnOrderlyReboot(t *testing.T) {
	for _, name := range []string{"killed", "without power"} {
		ordinary(t, name, []int{5, 8}, func(s scene) {
			rebooting := s.anyVoter()
			stops["stopped and rebooted"](s.cluster, rebooting)
			s.pass(s.between(0, 3*time.Second))
			stops[name](s.cluster, s.any(func(n *node) bool { return n.rack != rebooting.rack }))
			s.pass(s.between(0, 3*time.Second))
			s.start(rebooting)
		})
	}
}

func TestADeathWhileAnotherNodeIsWithoutPower(t *testing.T) {
	for _, name := range []string{"killed", "without power"} {
		ordinary(t, name, []int{5, 8}, func(s scene) {
			dark := s.anyVoter()
			s.cutPower(dark)
			s.pass(s.between(3*time.Second, 8*time.Second)) // The others have to notice.
			stops[name](s.cluster, s.any(func(n *node) bool { return n.rack != dark.rack }))
			s.pass(s.between(0, 3*time.Second))
			s.start(dark)
		})
	}
}

func TestARackLosesPowerAndOneOfItsMachines(t *testing.T) {
	ordinary(t, "three racks", []int{5, 6, 9}, func(s scene) {
		lost := s.anyVoter()
		for _, n := range s.where(func(n *node) bool { return n.rack == lost.rack }) {
			s.cutPower(n)
		}
		s.condemn(lost)
		lost.scrapped = true
		s.pass(s.between(0, 10*time.Second))
		s.startAll(nil)
	})
}

func TestABlackoutBesideANodeThatWasDeadAlready(t *testing.T) {
	for _, name := range []string{"stopped and rebooted", "without power"} {
		ordinary(t, name, []int{4, 6, 9}, func(s scene) {
			dead := s.any(func(n *node) bool { return !slices.Contains(s.voters(ident.MetaGroup), n) })
			s.cutPower(dead)
			for range 2 {
				s.pass(3 * time.Second) // The others have to notice.
				for _, n := range s.where((*node).running) {
					stops[name](s.cluster, n)
				}
				s.startAll(dead)
			}
		})
	}
}

func TestFailedStartsLeaveNoTrace(t *testing.T) {
	for name, stop := range stops {
		for _, oneMissing := range []bool{false, true} {
			sizes := []int{3, 5}
			if oneMissing && !keepsMemory(name) {
				sizes = sizes[1:] // Three voters would wait for it without any failed start.
			}
			ordinary(t, fmt.Sprint(name, ", one missing ", oneMissing), sizes, func(s scene) {
				nodes := slices.Clone(s.nodes)
				s.rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
				failing := nodes[:2]
				var missing *node
				if oneMissing {
					missing = nodes[2]
					s.kill(missing)
					s.pass(2500 * time.Millisecond) // The others have to notice.
					if !keepsMemory(name) {
						failing = nodes[:1] // Beside a dead node, one reboot is ordinary.
					}
				}
				for _, n := range failing {
					stop(s.cluster, n)
					s.failStarts(n, 300)
				}
				s.startAll(missing)
			})
		}
	}
}

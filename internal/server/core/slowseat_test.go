package core

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
)

// The slow node hears of each step late, and meanwhile asks leavers that have erased their shelves.
func TestASlowMemberWakesNoQueueInADrain(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			drainBesideASlowMember(newRig(t, seed, 9, func(c *Config) { c.PlacementGroups, c.AbsentAfter = 60, time.Hour }))
		})
	}
}

func drainBesideASlowMember(r *rig) {
	voters, others := r.holders(ident.MetaGroup)
	via, slow, dead, leaver := voters[0], others[0], others[1], others[2]
	for i := range 1200 {
		r.declare(via, fmt.Sprint("q", i))
	}
	r.RunFor(20 * time.Second)
	usual := r.net.Delay
	r.net.Delay = func(from, to string) time.Duration {
		if from == slow.name || to == slow.name {
			return 600 * time.Millisecond
		}
		return usual(from, to)
	}
	r.RunFor(20 * time.Second)

	r.crash(dead)
	r.do(via, meta.Drain{Selection: meta.Selection{Nodes: []string{dead.name, leaver.name}}})
	r.converge(via)
	if slow.Raft.Shelves().Seats() < 100 {
		r.Fatalf("the scene is not set: the slow node has %d seats", slow.Raft.Shelves().Seats())
	}
	r.expectNoWakes()
}

// It has no leader when it returns, and asks all members that it knows of.
func TestAMemberThatIsCutOffInADrainWakesNoQueue(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r := newRig(t, seed, 7, func(c *Config) { c.PlacementGroups, c.AbsentAfter = 30, time.Hour })
			voters, others := r.holders(ident.MetaGroup)
			for i := range 900 {
				r.declare(voters[0], fmt.Sprint("q", i))
			}
			r.RunFor(20 * time.Second)
			r.do(voters[0], meta.Drain{Selection: meta.Selection{Nodes: []string{others[0].name}}})
			r.RunFor(30 * time.Millisecond)
			r.partition(voters[1])
			r.RunFor(3 * time.Second)
			r.partition()
			r.converge(voters[0])
			r.expectNoWakes()
		})
	}
}

func (r *rig) expectNoWakes() {
	r.Helper()
	if i := slices.IndexFunc(r.nodes, func(n *machine) bool { return n.running && n.Raft.Stats().Wakes > 0 }); i >= 0 {
		r.Errorf("%d copies woke on %s", r.nodes[i].Raft.Stats().Wakes, r.nodes[i].name)
	}
}

// Its copies have missed elections and messages, and are in doubt after a power cut.
func TestAMemberThatWasAwayWhileShelvesFormedWakesNoQueue(t *testing.T) {
	for name, leave := range map[string]func(*shelved, *machine) (comeBack func()){
		"cut off":   func(s *shelved, n *machine) func() { s.partition(n); return func() { s.partition() } },
		"stopped":   func(s *shelved, n *machine) func() { s.stop(n); return func() { s.start(n) } },
		"power cut": func(s *shelved, n *machine) func() { s.crash(n); return func() { s.start(n) } },
	} {
		t.Run(name, func(t *testing.T) {
			withNursery(t, func(s *shelved) {
				s.bear(60, nil)
				s.RunFor(time.Second)
				for _, q := range s.queues[:40] { // These are awake when it leaves, and the others aboard.
					for _, n := range s.seatsOf(q) {
						call(s.rig, n, func(done func(bool, error)) { done(n.Raft.Wake(q.Group) != nil, nil) })
					}
				}
				away := s.byID(s.queues[0].InitialMembers[0])
				comeBack := leave(s, away)
				s.RunFor(2 * time.Second)
				s.publishToEach()
				s.RunFor(2 * time.Minute)
				wakesElsewhere := func() uint64 { return s.wakes() - away.Raft.Stats().Wakes }
				before := wakesElsewhere()
				aboard := slices.DeleteFunc(slices.Clone(s.queues), func(q *meta.Queue) bool { return len(s.seatsOf(q)) < 2 })
				if len(aboard) < 50 {
					s.Fatalf("the scene is not set: %d queues are aboard", len(aboard))
				}

				comeBack()
				s.RunFor(4 * time.Second)
				if woken := wakesElsewhere() - before; woken > 0 {
					s.Errorf("%d copies woke", woken)
				}
				for _, q := range aboard {
					if len(s.seatsOf(q)) != 3 {
						s.Fatalf("%s has %d seats", q.Name, len(s.seatsOf(q)))
					}
				}
				s.converge(s.via)
				s.crash(s.byID(s.queues[0].InitialMembers[1])) // So that what it was sent counts.
				s.RunFor(3 * time.Second)
				s.expectEach(s.queues)
			})
		})
	}
}

package meta

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/raft/member"
)

// grouping applies a command as a leader would propose it that wants groups of four.
func (f fixture) grouping(c Command) Outcome {
	return must(f.Apply(Entry{GroupSizeMax: 4, Requests: []Request{{Command: must(EncodeCommand(c))}}}))[0]
}

func declarationOn(name string, nodes ...ident.Node) DeclareQueue {
	return DeclareQueue{VHost: "/", Name: name, Durable: true, InitialMembers: nodes}
}

// One state has placement groups. The other has none, and gets each command for a group once for every member.
func TestAGroupsPlacementMeansWhatItWouldForEachMember(t *testing.T) {
	for seed := range uint64(4) {
		r, grouped, single := rand.New(rand.NewPCG(seed, 0)), newFixture(t, 5), newFixture(t, 5)
		restored, sharedMoves := newFixture(t, 5), 0
		apply := func(c Command) { grouped.grouping(c); restored.grouping(c) }
		for step := range 1000 {
			name := Name{"/", fmt.Sprint("q", r.IntN(30))}
			nodes := []ident.Node{ident.Node(1 + r.IntN(2)), 3, ident.Node(4 + r.IntN(2))}
			q := grouped.Queues.Lookup(name)
			if q == nil {
				apply(declarationOn(name.Name, nodes...))
				single.declare(name.Name, nodes...)
				continue
			}
			place := func(q *Queue) Command {
				return Place{Placements: []Placement{{Group: q.Group, Generation: q.Generation, Desired: nodes}}}
			}
			settle := func(q *Queue) Command { return Settle{[]Settlement{{Group: q.Group, Generation: q.Generation}}} }
			commands := []func(*Queue) Command{
				place, settle, settle,
				func(q *Queue) Command { return DeleteQueue{Group: q.Group} },
				func(q *Queue) Command { return ExpectSeal{Group: q.Group} },
				func(q *Queue) Command { return Overtake{q.Group, q.Generation + 1} },
			}
			switch kind := r.IntN(8); {
			case kind < 3 && q.IsGrouped():
				g, command := grouped.Queues.PlacementGroup(q.Shared.Group), commands[kind]
				for _, id := range g.MemberIDs() {
					single.ok(command(single.Queues.Lookup(Name{"/", grouped.Queues.Record(id).Name})))
				}
				sharedMoves += min(g.Len()-1, 1)
				apply(command(g.Record))
			case kind == 3:
				apply(UngroupQueues{[]ident.Group{q.Group}})
			case kind < 6:
				apply(GroupQueues{[]ident.Group{q.Group}})
			default:
				command := commands[r.IntN(len(commands))]
				apply(command(q))
				single.ok(command(single.Queues.Lookup(name)))
			}
			if now := grouped.Queues.Lookup(name); now != nil && now.Generation != q.Generation && now.Revision <= q.Revision {
				t.Fatalf("seed %d, step %d: the placement has changed, and the revision has not grown", seed, step)
			}
			if got, want := placementsOf(grouped.State), placementsOf(single.State); !slices.Equal(got, want) || !slices.Equal(placementsOf(restored.State), want) {
				t.Fatalf("seed %d, step %d:\n got %q\nwant %q", seed, step, got, want)
			}
			if !bytes.Equal(grouped.Snapshot(), restored.Snapshot()) {
				t.Fatalf("seed %d, step %d: a restored state has taken another course", seed, step)
			}
			restored.State = must(Restore(restored.Snapshot()))
		}
		if sharedMoves < 50 {
			t.Errorf("seed %d: only %d commands were for several members", seed, sharedMoves)
		}
	}
}

func placementsOf(s *State) (lines []string) {
	for _, q := range s.Queues.Records() {
		lines = append(lines, fmt.Sprint(q.Name, " ", q.Generation, q.Settled, q.Desired, q.Leaving, q.Deleters))
	}
	for _, n := range s.Nodes.All() {
		desired, leaving := s.Queues.Load(n.ID)
		lines = append(lines, fmt.Sprint(n.Name, " ", desired, leaving, len(s.Queues.Held(n.ID)) > 0))
	}
	return lines
}

func TestWhichQueuesJoinGroups(t *testing.T) {
	f, older := newFixture(t, 3), newOlderFixture(t)
	if q := older.grouping(declarationOn("q", 1)).Result.Queue; q.IsGrouped() {
		t.Error("a queue has joined a group before the upgrade was finalized")
	}
	for name, edit := range map[string]func(*DeclareQueue){
		"durable":     func(*DeclareQueue) {},
		"transient":   func(c *DeclareQueue) { c.Durable = false },
		"exclusive":   func(c *DeclareQueue) { c.Owner = Owner{1, 1, 1} },
		"auto-delete": func(c *DeclareQueue) { c.AutoDelete = true },
		"short": func(c *DeclareQueue) {
			c.Args = amqp.Table{"x-queue-type": "quorum", "x-quorum-initial-group-size": int32(5)}
		},
	} {
		c := declarationOn(name, 1, 2, 3)
		edit(&c)
		if q := f.grouping(c).Result.Queue; q.IsGrouped() != (name == "durable" || name == "transient") {
			t.Errorf("the %s queue is in a group: %t", name, q.IsGrouped())
		}
	}
}

func TestAGroupEndsWithItsLastMember(t *testing.T) {
	f := newFixture(t, 3)
	for i := range 5 {
		f.grouping(declarationOn(fmt.Sprint("q", i), 1, 2, 3))
	}
	if f.Queues.Placements() != 3 {
		t.Fatalf("five queues and the metadata have %d placements", f.Queues.Placements())
	}
	f.ok(DeleteQueue{Group: f.Queues.Lookup(Name{"/", "q4"}).Group})
	if len(f.Queues.groups) != 1 {
		t.Fatalf("%d groups are left", len(f.Queues.groups))
	}
}

// Queues are declared, overtaken and regrouped between rewinds, so their counters are in several eras.
func TestARewindTakesEachMemberToTheEraThatItWouldReachAlone(t *testing.T) {
	r, grouped, single := rand.New(rand.NewPCG(1, 0)), newFixture(t, 3), newFixture(t, 3)
	eras := func(s *State) (lines []string) {
		for _, q := range s.Queues.Records() {
			lines = append(lines, fmt.Sprint(q.Name, " ", member.Era(q.Generation), member.Era(q.Revision), member.Era(q.Settled), s.MayHaveStrayed(q)))
		}
		return lines
	}
	for round := range 12 {
		for i := range 8 {
			grouped.grouping(declarationOn(fmt.Sprint("q", round, i), 1, 2, 3))
			single.declare(fmt.Sprint("q", round, i), 1, 2, 3)
		}
		ahead := Name{"/", fmt.Sprint("q", r.IntN(round+1), r.IntN(8))}
		for _, f := range []fixture{grouped, single} {
			f.ok(Overtake{f.Queues.Lookup(ahead).Group, member.NextEra(f.EraStart, 0) - 1})
			for _, q := range f.Queues.placements.Values() {
				f.ok(Settle{[]Settlement{{Group: q.Group, Generation: q.Generation}}})
			}
		}
		grouped.grouping(GroupQueues{grouped.Queues.records.IDs()})

		rewind, placements := Rewind{EraStart: member.NextEra(single.EraStart, r.Uint64N(3))}, grouped.Queues.Placements()
		single.ok(rewind)
		if changes := len(grouped.grouping(rewind).Changes.Queues); changes != placements || placements > grouped.Queues.Len()*3/4 {
			t.Fatalf("round %d: a rewind of %d queues with %d placements has changed %d records", round, grouped.Queues.Len(), placements, changes)
		}
		if got, want := eras(grouped.State), eras(single.State); !slices.Equal(got, want) {
			t.Fatalf("round %d:\n got %q\nwant %q", round, got, want)
		}
		grouped.State = must(Restore(grouped.Snapshot()))
	}
}

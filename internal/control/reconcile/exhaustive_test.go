package reconcile

import (
	"errors"
	"flag"
	"fmt"
	"slices"
	"testing"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/raft/member"
)

// deep checked 110,120,315 states, and not a subset. It is off because that took about 20 CPU-minutes. Turn it on after changing the
// order of steps. See journal/single-server-changes.md.
var deep = flag.Bool("deep", false, "check every order of up to 5 members, and every mix of up to 7")

// kind is all that can be true of one member.
type kind struct{ voter, desired, silent, dead, lost bool }

func allKinds() (kinds []kind) {
	for _, health := range []kind{{}, {silent: true}, {dead: true}, {lost: true}} {
		for role := range 4 {
			health.voter, health.desired = role&1 == 0, role&2 == 0
			kinds = append(kinds, health)
		}
	}
	return kinds
}

// TestEveryState starts from every small state. A failure in mid-move leads to
// another such state, so this covers failures at every step as well.
func TestEveryState(t *testing.T) {
	ordered, mixed := 3, 4
	if *deep {
		ordered, mixed = 5, 7
	}
	for size := 1; size <= max(mixed, 6); size++ {
		kinds := allKinds()
		if size > mixed { // Enough for the metadata group's moves, without taking long.
			kinds = []kind{kinds[0], kinds[1], kinds[2], kinds[8], kinds[10]}
		}
		for first := range kinds {
			t.Run(fmt.Sprintf("%d members/%d", size, first), func(t *testing.T) {
				t.Parallel()
				states := 0
				eachGroup(kinds, []int{first}, size, size <= ordered, func(members []kind) {
					eachWorld(members, func(w world) {
						if states++; checkWorld(w) != nil {
							t.Fatalf("%+v: %v", w, checkWorld(w))
						}
					})
				})
				t.Log(states, "states")
			})
		}
	}
}

// eachGroup extends chosen to every sequence of kinds, or else to every mix in
// one order and its reverse.
func eachGroup(kinds []kind, chosen []int, size int, ordered bool, visit func([]kind)) {
	if len(chosen) < size {
		for k := range kinds {
			if ordered || k >= chosen[len(chosen)-1] {
				eachGroup(kinds, append(chosen, k), size, ordered, visit)
			}
		}
		return
	}
	var members []kind
	for _, k := range chosen {
		members = append(members, kinds[k])
	}
	if visit(members); !ordered {
		slices.Reverse(members)
		visit(members)
	}
}

// eachWorld adds to the members every number of further desired nodes, of which
// the last may be dead.
func eachWorld(members []kind, visit func(world)) {
	w := world{config: member.Config{Version: 1, Generation: 1, NextReplica: ident.Replica(len(members) + 1)}, generation: 2}
	for i, k := range members {
		m := member.Member{Replica: ident.Replica(i + 1), Node: ident.Node(i + 1), Voter: k.voter}
		w.config.Members = append(w.config.Members, m)
		w.dead |= nodeSet(count(k.dead)) << m.Node
		w.silent |= nodeSet(count(k.silent)) << m.Node
		w.lost |= uint32(count(k.lost)) << m.Replica
		if k.desired {
			w.desired = append(w.desired, m.Node)
		}
	}
	if len(w.desired) <= 5 {
		eachLeadership(w, visit)
	}
	for n := ident.Node(len(members) + 1); len(w.desired) < 5; n++ {
		w.desired = append(w.desired, n)
		eachLeadership(w, visit)
		withDead := w
		withDead.dead.add(n)
		eachLeadership(withDead, visit)
	}
}

// eachLeadership varies who leads, who is preferred and who may not lead.
func eachLeadership(w world, visit func(world)) {
	desired := w.desired
	var all nodeSet
	for _, n := range desired {
		all.add(n)
	}
	patterns := 5
	if !*deep && len(w.config.Members) > 3 {
		patterns = 2
	}
	for _, leader := range w.config.Members {
		if !leader.Voter || !w.health(leader).Ready {
			continue
		}
		for i, preferred := range desired {
			w.leader, w.desired = leader.Replica, slices.Concat(desired[i:], desired[:i])
			for _, w.mayNotLead = range []nodeSet{0, 1 << leader.Node, 1 << preferred, all, ^nodeSet(0)}[:patterns] {
				visit(w)
			}
		}
	}
}

// checkWorld runs a group three times: as it is, after its silent members have
// answered, and after the planner has replaced its dead desired nodes.
func checkWorld(w world) error {
	majority, fewest := w.margin(isUp) >= 0, w.fewestChanges()
	undisturbed := w.silent|w.mayNotLead == 0 && !slices.ContainsFunc(w.desired, w.dead.has)
	onlyLeaversSilent := w.margin(isReady) >= 0 && !slices.ContainsFunc(w.desired, (w.silent|w.dead).has)

	last, changes, transfers, err := w.run()
	switch {
	case err != nil:
		return err
	case !majority && (last.Reason != NoMajority || changes+transfers > 0):
		return fmt.Errorf("without a majority: %v", last)
	case !majority:
		return nil
	case undisturbed && (changes > fewest || transfers > 1):
		return fmt.Errorf("%d changes where %d would do, and %d transfers", changes, fewest, transfers)
	case onlyLeaversSilent && !Settled(w.view()):
		return fmt.Errorf("held up by a member that is leaving: %v", last)
	}

	w.silent = 0
	if last, _, _, err = w.run(); err != nil {
		return err
	} else if last.Action != Done && !(last.Reason.Blocked() && w.dead.has(last.Node) && slices.Contains(w.desired, last.Node)) {
		return fmt.Errorf("stopped, and not for a dead desired node: %v", last)
	}

	w.replaceTheDead()
	if last, _, _, err = w.run(); err != nil {
		return err
	}
	return w.checkEnd(last)
}

func (w *world) replaceTheDead() {
	w.desired, w.generation = slices.Clone(w.desired), w.generation+1
	for i, n := range w.desired {
		if w.dead.has(n) {
			w.desired[i] = ident.Node(20 + i)
		}
	}
}

func (w *world) checkEnd(last Step) error {
	if last.Action != Done || !Settled(w.view()) || w.fewestChanges() != 0 {
		return fmt.Errorf("did not converge: %v", last)
	}
	leader, _ := w.config.Find(w.leader)
	if !w.mayNotLead.has(w.desired[0]) && leader.Node != w.desired[0] {
		return errors.New("the preferred leader does not lead")
	}
	if w.mayNotLead.has(leader.Node) && slices.ContainsFunc(w.desired, (^w.mayNotLead).has) {
		return errors.New("a leader that may not lead has not handed over")
	}
	return nil
}

// run takes steps until there is none, and checks each.
func (w *world) run() (last Step, changes, transfers int, err error) {
	for changes+transfers < 40 {
		s := Next(w.view())
		if s.Action == Done || s.Action == Wait {
			return s, changes, transfers, nil
		}
		changes += count(s.Action == Change && s.Change.Op != member.Adopt)
		transfers += count(s.Action == Transfer)
		if err := w.applySafely(s); err != nil {
			return s, 0, 0, fmt.Errorf("%v in %+v: %w", s, w.config, err)
		}
	}
	return last, 0, 0, errors.New("goes round in a cycle")
}

func (w *world) applySafely(s Step) error {
	before := *w
	if err := w.apply(s); err != nil {
		return err
	}
	subject, _ := w.config.Find(max(s.To, s.Change.Replica))
	successor, _ := w.config.Find(s.Change.Successor)
	leader, _ := w.config.Find(w.leader)
	asked := (len(w.desired) - 1) / 2 // the margin of the desired size
	switch {
	case before.margin(isReady) < 0 || w.margin(isReady) < 0:
		return errors.New("lacks a fresh majority of the old or the new voters")
	case w.margin(isUp) < min(before.margin(isUp), asked), w.margin(isReady) < min(before.margin(isReady), asked):
		return errors.New("lowers the margin")
	case !leader.MayVote():
		return errors.New("leaves a leader that is no voter")
	case (s.Action == Transfer || s.Change.Op == member.Promote) && !w.health(subject).Ready:
		return errors.New("relies on a member that is not ready")
	case s.Change.Successor != 0 && !w.health(successor).Ready:
		return errors.New("relies on a successor that is not ready")
	case w.config.Select(func(m member.Member) bool { return m.Incoming && !w.health(m).Ready }) != 0 && !before.config.HasReserves():
		return errors.New("makes a reserve of a learner that is not ready")
	case s.Action == Transfer && w.config.Generation != w.generation:
		return errors.New("hands over before adopting the generation")
	case s.Change.Op == member.AddLearner && (w.dead.has(s.Change.Node) || !slices.Contains(w.desired, s.Change.Node)):
		return errors.New("adds a learner on a dead or unwanted node")
	}
	return nil
}

func isUp(h Health) bool    { return h.Live && !h.Lost }
func isReady(h Health) bool { return h.Ready }

// margin is how many more members may fail, whichever they are. Reserves count as the worse of
// the voters before and the voters after.
func (w *world) margin(good func(Health) bool) int {
	of := func(side member.Side) int {
		return w.config.Select(func(m member.Member) bool { return m.VotesOn(side) && good(w.health(m)) }).Len() - w.config.Size(side)/2 - 1
	}
	return min(of(member.Before), of(member.After))
}

// fewestChanges counts the changes that no order of single-server steps could do without.
func (w *world) fewestChanges() int {
	n := 2 * len(w.desired)
	for _, m := range w.config.Members {
		if slices.Contains(w.desired, m.Node) && !w.health(m).Lost {
			n -= 1 + count(m.Voter)
		} else {
			n += 1 + count(m.Voter)
		}
	}
	return n
}

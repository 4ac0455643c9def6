package reconcile

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/raft/member"
)

var errStopped = errors.New("stopped")

func survives(c member.Config, failed nodeSet) bool {
	return c.Majority(func(m member.Member) bool { return !failed.has(m.Node) })
}

// checkSurvival carries out a move. Every configuration on the way must survive each of the
// failures that the first and the last survive. Silent nodes answer one at a time, when the move stops.
func checkSurvival(w world, failures []nodeSet) error {
	before, after := w.config, member.Initial(w.desired)
	for range 100 {
		switch s := Next(w.view()); {
		case s.Action == Change || s.Action == Transfer:
			if err := w.apply(s); err != nil {
				return err
			}
		case w.silent != 0:
			w.silent &= w.silent - 1
		case !Settled(w.view()):
			return fmt.Errorf("%w: %v", errStopped, s)
		default:
			return nil
		}
		for _, failed := range failures {
			if survives(before, failed) && survives(after, failed) && !survives(w.config, failed) {
				return fmt.Errorf("nodes %b stop only the step %+v", failed, w.config.Members)
			}
		}
	}
	return fmt.Errorf("goes round in a cycle")
}

// anyFailure lists every set of the first so many nodes.
func anyFailure(nodes int) (failures []nodeSet) {
	for set := range nodeSet(1) << nodes {
		failures = append(failures, set<<1)
	}
	return failures
}

func TestAMoveSurvivesEveryFailureThatItsEndsDo(t *testing.T) {
	for _, voters := range []string{"A", "ABC", "ABCDE"} {
		for leaver := range voters {
			for _, conditions := range []string{"", "dead=", "silent=", "noLead="} {
				if conditions != "" && leaver > 0 {
					conditions += voters[leaver : leaver+1]
				}
				desired := voters[:leaver] + "F" + voters[leaver+1:]
				for first := range desired {
					w := parse(voters, desired[first:]+desired[:first], conditions)
					if err := checkSurvival(*w, anyFailure(6)); err != nil {
						t.Errorf("%s to %v, %s: %v", voters, w.desired, conditions, err)
					}
				}
			}
		}
	}
}

// Any number of copies move, between any of three racks, and any of the new ones are slow to catch up.
func TestAMoveOfSeveralCopiesSurvivesEveryRackThatItsEndsDo(t *testing.T) {
	const letters, racks = "ABCDEFGHIJ", 3
	for _, copies := range []int{3, 5} {
		for moved := 1; moved <= copies; moved++ {
			nodes, layouts := copies+moved, 1
			for range nodes - 2 { // The first node is in the first rack, and the second in one of the first two.
				layouts *= racks
			}
			for layout := range 2 * layouts {
				w := parse(letters[:copies], letters[moved:nodes], "")
				w.racks = map[ident.Node]string{}
				inRack := make([]nodeSet, racks)
				for n := ident.Node(nodes); n > 0; n-- {
					w.racks[n] = fmt.Sprint(layout % racks)
					inRack[layout%racks].add(n)
					layout /= racks
				}
				for slow := range nodeSet(1) << min(moved, 10-nodes) { // Fewer for the largest moves, to save time.
					w.silent = slow << (copies + 1)
					if err := checkSurvival(*w, inRack); err != nil {
						t.Fatalf("%d of %d copies move, in the racks %v: %v", moved, copies, w.racks, err)
					}
				}
			}
		}
	}
}

func TestAResizeOrADoubleMoveSurvivesEveryFailureThatItsEndsDo(t *testing.T) {
	for _, c := range [][2]string{{"A", "ABC"}, {"ABC", "ABCDE"}, {"ABCDE", "ABC"}, {"ABC", "ADE"}} {
		if err := checkSurvival(*parse(c[0], c[1], ""), anyFailure(5)); err != nil {
			t.Errorf("%s to %s: %v", c[0], c[1], err)
		}
	}
}

// Any of the new copies are slow, and any one node is dead throughout.
func TestEveryChangeSurvivesEveryFailureThatItsEndsDo(t *testing.T) {
	const letters = "ABCDEFGHIJ"
	for from := 1; from <= 5; from++ {
		for leave := range from + 1 {
			for nodes := max(from, leave+1); nodes <= leave+5; nodes++ {
				for dead := range ident.Node(nodes + 1) {
					w, failures := parse(letters[:from], letters[leave:nodes], ""), anyFailure(nodes)
					if dead > 1 {
						w.dead.add(dead)
						failures = slices.DeleteFunc(failures, func(failed nodeSet) bool { return !failed.has(dead) })
					}
					for slow := range nodeSet(1) << min(nodes-from, 10-nodes) {
						w.silent = slow << (from + 1)
						if err := checkSurvival(*w, failures); err != nil && !(dead > 1 && errors.Is(err, errStopped)) {
							t.Fatalf("%s to %s, nodes %b dead and %b slow: %v", letters[:from], letters[leave:nodes], w.dead, w.silent, err)
						}
					}
				}
			}
		}
	}
}

func TestAMoveOfTwoCopiesDoesNotWaitForOneThatHasNoRoom(t *testing.T) {
	v := parse("ABCde", "ADE", "silent=E").view()
	v.Health[4].NoRoom = true
	if s := Next(v); s.Change.Successor != 4 {
		t.Errorf("the next step is %v", s)
	}
}

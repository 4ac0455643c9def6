package reconcile

import (
	"fmt"
	"testing"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/raft/member"
	"github.com/drover-mq/drover/test/known"
)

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
			return fmt.Errorf("stopped: %v", s)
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

// With changes of one voter at a time, these have to pass through a set that some failure stops.
func TestAResizeOrADoubleMoveSurvivesEveryFailureThatItsEndsDo(t *testing.T) {
	known.Bug(t, "steps-between-sizes", "stop only the step")
	for _, c := range [][2]string{{"A", "ABC"}, {"ABC", "ABCDE"}, {"ABCDE", "ABC"}, {"ABC", "ADE"}} {
		if err := checkSurvival(*parse(c[0], c[1], ""), anyFailure(5)); err != nil {
			t.Errorf("%s to %s: %v", c[0], c[1], err)
		}
	}
}

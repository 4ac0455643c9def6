package sim

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/health"
	"github.com/drover-mq/drover/internal/base/ident"
)

// apart is the time between two events in a row of the table.
const apart = 10 * time.Second

// sizeRows plays each row of the manual's table. Each leaves the missing nodes stopped.
var sizeRows = map[string]func(scene){
	"One node dies.": func(s scene) { s.strike("without power", apart) },
	"Machines reboot or lose power one at a time.": func(s scene) {
		s.start(s.strike("stopped and rebooted", apart))
		s.pass(apart)
		s.start(s.strike("without power", apart))
	},
	"Every machine loses power, and all return.":                   scene.cyclePower,
	"A node is dead, and another's process crashes.":               deadAndThen("killed"),
	"A node is dead, and another machine reboots in order.":        deadAndThen("stopped and rebooted"),
	"A node is dead, and another machine loses power briefly.":     deadAndThen("without power"),
	"Two processes crash in turn, and only the first returns.":     firstOfTwoReturns("killed", apart),
	"Two machines lose power in turn, and only the first returns.": firstOfTwoReturns("without power", apart),
	"A machine is rebooting in order when another dies.": func(s scene) {
		rebooting := s.strike("stopped and rebooted", apart)
		s.strike("without power", apart)
		s.start(rebooting)
	},
	"Two machines in different racks lose power at once, and one returns.": firstOfTwoReturns("without power", 0),
	"A node is dead and not yet replaced, and all others lose power briefly.": func(s scene) {
		s.strike("without power", apart)
		s.cyclePower()
	},
	"A node has been dead for two minutes, and all others lose power briefly.": func(s scene) {
		s.strike("without power", 2*time.Minute)
		s.cyclePower()
	},
	"Every machine loses power, and a voter of the metadata does not return.": func(s scene) {
		s.cutPower(pick(s.cluster, s.voters(ident.MetaGroup)...))
		s.cyclePower()
	},
}

// strike stops a node that has a copy of the scene's queue, and lets some time pass.
func (s scene) strike(stop string, pause time.Duration) *node {
	desired := s.recordOf(s.queue).Desired
	n := s.any(func(n *node) bool { return n.running() && slices.Contains(desired, n.Mesh.Self()) })
	stops[stop](s.cluster, n)
	s.pass(pause)
	return n
}

func (s scene) cyclePower() {
	running := s.where((*node).running)
	for _, n := range running {
		s.cutPower(n)
		clear(s.anchor(n).Receipts) // The default flags keep none.
	}
	s.pass(time.Second)
	for _, n := range running {
		s.start(n)
	}
}

func deadAndThen(stop string) func(scene) {
	return func(s scene) {
		s.strike("without power", apart)
		s.start(s.strike(stop, apart))
	}
}

func firstOfTwoReturns(stop string, gap time.Duration) func(scene) {
	return func(s scene) {
		first := s.strike(stop, gap)
		s.strike(stop, apart)
		s.start(first)
	}
}

func TestEachSizeRidesOutWhatTheManualSays(t *testing.T) {
	manual, err := os.ReadFile("../../docs/operations.md")
	if err != nil {
		t.Fatal(err)
	}
	_, table, _ := strings.Cut(string(manual), "| | 3 nodes | 5 nodes | 9 nodes |\n|---|---|---|---|\n")
	table, _, _ = strings.Cut(table, "\n\n")
	rows := strings.Split(table, "\n")
	if len(rows) != len(sizeRows) {
		t.Fatalf("the table has %d rows, and this test %d", len(rows), len(sizeRows))
	}
	for _, row := range rows {
		cells := strings.Split(strings.Trim(row, "| "), " | ")
		play := sizeRows[cells[0]]
		if play == nil {
			t.Fatalf("nothing plays the row %q", cells[0])
		}
		for i, nodes := range []int{3, 5, 9} {
			t.Run(fmt.Sprint(cells[0], " Of ", nodes), func(t *testing.T) {
				t.Parallel()
				stage(t, 1, nodes, 3, func(s scene) {
					s.manyQueues()
					play(s)
					s.expectOutcome(strings.Trim(cells[i+1], "*"))
				})
			})
		}
	}
}

func (s scene) expectOutcome(outcome string) {
	missing, through := s.where(func(n *node) bool { return n.halted }), s.any(func(n *node) bool { return !n.halted })
	if outcome != "goes on" {
		s.pass(apart)
		s.expect(s.leader(s.group) == nil, "the queue does not wait")
		s.expect(slices.ContainsFunc(s.where((*node).running), func(n *node) bool {
			warning := s.warningOf(n, health.CopiesWaiting)
			return strings.Contains(warning, "proceed-without "+missing[0].name) && strings.Contains(warning, "That loses nothing unless")
		}), "nothing says whom they wait for, and what going on would risk")
		found := "every queue waits"
		if s.leader(ident.MetaGroup) != nil {
			found = "some queues wait"
			for _, q := range s.queues {
				if !slices.ContainsFunc(s.recordOf(q).Desired, func(id ident.Node) bool { return s.disks[id].node == missing[0] }) {
					s.confirm(q, through, 1, backWithin)
				}
			}
		}
		s.expect(found == outcome, "%s", found)
		s.start(missing[0])
	}
	s.expectServiceThrough(through, backWithin)
}

package meta

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/version"
)

// A round has room for longPerRound of the longQueues.
const longQueues, longPerRound = 100, 16

func withLongArguments(t *testing.T) fixture {
	f := newFixture(t, 3)
	args := amqp.Table{"pad": strings.Repeat("x", roundBytes/longPerRound)}
	for i := range longQueues {
		f.ok(DeclareQueue{VHost: "/", Name: fmt.Sprint(i), Durable: true, Args: args, InitialMembers: []ident.Node{1, 2, 3}})
	}
	return f
}

func TestAVHostWithLongArgumentsIsDeletedInSmallRounds(t *testing.T) {
	for active, wantLargest := range map[version.Number]int{version.Fifth: longQueues, version.Sixth: longPerRound} {
		f := withLongArguments(t)
		f.Upgrade.Active = active
		largest, deleted := 0, 0
		for f.VHosts.vhosts["/"] != nil {
			round := f.ok(DeleteVHost{Name: "/", QueuesFirst: true}).Remaining
			for _, q := range round {
				f.ok(DeleteQueue{Group: q.Group})
			}
			largest, deleted = max(largest, len(round)), deleted+len(round)
		}
		if largest != wantLargest || deleted != longQueues {
			t.Errorf("under version %d, the rounds had up to %d queues, and %d in all", active, largest, deleted)
		}
	}
}

func TestAPolicyReachesQueuesWithLongArgumentsInSmallRounds(t *testing.T) {
	f := withLongArguments(t)
	f.from(Origin{}, policyOf("all", ""))
	largest, matched := 0, 0
	for sweep := f.SweepVHost("/"); !sweep.Done(); {
		round := sweep.Next(f.VHosts.Policies("/"), math.MaxInt, math.MaxInt)
		largest, matched = max(largest, countQueues(round)), matched+countQueues(round)
	}
	if largest != longPerRound || matched != longQueues {
		t.Errorf("the rounds had up to %d queues, and %d in all", largest, matched)
	}
}

func countQueues(round []Matched) (count int) {
	for _, m := range round {
		if m.Group != 0 {
			count++
		}
	}
	return count
}

func TestARehearsalAppliesAPolicyInAllOfItsRounds(t *testing.T) {
	f := withLongArguments(t)
	must(f.Perform(Entry{}, policyOf("all", "")))
	for q := range f.Queues.queuesIn(f.VHosts.vhosts["/"]) {
		if q.Policy != "all" {
			t.Fatalf("queue %s has the policy %q", q.Name, q.Policy)
		}
	}
}

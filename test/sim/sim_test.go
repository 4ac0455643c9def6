package sim

import (
	"flag"
	"fmt"
	"io"
	"maps"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

var (
	oneSeed   = flag.Int64("seed", -1, "run one seed, and tell its story")
	seedRange = flag.String("seeds", "0:60", "run the seeds from A up to B, given as A:B")
)

func TestMain(m *testing.M) {
	if flag.Parse(); testing.Short() {
		return // Every test plays whole clusters. `make race` asks for a few seeds by themselves.
	}
	m.Run()
}

type player func(seed uint64, story io.Writer) Result

func TestSeeds(t *testing.T)    { runChosenSeeds(t, Run) }
func TestBlackout(t *testing.T) { runChosenSeeds(t, Blackout) }
func TestAmbush(t *testing.T)   { runChosenSeeds(t, Ambush) }

func TestRegroups(t *testing.T) { runChosenSeeds(t, Regroups) }

func TestCells(t *testing.T) { runChosenSeeds(t, Cells) }

// TestPlacementGroups runs few seeds unless it is asked for more, since each has many queues.
func TestPlacementGroups(t *testing.T) {
	if *oneSeed < 0 && *seedRange == flag.Lookup("seeds").DefValue {
		runSeeds(t, Groups, []uint64{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13})
		return
	}
	runChosenSeeds(t, Groups)
}

func TestUpgrade(t *testing.T) { runChosenSeeds(t, Upgrade) }

func TestUpgradeFromPrevious(t *testing.T) { runChosenSeeds(t, UpgradeFromPrevious) }

func TestLifetimes(t *testing.T) { runChosenSeeds(t, Lifetimes) }

func TestEndings(t *testing.T) { runChosenSeeds(t, Endings) }

func TestPolicies(t *testing.T) { runChosenSeeds(t, Policies) }

func TestImports(t *testing.T) { runChosenSeeds(t, Imports) }

func TestPartialPartitions(t *testing.T) { runChosenSeeds(t, Partial) }

func runChosenSeeds(t *testing.T, play player) {
	if *oneSeed >= 0 {
		if r := play(uint64(*oneSeed), os.Stdout); r.Err != nil {
			t.Fatal(r.Err)
		}
		return
	}
	var from, to uint64
	if _, err := fmt.Sscanf(*seedRange, "%d:%d", &from, &to); err != nil {
		t.Fatalf("-seeds=%s: %v", *seedRange, err)
	}
	var seeds []uint64
	for seed := from; seed < to; seed++ {
		seeds = append(seeds, seed)
	}
	runSeeds(t, play, seeds)
}

func TestSeedsThatOnceFailed(t *testing.T) {
	if *oneSeed >= 0 {
		t.Skip("one seed was asked for")
	}
	runSeeds(t, Run, onceFailed)
	runSeeds(t, Ambush, []uint64{6599, 4732780, 5359059, 7145413, 9128460, 10939695, 3036790})
	runSeeds(t, Partial, []uint64{1001958})
	runSeeds(t, Upgrade, []uint64{34554929, 34555085, 40007959, 82008080})
}

// onceFailed are explained in journal/bugs.md. A seed takes another course
// whenever the code changes, so found_test.go sets those scenes by hand as well.
var onceFailed = []uint64{
	46, 191, 262, 392, 776, 1254, 1810, 3180, 3386, 3453, 3522,
	4995, 5139, 5240, 5866, 6419, 6599, 7162, 8103, 8545, 9656, 9762, 24714, 30410, 38288,
	50312, 50586, 57338, 1219459, 1237540, 1262639, 1329690, 1367761, 1435511,
	4461348, 4807408, 5023843, 6010181, 501347, 1000314,
}

func runSeeds(t *testing.T, play player, seeds []uint64) {
	results := make([]Result, len(seeds))
	var next atomic.Int64
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for i := next.Add(1) - 1; i < int64(len(seeds)); i = next.Add(1) - 1 {
				results[i] = play(seeds[i], nil)
			}
		})
	}
	workers.Wait()

	counts, failed := map[string]int{}, 0
	slowest := 0
	for i, r := range results {
		if r.Err != nil {
			failed++
			reason, _, _ := strings.Cut(r.Err.Error(), "\n")
			t.Errorf("seed %d: %s", seeds[i], reason)
		}
		for what, n := range r.Counts {
			counts[what] += n
		}
		if r.Settling > results[slowest].Settling {
			slowest = i
		}
	}
	for _, what := range slices.Sorted(maps.Keys(counts)) {
		t.Logf("%10d  %s", counts[what], what)
	}
	t.Logf("%d of %d seeds failed; the slowest, %d, came to rest %v after its heal",
		failed, len(seeds), seeds[slowest], results[slowest].Settling.Round(time.Second))
}

// The second run tells its story, which must change nothing.
func TestASeedReplaysExactly(t *testing.T) {
	for seed := range uint64(10) {
		var story strings.Builder
		if first, second := Run(seed, nil), Run(seed, &story); first.Trace != second.Trace {
			t.Errorf("seed %d sent other frames the second time", seed)
		}
	}
}

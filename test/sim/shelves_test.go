package sim

import (
	"flag"
	"testing"
)

// TestQuietQueues runs few seeds unless it is asked for more, since each has many queues.
func TestQuietQueues(t *testing.T) {
	if *oneSeed < 0 && *seedRange == flag.Lookup("seeds").DefValue {
		runSeeds(t, Quiet, []uint64{0, 1, 6})
		return
	}
	runChosenSeeds(t, Quiet)
}

func TestShelves(t *testing.T) {
	if *oneSeed < 0 && *seedRange == flag.Lookup("seeds").DefValue {
		runSeeds(t, Shelves, []uint64{0, 1, 2, 3, 4, 5, 6, 7, 8, 9})
		return
	}
	runChosenSeeds(t, Shelves)
}

func TestSleepers(t *testing.T) {
	if *oneSeed < 0 && *seedRange == flag.Lookup("seeds").DefValue {
		runSeeds(t, Sleepers, []uint64{0, 1, 2, 3, 4, 5, 6, 7})
		return
	}
	runChosenSeeds(t, Sleepers)
}

func TestShelvesWithFiles(t *testing.T) {
	if *oneSeed < 0 && *seedRange == flag.Lookup("seeds").DefValue {
		runSeeds(t, ShelvesWithFiles, []uint64{0, 1, 2, 3, 4, 5, 6, 7, 8, 9})
		return
	}
	runChosenSeeds(t, ShelvesWithFiles)
}

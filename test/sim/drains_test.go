package sim

import (
	"flag"
	"testing"
)

// TestDrains runs few seeds unless it is asked for more, since each writes many megabytes.
func TestDrains(t *testing.T) {
	if *oneSeed < 0 && *seedRange == flag.Lookup("seeds").DefValue {
		runSeeds(t, Drains, []uint64{0, 1, 2, 3, 4, 5, 6, 7})
		return
	}
	runChosenSeeds(t, Drains)
}

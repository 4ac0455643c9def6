package sim

import (
	"flag"
	"testing"
)

// TestUsers runs few seeds unless it is asked for more, since each sends many megabytes.
func TestUsers(t *testing.T) {
	if *oneSeed < 0 && *seedRange == flag.Lookup("seeds").DefValue {
		runSeeds(t, Users, []uint64{0, 1, 2, 3, 4, 32})
		return
	}
	runChosenSeeds(t, Users)
}

package backoff

import (
	"math"
	"testing"
	"time"
)

func TestAPauseDoublesUpToItsBound(t *testing.T) {
	p := Policy{First: time.Second, Most: 5 * time.Second}
	for earlier, want := range map[int]time.Duration{-1: 1, 0: 1, 1: 2, 2: 4, 3: 5, math.MaxInt: 5} {
		if got := p.Pause(earlier); got != want*time.Second {
			t.Errorf("after %d pauses it is %v", earlier, got)
		}
	}
}

func TestOnlyAMajorityOfSlowPeersIsAStrain(t *testing.T) {
	for _, c := range []struct {
		what         string
		slow, prompt int
		want         Strain
	}{
		{"a node of nine is cut off", 8, 0, 1},
		{"a rack of 48 nodes is silent", 8, 39, 1},
		{"half of 1,000 are", 500, 499, 1},
		{"three quarters of 48 are slow", 35, 12, 3},
		{"all of 1,000 are", 999, 0, strainMax},
	} {
		if got := StrainOf(c.slow, c.prompt); got != c.want {
			t.Errorf("%s: the strain is %d, not %d", c.what, got, c.want)
		}
	}
}

func TestStrainSlowsABudgetAndLeavesItsBurst(t *testing.T) {
	for strain, want := range map[Strain]int{0: 20 + 100, 1: 20 + 100, 4: 20 + 25} {
		b, taken := Budget{PerSecond: 10, Burst: 20}, 0
		for now := time.Duration(0); now <= 10*time.Second; now += time.Millisecond {
			for b.Take(now, 1, 0, strain) {
				taken++
			}
		}
		if taken != want {
			t.Errorf("under a strain of %d it gave %d tokens, not %d", strain, taken, want)
		}
	}
}

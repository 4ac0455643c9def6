// Package backoff spaces out whatever a node repeats: retries, searches, probes and dials.
//
// Overload makes answers late, and late answers cause repeats, which add to the overload. So
// repeats grow rarer in two ways: with each failure of the one thing that is being tried (Policy),
// and with the number of peers that seem slow at once (Strain).
package backoff

import "time"

// Strain is how many times rarer than usual a node's repeats are. Zero counts as one.
type Strain int

const (
	strainMax = 8
	// peersPerStrain keeps small clusters free of strain. Their repeats cost little in any case.
	peersPerStrain = 8
)

// StrainOf counts only the slow peers that outnumber the prompt ones. A dead rack says nothing
// about the rest, but if most peers are slow, then this node or the whole cluster is overloaded.
func StrainOf(slowPeers, promptPeers int) Strain {
	return Strain(min(1+max(slowPeers-promptPeers-1, 0)/peersPerStrain, strainMax))
}

// Stretch lengthens a pause.
func (s Strain) Stretch(d time.Duration) time.Duration { return d * time.Duration(max(s, 1)) }

// Policy is a pause that doubles from First to Most.
type Policy struct{ First, Most time.Duration }

// Pause returns the one that follows so many earlier pauses.
func (p Policy) Pause(earlier int) time.Duration {
	pause := p.First
	for ; earlier > 0 && pause < p.Most; earlier-- {
		pause *= 2
	}
	return min(pause, p.Most)
}

// Budget is a token bucket that many repeats share. It is full at first.
type Budget struct {
	PerSecond, Burst int
	// missing is what it lacked at takenAt, as the time that it needs to fill without strain.
	missing, takenAt time.Duration
}

// Take spends some tokens, if at least reserve others remain. Strain slows the refill, and leaves the burst.
func (b *Budget) Take(now time.Duration, tokens, reserve int, s Strain) bool {
	perToken := time.Second / time.Duration(b.PerSecond)
	missing := max(b.missing-(now-b.takenAt)/s.Stretch(1), 0) + time.Duration(tokens)*perToken
	if missing > time.Duration(b.Burst-reserve)*perToken {
		return false
	}
	b.missing, b.takenAt = missing, now
	return true
}

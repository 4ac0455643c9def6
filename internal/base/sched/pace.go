package sched

import (
	"fmt"
	"math"
	"slices"
	"time"
)

// Pace is an operator's choice of how much clients may feel moves.
type Pace uint8

// The paces. The default is zero.
const (
	Balanced Pace = iota
	Gentle
	Urgent
)

var paceNames = []string{"balanced", "gentle", "urgent"}

// Valid is false for a number that names no pace.
func (p Pace) Valid() bool { return int(p) < len(paceNames) }

func (p Pace) String() string { return paceNames[p] }

// ParsePace reverses String.
func ParsePace(name string) (Pace, error) {
	i := slices.Index(paceNames, name)
	if i < 0 {
		return 0, fmt.Errorf("%q is no pace: choose gentle, balanced or urgent", name)
	}
	return Pace(i), nil
}

// Speed is roughly how fast a drain goes under load, as a multiple of the balanced pace. It is for forecasts.
func (p Pace) Speed() float64 { return [...]float64{Balanced: 1, Gentle: 0.2, Urgent: 2}[p] }

// terms are what a pace stands for.
type terms struct {
	// The level begins at start, and stays below most.
	start, most Cost
	// least is what a pooled rate never falls below. Only a flow's terms have it.
	least Cost
	// tolerance is by what part of itself clients' delay may grow.
	tolerance float64
	drain     floor
}

func (p Pace) terms() terms {
	switch p {
	case Gentle:
		return terms{start: 0.2, most: 0.5, tolerance: 0.1, drain: floor{2 * time.Minute, 0.05, 0.5}}
	case Urgent:
		return terms{start: 4, most: 32, tolerance: 2, drain: floor{4 * time.Second, 2, 8}}
	}
	return terms{start: 1, most: 16, tolerance: 0.3, drain: floor{7 * time.Second, 0.5, 2}}
}

// floor is what a class gets however bad the signal, whose cause may after all lie elsewhere.
type floor struct {
	// patience is how long its backlog may take.
	patience time.Duration
	// While it has work the whole node's rate is at least least. Its own floor is at most most.
	least, most Cost
}

// floorMin lets work start that has come since the backlogs were last counted.
const floorMin = 0.01

func (f floor) rate(backlog Cost) Cost {
	return min(max(backlog/Cost(f.patience.Seconds()), floorMin), f.most)
}

// floor does not let a gentle pace slow what protects messages. Spills have no upper
// bound, since they must keep up with whatever publishers bring.
func (p Pace) floor(c Class) floor {
	f := p.terms().drain
	switch {
	case c == Majority:
		return Urgent.terms().drain
	case c == Repair && p == Gentle:
		return Balanced.terms().drain
	case c == Relief:
		return floor{patience: time.Second, least: 1, most: math.MaxFloat32}
	case c == Housekeeping:
		return floor{patience: 20 * time.Second, most: math.MaxFloat32}
	case c == Balance:
		return floor{2 * f.patience, f.least, f.most / 2}
	}
	return f
}

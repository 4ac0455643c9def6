package steward

import (
	"maps"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
)

// A node that leads nothing looks well, so the end of its verdict proves little. It gets its leaders back a few at a
// time, and more only while it answers promptly. If it is still sick, it then finds that out with few queues at stake.

const (
	// rationMin is how many leaders each node gives it in the first reviewPeriod, and in any at least.
	rationMin = 32
	// promptTripMax is the slowest round trip, beyond this node's own lag, that lets the ration grow.
	promptTripMax = 100 * time.Millisecond
	// rationPeriods is for how many reviewPeriods a ration is kept after it was last used up.
	rationPeriods = 30
)

// ration is how many leaders a node may be given in this reviewPeriod.
type ration struct{ size, left, periodsLeft int }

// convalescents are the nodes that have lately been suspect or sick.
type convalescents map[ident.Node]*ration

func (c convalescents) add(n ident.Node) { c[n] = &ration{rationMin, rationMin, rationPeriods} }

// mustWait reports whether n has had all the leaders that it may for now.
func (c convalescents) mustWait(n ident.Node) bool { return c[n] != nil && c[n].left <= 0 }

func (c convalescents) noteHandover(to ident.Node) {
	if r := c[to]; r != nil {
		r.left--
	}
}

// review begins a reviewPeriod.
func (c convalescents) review(isPrompt func(ident.Node) bool) {
	for n, r := range c {
		switch {
		case !isPrompt(n):
			r.size = max(r.size/2, rationMin)
		case r.left <= 0:
			r.size *= 2
		}
		if r.periodsLeft--; r.left <= 0 {
			r.periodsLeft = rationPeriods
		}
		r.left = r.size
	}
	maps.DeleteFunc(c, func(_ ident.Node, r *ration) bool { return r.periodsLeft == 0 })
}

func (s *Steward) answersPromptly(n ident.Node) bool {
	return s.mesh.RoundTrip(n) <= promptTripMax+2*s.mesh.Lag()
}

package controller

import (
	"time"

	"github.com/drover-mq/drover/internal/control/meta"
)

// steadyAfter is well beyond the time for which a node seems well on a new connection that cannot carry large packets.
const steadyAfter = 10 * time.Second

// flaps notices a run of a node that keeps going down and coming back.
type flaps struct {
	steadyAt    time.Duration
	hasRelapsed bool
}

func (f *flaps) note(old, n meta.Node, now time.Duration) {
	switch {
	case n.Boot != old.Boot:
		*f = flaps{}
	case n.Down && !old.Down:
		f.hasRelapsed = now < f.steadyAt
	case !n.Down && old.Down:
		f.steadyAt = now + steadyAfter
	}
}

// goesOn reports whether the node must be expected to go down again.
func (f *flaps) goesOn(now time.Duration) bool { return f.hasRelapsed && now < f.steadyAt }

package broker

import (
	"slices"

	"github.com/drover-mq/drover/internal/frontend/uplink"
)

// To check a permission can take a thousand times as long as to read the frame that asks for it,
// since the client chooses the name. So checks are charged to the account for routing, and while
// that is used up the channels of a user who has had a costly one take no further step.

func (c *Conn) noteCheck(steps int) {
	if steps > uplink.FreeSteps {
		c.tenants.User.HasCostlyChecks = true
		c.checks.NoteWork(steps)
	}
}

// mayCheck reports whether a channel may take its next step. If not, resumeChannels follows.
func (c *Conn) mayCheck() bool { return !c.tenants.User.HasCostlyChecks || c.checks.Allows() }

// resumeChannels lets the channels take turns at being first, since one may use up the account.
func (c *Conn) resumeChannels() {
	waiting := slices.DeleteFunc(slices.Clone(c.channels), func(ch *Channel) bool { return len(ch.steps.waiting) == 0 })
	c.resumptions++
	for i := range waiting {
		waiting[(c.resumptions+i)%len(waiting)].advance()
	}
}

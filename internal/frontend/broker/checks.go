package broker

import (
	"slices"

	"github.com/drover-mq/drover/internal/amqp/auth"
)

// To check a permission can take a thousand times as long as to read the frame that asks for it,
// since the client chooses the name. So checks are charged to the account for routing, and while
// that is used up the channels of a user who has had a costly one take no further step.

// effortPerStep is how many of a pattern's instructions take as long as a step of package routing.
const effortPerStep = 2

// checkSteps is the work of checking some names.
func checkSteps(p *auth.Permission, a auth.Access, names ...string) (steps int) {
	for _, name := range names {
		steps += p.Effort(a, name) / effortPerStep
	}
	return steps
}

func (c *Conn) noteCheck(steps int) {
	if steps > freeSteps {
		c.userTenant.hasCostlyChecks = true
		c.checks.noteWork(steps)
	}
}

// mayCheck reports whether a channel may take its next step. If not, resumeChannels follows.
func (c *Conn) mayCheck() bool { return !c.userTenant.hasCostlyChecks || c.checks.allows() }

// resumeChannels lets the channels take turns at being first, since one may use up the account.
func (c *Conn) resumeChannels() {
	waiting := slices.DeleteFunc(slices.Clone(c.channels), func(ch *Channel) bool { return len(ch.steps) == 0 })
	c.resumptions++
	for i := range waiting {
		waiting[(c.resumptions+i)%len(waiting)].advance()
	}
}

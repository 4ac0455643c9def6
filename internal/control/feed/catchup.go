package feed

import (
	"context"
	"time"

	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/control/meta/protocol"
)

const (
	// catchUpPause lies between two of a node's questions. Anybody can have a login refused, and must not load the metadata by that.
	catchUpPause   = 100 * time.Millisecond
	catchUpTimeout = 3 * time.Second
)

// catchingUp has the callers of CatchUp that came after the last question was sent.
type catchingUp struct {
	waiting  []func()
	isAsking bool
}

// CatchUp calls done once Cluster has every change that had been answered before the call, or the metadata cannot be asked.
// Only a command that takes a right away waits for all nodes, so a node calls this before it refuses a login.
func (c *Client) CatchUp(done func()) {
	if c.catchingUp.waiting = append(c.catchingUp.waiting, done); !c.catchingUp.isAsking {
		c.askToCatchUp()
	}
}

// AwaitCatchUp is CatchUp for any goroutine but the loop's. It also returns when ctx ends.
func (c *Client) AwaitCatchUp(ctx context.Context) {
	_, _ = loop.Await(ctx, c.loop, func(done func(struct{}, error)) { c.CatchUp(func() { done(struct{}{}, nil) }) })
}

func (c *Client) askToCatchUp() {
	waiting := c.catchingUp.waiting
	if c.catchingUp = (catchingUp{isAsking: len(waiting) > 0}); len(waiting) == 0 {
		return
	}
	finish := func(bool) {
		for _, done := range waiting {
			done()
		}
		c.loop.After(catchUpPause, c.askToCatchUp)
	}
	if !c.hasLeaderInReach() {
		finish(false)
		return
	}
	ask(c, protocol.Request{Op: protocol.CatchUp}, catchUpTimeout, func(*bool, error) { // A refusal follows the feed's updates as an answer does.
		c.awaitRights(c.rights.announced, catchUpTimeout, finish)
	})
}

package feed

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/control/meta/protocol"
)

const (
	// catchUpPause lies between two of a node's questions. Anybody can have a login refused, and must not load the metadata by that.
	catchUpPause   = 100 * time.Millisecond
	catchUpTimeout = 3 * time.Second
	// The node notes every pulsePeriod that it runs. A gap of standstillMin is shorter than any for which it is taken for down.
	pulsePeriod   = 200 * time.Millisecond
	standstillMin = 3 * pulsePeriod
)

// catchingUp brings Cluster up to date for logins.
//
// A revocation does not wait for a node that is down. So a node that has stood still may lack one,
// and is behind until the metadata has answered a question from after the standstill, or has proved to be out of reach.
type catchingUp struct {
	client *Client
	// waiting are the callers of CatchUp that came after the last question was sent.
	waiting  []func()
	isAsking bool

	ranAt, thawedAt time.Duration
	isBehind        bool
	// currentUntil is the time up to which a login need not ask. It passes by itself in a standstill.
	currentUntil atomic.Int64
}

// CatchUp calls done once Cluster has every change that had been answered before the call, or the metadata cannot be asked.
// Only a command that takes a right away waits for all nodes, so a node calls this before it refuses a login.
func (u *catchingUp) CatchUp(done func()) {
	if u.waiting = append(u.waiting, done); !u.isAsking {
		u.askForWaiting()
	}
}

// AwaitCatchUp is CatchUp for any goroutine but the loop's. It also returns when ctx ends.
func (u *catchingUp) AwaitCatchUp(ctx context.Context) {
	_, _ = loop.Await(ctx, u.client.loop, func(done func(struct{}, error)) { u.CatchUp(func() { done(struct{}{}, nil) }) })
}

// MayLackRevocation reports whether the node has stood still, so that it must catch up before it accepts a login. Any goroutine may ask.
func (u *catchingUp) MayLackRevocation() bool {
	until := time.Duration(u.currentUntil.Load())
	return until != 0 && u.client.loop.Exact() >= until
}

func (u *catchingUp) pulse() {
	u.client.Reach.pulse()
	if u.noteRunning(); u.isBehind && !u.isAsking {
		u.CatchUp(func() {})
	}
}

func (u *catchingUp) noteRunning() {
	now := u.client.loop.Now()
	if u.ranAt != 0 && now-u.ranAt >= standstillMin {
		u.isBehind, u.thawedAt = true, now
	}
	if u.ranAt = now; !u.isBehind {
		u.currentUntil.Store(int64(now + standstillMin))
	}
}

func (u *catchingUp) askForWaiting() {
	waiting := u.waiting
	if u.waiting, u.isAsking = nil, len(waiting) > 0; u.isAsking {
		u.ask(func() {
			for _, done := range waiting {
				done()
			}
			u.client.loop.After(catchUpPause, u.askForWaiting)
		})
	}
}

func (u *catchingUp) ask(done func()) {
	c := u.client
	if u.noteRunning(); !u.isBehind && !c.hasLeaderInReach() { // Just after a standstill, nobody seems to be in reach.
		done()
		return
	}
	askedAt := c.loop.Now()
	ask(c, protocol.Request{Op: protocol.CatchUp}, catchUpTimeout, func(_ *bool, err error) { // A refusal follows the feed's updates as an answer does.
		c.rights.awaitRights(c.rights.announced, catchUpTimeout, func(hasThem bool) {
			u.noteRunning()
			isAnswered, stoodStillSince := hasThem && err == nil, u.thawedAt > askedAt
			if u.isBehind && !isAnswered && (stoodStillSince || c.hasLeaderInReach()) {
				c.loop.After(catchUpPause, func() { u.ask(done) })
				return
			}
			u.isBehind = u.isBehind && stoodStillSince
			u.noteRunning()
			done()
		})
	})
}

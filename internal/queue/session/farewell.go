package session

import (
	"time"

	"github.com/drover-mq/drover/internal/queue"
)

// A leaving says whether a consumer's client had asked for its end before it came back from a fence. The request may wait
// behind others until after that. To the queue, such a consumer must not have come back: see queue.LeftEarlier.
type leaving struct {
	// returnedAt is when its client was last heard after a restart, or zero.
	returnedAt time.Duration
	askedAt    time.Duration
	isAsked    bool
	// hasFailed says that the client never did: its channel or its connection has failed.
	hasFailed bool
}

// NoteLeaving says that the client has asked for the consumer's end, at some time or later. A Cancel or Release will follow.
func (c *Consumer) NoteLeaving(sentAt time.Duration, hasFailed bool) {
	if l := &c.leaving; !l.isAsked {
		l.isAsked, l.askedAt, l.hasFailed = true, sentAt, hasFailed
	}
}

// undoReturn precedes a Cancel or Release.
func (c *Consumer) undoReturn() {
	if l := &c.leaving; l.isAsked && l.askedAt < l.returnedAt && !c.suspended {
		c.suspended = true
		c.SetPrefetch(c.options.Prefetch, nil)
	}
}

// farewell returns the consumer's Cancel or Release.
func (c *Consumer) farewell(v queue.Verb, o queue.Outcome) queue.Command {
	command := queue.Command{Verb: v, Consumer: c.id, N: c.session.seen, Outcome: o}
	switch client, now := c.session.client, c.session.client.loop.Now(); {
	case !c.started, c.answer != nil:
		command.Options = queue.NeverStarted
	case c.suspended && (v == queue.Release || c.restarts > 0), client.thaw.wokeAfter(now-retryAfter, now):
		command.Options = queue.LeftEarlier
	case c.leaving.isAsked && now-c.leaving.askedAt >= retryAfter:
		command.MarkLate()
	}
	if c.leaving.hasFailed && c.options.EndsQueue {
		command.Options |= queue.ClientFailed
	}
	return command
}

// markIfHeldUp precedes each sending of a command. The leader sees to the time that it takes from then on.
func (s *session) markIfHeldUp(p *pending) {
	if isFarewell := p.Verb == queue.Cancel || p.Verb == queue.Release; isFarewell && s.client.loop.Now()-p.at >= retryAfter {
		p.MarkLate()
	}
}

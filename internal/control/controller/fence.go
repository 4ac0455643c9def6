package controller

import (
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/control/meta/protocol"
)

const (
	// subjectsMax bounds each half of what a fence remembers. To forget costs a sender one more round trip.
	subjectsMax = 1 << 15
	// unnoticedDelayMax is more than a client's leaving can take to reach its queue, unless the queue has given up that client's node.
	unnoticedDelayMax = 20 * time.Second
	// leaverWait is how long that node gets to say when its client left.
	leaverWait = time.Second
)

// fence keeps a command that was abandoned, and has arrived late, from undoing a later one.
//
// A command names a moment after which its client still wanted it. It is proposed only if no command for the same
// subject has been since. Otherwise its sender learns the present moment, and tries again with the latest that it can vouch for.
// A moment before this term is too early for everything, so a new leader needs nothing from the old one.
type fence struct {
	loop loop.Loop
	last protocol.Moment
	// touchedAt, or else touchedEarlier, has the time of the last command for each subject. Any other was last touched by forgottenAt.
	touchedAt, touchedEarlier map[meta.Subject]time.Duration
	halvedAt, forgottenAt     time.Duration
}

func newFence(l loop.Loop, term uint64) *fence {
	return &fence{loop: l, last: protocol.Moment{Term: term}, touchedAt: map[meta.Subject]time.Duration{}, halvedAt: l.Now(), forgottenAt: l.Now()}
}

// now returns a later moment at each call.
func (f *fence) now() protocol.Moment {
	f.last.At = max(f.last.At+1, f.loop.Now())
	return f.last
}

// touchedSince reports whether any of the subjects may have had a command since a moment.
func (f *fence) touchedSince(then protocol.Moment, subjects []meta.Subject) bool {
	isTouched := func(s meta.Subject) bool {
		return then.Term != f.last.Term || max(f.touchedAt[s], f.touchedEarlier[s], f.forgottenAt) > then.At
	}
	return slices.ContainsFunc(subjects, func(s meta.Subject) bool { return slices.ContainsFunc(s.WithOwners(), isTouched) })
}

// judge returns the command to propose, or nil if it may have been overtaken. One without a moment has no client, or is from an older release.
func (f *fence) judge(s *meta.State, cmd meta.Command, request *protocol.Request) meta.Command {
	switch wantedAt := request.WantedAt; {
	case wantedAt == nil:
		return cmd
	case f.touchedSince(*wantedAt, append(meta.Subjects(cmd), meta.Adds(cmd)...)):
		return nil
	case !f.touchedSince(*wantedAt, s.Endangers(cmd)):
		return cmd
	case request.TurnedBack < protocol.TurnsBackMax:
		return nil
	}
	return meta.AsLate(cmd)
}

// pass notes a command that is about to be proposed.
func (f *fence) pass(s *meta.State, cmd meta.Command) {
	now := f.now().At
	if len(f.touchedAt) > subjectsMax {
		f.touchedAt, f.touchedEarlier = map[meta.Subject]time.Duration{}, f.touchedAt
		f.halvedAt, f.forgottenAt = now, f.halvedAt
	}
	for _, subject := range append(meta.Subjects(cmd), s.Supersedes(cmd)...) {
		f.touchedAt[subject] = now
	}
}

// yieldToLeaver is for a deletion without a moment. If it could take along an exchange that has lately been declared,
// the node of the queue's last client goes first, since only that can tell whether the client had left by then.
func (t *term) yieldToLeaver(c meta.DeleteQueue, next func(meta.DeleteQueue)) {
	q, lately := t.state.Queues.Record(c.Group), protocol.Moment{Term: t.number, At: t.loop.Now() - unnoticedDelayMax}
	if q == nil || !q.EndsWithItsClients() || !t.fence.touchedSince(lately, t.state.Endangers(c)) {
		next(c)
		return
	}
	c.Late = true
	t.after(leaverWait, func() { next(c) })
}

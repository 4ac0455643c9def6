package session

import (
	"cmp"
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/queue/session/protocol"
)

// A leader whose copies lack disk space cannot simply leave a publish waiting. The
// queue applies a session's commands in order, so the acks that would free the space
// would wait behind it. Instead the leader logs a Defer in the publish's place. From
// then on the queue refuses every message of the session, until a Resume. The session
// keeps those publishes, and sends them again in order once the leader has room.
//
// The refusal is replicated state. So whatever becomes of leaders and requests, no
// later message can get in ahead of one that was deferred.

const (
	// A hold is often over within a round trip. So the session asks soon, and then less often.
	pollPauseMin = 5 * time.Millisecond
	pollPauseMax = 500 * time.Millisecond
	// tellAfter is how long a hold lasts before publishers are told. By then a
	// full copy's replacement has begun, if there is going to be one.
	tellAfter = 1500 * time.Millisecond
)

// Waiter is a Confirmer that wants to know of holds.
type Waiter interface {
	Confirmer
	// Held is called with a reason for each publish that has been held for a while, and
	// with none before that publish is sent again or answered.
	Held(reason string)
	// Abandoned reports whether nobody waits for the answers any more. Publishes
	// that are held then fail with ErrNoRoom.
	Abandoned() bool
}

// Yielder is a Confirmer that may take back a publish which is held.
type Yielder interface {
	// Yields reports whether the publish with a tag is to fail with ErrRejected, and wait no longer.
	Yields(tag uint64) bool
}

// Debtor is a Confirmer whose publishes may come to hold up acks only after they were made.
type Debtor interface {
	// IsWorker reports whether they should have FromWorker by now.
	IsWorker() bool
}

// hold is the publishes of a session that wait for disk space.
//
// Invariant: every message among the pending commands has a number of at
// most last, and is certain to be refused.
type hold struct {
	session *session
	last    uint64
	// refused came back from the queue, and unsent were published after all of those.
	refused, unsent []pending
	// reason is the last that the leader gave, and told says that Waiters have heard it.
	reason string
	told   bool
	// hasFloorUser says that a message which may use its vhost's floor has come since shareFloor.
	hasFloorUser bool

	began, heardAt, pause time.Duration
	timer                 *loop.Timer
}

// count may be called on nil.
func (h *hold) count() int {
	if h == nil {
		return 0
	}
	return len(h.refused) + len(h.unsent)
}

// beginHold follows the result that says that the queue has begun to refuse messages.
func (s *session) beginHold() {
	s.hold = &hold{session: s, last: s.applied + uint64(s.numbered)}
	for i := range s.pending.len {
		if p := s.pending.pop(); i >= s.numbered && p.Verb.AddsMessage() {
			s.client.stats.Unanswered--
			s.hold.keep(&s.hold.unsent, p)
		} else {
			s.pending.push(p)
		}
	}
}

// keep holds a message.
func (h *hold) keep(list *[]pending, p pending) {
	s, now := h.session, h.session.client.loop.Now()
	if h.count() == 0 {
		h.timer.Stop()
		h.began, h.heardAt, h.pause, h.told = now, now, pollPauseMin, false
	}
	p.sends, p.sentBytes = 0, 0
	*list, h.hasFloorUser = append(*list, p), h.hasFloorUser || p.mayUseFloor()
	h.tell(&p, h.reason)
	s.usedAt = now
	if !h.timer.Pending() {
		h.timer = s.client.loop.After(h.pause, h.poll)
	}
}

// tell passes news of a publish to its Waiter, if publishers have been told of the hold.
func (h *hold) tell(p *pending, reason string) {
	if w, ok := p.confirmer.(Waiter); ok && h.told {
		w.Held(reason)
	}
}

// poll asks the leader whether it has room yet. A hold has no time limit while the leader answers.
func (h *hold) poll() {
	s, now := h.session, h.session.client.loop.Now()
	if now-h.heardAt >= patience {
		h.fail(ErrUnavailable, func(p *pending) bool { return !p.isKept() })
	}
	h.fail(ErrNoRoom, func(p *pending) bool {
		w, ok := p.confirmer.(Waiter)
		// A dead letter is still in its own queue, which tries again.
		return ok && w.Abandoned() || p.Verb == queue.Forward && now-h.began >= tellAfter
	})
	h.fail(ErrRejected, func(p *pending) bool {
		y, ok := p.confirmer.(Yielder)
		return ok && y.Yields(p.tag)
	})
	for _, list := range [][]pending{h.refused, h.unsent} {
		h.hasFloorUser = h.hasFloorUser || slices.ContainsFunc(list, func(p pending) bool { return !p.mayUseFloor() && p.holdsUpAcks() })
	}
	if !h.told && h.reason != "" && now-h.began >= tellAfter {
		h.told = true
		for _, p := range slices.Concat(h.refused, h.unsent) {
			h.tell(&p, h.reason)
		}
	}
	if s.found && s.pending.len == 0 && h.count() > 0 {
		// The answers to its polls are then all the progress that there is. Without them it looks for another leader.
		s.progressAt = h.heardAt
		s.chase(now)
	}
	s.owed.hello = s.found
	s.flushSoon()
	if h.count() > 0 && !h.timer.Pending() {
		s.usedAt, h.pause = now, min(h.pause+h.pause/2, pollPauseMax)
		h.timer = s.client.loop.After(h.pause, h.poll)
	}
}

// fail answers the held publishes that match. None of them has applied. It may be called on nil.
func (h *hold) fail(err error, match func(*pending) bool) {
	if h == nil {
		return
	}
	var failed []pending
	for _, list := range []*[]pending{&h.refused, &h.unsent} {
		*list = slices.DeleteFunc(*list, func(p pending) bool {
			fails := match(&p)
			if fails {
				failed = append(failed, p)
			}
			return fails
		})
	}
	for i := range failed {
		h.tell(&failed[i], "")
	}
	for i := range failed { // Only now, since an answer may lead to another publish.
		h.session.answer(&failed[i], 0, queue.Result{}, err)
	}
}

func (p *pending) mayUseFloor() bool {
	return p.Verb == queue.Forward || p.Options&queue.FromWorker != 0
}

func (p *pending) holdsUpAcks() bool {
	d, ok := p.confirmer.(Debtor)
	return ok && d.IsWorker()
}

// shareFloor gives the publishes ahead of a letter or a worker's result its right to the floor. They would otherwise wait
// for room that only it can free. It reports whether the first message has gained that, so that the leader must judge it again.
func (h *hold) shareFloor() (isFirstChanged bool) {
	if !h.hasFloorUser {
		return false
	}
	h.hasFloorUser = false
	isAhead := false
	for _, list := range [][]pending{h.unsent, h.refused} {
		for i := range slices.Backward(list) {
			isAhead = isAhead || list[i].mayUseFloor() || list[i].holdsUpAcks()
			if isFirstChanged = isAhead && !list[i].mayUseFloor(); isFirstChanged {
				list[i].Options |= queue.FromWorker
			}
		}
	}
	return isFirstChanged
}

// review takes the leader's word on whether it has room, and ends the hold if it can. It may be called on nil.
func (h *hold) review(noRoom string) {
	if h == nil {
		return
	}
	s := h.session
	h.heardAt = s.client.loop.Now()
	if noRoom != protocol.CopiesLag {
		h.reason = cmp.Or(noRoom, h.reason)
	} else if !h.told {
		h.reason = ""
	}
	if s.applied < h.last || noRoom != "" && !h.shareFloor() {
		return
	}
	h.timer.Stop()
	s.push(pending{Command: queue.Command{Verb: queue.Resume}})
	for _, p := range slices.Concat(h.refused, h.unsent) {
		h.tell(&p, "")
		s.push(p)
	}
	s.hold = nil
}

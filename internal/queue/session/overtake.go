package session

import (
	"github.com/drover-mq/drover/internal/queue"
)

// All clients of one cell share their session with a queue. Publishers can have seconds' worth of
// messages waiting for its window, and consumers get nothing more until their acks and credit have applied.
// So those two go ahead of publishes that have yet to be sent. See journal/acks-pass-waiting-publishes.md.

// enqueue gives a command its place among the pending ones.
func (s *session) enqueue(p pending) {
	place := s.pending.len
	switch {
	case p.overtakes() && s.isWindowFull():
		place = s.firstMovable()
	case p.from != nil:
		place = s.placeOfPublish(&p)
	}
	if place < s.pending.len {
		p.at = s.pending.at(place).at // Commands are in the order of their times.
	}
	s.pending.insert(place, p)
	if !p.yields() {
		s.lastInOrder = s.applied + uint64(place) + 1
	}
}

// firstMovable is the place of the first command that may be overtaken, or else the end.
func (s *session) firstMovable() int {
	return min(max(s.numbered, int(max(s.lastInOrder, s.applied)-s.applied)), s.pending.len)
}

func (s *session) placeOfPublish(p *pending) (place int) {
	p.isExpress = false // It may have been so before a hold.
	if p.yields() {
		place, p.isExpress = s.client.door.expressPlace(s, p)
	}
	if !p.isExpress {
		place, p.from.queuedAt = s.pending.len, p.at
	}
	return place
}

// isWindowFull also holds just after an answer has made room, if commands of an earlier turn are about to take that.
func (s *session) isWindowFull() bool {
	return s.sentBytes >= windowBytes || s.sending.Waiting() || s.isBehind
}

func (p *pending) overtakes() bool {
	return p.Verb == queue.Credit || p.Verb == queue.Settle && p.Outcome == queue.Ack && !p.parting
}

// yields is false for a worker's publish, since the ack may be that of the job which it answers.
func (p *pending) yields() bool { return p.Verb == queue.Publish && p.Options&queue.FromWorker == 0 }

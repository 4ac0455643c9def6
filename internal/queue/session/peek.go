package session

import (
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/net/peer"
	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/queue/session/protocol"
)

// peekPatience is how long a peek may take before its question goes through the log.
const peekPatience = 50 * time.Millisecond

// A peek asks the leader for a queue's counts, without an entry and so without a sync.
// It has no number in the session and is never sent again: if anything is unusual it
// fails, and the caller submits an ordinary command.
type peek struct {
	id    uint64
	timer *loop.Timer
	done  func(counts protocol.Counts, ok bool)
}

// peek calls done at once if it does not try.
func (s *session) peek(forGet bool, done func(counts protocol.Counts, ok bool)) {
	s.rouse()
	if !s.found || !s.mayPeek(forGet) {
		done(protocol.Counts{}, false)
		return
	}
	c := s.client
	c.peeks++
	p := &peek{id: c.peeks, done: done}
	p.timer = c.loop.After(peekPatience, func() { s.peeked(protocol.Counts{ID: p.id}) })
	s.errands().peeks, s.usedAt = append(s.errands().peeks, p), c.loop.Now()
	s.wakeBy(s.usedAt + idleAfter)
	head := protocol.Header{Kind: protocol.KindPeek, Group: s.group, Epoch: s.epoch}
	c.mesh.Send(s.leader, peer.ToQueue, protocol.Peek{ID: p.id, ForGet: forGet}.Append(head.Append(c.scratch[:0])))
}

// mayPeek reports whether a peek would overtake nothing that could change its answer.
// Acks cannot fill an empty queue, and change the counts only by making room for a consumer.
func (s *session) mayPeek(forGet bool) bool {
	isHarmless := func(verb queue.Verb, o queue.Outcome) bool {
		return verb == queue.Settle && o == queue.Ack && (forGet || s.consumers.Len() == 0)
	}
	for i := range s.pending.len {
		if p := s.pending.at(i); !isHarmless(p.Verb, p.Outcome) {
			return false
		}
	}
	return s.settlements.count == 0 || isHarmless(queue.Settle, s.settlements.outcome)
}

func (s *session) peeked(counts protocol.Counts) {
	i := slices.IndexFunc(s.errands().peeks, func(p *peek) bool { return p.id == counts.ID })
	if i < 0 {
		return
	}
	p := s.errands().peeks[i]
	s.errands().peeks = slices.Delete(s.errands().peeks, i, i+1)
	p.timer.Stop()
	p.done(counts, counts.Known)
}

// failPeeks follows the end of the session, which their answers would no longer find.
func (s *session) failPeeks() {
	for s.rare != nil && len(s.rare.peeks) > 0 {
		s.peeked(protocol.Counts{ID: s.rare.peeks[0].id})
	}
}

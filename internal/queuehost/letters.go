package queuehost

import (
	"time"

	"github.com/drover-mq/drover/internal/queue"
)

// A round of dead letters is bounded by these.
const (
	roundLetters = 512
	roundBytes   = 4 << 20
)

// letters is how far a leader has got with its queue's dead messages. They go
// in rounds, and stay in the queue until they are confirmed, so a new leader
// may repeat some but loses none.
type letters struct {
	next    uint64 // the position after the last one confirmed
	inRound bool
	retryAt time.Duration
	bodies  bodies
}

func (l *leader) passLetters() {
	t := &l.letters
	if t.inRound || l.state.Stats().Dead == 0 || l.deposed() {
		return
	}
	if l.now() < t.retryAt {
		l.wakeBy(t.retryAt)
		return
	}
	var round []letter
	bytes := 0
	for position, m := range l.state.Dead(t.next) {
		payload, ok := l.payload(&t.bodies, m)
		if !ok && len(round) == 0 {
			l.fetch(&t.bodies, l.unpassed, l.stepSoon)
		}
		if !ok || len(round) == roundLetters || bytes >= roundBytes {
			break
		}
		round = append(round, letter{position, m.Reason, payload})
		bytes += len(payload)
	}
	if len(round) > 0 {
		l.startRound(round)
	}
}

type letter struct {
	position uint64
	why      queue.Reason
	payload  []byte
}

func (l *leader) unpassed(yield func(*queue.Message) bool) {
	for _, m := range l.state.Dead(l.letters.next) {
		if !yield(m) {
			return
		}
	}
}

func (l *leader) startRound(round []letter) {
	l.letters.inRound = true
	settings, _, _ := l.state.Settings()
	first, left := round[0].position, len(round)
	end := first + uint64(left)
	firstFailure := end
	for _, letter := range round {
		position := letter.position
		l.host.options.DeadLetter(l.id, settings, letter.why, letter.payload, func(ok bool) {
			if !ok {
				firstFailure = min(firstFailure, position)
			}
			if left--; left == 0 && !l.deposed() {
				l.endRound(first, firstFailure, end)
			}
		})
	}
}

func (l *leader) endRound(first, firstFailure, end uint64) {
	t := &l.letters
	t.inRound, t.next = false, firstFailure
	if firstFailure > first {
		l.add(queue.Op{Kind: queue.Bury, First: firstFailure}, true)
	}
	if firstFailure < end {
		t.retryAt = l.now() + retryAfter
	}
	l.stepSoon()
}

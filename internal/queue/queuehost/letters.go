package queuehost

import (
	"maps"
	"time"

	"github.com/drover-mq/drover/internal/queue"
)

// A round of dead letters is bounded by these.
const (
	roundLetters = 512
	roundBytes   = 4 << 20
)

// lettersPauseMax bounds the pause after a round that failed. A dead letter may
// wait for days for somebody to make its exchange.
const lettersPauseMax = 8 * retryAfter

// letters is how far a leader has got with its queue's dead messages. They go
// in rounds, and stay in the queue until they are confirmed, so a new leader
// may repeat some but loses none.
//
// They leave the queue only from the front. One that keeps failing lets up to a
// round's worth go past it, which is then the most that a new leader repeats.
type letters struct {
	next    uint64          // the first position that is not confirmed
	ahead   map[uint64]bool // the later positions that are
	inRound bool
	pause   time.Duration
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
	for position, m := range l.due {
		payload, ok := l.payload(&t.bodies, m)
		if !ok && len(round) == 0 {
			l.fetch(&t.bodies, l.unpassed, l.stepSoon)
		}
		if !ok || bytes >= roundBytes {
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

// due yields the letters that the next round may take, with their positions.
func (l *leader) due(yield func(uint64, *queue.Message) bool) {
	left := roundLetters
	for position, m := range l.state.Dead(l.letters.next) {
		if left--; left < 0 || !l.letters.ahead[position] && !yield(position, m) {
			return
		}
	}
}

func (l *leader) unpassed(yield func(*queue.Message) bool) {
	for _, m := range l.due {
		if !yield(m) {
			return
		}
	}
}

func (l *leader) startRound(round []letter) {
	t := &l.letters
	// A change of settings may have dropped those that were at the front.
	if t.inRound, t.next = true, round[0].position; t.ahead == nil {
		t.ahead = make(map[uint64]bool)
	}
	settings, _, _ := l.state.Settings()
	left, failed := len(round), false
	for _, letter := range round {
		position := letter.position
		l.host.options.DeadLetter(l.id, settings, letter.why, letter.payload, func(ok bool) {
			if failed = failed || !ok; ok {
				t.ahead[position] = true
			}
			if left--; left == 0 && !l.deposed() {
				l.endRound(failed)
			}
		})
	}
}

func (l *leader) endRound(failed bool) {
	t := &l.letters
	first := t.next
	for t.ahead[t.next] {
		t.next++
	}
	maps.DeleteFunc(t.ahead, func(position uint64, _ bool) bool { return position < t.next })
	if t.inRound = false; len(t.ahead) == 0 {
		t.ahead = nil
	}
	if t.next > first {
		l.add(queue.Op{Kind: queue.Bury, First: t.next}, true)
		t.pause = 0
	}
	if failed {
		t.pause = min(max(2*t.pause, retryAfter), lettersPauseMax)
		t.retryAt = l.now() + t.pause
	}
	l.stepSoon()
}

package session

import (
	"time"

	"github.com/drover-mq/drover/internal/base/loop"
)

const (
	// wakesMax is how many idle queues one sender may have publishes on their way to.
	wakesMax = 128
	// wakePatience is how long queues that do not answer can hold up a sender's others.
	wakePatience = 20 * time.Millisecond
	// patienceLags of the loop's lag are waited if that is longer. Answers are then late for lack of CPU, and more wakes would delay everybody.
	patienceLags = 24
	patienceMax  = 250 * time.Millisecond
)

// Sender stands for one client's channel. The zero value is ready for use.
//
// A publish to an idle queue needs a Raft entry of its own, which costs each loop on its way much more than
// a message does. A burst to thousands of queues would make all those turns long, and every other client would wait
// for each of them. So a sender's publishes to further idle queues wait here. See journal/bounded-turns.md.
type Sender struct {
	waking int
	// count is raised when the queues in waking are given up on.
	count uint64
	line  []*session
	timer *loop.Timer

	door doorPlace
	// queuedAt is the time of its last publish that took the last place among a session's commands.
	queuedAt time.Duration
}

// wake is a session's place with the sender that last found it idle.
type wake struct {
	by    *Sender
	count uint64
	waits bool
}

// Send calls publish, which gives q a message. Messages keep their order in each queue, whoever sent them.
func (from *Sender) Send(q *Queue, publish func()) {
	s := q.session()
	if s.pending.len == 0 && !s.dirty {
		if s.endWake(); from.waking < wakesMax {
			from.beginWake(s)
		} else {
			s.wake, from.line = wake{by: from, waits: true}, append(from.line, s)
			from.bePatient(s.client.loop)
		}
	}
	s.client.sender = from
	publish()
	s.client.sender = nil
}

// waitsForSender reports whether what the session is being given is from the sender in whose line it waits.
func (s *session) waitsForSender() bool { return s.wake.waits && s.wake.by == s.client.sender }

func (from *Sender) beginWake(s *session) {
	from.waking++
	s.wake = wake{by: from, count: from.count}
}

// endWake follows an answer from the queue.
func (s *session) endWake() {
	w := s.wake
	if s.wake = (wake{}); w.by != nil && !w.waits && w.count == w.by.count {
		w.by.waking--
		w.by.admit()
	}
}

func (from *Sender) admit() {
	for from.waking < wakesMax && len(from.line) > 0 {
		s := from.line[0]
		from.line[0], from.line = nil, from.line[1:]
		if s.wake.waits && s.wake.by == from && !s.closed {
			from.beginWake(s)
			s.sendingGranted()
		}
	}
}

func (from *Sender) bePatient(l loop.Loop) {
	if len(from.line) > 0 && !from.timer.Pending() {
		from.timer = l.After(min(max(wakePatience, patienceLags*l.Lag()), patienceMax), func() {
			from.count, from.waking = from.count+1, 0
			from.admit()
			from.bePatient(l)
		})
	}
}

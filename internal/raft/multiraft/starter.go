package multiraft

import (
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/raft/rejoin"
)

// After a restart each copy costs questions and an election. If a dense node began them all at once, the few queues that clients
// wait for would wait behind the rest. So a queue's copy stays Starting until a gateway or another copy asks for it, or the starter
// reaches it. To stay silent for longer is always safe. See journal/lazy-starts.md.

const (
	// startBurst copies start every startPace, which is longer while the loop lags.
	startBurst = 32
	startPace  = 4 * time.Millisecond
	// startWindow of them may await answers from nodes that run, so that a quick node does not bury a slow one in questions.
	startWindow = 256
	// startPatience is how long one keeps its place in that window. A node that runs may be unable to answer for good.
	startPatience = time.Second
)

// starter starts the copies that nobody has asked for.
type starter struct {
	loop   loop.Loop
	line   []*Replica
	window []started
}

type started struct {
	r  *Replica
	at time.Duration
}

// Unstarted reports whether nothing has needed the copy since its node started. It has no leader, and nothing stands in the way of one.
func (r *Replica) Unstarted() bool { return r.unstarted }

// start has the copy take part as soon as the run is confirmed.
func (r *Replica) start() {
	if r.unstarted {
		r.unstarted = false
		r.touch()
		r.changed()
	}
}

// startNow is start for a copy that is about to take a message.
func (r *Replica) startNow() {
	r.start()
	if r.Status() == rejoin.Starting && r.host.evidence.confirmed && r.id != ident.MetaGroup {
		r.process()
	}
}

// begin takes a host's copies when the run is confirmed. Those that have been asked for start at once. Shelves come next, since each stands for many.
func (s *starter) begin(all []*Replica) {
	var singles []*Replica
	for _, r := range all {
		switch {
		case r.unstarted && r.shelf != nil:
			s.line = append(s.line, r)
		case r.unstarted:
			singles = append(singles, r)
		case !r.stopped():
			r.touch()
		}
	}
	s.line = append(s.line, singles...)
	s.run()
}

func (s *starter) isDone() bool { return len(s.line) == 0 }

func (s *starter) run() {
	now := s.loop.Now()
	s.window = slices.DeleteFunc(s.window, func(w started) bool { return now-w.at > startPatience || !w.r.rejoin.expectsAnswers() })
	room := min(startBurst, startWindow-len(s.window))
	for ; len(s.line) > 0 && room > 0; s.line = s.line[1:] {
		if r := s.line[0]; r.unstarted {
			r.start()
			s.window = append(s.window, started{r, now})
			room--
		}
	}
	if s.isDone() {
		s.line, s.window = nil, nil
		return
	}
	s.loop.After(loop.Yielding(s.loop, startPace), s.run)
}

package session

import (
	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/queue"
)

// creditBytes must be below queue.WindowBytes, so that a consumer whose
// window is full always has enough to give back.
const creditBytes = queue.WindowBytes / 4

// A consumer gets at most its window in the time that a Credit takes to be answered, which is two round trips.
// So one that writes half of that meanwhile gets a wide window, until it is slower again or memory is short.
// See journal/busy-queues-at-a-distance.md.
type window struct {
	// passedBytes has been written, and not yet given back as credit.
	passedBytes uint64
	// One Credit at a time is watched. sinceWatched is what has been given back with it and after it, or zero once it is answered.
	sinceWatched uint64
	isFast       bool
	// sheddingBytes has yet to be shed, and advancedBytes has been given back before it was written: see shed.go.
	isShedding    bool
	sheddingBytes int64
	advancedBytes uint64
	// sparedBytes is what it has kept while shedding, less what it has written since.
	sparedBytes uint64
}

func (c *Consumer) addCredit(bytes uint64) {
	if c.window.passedBytes += bytes; c.window.passedBytes >= creditBytes && !c.stopped {
		c.giveCredit()
	}
}

func (c *Consumer) giveCredit() {
	w, client := &c.window, c.session.client
	p := pending{Command: queue.Command{Verb: queue.Credit, Consumer: c.id, N: w.passedBytes}, lasting: true}
	if w.sinceWatched == 0 {
		p.done = func(_ queue.Result, err error) {
			w.isFast, w.sinceWatched = err == nil && w.sinceWatched >= queue.WindowBytes/2, 0
		}
	}
	w.sinceWatched, w.passedBytes = w.sinceWatched+w.passedBytes, 0
	if w.isFast && client.mayWiden() && !c.IsShedding() {
		p.Options = queue.Widens
	}
	c.session.submit(p)
}

func (c *Client) mayWiden() bool {
	return !c.crowded.Load() && c.Version != nil && c.Version() >= version.Sixth
}

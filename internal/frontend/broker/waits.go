package broker

import "time"

// longWait is the shortest wait for Drover that is not part of a job's ordinary time.
const longWait = 100 * time.Millisecond

// waits measures how long Drover keeps a client waiting for answers, without a time for each request.
//
// It goes in rounds. A round has the requests that were unanswered when it began, and ends with the last answer to those.
type waits struct {
	last, lastInRound   uint64 // numbers of requests
	unanswered, inRound int
	roundBegan          time.Duration
	// earlier is the sum of the long rounds that have ended.
	earlier time.Duration
}

// begin returns the number of a new request, which is never zero.
func (w *waits) begin(now func() time.Duration) (request uint64) {
	w.last++
	w.unanswered++
	if w.inRound == 0 {
		w.beginRound(now())
	}
	return w.last
}

func (w *waits) beginRound(now time.Duration) {
	w.lastInRound, w.inRound, w.roundBegan = w.last, w.unanswered, now
}

// end notes the answer to a request. It ignores zero.
func (w *waits) end(request uint64, now func() time.Duration) {
	if request == 0 {
		return
	}
	w.unanswered--
	if request > w.lastInRound {
		return
	}
	if w.inRound > 1 {
		w.inRound--
		return
	}
	at := now()
	w.earlier = w.total(at)
	w.beginRound(at)
}

// current is how long some unanswered request is known to have waited.
func (w *waits) current(now time.Duration) time.Duration {
	if w.inRound == 0 {
		return 0
	}
	return now - w.roundBegan
}

// total is the time that the client has spent in long waits.
func (w *waits) total(now time.Duration) time.Duration {
	if current := w.current(now); current >= longWait {
		return w.earlier + current
	}
	return w.earlier
}

// KeepWaiting says that the caller keeps back something that the client has sent, until it calls done once.
// A client that times out or leaves for that reason is charged no delivery attempt.
func (c *Conn) KeepWaiting() (done func()) {
	request := c.waits.begin(c.b.node.Loop.Now)
	return func() { c.waits.end(request, c.b.node.Loop.Now) }
}

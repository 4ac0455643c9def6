package deadletter

import "time"

const (
	// windowTargets is how many targets are asked at a time. Each costs an entry, and a wake if it is idle. To ask
	// 100,000 in one turn would stop this node, and then those of the targets, for seconds.
	windowTargets = 1024
	// With more than windowsMax windows of targets, the window grows instead.
	windowsMax = 96
	// A step passes over all cursors, at about a microsecond each. With more than a window of them, steps are so far apart for each.
	cursorRest = 2 * time.Microsecond
	// windowPatience is how long a target that does not answer keeps its place.
	windowPatience = time.Second
)

// A window bounds the targets that a forwarder waits for, and gives them their turns in a circle.
type window struct {
	room int // in this step
	// next is the index of the cursor that has the first turn.
	next int
	// restsUntil leaves the loop to others after a long step.
	restsUntil time.Duration
}

func (w *window) isShut() bool { return w.room <= 0 }

func (c *cursor) awaitsAnswer() bool { return c.awaited > 0 || c.knocking }

// shipAll takes the next step with every parcel.
func (f *Forwarder) shipAll() {
	w, cursors := &f.window, f.plan.cursors
	w.room, f.hasParcels = max(windowTargets, len(cursors)/windowsMax), false
	if len(cursors) > windowTargets {
		w.restsUntil = f.now + cursorRest*time.Duration(len(cursors))
	}
	opensAt := f.now + windowPatience
	for _, c := range cursors {
		if until := c.askedAt + windowPatience; c.awaitsAnswer() && f.now < until {
			w.room, opensAt = w.room-1, min(opensAt, until)
		}
	}
	first := w.next
	for i := range cursors {
		index := (first + i) % len(cursors)
		c := cursors[index]
		wasAsked := c.awaitsAnswer()
		f.ship(c)
		if c.awaitsAnswer() && !wasAsked {
			c.askedAt, w.room = f.now, w.room-1
			if w.isShut() {
				w.next = index + 1
			}
		}
		f.hasParcels = f.hasParcels || len(c.parcel) > 0
	}
	if w.isShut() {
		f.source.StepBy(opensAt)
	}
}

package gateway

// verdict is what is known about one publish.
type verdict uint8

const (
	saved verdict = 1 << iota
	lost
	told // added once the client has been sent the verdict
)

// confirms numbers a channel's publishes, and turns their results into few frames.
//
// Results that have no unanswered publish before them are sent as one frame for
// each run of equal verdicts. The others are sent singly and at once, so that a
// stalled queue holds up no other.
//
// A multiple ack never spans a nack, even one sent long before. The protocol allows
// it, but amqp091-go would then report the nacked publish as confirmed.
type confirms struct {
	retired uint64    // all tags up to this one have been told
	window  []verdict // of the later tags; zero while unknown
	fresh   []uint64  // tags with a verdict since the last flush
}

// next returns the tag of a new publish.
func (c *confirms) next() uint64 {
	c.window = append(c.window, 0)
	return c.retired + uint64(len(c.window))
}

func (c *confirms) resolve(tag uint64, v verdict) {
	c.window[tag-c.retired-1] = v
	c.fresh = append(c.fresh, tag)
}

type confirmFunc func(tag uint64, v verdict, multiple bool)

// flush sends all verdicts that have not been told.
func (c *confirms) flush(send confirmFunc) {
	for len(c.window) > 0 && c.window[0] != 0 {
		c.retireRun(send)
	}
	for _, tag := range c.fresh {
		if tag > c.retired {
			v := &c.window[tag-c.retired-1]
			send(tag, *v, false)
			*v |= told
		}
	}
	c.fresh = c.fresh[:0]
}

func (c *confirms) retireRun(send confirmFunc) {
	run := c.window[0] &^ told
	var n, untold int
	var lastUntold uint64
	for ; n < len(c.window) && c.window[n]&^told == run; n++ {
		if c.window[n]&told == 0 {
			untold, lastUntold = untold+1, c.retired+uint64(n)+1
		}
	}
	if untold > 0 {
		send(lastUntold, run, untold > 1)
	}
	if c.retired += uint64(n); n == len(c.window) {
		c.window = c.window[:0] // start again at the front, and allocate nothing
	} else {
		c.window = c.window[n:]
	}
}

// flushSaved is the last flush of a channel that has failed. It leaves out the
// nacks, so that the client sees the error that caused them instead.
func (c *confirms) flushSaved(send confirmFunc) {
	for _, tag := range c.fresh {
		if c.window[tag-c.retired-1] == saved {
			send(tag, saved, false)
		}
	}
	*c = confirms{}
}

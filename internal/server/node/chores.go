package node

import "time"

// started is the origin of the periods of all chores that run off the loop.
var started = time.Now()

// nextPeriod is time.After for such a chore. Each wake-up of an idle process costs far more than
// the chore does, so all periods that are multiples of each other end together.
func nextPeriod(period time.Duration) <-chan time.Time {
	return time.After(period - time.Since(started)%period)
}

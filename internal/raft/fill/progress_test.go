package fill

import (
	"testing"
	"time"
)

func TestTheGaugeTellsAWaitFromSlowAndFastFetching(t *testing.T) {
	for name, c := range map[string]struct {
		bytesPerReview   int
		isWaiting        bool
		isStuck, isQuick bool
	}{
		"nothing is asked for, as under a limit": {},
		"nothing arrives":                        {isWaiting: true, isStuck: true},
		"a little arrives":                       {bytesPerReview: 4 << 10, isWaiting: true},
		"a backlog arrives":                      {bytesPerReview: 16 << 20, isWaiting: true, isQuick: true},
	} {
		var g gauge
		now := time.Second
		for ; now < 10*time.Second; now += reviewPeriod {
			if c.bytesPerReview > 0 {
				g.stored(c.bytesPerReview, now)
			}
			g.review(c.isWaiting, now)
		}
		if isStuck, isQuick := g.read(stuckAfter, now); isStuck != c.isStuck || isQuick != c.isQuick {
			t.Errorf("%s: stuck %t, fast %t", name, isStuck, isQuick)
		}
	}
}

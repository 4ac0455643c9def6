package thread

import (
	"testing"
	"time"
)

func TestBulkWorkKeepsMostOfItsTimeOnACrowdedMachine(t *testing.T) {
	const piece, pieces = 100 * time.Microsecond, 10_000
	for _, c := range []struct {
		othersRunFor time.Duration
		yieldsMin    int
	}{{piece / 2, pieces}, {12 * time.Millisecond, 10}} {
		holidayUntil.Store(0)
		now, yields := time.Duration(0), 0
		for range pieces {
			now += piece
			yield(func() time.Duration { return now }, func() { now, yields = now+c.othersRunFor, yields+1 })
		}
		if yields < c.yieldsMin || now > pieces*piece*3/2 {
			t.Errorf("%+v: it yielded %d times, and took %v", c, yields, now)
		}
	}
	holidayUntil.Store(0)
}

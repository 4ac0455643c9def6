package node

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestChoresThatBeginApartWakeTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		seldom := nextPeriod(time.Second)
		time.Sleep(70 * time.Millisecond)
		if often, at := <-nextPeriod(time.Second/4), <-seldom; at.Sub(often)%(time.Second/4) != 0 {
			t.Errorf("they wake %v apart", at.Sub(often))
		}
	})
}

package socket

import (
	"testing"
	"time"
)

func TestEveryRingIsAnsweredAndOnlyACrowdedOnePacesTheRounds(t *testing.T) {
	for _, isCrowded := range []bool{false, true} {
		answers := make(chan bool, 1)
		var isRung bool
		p, err := NewPoller(func(round func() bool) {
			if isPaced := round(); isRung {
				isRung = false
				answers <- isPaced
			}
		})
		if err != nil {
			t.Fatal(err)
		}
		ring, wasPaced := p.Bell(func() { isRung = true }), false
		for start := time.Now(); time.Since(start) < 10*crowdWindow || isCrowded && !wasPaced && time.Since(start) < 10*time.Second; {
			ring(isCrowded)
			select {
			case isPaced := <-answers:
				wasPaced = wasPaced || isPaced
			case <-time.After(10 * time.Second):
				t.Fatal("a ring was not answered")
			}
		}
		if err := p.Close(); err != nil || wasPaced != isCrowded {
			t.Errorf("crowded: %v; paced: %v; closing: %v", isCrowded, wasPaced, err)
		}
		ring(isCrowded)
	}
}

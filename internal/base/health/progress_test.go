package health

import (
	"testing"
	"time"
)

func TestProgress(t *testing.T) {
	for name, c := range map[string]struct {
		count func(second int) int
		want  int // the first second of the standstill, or zero if there is none
	}{
		"nothing waits":              {func(int) int { return 0 }, 0},
		"a wait that shrinks slowly": {func(s int) int { return 100 - s/4 }, 0},
		"a wait that is still found": {func(s int) int { return s }, 0},
		"a wait that stays":          {func(int) int { return 7 }, 6},
		"a wait that stops halfway":  {func(s int) int { return max(100-10*s, 50) }, 10},
		"a wait that only swings":    {func(s int) int { return 7 + s%2 }, 7},
	} {
		var p Progress
		got := 0
		for second := 1; second < 50 && got == 0; second++ {
			now := time.Duration(second) * time.Second
			if p.Note(c.count(second), now); p.StandsStill(now) {
				got = second
			}
		}
		if got != c.want {
			t.Errorf("%s: it stands still from second %d, want %d", name, got, c.want)
		}
	}
}

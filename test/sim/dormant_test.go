package sim

import (
	"errors"
	"io"
	"testing"
)

// A storm is played twice. Copies sleep after every turn in one, and only when they are long idle in the other.
// That is slow, and every other storm has some sleep too, so it takes one seed in four.
func TestSleepingChangesNoFrame(t *testing.T) {
	runChosenSeeds(t, func(seed uint64, story io.Writer) Result {
		if seed%4 != 0 {
			return Result{}
		}
		play := func(sleepOneIn int) Result {
			return run(seed, story, func(c *cluster) { c.sleepOneIn = sleepOneIn })
		}
		awake, drowsy := play(0), play(1)
		switch {
		case drowsy.Err != nil:
		case drowsy.Trace != awake.Trace:
			drowsy.Err = errors.New("sleeping changed what was sent")
		case drowsy.Counts["leaders that dropped their Raft"] == 0 || drowsy.Counts["leaders that folded their state"] == 0:
			drowsy.Err = errors.New("no leader slept")
		}
		return drowsy
	})
}

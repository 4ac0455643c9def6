package sim

import (
	"errors"
	"io"
	"testing"
)

// A storm is played twice. Copies sleep after every turn in one, and so take the fast path whenever they can.
// In the other they are woken after every turn, so that the Raft library takes their steps.
// That is slow, and every other storm has some sleep too, so it takes one seed in four.
func TestSleepingChangesNoFrame(t *testing.T) {
	runChosenSeeds(t, func(seed uint64, story io.Writer) Result {
		if seed%4 != 0 {
			return Result{}
		}
		play := func(sleepOneIn, wakeOneIn int) Result {
			return run(seed, story, func(c *cluster) { c.sleepOneIn, c.wakeOneIn = sleepOneIn, wakeOneIn })
		}
		awake, drowsy := play(0, 1), play(1, 500)
		switch {
		case drowsy.Err != nil:
		case drowsy.Trace != awake.Trace:
			drowsy.Err = errors.New("sleeping changed what was sent")
		case drowsy.Counts["leaders that dropped their Raft"] == 0:
			drowsy.Err = errors.New("no leader slept")
		}
		return drowsy
	})
}

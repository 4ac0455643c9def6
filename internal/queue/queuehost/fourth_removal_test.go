package queuehost

import (
	"errors"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/queue/session"
)

// They take longer to leave than a delete waits, and the oldest letter hides their progress from it.
func TestADeleteDropsNoLetterThatIsOnItsWayBehindOneThatIsTurnedAway(t *testing.T) {
	const count = 200
	for _, hasRoute := range []bool{false, true} {
		w, p := newDelayQueue(t, 1), new(publisher)
		full, slow := w.targets.addStalled("full", false), w.targets.add("slow", narrow(5))
		w.targets.matches = func(t *target, id int) bool { return t == slow && id > 0 || t == full && id == 0 && hasRoute }
		p.send(w.nodes[3], count+1, 0)
		w.RunFor(time.Second)
		err := errors.New("no answer")
		for i := 0; i < 120 && err != nil; i++ {
			if i%25 == 0 {
				w.nodes[4].queue.Seal(session.SealOptions{}, always, func(_ int, e error) { err = e })
			}
			w.RunFor(time.Second)
			slow.consume()
		}
		if err != nil || len(slow.got) != count {
			t.Errorf("with a route %v, %d letters arrived, and the answer was %v", hasRoute, len(slow.got), err)
		}
	}
}

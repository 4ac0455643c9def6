package queuehost

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/queue"
)

// All copies go back in time with nothing in their terms to show it, so the leader asks for commands that the session no longer has.
// On one node, an exchange without pauses would never end its turn.
func TestASessionDoesNotArgueWithALeaderThatHasForgottenIt(t *testing.T) {
	w := newWorld(t, 1, queue.Settings{})
	before := len(w.log)
	w.nodes[3].queue.Publish(nil, 0, queue.Terms{}, new(publisher), 0)
	w.RunFor(time.Second)
	w.log = w.log[:before]
	for _, n := range w.nodes[:3] {
		n.kill()
		n.restart()
	}
	w.elect(w.nodes[0])
	w.RunFor(time.Second)
	frames := 0
	w.net.Lose = func(from, to string) bool {
		if from == "n3" && to == "n0" {
			frames++
		}
		return false
	}
	w.nodes[3].queue.Publish(nil, 0, queue.Terms{}, new(publisher), 0)
	w.RunFor(40 * time.Second)
	if nacked := w.nodes[3].client.Stats().Nacked; frames > 1000 || nacked != 1 {
		t.Errorf("the gateway sent %d frames, and nacked %d publishes", frames, nacked)
	}
}

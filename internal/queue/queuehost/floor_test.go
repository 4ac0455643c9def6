package queuehost

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/queue"
)

// floorUsers send a message that may use its vhost's floor, and return whether it has been saved.
var floorUsers = map[string]func(*node) (isSaved func() bool){
	"a worker's result": func(n *node) func() bool {
		p := new(waiter)
		n.queue.Publish([]byte("00000000"), 8, queue.Terms{Options: queue.FromWorker}, p, 0)
		return func() bool { return len(p.answers) == 1 && p.answers[0] == nil }
	},
	"a dead letter": func(n *node) func() bool {
		isSaved := false
		var send func()
		send = func() {
			n.queue.Forward([]byte("00000000"), 8, queue.Terms{}, queue.Stamp{Source: 99, Number: 1}, func(_ queue.Result, err error) {
				if isSaved = err == nil; !isSaved {
					n.loop.After(100*ms, send)
				}
			})
		}
		send()
		return func() bool { return isSaved }
	},
}

func TestAHeldMessageUsesItsFloorUnderTheNextLeader(t *testing.T) {
	for name, send := range floorUsers {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1, queue.Settings{})
			w.noRoom = true
			isSaved := send(w.nodes[3])
			w.RunFor(5 * time.Second)
			w.elect(w.nodes[1])
			w.noRoom, w.onlyFloors = false, true
			w.await("the message", 5*time.Second, isSaved)
		})
	}
}

func TestAMessageUsesItsFloorBesideABlockedPublisher(t *testing.T) {
	for name, send := range floorUsers {
		w, p := newWorld(t, 1, queue.Settings{}), new(waiter)
		w.onlyFloors = true
		p.send(w.nodes[3], 1)
		w.await("the hold", 5*time.Second, func() bool { return p.held == 1 })
		w.await(name, 5*time.Second, send(w.nodes[3]))
		p.send(w.nodes[3], 1)
		w.await("the next hold", 5*time.Second, func() bool { return p.held == 1 && len(p.answers) == 1 })
	}
}

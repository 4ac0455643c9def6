package core

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/test/known"
)

// The dead node has a copy of the queue, and none of the metadata. Every other node returns on its own disk.
func TestAQueueResumesAfterABlackoutBesideANodeThatWasLongDead(t *testing.T) {
	known.Bug(t, "blackout-waits-for-long-dead-nodes", "copies are back, and it does not confirm")
	eachSeed(t, 9, func(r *rig) {
		voters, _ := r.keepQueuesOff()
		via := voters[0]
		q := r.declare(via, "q")
		r.client(via, q).publish("a")
		r.RunFor(time.Second)
		copies, _ := r.holders(q.Group)
		dead, living := copies[0], except(r.nodes, copies[0])
		r.crash(dead)
		r.RunFor(30 * time.Second)
		r.client(via, q).publish("b")

		r.crash(living...)
		r.start(living...)
		r.RunFor(30 * time.Second)
		c := r.client(via, q)
		if err := c.fate(c.send("c")); err != nil {
			r.Fatalf("two of the queue's three copies are back, and it does not confirm: %v", err)
		}
	})
}

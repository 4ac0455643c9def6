package core

import (
	"fmt"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/control/meta"
)

// Every queue has a consumer, so gateways ask for the leaders of all of them.
func TestAnIdleQueueThatAClientWaitsForGetsItsLeaderFirst(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 3)
	others := except(r.nodes, r.metadataLeader())
	dying, gateway, survivors := others[0], others[1], except(r.nodes, others[0])
	var queues []*meta.Queue
	for i := range 2400 {
		queues = append(queues, r.declare(gateway, fmt.Sprint("q", i)))
	}
	r.converge(gateway)
	var wanted *client
	orphans := 0
	for _, q := range queues {
		if dying.Raft.Replica(q.Group).Leading() {
			wanted, orphans = r.client(gateway, q), orphans+1
			wanted.consume()
		}
	}
	r.RunFor(10 * time.Second)
	leaders := func() int { return survivors[0].Raft.Leading() + survivors[1].Raft.Leading() }
	before := leaders()

	r.crash(dying)
	r.await("the first election", func() bool { return leaders() > before })
	wanted.publish("1")
	if elected := leaders() - before; orphans < 600 || elected > orphans*2/3 {
		t.Errorf("the confirm came after %d of %d elections", elected, orphans)
	}
	r.await("the other elections", func() bool { return leaders() == before+orphans })
}

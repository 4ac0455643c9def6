package core

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/control/meta"
)

func TestALeaverThatReturnsIsNotLiveAndDrainedUntilItHasErased(t *testing.T) {
	const body = "a message that must not leave with the disk"
	r := newRig(t, 1, 5)
	q := r.declare(r.nodes[0], "q")
	holders, _ := r.holders(q.Group)
	leaver := holders[0]
	via := except(r.nodes, leaver)[0]
	r.client(via, q).publish(body)
	r.RunFor(time.Second)
	id := leaver.Mesh.Self()
	record := func() meta.Node {
		n, _ := via.Feed.Cluster().Node(id)
		return n
	}
	r.crash(leaver)
	r.drain(via, leaver)
	r.await("the dead leaver is drained", func() bool { return record().State == meta.Drained && record().Down })

	r.start(leaver)
	leaver.loop.WorkDelay = func() time.Duration { return 200 * ms }
	r.await("it is live and drained", func() bool { return record().State == meta.Drained && !record().Down })
	if leaver.disk.Contains([]byte(body)) {
		t.Error("the leaver shows as live and drained, and still has the message")
	}
}

func TestALeaverThatHasErasedStaysDrainedWhenItRestarts(t *testing.T) {
	r := newRig(t, 1, 5)
	via, leaver := r.nodes[0], r.nodes[4]
	id := leaver.Mesh.Self()
	record := func() meta.Node {
		n, _ := via.Feed.Cluster().Node(id)
		return n
	}
	r.drain(via, leaver)
	r.await("the leaver is drained", func() bool { return record().State == meta.Drained })
	r.crash(leaver)
	r.await("it is down", func() bool { return record().Down })
	r.start(leaver)
	r.await("it is up", func() bool { return !record().Down })
	if audit := call(r, via, via.Feed.Audit); record().State != meta.Drained || audit[len(audit)-1].Action != "drain" {
		t.Errorf("it is %s, and the audit is %+v", record().State, audit)
	}
}

func TestADrainedNodeOnAnOldDiskIsNotLiveAndDrainedUntilItHasErased(t *testing.T) {
	const body = "a message that the old disk brings back"
	r := newRig(t, 1, 5)
	q := r.declare(r.nodes[0], "q")
	holders, _ := r.holders(q.Group)
	leaver := holders[0]
	via := except(r.nodes, leaver)[0]
	r.client(via, q).publish(body)
	r.RunFor(time.Second)
	id, old := leaver.Mesh.Self(), leaver.disk.Clone()
	record := func() meta.Node {
		n, _ := via.Feed.Cluster().Node(id)
		return n
	}
	r.drain(via, leaver)
	r.await("the leaver is drained", func() bool { return record().State == meta.Drained })
	r.crash(leaver)
	r.await("it is down", func() bool { return record().Down })

	leaver.disk = old
	r.start(leaver)
	leaver.loop.WorkDelay = func() time.Duration { return 200 * ms }
	r.await("it is live and drained", func() bool { return record().State == meta.Drained && !record().Down })
	if leaver.disk.Contains([]byte(body)) {
		t.Error("the leaver shows as live and drained, and still has the message")
	}
}

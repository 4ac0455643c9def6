package core

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/test/known"
)

func TestADrainedNodeOnAnOldDiskIsNotLiveAndDrainedUntilItHasErased(t *testing.T) {
	known.Bug(t, "drained-node-on-an-old-disk-shows-as-drained", "still has the message")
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

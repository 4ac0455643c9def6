package fill

import (
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/raft/rejoin"
)

func TestACopyThatStoppedAtADamagedEntryAdoptsACheckpointInParts(t *testing.T) {
	for seed := range uint64(10) {
		c := newCluster(t, seed)
		c.a.queue.paddingBytes, c.c.queue.paddingBytes = 100<<10, 100<<10
		c.checkpointPastDamage()
		c.a.replica().ShedLog()
		c.c.replica().ShedLog()
		c.RunFor(time.Second)

		c.start(c.b)
		c.await("its stopping", time.Second, c.b.replica().AwaitsRepair)
		c.await("its going on", 5*time.Second, func() bool { return !c.b.replica().AwaitsRepair() })
		if parts := c.b.replica().Stream().Parts(); parts == nil || parts.Len() < 50 {
			t.Fatalf("seed %d: it has gone on without a checkpoint of many parts", seed)
		}
		c.finish(c.b, 5*time.Second)
		c.await("its taking part", time.Second, func() bool { return c.b.replica().Status() == rejoin.Active })
	}
}

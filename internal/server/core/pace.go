package core

import (
	"time"

	"github.com/drover-mq/drover/internal/base/latency"
	"github.com/drover-mq/drover/internal/base/sched"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/control/pacer"
)

// ride is how long a frame or a write that no client waits for may wait for one that a client causes.
const ride = 12 * time.Millisecond

// unspilledBytesMax is how much of the backlogs may linger in the log, where it costs memory
// and lengthens a restart.
const unspilledBytesMax = 128 << 20

// hurriedBytesMax is how much of the delayed messages may wait to be written. At 32 MiB their leader would stop loading more, and they would be late.
const hurriedBytesMax = 4 << 20

// clientDelays is the scheduler's signal: how long the entries that this node proposes take to commit.
func (c *Core) clientDelays() sched.Delays {
	sum, count := c.config.Latency.Total(latency.Quorum)
	return sched.Delays{Sum: sum, Count: count}
}

// lags are the signal that moves share with the door. A node that is handing over all that it leads must not wait for its own lag, which that will end.
func (c *Core) lags() sched.Lags {
	self := c.Mesh.Self()
	return sched.Lags{Loop: c.loop.Lag(), Links: c.Mesh.Lag(), IsExcused: c.Mesh.Resting(self) || c.Mesh.Sick(self)}
}

// checkStrain runs every tidyPeriod.
func (c *Core) checkStrain() {
	if c.config.OnStrain != nil && c.Scheduler.IsStrained() {
		c.config.OnStrain()
	}
}

// startPacing has the scheduler follow the operator's settings, and pace moves together with the other nodes.
func (c *Core) startPacing() {
	pool := pacer.New(c.loop, c.Mesh, c.Scheduler, c.Feed.Cluster)
	c.Scheduler.Join(pool)
	c.Scheduler.WatchLag(c.lags, func(s sched.Strain) { pool.Tell(c.Raft.Neighbours(), s) })
	c.Queues.PaceBackups(c.Scheduler.NewLine(sched.Balance))
	c.Sessions.OnConfirm = c.Scheduler.Confirmed
	c.Feed.OnCluster(c.setPace)
	c.setPace(c.Feed.Cluster())
}

// setPace applies the operator's settings.
func (c *Core) setPace(cluster *meta.Cluster) {
	if cluster != nil {
		c.Scheduler.SetPace(cluster.MovePace)
		c.Fill.Limit(c.shareMoveLimit(cluster.MoveBytesPerSecond))
	}
}

func (c *Core) hasMoveLimit() bool {
	return c.Feed != nil && c.Feed.Cluster() != nil && c.Feed.Cluster().MoveBytesPerSecond > 0
}

// classOfChores says how urgent it is to write spills and to free files.
func (c *Core) classOfChores(pendingBytes, hurriedBytes int64) sched.Class {
	switch {
	case pendingBytes > unspilledBytesMax || hurriedBytes > hurriedBytesMax || !c.hasRoom(c.Log.LowMarkBytes()):
		return sched.Relief
	case c.Feed != nil && c.departing(c.Mesh.Self()):
		return sched.Drain
	}
	return sched.Housekeeping
}

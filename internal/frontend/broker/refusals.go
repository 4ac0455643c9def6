package broker

import (
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/queue/session"
)

// A job that goes back because Drover has refused its worker something is not to blame, unless it causes that refusal each time.
// One bad job looks the same then as a fault that fails all jobs. But a fault gets mended, so only time tells them apart.

const (
	// refusalPatience is how long a job may go back in that way for free, from the first time.
	refusalPatience = 5 * time.Minute
	// refusedJobsMax bounds the jobs that a node remembers for that.
	refusedJobsMax = 1 << 16
)

// refusedJobs has the time at which each job first went back in that way.
type refusedJobs struct {
	since     map[refusedJob]time.Duration
	lastAdded time.Duration
}

type refusedJob struct {
	queue  ident.Group
	serial uint64
}

// note returns that time, which is now for a job that there is no room to remember.
func (ds *refusedJobs) note(d session.Delivery, now time.Duration) time.Duration {
	job := refusedJob{d.Group(), d.Serial()}
	if since, isKnown := ds.since[job]; isKnown {
		return since
	}
	if ds.since == nil || len(ds.since) == refusedJobsMax && now-ds.lastAdded > 2*refusalPatience {
		ds.since = map[refusedJob]time.Duration{}
	}
	if len(ds.since) < refusedJobsMax {
		ds.since[job], ds.lastAdded = now, now
	}
	return now
}

// spares reports whether a job that goes back after a refusal is still not charged.
// A closed vhost is known to refuse the results of all jobs alike.
func (c *Conn) spares(d session.Delivery) bool {
	b, now := c.b, c.b.node.Loop.Now()
	isClosed := c.tenants.VHost.CouldNeverStore(1)
	return isClosed || now-b.refusedJobs.note(d, now) < refusalPatience
}

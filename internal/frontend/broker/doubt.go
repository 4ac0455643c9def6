package broker

import (
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/queue/session"
)

// A job that goes back because Drover has refused its worker something is not to blame, unless it causes that refusal each time.
// One bad job looks the same then as a fault that fails all jobs. But a fault gets mended, so only time tells them apart.

const (
	// doubtPatience is how long a job may go back in that way for free, from the first time.
	doubtPatience = 5 * time.Minute
	// doubtsMax bounds the jobs that a node remembers for that.
	doubtsMax = 1 << 16
)

// doubts has the time at which each job first went back in that way.
type doubts struct {
	since     map[doubtedJob]time.Duration
	lastAdded time.Duration
}

type doubtedJob struct {
	queue  ident.Group
	serial uint64
}

// note returns that time, which is now for a job that there is no room to remember.
func (ds *doubts) note(d session.Delivery, now time.Duration) time.Duration {
	job := doubtedJob{d.Group(), d.Serial()}
	if since, isKnown := ds.since[job]; isKnown {
		return since
	}
	if ds.since == nil || len(ds.since) == doubtsMax && now-ds.lastAdded > 2*doubtPatience {
		ds.since = map[doubtedJob]time.Duration{}
	}
	if len(ds.since) < doubtsMax {
		ds.since[job], ds.lastAdded = now, now
	}
	return now
}

// spares reports whether a job that goes back after a refusal is still not charged.
// A closed vhost is known to refuse the results of all jobs alike.
func (c *Conn) spares(d session.Delivery) bool {
	b, now := c.b, c.b.loop.Now()
	isClosed := c.vhostTenant.bounded && c.vhostTenant.limitBytes == 0
	return isClosed || now-b.doubts.note(d, now) < doubtPatience
}

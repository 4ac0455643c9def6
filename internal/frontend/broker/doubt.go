package broker

import (
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/queue/session"
)

// A worker may leave just after a return, a message over the size limit, or a refusal on another connection of its user.
// One bad job looks the same then as a fault that fails all jobs. But a fault gets mended, so only time tells them apart.

const (
	// doubtPatience is how long such endings charge a job nothing, from the first.
	doubtPatience = 5 * time.Minute
	// doubtsMax bounds the jobs that a node remembers for that.
	doubtsMax = 1 << 16
)

// A mishap is a connection's first such event. A client that outlasts it does not leave because of the next.
type mishap struct {
	vhost string
	at    time.Duration
}

// NoteTooLarge says that the caller has refused a message for its size.
func (ch *Channel) NoteTooLarge() { ch.conn.noteMishap() }

func (c *Conn) noteMishap() {
	if c.mishap != nil {
		return
	}
	if c.mishap = (&mishap{c.vhost, c.b.loop.Now()}); !c.hasWorker {
		c.userTenant.mishap = c.mishap
	}
}

// isInDoubt reports whether a mishap may be why the channel, or one of its links, ends now.
func (ch *Channel) isInDoubt() bool {
	mayBeCause := func(m *mishap) bool {
		return m != nil && m.vhost == ch.conn.vhost && m.at >= ch.firstJobAt && ch.b.loop.Now() < m.at+reactionTime
	}
	return ch.err == nil && (mayBeCause(ch.conn.mishap) || mayBeCause(ch.conn.userTenant.mishap))
}

// doubts has the time at which each job first went back in doubt.
type doubts struct {
	since     map[doubtedJob]time.Duration
	lastAdded time.Duration
}

type doubtedJob struct {
	queue  ident.Group
	serial uint64
}

// spares reports whether a job that goes back in doubt is still not charged. So is any that it has no room to remember.
func (b *Broker) spares(d session.Delivery) bool {
	ds, job, now := &b.doubts, doubtedJob{d.Group(), d.Serial()}, b.loop.Now()
	if since, isKnown := ds.since[job]; isKnown {
		return now-since < doubtPatience
	}
	if ds.since == nil || len(ds.since) == doubtsMax && now-ds.lastAdded > 2*doubtPatience {
		ds.since = map[doubtedJob]time.Duration{}
	}
	if len(ds.since) < doubtsMax {
		ds.since[job], ds.lastAdded = now, now
	}
	return true
}

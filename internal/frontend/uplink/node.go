package uplink

import (
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/amqp/routing"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/control/feed"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/queue/session"
)

// Metadata is what the front end needs of *feed.Client.
type Metadata interface {
	Cluster() *meta.Cluster
	OnCluster(func(*meta.Cluster))
	Do(cmd meta.Command, done func(meta.Result, error))
	DoIf(cmd meta.Command, wanted func() error, done func(meta.Result, error))

	Cached(vhost, name string) (*meta.Queue, bool)
	LookupFresh(vhost, name string, done func(*meta.Queue, error))
	Queue(vhost, name string, done func(*meta.QueueStatus, error))
	Queues(q meta.QueueQuery, done func(*meta.QueueList, error))
	Routing(q meta.RoutingQuery, done func(*meta.RoutingPart, error))

	Census(own []meta.Usage, done func(others []meta.Usage, err error))
	Claim(c meta.RoomClaim, done func(*meta.Grant, error))

	SetRouters(func(meta.Exchange) feed.Router)
	Leased(vhost, name string) (*feed.Route, bool)
	Lease(vhost, name string, done func(*feed.Route, error))
}

var _ Metadata = (*feed.Client)(nil)

// CloseWait is how long a client waits for what its close set going. The work
// goes on after that.
const CloseWait = 3 * time.Second

// An Node is what all of a cell's front end shares: its way to the metadata and to the queues, and the accounts for the work of routing.
type Node struct {
	Loop     loop.Loop
	Sessions *session.Client
	Metadata Metadata
	log      *slog.Logger
	Brakes   brakes
	// Walker is kept between walks, so that one need not allocate.
	Walker routing.Walker

	deleting   map[ident.Group]bool // the queues that it is burying
	quietUntil time.Duration        // for the next line of warn
}

// New takes the memory for the records of publishes that go to several queues.
func New(l loop.Loop, sessions *session.Client, metadata Metadata, log *slog.Logger, fanOutBytesMax int64) *Node {
	return &Node{Loop: l, Sessions: sessions, Metadata: metadata, log: log, Brakes: newBrakes(fanOutBytesMax), deleting: map[ident.Group]bool{}}
}

// Warn logs at most once a second.
func (b *Node) Warn(message string, args ...any) {
	if now := b.Loop.Now(); now >= b.quietUntil {
		b.quietUntil = now + time.Second
		b.log.Warn(message, args...)
	}
}

// Handle returns this node's session with a queue.
func (b *Node) Handle(q *meta.Queue) *session.Queue {
	return b.Sessions.Queue(q.Group, q.Desired).Of(q.VHost)
}

// Unanswered reports whether the metadata has failed to say if something exists.
func Unanswered(err error) bool { return err != nil && meta.KindOf(err) != meta.NotFound }

// DeletionOf returns what the metadata must be told once a handle has found that its queue has ended.
func DeletionOf(q *meta.Queue, handle *session.Queue, isLate bool) meta.DeleteQueue {
	return meta.DeleteQueue{Group: q.Group, Unlinks: !handle.IsSealed(), Late: isLate}
}

// Bury frees the name of a queue that has turned out to have ended. Whoever ended it may have died before
// telling the metadata. The queue's leader reports its end as well, so one attempt is enough.
func (b *Node) Bury(g ident.Group) {
	if !b.deleting[g] {
		b.deleting[g] = true
		b.Metadata.Do(meta.DeleteQueue{Group: g, Unlinks: true}, func(meta.Result, error) { delete(b.deleting, g) })
	}
}

// SentAt dates a client's leaving: it is the earliest that the client can have sent what this node reads now.
func (b *Node) SentAt() time.Duration {
	_, earliest := b.Sessions.Thaw()
	return earliest
}

// DoAsOf applies what follows from a client's leaving, and spares what has been declared since that.
func (b *Node) DoAsOf(leftAt time.Duration, cmd meta.Command, done func(meta.Result, error)) {
	b.Metadata.DoIf(cmd, func() error { return meta.WithoutClient(cmd, leftAt) }, done)
}

// WithinCloseWait calls done once: when the function that it returns is called, or after CloseWait.
func (b *Node) WithinCloseWait(done func()) func() {
	timer := b.Loop.After(CloseWait, done)
	return func() {
		if timer.Pending() {
			timer.Stop()
			done()
		}
	}
}

// LeftQueues are those that a client has given messages back to. Each has its record if the client has also ended a consumer there.
type LeftQueues map[ident.Group]*meta.Queue

// Add notes the queue of a delivery.
func (left LeftQueues) Add(d session.Delivery) {
	if _, has := left[d.Group()]; !has {
		left[d.Group()] = nil
	}
}

// AwaitApplied calls done once those queues have applied all that this node has sent them. Until then another node could count them as they were.
func (b *Node) AwaitApplied(left LeftQueues, done func()) {
	awaited, asked := 1+len(left), b.SentAt()
	applied := func() {
		awaited--
		if awaited == 0 {
			done()
		}
	}
	for _, g := range slices.Sorted(maps.Keys(left)) {
		b.Sessions.Flush(g, func() {
			if q := left[g]; q != nil {
				b.AwaitAutoDelete(q, asked, applied)
			} else {
				applied()
			}
		})
	}
	applied()
}

// AwaitAutoDelete follows the entry that has ended a consumer. If that has ended its queue, it calls done only once that has lost its name.
// The queue's bindings go with the name, and could otherwise take an auto-delete exchange that the client has declared again.
func (b *Node) AwaitAutoDelete(q *meta.Queue, asked time.Duration, done func()) {
	if !q.AutoDelete {
		done()
		return
	}
	handle := b.Handle(q)
	handle.Stats(func(_ queue.Stats, err error) {
		if err != session.ErrGone {
			done()
			return
		}
		b.DoAsOf(asked, DeletionOf(q, handle, b.Loop.Now()-asked >= CloseWait), func(meta.Result, error) { done() })
	})
}

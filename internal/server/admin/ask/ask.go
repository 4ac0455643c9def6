// Package ask lets HTTP handlers, which block, question the metadata, which
// answers by callback on the node's loop.
package ask

import (
	"cmp"
	"context"
	"time"

	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/server/admin/web"
)

// Feed is the part of feed.Client that operators need. All but Cluster must be
// called on the loop.
type Feed interface {
	Cluster() *meta.Cluster
	DoIf(cmd meta.Command, wanted func() error, done func(meta.Result, error))
	Status(func(*meta.Status, error))
	Queues(meta.QueueQuery, func(*meta.QueueList, error))
	Queue(vhost, name string, done func(*meta.QueueStatus, error))
	PreviewDrain(meta.Drain, func(*meta.Preview, error))
	SafeToStop(meta.StopQuestion, func(*meta.StopVerdict, error))
	Routing(meta.RoutingQuery, func(*meta.RoutingPart, error))
	Definitions(whole bool, done func(*meta.Definitions, error))
	Retained(meta.RetainedQuery, func(*meta.RetainedPage, error))
	Audit(func([]meta.AuditEntry, error))
	Drains(func([]meta.DrainRecord, error))
}

// patience is longer than the feed's own, so it runs out only if the loop has stopped.
const patience = 30 * time.Second

var errSilent = meta.Errorf(meta.Unavailable, "this node did not answer in time")

// Metadata is a Feed for any goroutine. Its answers may be shared, so callers
// must not alter them. Its errors are *meta.Error, or those of web.Wanted.
type Metadata struct {
	Loop loop.Loop
	Feed Feed
}

// await starts work on the loop, if the request is still wanted by then, and waits for its result.
func await[T any](ctx context.Context, l loop.Loop, start func(func(T, error))) (T, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, patience, errSilent)
	defer cancel()
	return loop.Await(ctx, l, func(done func(T, error)) {
		if err := web.Wanted(ctx); err != nil {
			done(*new(T), err)
			return
		}
		start(done)
	})
}

// query is await for a question. A node that was out of touch learns of a revocation just before it gets the answer.
func query[T any](ctx context.Context, l loop.Loop, start func(func(T, error))) (T, error) {
	answer, err := await(ctx, l, start)
	if refusal := web.Wanted(ctx); refusal != nil {
		return *new(T), refusal
	}
	return answer, err
}

// Cluster returns the node's own copy of the nodes and users, or nil.
func (m Metadata) Cluster() *meta.Cluster { return m.Feed.Cluster() }

// Do applies a command.
func (m Metadata) Do(ctx context.Context, cmd meta.Command) (meta.Result, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	wanted := func() error { return cmp.Or(web.Wanted(ctx), ctx.Err()) }
	awaited := func() bool { return wanted() == nil }
	send := func(cmd meta.Command, done func(meta.Result, error)) { m.Feed.DoIf(cmd, wanted, done) }
	return await(ctx, m.Loop, func(done func(meta.Result, error)) { meta.DoWhile(send, cmd, awaited, done) })
}

// Status describes the cluster.
func (m Metadata) Status(ctx context.Context) (*meta.Status, error) {
	return query(ctx, m.Loop, m.Feed.Status)
}

// Queues lists queues.
func (m Metadata) Queues(ctx context.Context, q meta.QueueQuery) (*meta.QueueList, error) {
	return query(ctx, m.Loop, func(done func(*meta.QueueList, error)) { m.Feed.Queues(q, done) })
}

// Queue describes one queue.
func (m Metadata) Queue(ctx context.Context, vhost, name string) (*meta.QueueStatus, error) {
	return query(ctx, m.Loop, func(done func(*meta.QueueStatus, error)) { m.Feed.Queue(vhost, name, done) })
}

// PreviewDrain says what a drain would do.
func (m Metadata) PreviewDrain(ctx context.Context, d meta.Drain) (*meta.Preview, error) {
	return query(ctx, m.Loop, func(done func(*meta.Preview, error)) { m.Feed.PreviewDrain(d, done) })
}

// SafeToStop says what stopping some nodes would make unavailable.
func (m Metadata) SafeToStop(ctx context.Context, q meta.StopQuestion) (*meta.StopVerdict, error) {
	return query(ctx, m.Loop, func(done func(*meta.StopVerdict, error)) { m.Feed.SafeToStop(q, done) })
}

// Definitions returns the catalog: whole, or without queues, exchanges, bindings and policies.
func (m Metadata) Definitions(ctx context.Context, whole bool) (*meta.Definitions, error) {
	return query(ctx, m.Loop, func(done func(*meta.Definitions, error)) { m.Feed.Definitions(whole, done) })
}

// Retained returns a page of MQTT's retained messages.
func (m Metadata) Retained(ctx context.Context, q meta.RetainedQuery) (*meta.RetainedPage, error) {
	return query(ctx, m.Loop, func(done func(*meta.RetainedPage, error)) { m.Feed.Retained(q, done) })
}

// Drains returns the records of drains and repairs.
func (m Metadata) Drains(ctx context.Context) ([]meta.DrainRecord, error) {
	return query(ctx, m.Loop, m.Feed.Drains)
}

// Audit returns the record of operators' commands.
func (m Metadata) Audit(ctx context.Context) ([]meta.AuditEntry, error) {
	return query(ctx, m.Loop, m.Feed.Audit)
}

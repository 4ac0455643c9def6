// Package backup copies a live cluster's definitions and messages to a store, and back. It runs in the
// command. docs/internals/backup.md explains the design and the format.
package backup

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/fxamacker/cbor/v2"
	"golang.org/x/sync/errgroup"

	"github.com/drover-mq/drover/internal/base/codec"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/courier"
	"github.com/drover-mq/drover/internal/queue/queuehost"
)

// Cluster is what a backup or a restore needs of a cluster. Every call is safe to repeat, and an error is final.
type Cluster interface {
	Queues(context.Context, Query) (Catalog, error)
	Ask(context.Context, Question) (queuehost.BackupAnswer, error)
	Restore(context.Context, *courier.Restoration) (courier.Restored, error)
	// Records returns those of restores, and Record changes one, or restores retained messages.
	Records(context.Context) ([]*meta.RestoreRun, error)
	Record(context.Context, meta.Command) (meta.Result, error)
	// Retained returns a page of MQTT's retained messages. It needs version.Sixth.
	Retained(context.Context, meta.RetainedQuery) (meta.RetainedPage, error)
	Export(context.Context) (json.RawMessage, error)
	Import(ctx context.Context, file json.RawMessage) (skipped []string, err error)
	Now() time.Time
	Sleep(context.Context, time.Duration) error
}

// Query asks for the queues whose messages a backup covers: all, those of a vhost, or one.
type Query struct {
	VHost, Name string
	// NewerThan is as in meta.QueueQuery.
	NewerThan ident.Group
	// WithClosed adds the queues that are closed.
	WithClosed bool `cbor:",omitempty"`
	// Make first declares that queue, which no definitions make. DelaysFor is as in meta.DeclareQueue.
	Make      bool
	DelaysFor string
	// Audit, if set, is added to the audit list.
	Audit string
}

// Catalog answers a Query.
type Catalog struct {
	Cluster string
	Queues  []Queue
	// LeftOut counts the exclusive and the temporary server-named queues, which belong to their clients.
	LeftOut int
	// Plain names those of them that are classic and have no policy.
	Plain []string `cbor:",omitempty"`
	// AwaitsRoutes says that dead letters without a route are kept, since a recovery of the metadata may have lost that.
	AwaitsRoutes bool
	// MayLackRoutes says that meta.Cluster.MayLackRoutes holds for one of the queues.
	MayLackRoutes bool
}

// Queue says where a queue is. Leader may be zero, and it and Bytes may be out of date.
type Queue struct {
	_       struct{} `cbor:",toarray"`
	Name    meta.Name
	Group   ident.Group
	Leader  ident.Node
	Members []ident.Node
	Bytes   int64
	// Unused holds the place of a field that the nodes and commands of v0.5.0 and v0.6.0 require.
	Unused bool
	// Definition is its item in an export, unless it is one of the broker's own queues.
	Definition []byte
}

// Add adds a queue of the metadata's list, or counts it as left out.
func (c *Catalog) Add(s *meta.QueueStatus, cluster *meta.Cluster, definition []byte) {
	r := s.Record
	isDefined := !strings.HasPrefix(r.Name, "amq.") || r.IsServerNamedAndLasts()
	if !r.Closed && (r.Exclusive() || !isDefined && !r.Delays() && r.Name != meta.QuarantineQueue) {
		if c.LeftOut++; r.Governed().Type() == "classic" && r.Policy == "" && r.OperatorPolicy == "" {
			c.Plain = append(c.Plain, r.Name)
		}
		return
	}
	c.MayLackRoutes = c.MayLackRoutes || cluster.MayLackRoutes(r)
	q := Queue{Name: meta.Name{VHost: r.VHost, Name: r.Name}, Group: r.Group, Members: s.Members, Bytes: s.Bytes}
	if isDefined {
		q.Definition = definition
	}
	if len(s.Members) > 0 {
		q.Leader = s.Members[max(slices.IndexFunc(s.Members, func(n ident.Node) bool { return cluster.NodeName(n) == s.Leader }), 0)]
	}
	c.Queues = append(c.Queues, q)
}

// Question is for one node.
type Question struct {
	Node ident.Node
	queuehost.BackupQuestion
}

// ContentType is that of what Encode writes.
const ContentType = "application/cbor"

// Encode writes a request, an answer or an index.
func Encode(w io.Writer, v any) error { return cbor.NewEncoder(w).Encode(v) }

// Decode reads what Encode wrote.
func Decode(data []byte, v any) error { return codec.Unmarshal(data, v) }

var (
	// ErrRefused says that something was not done because it is unsafe or impossible.
	ErrRefused = errors.New("refused")
	// ErrDamaged says that some of a backup is missing from its store, or fails its checksum.
	ErrDamaged = errors.New("damaged")
)

// each runs f for all items, up to so many at once, and stops at the first error.
// One worker starts no goroutine, so that the simulator can run this package.
func each[T any](ctx context.Context, workers int, items []T, f func(context.Context, T) error) error {
	if workers <= 1 || len(items) == 1 {
		for _, item := range items {
			if err := f(ctx, item); err != nil {
				return err
			}
		}
		return ctx.Err()
	}
	group, inner := errgroup.WithContext(ctx)
	group.SetLimit(workers)
	for i := 0; i < len(items) && inner.Err() == nil; i++ {
		group.Go(func() error { return f(inner, items[i]) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}

func where[T any](items []T, keep func(T) bool) (kept []T) {
	for _, item := range items {
		if keep(item) {
			kept = append(kept, item)
		}
	}
	return kept
}

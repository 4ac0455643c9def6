package ask

import (
	"context"
	"iter"

	"github.com/drover-mq/drover/internal/control/meta"
)

// These lists are fetched a part at a time, as they are read. What exists throughout is listed
// once. An error ends a list.

// EachQueue lists queues in order of vhost and name. It ignores the query's order and page.
func (m Metadata) EachQueue(ctx context.Context, q meta.QueueQuery) iter.Seq2[meta.QueueStatus, error] {
	q.Part, q.Sort, q.Reverse, q.Offset, q.Limit = true, "", false, 0, 0
	return inParts(q, func(q meta.QueueQuery) ([]meta.QueueStatus, *meta.QueueQuery, error) {
		part, err := m.Queues(ctx, q)
		if err != nil {
			return nil, nil, err
		}
		return part.Queues, part.Next(q), nil
	})
}

// EachExchange lists exchanges.
func (m Metadata) EachExchange(ctx context.Context, q meta.RoutingQuery) iter.Seq2[meta.Exchange, error] {
	return routing(ctx, m, q, func(part *meta.RoutingPart) []meta.Exchange { return part.Exchanges })
}

// EachBinding lists the bindings that start at the selected exchanges.
func (m Metadata) EachBinding(ctx context.Context, q meta.RoutingQuery) iter.Seq2[meta.Binding, error] {
	q.Bindings = true
	return routing(ctx, m, q, func(part *meta.RoutingPart) []meta.Binding { return part.Bindings })
}

// EachPolicy lists policies, those of operators included.
func (m Metadata) EachPolicy(ctx context.Context, q meta.RoutingQuery) iter.Seq2[meta.Policy, error] {
	q.Policies = true
	return routing(ctx, m, q, func(part *meta.RoutingPart) []meta.Policy { return part.Policies })
}

func routing[T any](ctx context.Context, m Metadata, q meta.RoutingQuery, items func(*meta.RoutingPart) []T) iter.Seq2[T, error] {
	return inParts(q, func(q meta.RoutingQuery) ([]T, *meta.RoutingQuery, error) {
		part, err := query(ctx, m.Loop, func(done func(*meta.RoutingPart, error)) { m.Feed.Routing(q, done) })
		if err != nil {
			return nil, nil, err
		}
		return items(part), part.Next, nil
	})
}

func inParts[T, Query any](first Query, fetch func(Query) (items []T, next *Query, _ error)) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		for q := &first; q != nil; {
			items, next, err := fetch(*q)
			if err != nil {
				yield(*new(T), err)
				return
			}
			for _, item := range items {
				if !yield(item, nil) {
					return
				}
			}
			q = next
		}
	}
}

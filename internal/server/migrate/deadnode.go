package migrate

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"github.com/rabbitmq/amqp091-go"
)

// Until a dead node of RabbitMQ is back, its exclusive queues stay locked, and quorum queues count its consumers.

var errOtherConsumer = errors.New("the queue has another consumer")

// deadNodes names none if the source is Drover, or does not answer.
func (j *Job) deadNodes(ctx context.Context) (names []string) {
	var nodes []struct {
		Name    string
		Running bool
	}
	if j.fromProduct.isDrover || j.From.API(ctx, http.MethodGet, "/api/nodes?columns=name,running", nil, &nodes) != nil {
		return nil
	}
	for _, n := range nodes {
		if !n.Running {
			names = append(names, n.Name)
		}
	}
	return names
}

func (j *Job) isOnADeadNode(ctx context.Context, q *queue) bool {
	var shown struct{ Node string }
	return j.From.API(ctx, http.MethodGet, q.apiPath(), nil, &shown) == nil && slices.Contains(j.deadNodes(ctx), shown.Node)
}

// showsNoConsumer reports whether statistics from after some time list no consumer of a queue, and no message that one holds.
func (j *Job) showsNoConsumer(ctx context.Context, q *queue, since time.Time) bool {
	var shown struct {
		Consumers []any `json:"consumer_details"`
		Unacked   *int  `json:"messages_unacknowledged"`
	}
	if time.Since(since) < j.fromProduct.figuresAge() || j.From.API(ctx, http.MethodGet, q.apiPath(), nil, &shown) != nil {
		return false
	}
	return shown.Consumers != nil && len(shown.Consumers) == 0 && shown.Unacked != nil && *shown.Unacked == 0
}

// inspect counts a queue at the source, without a consumer of the mover's that has died with its node.
func (w *worker) inspect(ctx context.Context, q *queue) (amqp091.Queue, error) {
	state, err := w.from.inspect(ctx, q)
	lostAt := q.consumerLostAt.Load()
	if err != nil || lostAt == nil {
		return state, err
	}
	if state.Consumers == 0 && !mayBeMadeUp(state) {
		q.consumerLostAt.Store(nil)
	}
	mayCountIt := state.Consumers > 0 && q.countsDeadConsumer || state.Consumers == 1 && w.job.showsNoConsumer(ctx, q, *lostAt)
	q.countsDeadConsumer = mayCountIt && len(w.job.deadNodes(context.WithoutCancel(ctx))) > 0
	return q.withoutDeadConsumer(state), nil
}

// look is inspect on the receiver's own channel.
func (r *receiver) look() (amqp091.Queue, error) {
	state, err := look(r.Channel, r.queue.Name)
	return r.queue.withoutDeadConsumer(state), err
}

func (q *queue) withoutDeadConsumer(state amqp091.Queue) amqp091.Queue {
	if q.countsDeadConsumer {
		state.Consumers = max(state.Consumers-1, 0)
	}
	return state
}

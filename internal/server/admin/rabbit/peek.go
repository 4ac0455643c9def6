package rabbit

import (
	"cmp"
	"net/http"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/broker"
	"github.com/drover-mq/drover/internal/queue/queuehost"
	"github.com/drover-mq/drover/internal/server/admin/ask"
	"github.com/drover-mq/drover/internal/server/admin/web"
)

const (
	// peekBodyBytes is how much of a body a peek shows, unless it asks for another amount.
	peekBodyBytes = 64 << 10
	// A peek asks again after peekPause, until peekPatience has passed. That outlasts an election.
	peekPause    = 100 * time.Millisecond
	peekPatience = 5 * time.Second
	// shortPeeksMax is how often it asks for a whole answer. Consumers, or damage, may cut every one short.
	shortPeeksMax = 4
)

// peek answers like a get, but only reads: no consumer can tell that it happened.
// RabbitMQ has no such endpoint.
func (a *API) peek(r *http.Request) (any, error) {
	var body struct {
		GetRequest
		AckMode string `json:"ackmode" request:"-"`
	}
	if err := read(r, &body); err != nil {
		return nil, err
	}
	g := body.GetRequest
	if g.Count < 1 || g.Truncate < 0 {
		return nil, badRequest(`the body must be like {"count": 10, "truncate": 50000}`)
	}
	var messages []shown
	err := a.onChannel(r, func(ch *ask.Channel) error {
		q, err := readableRecord(r, ch)
		if err != nil {
			return err
		}
		found, err := a.browse(r, q.Name, queuehost.BrowseQuery{
			Count: min(g.Count, getMessagesMax), BodyBytesMax: min(cmp.Or(g.Truncate, peekBodyBytes), getBytesMax),
		})
		if err != nil {
			return err
		}
		for i, m := range found.Messages {
			d, err := ask.Call(ch, func(ch *broker.Channel, done func(broker.Delivery, *amqp.Error)) {
				done(ch.Show(q, m.Payload, m.Attempts))
			})
			if err != nil {
				return err
			}
			d.Redelivered, d.Remaining = m.Redelivered, found.Ready-i-1
			messages = append(messages, shown{d, m.BodyBytes})
		}
		return nil
	})
	return g.answer(messages), err
}

// readableRecord returns the path's queue, if the user may get its messages.
func readableRecord(r *http.Request, ch *ask.Channel) (*meta.Queue, error) {
	if err := checkNotDelayed(r); err != nil {
		return nil, err
	}
	return ask.Call(ch, func(ch *broker.Channel, done func(*meta.Queue, *amqp.Error)) { ch.MayRead(part(r, "name"), done) })
}

// browse asks whichever node leads a queue of the path's vhost.
func (a *API) browse(r *http.Request, name string, query queuehost.BrowseQuery) (none queuehost.Browsed, _ error) {
	var short []queuehost.Browsed
	for end := time.Now().Add(peekPatience); time.Now().Before(end) && len(short) < shortPeeksMax; time.Sleep(peekPause) {
		q, err := a.Metadata.Queue(r.Context(), part(r, "vhost"), name)
		if err != nil {
			return none, err
		}
		query.Group = q.Record.Group
		for _, n := range q.Members {
			if a.Metadata.Cluster().NodeName(n) != q.Leader {
				continue
			}
			found, err := a.Local.Browse(r.Context(), n, query)
			if err != nil || found.OK && !found.CutShort {
				return found, err
			}
			if found.OK {
				short = append(short, found)
			}
		}
	}
	if len(short) > 0 {
		return short[len(short)-1], nil
	}
	return none, &web.Error{Status: http.StatusServiceUnavailable, Code: web.CodeTryAgain,
		Reason: "the queue has no leader that could show its messages just now"}
}

package rabbit

import (
	"cmp"
	"fmt"
	"math"
	"net/http"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/broker"
	"github.com/drover-mq/drover/internal/server/admin/ask"
	"github.com/drover-mq/drover/internal/server/admin/web"
)

// MoveBackRequest says how many of a queue's first messages to try. Zero is all.
type MoveBackRequest struct {
	Count int `json:"count"`
}

// MovedBack counts the messages that were tried. broker.Channel.MoveBack says which are left.
type MovedBack struct {
	Moved int `json:"moved"`
	Left  int `json:"left"`
}

// moveBack returns a queue's dead letters to the queues in which they died. RabbitMQ has no such endpoint.
func (a *API) moveBack(r *http.Request) (any, error) {
	var req MoveBackRequest
	if err := web.ReadStrict(r, &req); err != nil {
		return nil, err
	}
	if req.Count < 0 {
		return nil, badRequest("count must not be negative")
	}
	var doc MovedBack
	err := a.onChannel(r, func(ch *ask.Channel) error {
		name, err := readableQueue(r, ch)
		if err != nil {
			return err
		}
		return doc.moveFrom(ch, name, cmp.Or(req.Count, math.MaxInt))
	})
	if doc.Moved > 0 { // It is audited even if it was cut short.
		action := fmt.Sprintf("move dead letters back from queue %q in vhost %q; moved: %d", part(r, "name"), part(r, "vhost"), doc.Moved)
		_, noteErr := a.Metadata.Do(web.Regardless(r.Context()), meta.Note{By: by(r), Action: action})
		err = cmp.Or(err, noteErr)
	}
	return doc, err
}

// moveFrom tries no more letters than there were at first, since those that it moves may die again.
// It holds the ones that are left until the end, so that it meets each once.
func (doc *MovedBack) moveFrom(ch *ask.Channel, queue string, most int) error {
	for tried := 0; tried < most; tried++ {
		d, err := ch.Get(queue)
		if err != nil {
			return err
		}
		if d == nil {
			break
		}
		if tried == 0 {
			most = min(most, 1+d.Remaining)
		}
		moved, err := ask.Call(ch, func(ch *broker.Channel, done func(bool, *amqp.Error)) { ch.MoveBack(d, done) })
		switch {
		case err != nil:
			return err
		case moved:
			doc.Moved++
		default:
			doc.Left++
		}
	}
	return ch.SettleAll(queue, broker.Return)
}

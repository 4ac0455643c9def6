package rabbit

import (
	"cmp"
	"fmt"
	"math"
	"net/http"
	"slices"
	"strings"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/broker"
	"github.com/drover-mq/drover/internal/queue/queuehost"
	"github.com/drover-mq/drover/internal/server/admin/ask"
	"github.com/drover-mq/drover/internal/server/admin/web"
)

// MoveBackRequest says how many of a queue's first messages to try. Zero is all.
type MoveBackRequest struct {
	Count int `json:"count"`
	// PassOthers reaches the dead letters that wait behind other messages. It is off because those messages are then held
	// and flagged as redelivered. Turn it on for a queue that has both kinds. See journal/bugs/console-changes-messages.md.
	PassOthers bool `json:"pass_others,omitempty"`
}

// MovedBack counts the messages that were tried. broker.Channel.MoveBack says which are left.
type MovedBack struct {
	Moved int `json:"moved"`
	Left  int `json:"left"`
	// LeftBecause has the first few reasons.
	LeftBecause string `json:"left_because,omitempty"`
	// Untouched counts the ready messages from the first that is no dead letter, if the move stopped there.
	Untouched int `json:"untouched,omitempty"`
	// IsBackAlready says that this message is in the queue in which it last died. Only that death can be undone.
	IsBackAlready bool `json:"back_already,omitempty"`
	// Waiting counts the ready messages that could not be taken, since they wait for a retry or for an earlier message of their key.
	Waiting int `json:"waiting,omitempty"`
	// Total is the most that the move will try.
	Total int `json:"total,omitempty"`
}

// moveBack returns a queue's dead letters to the queues in which they died. It stops when its client hangs up. RabbitMQ has no such endpoint.
func (a *API) moveBack(r *http.Request) (any, error) {
	var req MoveBackRequest
	if err := web.ReadStrict(r, &req); err != nil {
		return nil, err
	}
	if req.Count < 0 {
		return nil, badRequest("count must not be negative")
	}
	m := letterMove{api: a, request: r, asked: req, stopped: map[broker.Origin]bool{}}
	// A missing queue is refused here, where the answer still gets RabbitMQ's form.
	err := a.onChannel(r, func(ch *ask.Channel) (err error) {
		m.queue, err = readableRecord(r, ch)
		return err
	})
	if err != nil {
		return nil, err
	}
	return web.WithProgress(r, func(report func(MovedBack)) (MovedBack, error) {
		err := a.onChannel(r, func(ch *ask.Channel) error { return m.run(ch, report) })
		if m.Moved > 0 { // It is audited even if it was cut short.
			action := fmt.Sprintf("move dead letters back from queue %q in vhost %q; moved: %d", part(r, "name"), part(r, "vhost"), m.Moved)
			_, noteErr := a.Metadata.Do(web.Regardless(r.Context()), meta.Note{By: by(r), Action: action})
			err = cmp.Or(err, noteErr)
		}
		return m.MovedBack, err
	})
}

// letterMove is one move of dead letters. Taking a message flags it, so it browses ahead, and takes only what was a dead letter.
type letterMove struct {
	MovedBack
	api     *API
	request *http.Request
	asked   MoveBackRequest
	queue   *meta.Queue
	// lastSerial is that of the last message that the queue had when the move began. newer counts the later ones that it has met.
	lastSerial uint64
	newer      int
	// lettersAhead counts the first ready messages that are known to be dead letters.
	lettersAhead int
	// stopped has the origins of the letters that were left. Their later letters stay too, or they would overtake.
	stopped map[broker.Origin]bool
	reasons []string
}

// run tries no more letters than there were at first, and each once. It holds those that are left, or have died again, until the end.
func (m *letterMove) run(ch *ask.Channel, report func(MovedBack)) error {
	first, err := m.api.browse(m.request, m.queue.Name, queuehost.BrowseQuery{Count: 1})
	if err != nil {
		return err
	}
	m.lastSerial = first.LastSerial
	for tried, most := 0, cmp.Or(m.asked.Count, math.MaxInt); tried < most; tried = m.Moved + m.Left {
		d, err := m.next(ch, most-tried)
		if err != nil {
			return err
		}
		if d == nil {
			break
		}
		if tried == 0 {
			most = min(most, 1+d.Remaining)
			m.Total = most
		}
		if d.Serial > m.lastSerial { // It may have died again since this move took it back.
			if m.newer++; m.newer > most {
				break
			}
			if err := m.pass(ch, d); err != nil {
				return err
			}
			continue
		}
		if err := m.try(ch, d); err != nil {
			return err
		}
		report(m.MovedBack)
	}
	return ch.SettleAll(m.queue.Name, broker.Return)
}

// try moves a letter back, or leaves it.
func (m *letterMove) try(ch *ask.Channel, d *broker.Delivery) error {
	origin := d.Origin()
	if m.stopped[origin] {
		m.Left++
		return m.pass(ch, d)
	}
	moved, err := ask.Finish(ch, func(ch *broker.Channel, done func(bool, *amqp.Error)) { ch.MoveBack(d, done) })
	switch {
	case err != nil:
		return err
	case moved:
		m.Moved++
	default:
		m.Left++
		m.stopped[origin] = true
		m.noteReason(d.StaysBecause)
	}
	return nil
}

func (m *letterMove) noteReason(reason string) {
	const reasonsMax = 5
	switch {
	case slices.Contains(m.reasons, reason), len(m.reasons) > reasonsMax:
		return
	case len(m.reasons) == reasonsMax:
		reason = "and there are other reasons"
	}
	m.reasons = append(m.reasons, reason)
	m.LeftBecause = strings.Join(m.reasons, "; ")
}

// pass holds a letter until the end of the move.
func (m *letterMove) pass(ch *ask.Channel, d *broker.Delivery) error {
	return ch.Do(func(ch *broker.Channel, done func(*amqp.Error)) {
		ch.Passed(d.Tag)
		done(nil)
	})
}

// next takes the next message that may be tried, or returns nil.
func (m *letterMove) next(ch *ask.Channel, wanted int) (*broker.Delivery, error) {
	if m.asked.PassOthers || m.queue.Name == meta.QuarantineQueue { // No application consumes the quarantine.
		return m.take(ch)
	}
	if m.lettersAhead == 0 {
		found, err := m.api.browse(m.request, m.queue.Name, queuehost.BrowseQuery{Count: min(wanted, getMessagesMax)})
		if err != nil {
			return nil, err
		}
		for m.lettersAhead < len(found.Messages) && broker.Browsed(m.queue, found.Messages[m.lettersAhead].Payload).IsDeadLetter() {
			m.lettersAhead++
		}
		if m.lettersAhead == 0 {
			m.Untouched = found.Ready
			m.IsBackAlready = len(found.Messages) > 0 && broker.Browsed(m.queue, found.Messages[0].Payload).IsBackAlready()
			return nil, nil
		}
	}
	m.lettersAhead--
	d, err := m.take(ch)
	if d == nil || d.IsDeadLetter() {
		return d, err
	}
	// The letters that were browsed wait for a key or a retry, or a consumer has taken them.
	err = ch.Do(func(ch *broker.Channel, done func(*amqp.Error)) {
		ch.Unget(d)
		done(nil)
	})
	if err == nil {
		m.Untouched, err = m.countReady(ch)
	}
	return nil, err
}

// take gets a message, or accounts for those that it cannot get.
func (m *letterMove) take(ch *ask.Channel) (d *broker.Delivery, err error) {
	if d, err = ch.Get(m.queue.Name); d == nil && err == nil {
		m.Waiting, err = m.countReady(ch)
	}
	return d, err
}

func (m *letterMove) countReady(ch *ask.Channel) (int, error) {
	info, err := ask.Call(ch, func(ch *broker.Channel, done func(broker.QueueInfo, *amqp.Error)) {
		ch.DeclareQueue(broker.QueueDeclare{Name: m.queue.Name, Passive: true}, done)
	})
	return info.Messages, err
}

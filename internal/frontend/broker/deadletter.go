package broker

import (
	"bytes"
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/routing"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/queue"
)

// trailHeader lists the queues that a message has died in since a client last
// published or rejected it. To send it to one of those would start a cycle that
// nobody can stop. x-death cannot serve for this: clients copy it into the
// messages that they retry. They never see the trail.
const trailHeader = "x-drover-trail"

// DeadLetter republishes a message that has died in q, whose settings are s.
// It calls done with true when every queue that the message is routed to has
// saved it, and with false if it must be tried again. If there is no such queue,
// s.KeepUnroutable decides.
// Messages of one queue reach each target in the order of the calls.
func (b *Broker) DeadLetter(q *meta.Queue, s queue.Settings, why queue.Reason, payload []byte, done func(ok bool)) {
	d := b.deadLetters[q.Group]
	if d == nil {
		d = &deadLetterer{group: q.Group, waiting: make(map[uint64]func(fate))}
		d.publisher = publisher{b: b, vhost: q.VHost, client: d}
		b.deadLetters[q.Group] = d
	}
	l := deadLetter(payload, q.Name, s, why, b.loop.Wall())
	l.tag = d.publisher.lastSeq
	d.waiting[l.tag] = func(f fate) { done(f == saved || f == unroutable && !s.KeepUnroutable) }
	d.publisher.publish(l)
	d.progressed()
}

// A deadLetterer is the client of one queue's publisher.
type deadLetterer struct {
	group     ident.Group
	publisher publisher
	waiting   map[uint64]func(fate)
}

// refuses lets dead letters into internal exchanges, and takes a missing one as empty.
func (d *deadLetterer) refuses(string, bool) bool { return false }

func (d *deadLetterer) answered(l letter, f fate) {
	done := d.waiting[l.tag]
	delete(d.waiting, l.tag)
	done(f)
}

func (d *deadLetterer) progressed() {
	if all := d.publisher.b.deadLetters; len(d.waiting) == 0 && all[d.group] == d {
		delete(all, d.group)
	}
}

// deadLetter readdresses a dead message, and records its death in its headers.
func deadLetter(m amqp.Message, from string, s queue.Settings, why queue.Reason, now time.Time) letter {
	// The header was checked when the message came in.
	p, _ := m.Properties()
	if p.Headers == nil {
		p.Headers = amqp.Table{}
	}
	key := string(m.RoutingKey())
	cc, _, _ := routing.Copies(m.Header(), routing.CC)
	keys := []any{key}
	for _, k := range cc {
		keys = append(keys, k)
	}
	death := amqp.Table{
		"queue": from, "reason": why.String(), "count": int64(1), "time": now.Truncate(time.Second),
		"exchange": string(m.Exchange()), "routing-keys": keys,
	}
	if p.Expiration != "" {
		// Or it would expire again wherever it goes.
		death["original-expiration"], p.Expiration = p.Expiration, ""
	}
	recordDeath(p.Headers, death)
	avoid := extendTrail(p.Headers, from, why)
	if s.DeadLetterKey != "" {
		key, cc = s.DeadLetterKey, nil
		delete(p.Headers, routing.CC)
	}
	return letter{message: amqp.NewMessage(s.DeadLetterExchange, key, p.Encode(), m.Body()), moreKeys: cc, avoid: avoid}
}

// recordDeath keeps x-death as RabbitMQ does: one entry for each queue and
// reason, with a count, the latest first.
func recordDeath(headers, death amqp.Table) {
	for _, field := range []string{"queue", "reason", "exchange"} {
		if _, died := headers["x-first-death-"+field]; !died {
			headers["x-first-death-"+field] = death[field]
		}
		headers["x-last-death-"+field] = death[field]
	}
	history, _ := headers["x-death"].([]any)
	for i, item := range history {
		earlier, _ := item.(amqp.Table)
		if amqp.EqualValues(earlier["queue"], death["queue"]) && amqp.EqualValues(earlier["reason"], death["reason"]) {
			count, _ := amqp.Int(earlier["count"])
			earlier["count"] = count + 1
			death, history = earlier, slices.Delete(history, i, i+1)
			break
		}
	}
	headers["x-death"] = append([]any{death}, history...)
}

// extendTrail returns the queues that the message must not go to.
func extendTrail(headers amqp.Table, from string, why queue.Reason) (avoid []string) {
	if why == queue.Rejected {
		delete(headers, trailHeader)
		return nil
	}
	trail, _ := headers[trailHeader].([]any)
	trail = append(trail, from)
	headers[trailHeader] = trail
	for _, item := range trail {
		if name, ok := item.(string); ok {
			avoid = append(avoid, name)
		}
	}
	return avoid
}

func withoutTrail(m amqp.Message) amqp.Message {
	if h := m.Header(); bytes.Contains(h, []byte(trailHeader)) {
		return m.WithHeader(h.WithoutField(trailHeader))
	}
	return m
}

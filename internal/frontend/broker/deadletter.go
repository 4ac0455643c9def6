package broker

import (
	"bytes"
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/routing"
	"github.com/drover-mq/drover/internal/base/fair"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/control/feed"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/queue/deadletter"
	"github.com/drover-mq/drover/internal/queue/session"
)

// trailHeader lists the queues that a message has died in since a client last
// published or rejected it. To send it to one of those would start a cycle that
// nobody can stop. x-death cannot serve for this: clients copy it into the
// messages that they retry. They never see the trail.
const trailHeader = "x-drover-trail"

// copiesHeader counts the messages that one has become in that time: it is the product of the
// number of queues that each death sent it to. The trail alone bounds nothing, since twelve
// queues that dead-letter to each other have 12! paths that visit none twice.
const copiesHeader = trailHeader + "-copies"

// copiesMax bounds that product. A single death may exceed it, so that it limits no fan-out.
const copiesMax = 1000

// courier is the deadletter.Courier of one queue.
type courier struct {
	b            *Broker
	vhost, queue string
	// memory counts the letters that are on their way, against the brake of later rounds.
	memory fair.Holder
	// plannedBytes is the part of memory that is for a round which has yet to be sent.
	plannedBytes int64
	planEnds     *loop.Timer
}

// Courier returns what carries the dead letters of q.
func (b *Broker) Courier(q *meta.Queue) deadletter.Courier {
	return &courier{b: b, vhost: q.VHost, queue: q.Name, memory: b.brakes.memory.Holder(q.VHost)}
}

// prepareDeadLetters follows the creation of a queue. A transient one starts on this node,
// and waits for no disk. Its first dead letter would, if it had to get a lease.
func (b *Broker) prepareDeadLetters(q *meta.Queue) {
	if s := q.Settings; s.Transient && s.DeadLetterExchange != "" {
		b.metadata.Lease(q.VHost, s.DeadLetterExchange, func(*feed.Route, error) {})
	}
}

func (c *courier) Readdress(s queue.Settings, why queue.Reason, payload []byte) deadletter.Message {
	return deadLetter(payload, c.queue, s, why, c.b.loop.Wall())
}

func (c *courier) Tenant() string { return c.vhost }

func (c *courier) Route(messages []deadletter.Message, copiesMax int, done func([][]deadletter.Target)) {
	c.forgetPlan() // If the last one was not sent, this round must not wait for it.
	s := &survey{
		courier: c, messages: messages, copiesMax: copiesMax, done: done,
		deadline: c.b.loop.Now() + leaseWaitMax,
	}
	s.brake = c.b.newBrake(c.vhost, s.try)
	s.try()
}

// notePlan charges for a round's further copies until they are sent. The plan is committed in
// between, and any number of queues could be routed meanwhile. It may never be sent at all.
func (c *courier) notePlan(copies int) {
	if copies <= 0 {
		return
	}
	c.plannedBytes += int64(copies) * legBytes
	c.memory.Force(int64(copies) * legBytes)
	c.planEnds.Stop()
	c.planEnds = c.b.loop.After(time.Second, c.forgetPlan)
}

func (c *courier) forgetPlan() {
	c.memory.Give(c.plannedBytes)
	c.plannedBytes = 0
}

func (c *courier) Multiply(m deadletter.Message, targets int) deadletter.Message {
	payload := amqp.Message(m.Payload)
	m.Payload = payload.WithHeader(payload.Header().WithField(copiesHeader, int64(m.Copies*targets)))
	return m
}

func (c *courier) Send(to deadletter.Target, m deadletter.Message, stamp queue.Stamp, done func(deadletter.Answer)) {
	var hint []ident.Node
	if q, ok := c.b.metadata.Cached(c.vhost, to.Name); ok && q.Group == to.Group {
		hint = q.Desired
	}
	c.memory.Force(legBytes)
	if c.planEnds.Pending() { // The whole round is sent in this turn.
		c.planEnds.Stop()
		c.b.loop.Defer(c.forgetPlan)
	}
	c.b.sessions.Queue(to.Group, hint).Of(c.vhost).Forward(m.Payload, m.BodyBytes, stamp, func(r queue.Result, err error) {
		c.memory.Give(legBytes)
		switch err {
		case session.ErrGone:
			done(deadletter.Answer{Verdict: deadletter.Gone})
		case nil, session.ErrRejected:
			done(deadletter.AnswerOf(r))
		default:
			done(deadletter.Answer{Verdict: deadletter.Unknown})
		}
	})
}

func (c *courier) Forget(t deadletter.Target) {
	c.b.bury(t.Group)
	c.b.metadata.LookupFresh(c.vhost, t.Name, func(*meta.Queue, error) {}) // It corrects the cache.
}

// deadLetter readdresses a dead message, and records its death in its headers.
func deadLetter(m amqp.Message, from string, s queue.Settings, why queue.Reason, now time.Time) deadletter.Message {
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
	copies, _ := amqp.Int(p.Headers[copiesHeader])
	if s.DeadLetterKey != "" {
		key, cc = s.DeadLetterKey, nil
		delete(p.Headers, routing.CC)
	}
	header, fits := encodeWithin(p)
	if !fits {
		return deadletter.Message{Payload: m, BodyBytes: len(m.Body()), Quarantine: "its headers leave no room to record its death"}
	}
	return deadletter.Message{
		Payload: amqp.NewMessage(s.DeadLetterExchange, key, header, m.Body()), BodyBytes: len(m.Body()),
		MoreKeys: cc, Avoid: avoid, Copies: int(min(max(copies, 1), copiesMax)),
	}
}

// encodeWithin encodes a dead letter's properties so that they fit a frame, with room for the
// headers that may yet be added. If it must, it keeps only the latest death, without its CC keys.
func encodeWithin(p amqp.Properties) (_ amqp.Header, fits bool) {
	const roomBytes = amqp.HeaderBytesMax - 64
	if h := p.Encode(); len(h) <= roomBytes {
		return h, true
	}
	latest := p.Headers["x-death"].([]any)[0].(amqp.Table)
	if keys, _ := latest["routing-keys"].([]any); len(keys) > 1 {
		latest["routing-keys"] = keys[:1]
	}
	p.Headers["x-death"] = []any{latest}
	h := p.Encode()
	return h, len(h) <= roomBytes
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
		delete(headers, copiesHeader)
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
		return m.WithHeader(h.WithoutField(trailHeader).WithoutField(copiesHeader))
	}
	return m
}

package courier

import (
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/routing"
	"github.com/drover-mq/drover/internal/frontend/form"
	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/queue/deadletter"
)

// deadLetter readdresses a dead message, and records its death in its headers.
func deadLetter(m amqp.Message, p amqp.Properties, from string, s queue.Settings, why queue.Reason, now time.Time) deadletter.Message {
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
	noteLatest(p.Headers, death)
	avoid := extendTrail(p.Headers, from, why)
	bcc, _, _ := routing.Copies(m.Header(), form.BccHeader)
	if s.ReplacesKey {
		key, cc, bcc = s.DeadLetterKey, nil, nil
		delete(p.Headers, routing.CC)
		delete(p.Headers, form.BccHeader)
	}
	header, fits := encodeWithin(p)
	if !fits {
		return deadletter.Message{Payload: m, BodyBytes: len(m.Body()), Quarantine: "its headers leave no room to record its death"}
	}
	deaths := p.Headers["x-death"].([]any)
	return deadletter.Message{
		Payload: amqp.NewMessage(s.DeadLetterExchange, key, header, m.Body()), BodyBytes: len(m.Body()),
		MoreKeys: slices.Concat(cc, bcc), Avoid: avoid, Copies: countOfCopies(p.Headers[form.CopiesHeader]),
		Deaths: len(deaths), DiesAgain: deaths[0].(amqp.Table)["count"] != int64(1), WasGivenUp: slices.ContainsFunc(deaths, followsADelivery),
		NeedsTarget: !s.KeepUnroutable && hasKeepMark(p.Headers[form.TrailHeader]), DiedIn: loopOf(deaths),
	}
}

// hasKeepMark reads the value of TrailHeader.
func hasKeepMark(v any) bool {
	trail, _ := v.([]any)
	return slices.Contains(trail, any(form.KeepMark))
}

// followsADelivery reports whether a client caused an entry of x-death.
func followsADelivery(entry any) bool {
	death, _ := entry.(amqp.Table)
	reason := form.ShortString(death["reason"])
	return reason == queue.Rejected.String() || reason == queue.DeliveryLimit.String()
}

// countOfCopies reads the value of CopiesHeader, which a client of an older release may have written.
func countOfCopies(v any) int {
	copies, _ := amqp.Int(v)
	return int(min(max(copies, 1), CopiesMax))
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

// recordDeath keeps x-death as RabbitMQ 3 does: one entry for each queue and reason, with a
// count, the latest first. A client may have published entries that repeat or have no count.
func recordDeath(headers, death amqp.Table) {
	for _, field := range []string{"queue", "reason", "exchange"} {
		if _, died := headers["x-first-death-"+field]; !died {
			headers["x-first-death-"+field] = death[field]
		}
		headers["x-last-death-"+field] = death[field]
	}
	type cause struct{ queue, reason string }
	causeOf := func(entry amqp.Table) cause {
		return cause{form.ShortString(entry["queue"]), form.ShortString(entry["reason"])}
	}
	history, _ := headers["x-death"].([]any)
	merged, byCause := []any{death}, map[cause]amqp.Table{}
	for _, item := range append(history, death) {
		entry, _ := item.(amqp.Table)
		c := causeOf(entry)
		if c.queue == "" { // A client wrote it.
			merged = append(merged, item)
			continue
		}
		count, counted := amqp.Int(entry["count"])
		if !counted {
			count = 1
		}
		if first := byCause[c]; first != nil {
			first["count"] = first["count"].(int64) + count
			continue
		}
		entry["count"], byCause[c] = count, entry
		if c == causeOf(death) {
			merged[0] = entry
		} else {
			merged = append(merged, entry)
		}
	}
	headers["x-death"] = merged
}

// noteLatest follows recordDeath.
func noteLatest(headers, death amqp.Table) {
	delete(headers, form.LatestHeader)
	delete(headers, form.UndoneHeader)
	recorded := headers["x-death"].([]any)[0].(amqp.Table)
	if !slices.ContainsFunc(form.AddressFields, func(field string) bool { return !amqp.EqualValues(recorded[field], death[field]) }) {
		return
	}
	expiration := form.ShortString(death["original-expiration"])
	headers[form.LatestHeader] = []any{death["exchange"], death["routing-keys"].([]any)[0], expiration}
}

// extendTrail returns the queues that the message must not go to.
func extendTrail(headers amqp.Table, from string, why queue.Reason) (avoid []string) {
	if why == queue.Rejected {
		delete(headers, form.TrailHeader)
		delete(headers, form.CopiesHeader)
		return nil
	}
	trail, _ := headers[form.TrailHeader].([]any)
	trail = append(trail, from)
	if why.MustBeKept() {
		trail = append(trail, form.KeepMark)
	}
	headers[form.TrailHeader] = trail
	for _, item := range trail {
		if name, ok := item.(string); ok {
			avoid = append(avoid, name)
		}
	}
	return avoid
}

// countRejection precedes the readdressing of a letter.
func (c *courier) countRejection(p *amqp.Properties, why queue.Reason) {
	if why != queue.Rejected || !c.isQuorum {
		return
	}
	if p.Headers == nil {
		p.Headers = amqp.Table{}
	}
	p.Headers[form.RejectionsHeader] = form.CountOfRejections(p.Headers[form.RejectionsHeader]) + 1
}

// afterDelay makes a message that is due ready to be routed. Its delay turns negative, which
// tells its consumer how long it waited, and keeps it from waiting again.
func afterDelay(m amqp.Message) deadletter.Message {
	h := m.Header()
	cc, _, _ := routing.Copies(h, routing.CC)
	bcc, _, _ := routing.Copies(h, form.BccHeader)
	if delay := routing.DelayMillis(h); delay > 0 { // One that is moved back from the quarantine shows its wait already.
		h = h.WithoutField(routing.DelayHeader)
		if waited := h.WithField(routing.DelayHeader, -delay); len(waited) <= amqp.HeaderBytesMax {
			h = waited
		}
	}
	copies, _ := h.Field(form.CopiesHeader)
	trail, _ := h.Field(form.TrailHeader)
	return deadletter.Message{
		Payload: m.WithHeader(h), BodyBytes: len(m.Body()), MoreKeys: slices.Concat(cc, bcc),
		Copies: countOfCopies(copies), NeedsTarget: hasKeepMark(trail) || h.HasField(form.MandatoryHeader),
	}
}

// mayHaveDied reports whether a delayed message may have been dead-lettered since a client published it.
func mayHaveDied(h amqp.Header) bool {
	field, _ := h.Field(form.TrailHeader)
	trail, hasTrail := field.([]any)
	return h.HasField("x-death") && (!hasTrail || len(trail) > 0)
}

// putBackMark stands in the trail of a delayed message that an operator put back before version.Fourth.
const putBackMark = false

func wasPutBack(h amqp.Header) bool {
	field, _ := h.Field(form.TrailHeader)
	trail, _ := field.([]any)
	return slices.Contains(trail, any(putBackMark))
}

// loopOf returns the queues that x-death names, if its latest death is not the first of its kind.
func loopOf(deaths []any) (names []string) {
	if deaths[0].(amqp.Table)["count"] == int64(1) {
		return nil
	}
	for _, entry := range deaths {
		death, _ := entry.(amqp.Table)
		names = append(names, form.ShortString(death["queue"]))
	}
	return names
}

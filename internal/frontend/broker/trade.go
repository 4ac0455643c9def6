package broker

import (
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/routing"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/form"
	"github.com/drover-mq/drover/internal/frontend/publisher"
	"github.com/drover-mq/drover/internal/queue"
)

// A worker of AMQP 1.0 may accept its job without reading the outcome of its result. If that has not been stored, both would be gone.
// So if an ack overtakes such an outcome, one message is stored in exchange for the job. A full queue takes it beyond its limit,
// and the quarantine takes one that had no route. No ack is undone, so no other session repeats a job. See journal/a-result-in-exchange-for-its-job.md.

const (
	// tradeWait is how long the outcome is kept back, for an ack that the client has sent just behind the message.
	tradeWait = 50 * time.Millisecond
	// vainWaitsMax is how many such waits in a row show that a session waits for its outcomes.
	vainWaitsMax = 8
	// savedNamesMax bounds trader.latestSaved.
	savedNamesMax = 64
	// declarePause follows a declare of the quarantine that has failed.
	declarePause = time.Second
)

// A trader keeps back the outcomes of one session's results that were not stored.
type trader struct {
	ch *Channel
	// held counts those messages, and resent the ones that are on their way to their queues again.
	held, resent int
	vainWaits    int
	// latestSaved has the last publish that was saved meanwhile, for each queue's name. The empty name stands for any queue.
	latestSaved map[string]uint64
}

// noteSaved may be called on nil.
func (t *trader) noteSaved(msg *publisher.Message) {
	if t == nil || t.held+t.resent == 0 {
		return
	}
	if t.latestSaved == nil {
		t.latestSaved = map[string]uint64{}
	}
	name := soleQueueOf(msg)
	if len(t.latestSaved) >= savedNamesMax {
		name = ""
	}
	t.latestSaved[name] = max(t.latestSaved[name], msg.Number)
}

// soleQueueOf is empty unless a message names its only queue.
func soleQueueOf(msg *publisher.Message) string {
	if len(msg.Payload.Exchange()) > 0 || msg.Payload.Header().HasField(routing.CC) || msg.Payload.Header().HasField(form.BccHeader) {
		return ""
	}
	return string(msg.Payload.RoutingKey())
}

// fateOfResent does not confirm a message that a later one may have passed, since confirmed messages are delivered in order. It is stored all the same.
func (t *trader) fateOfResent(msg *publisher.Message, f publisher.Fate) publisher.Fate {
	own := soleQueueOf(msg)
	for name, latest := range t.latestSaved {
		if latest > msg.Number && (name == own || name == "" || own == "") && f == publisher.Saved {
			f = publisher.Unsaved
		}
	}
	t.resent--
	t.tidy()
	return f
}

func (t *trader) tidy() {
	if t.held+t.resent == 0 {
		t.latestSaved = nil
	}
}

// isHolding may be called on nil.
func (t *trader) isHolding() bool { return t != nil && t.held > 0 }

// mayTrade reports whether a message may be a job's result, and could be stored after all.
func mayTrade(msg *publisher.Message, f publisher.Fate) bool {
	if msg.LastJob == 0 || msg.Unconfirmed || msg.IsTraded || msg.HidesOutcome && (f != publisher.Unroutable || msg.NeedsRoute) {
		return false // The last come again with their jobs: see lostresult.go.
	}
	return f == publisher.Unsaved && msg.FoundAllFull || f == publisher.Unroutable && msg.IsAddressed
}

// answeredByQueues takes the publisher's answer to a message.
func (ch *Channel) answeredByQueues(msg publisher.Message, f publisher.Fate) {
	if f == publisher.Saved {
		ch.trader.noteSaved(&msg)
	}
	switch {
	case msg.InPlaceOf != nil && f == publisher.Saved && msg.InPlaceOf.IsTraded:
		ch.answered(*msg.InPlaceOf, publisher.Unroutable)
	case msg.InPlaceOf != nil && f == publisher.Saved:
		ch.answered(*msg.InPlaceOf, publisher.Saved)
	case msg.InPlaceOf != nil:
		msg.InPlaceOf.UndoesAcks = true
		ch.answered(*msg.InPlaceOf, max(f, publisher.Unsaved))
	case msg.IsTraded:
		msg.UndoesAcks = f != publisher.Saved && !msg.FailedOnlyAtLimits // A queue that still refuses it has it as a dead letter.
		ch.answered(msg, ch.trader.fateOfResent(&msg, f))
	case mayTrade(&msg, f):
		holdBack(ch).await(msg, f)
	case f == publisher.Unroutable && mayHaveLostItsRoute(ch, &msg):
		keepForItsRoute(ch, msg)
	default:
		ch.answered(msg, f)
	}
}

// holdBack counts a message whose answer waits for trader.release.
func holdBack(ch *Channel) *trader {
	if ch.trader == nil {
		ch.trader = &trader{ch: ch}
	}
	ch.trader.held++
	return ch.trader
}

func (t *trader) await(msg publisher.Message, f publisher.Fate) {
	wait := tradeWait
	if t.vainWaits >= vainWaitsMax { // An ack that came in the same read still counts.
		wait = 0
	}
	t.ch.b.node.Loop.After(wait, func() { t.decide(msg, f) })
}

func (t *trader) decide(msg publisher.Message, f publisher.Fate) {
	ch := t.ch
	comesAgain := msg.Round != nil && (f != publisher.Unroutable || msg.NeedsRoute)
	isTraded := !comesAgain && ch.settling.tradeAck(msg.Number, msg.LastJob)
	if !isTraded {
		t.vainWaits++
		t.release(func() { ch.answered(msg, f) })
		return
	}
	t.vainWaits, msg.IsTraded = 0, true
	if f == publisher.Unroutable {
		t.quarantine(msg, "it has no route, and its session has accepted a job without waiting to hear that")
		return
	}
	msg.Terms.Options |= queue.IsResult | queue.InExchange | queue.MayRepeat
	t.resent++
	t.release(func() { ch.publisher.Publish(msg) })
}

func (t *trader) release(then func()) {
	t.held--
	t.tidy()
	then()
	t.ch.progressed()
}

// quarantine tries for as long as the client can be told. After that the acks behind the message are undone.
func (t *trader) quarantine(msg publisher.Message, reason string) {
	ch := t.ch
	send := func() {
		ch.b.node.Warn("moving a message to "+meta.QuarantineQueue, "vhost", ch.conn.vhost, "user", ch.conn.user, "reason", reason)
		ch.publisher.Publish(forQuarantine(msg))
	}
	if q, isCached := ch.b.node.Metadata.Cached(ch.conn.vhost, meta.QuarantineQueue); isCached && !q.HasEnded() {
		t.release(send)
		return
	}
	ch.b.node.Metadata.Do(meta.DeclareQueue{VHost: ch.conn.vhost, Name: meta.QuarantineQueue, Durable: true}, func(_ meta.Result, err error) {
		switch {
		case err == nil:
			t.release(send)
		case ch.isHeard():
			ch.b.node.Loop.After(declarePause, func() { t.quarantine(msg, reason) })
		default:
			msg.UndoesAcks = true
			t.release(func() { ch.answered(msg, publisher.GivenUp) })
		}
	})
}

// forQuarantine returns what stands there for a message that has been in no queue. One that was sent by name can be moved to that name.
func forQuarantine(msg publisher.Message) publisher.Message {
	exchange, key, header, body := msg.Payload.Parts()
	origin := &publisher.Origin{Exchange: string(exchange), Key: string(key), DiedIn: uncommitted}
	if len(exchange) == 0 && len(key) > 0 {
		origin.DiedIn = origin.Key
	}
	payload := amqp.NewMessage("", meta.QuarantineQueue, header, body)
	return publisher.Message{Payload: payload, Origin: origin, InPlaceOf: &msg, Request: msg.Request}
}

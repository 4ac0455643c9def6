package broker

import (
	"sort"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/routing"
	"github.com/drover-mq/drover/internal/queue"
)

// Libraries for AMQP 1.0 send messages unsettled without waiting for their outcomes. So a rejection is no
// excuse for an ack that had arrived before it. See journal/bugs/ack-counts-before-its-results-rejection.md.
// An ack that arrives after the rejection could be from either kind of worker. But one that waits for outcomes sends none
// before it, so the rejection is withheld until the other kind has acked, and lateack.go keeps the job of a later ack.
// See journal/bugs/ack-crosses-its-results-rejection.md.

const (
	// rejectionDelay is how long a worker that does not wait may take from its result to its ack. A close or a detach waits longer than that.
	rejectionDelay = 2 * time.Second
	// A session is taken to wait for outcomes once so many such delays have passed, and it has never acked ahead of a rejection.
	quietDelaysMax = 3
)

// rejections is what a session's refused results have shown of its client.
type rejections struct {
	withheld, quietDelays int
	hasAckedAhead         bool
	// reason is that of the publish that is answered next, if it has one.
	reason   *amqp.Error
	unheeded unheeded
}

// loses implements client.
func (ch *Channel) loses(l *letter) {
	if g := &ch.settling.gate; g.holdsAfter(l.number) && !ch.consumesTargetOf(l) && g.undoAfter(l.number, l.lastJob) {
		ch.rejections.hasAckedAhead = true
	}
}

// withholds implements client.
func (ch *Channel) withholds(l *letter, answer func()) bool {
	rs := &ch.rejections
	mayAckAhead := ch.isOpen() && ch.err == nil && ch.ledger.prefetched > 0 && (rs.hasAckedAhead || rs.quietDelays < quietDelaysMax)
	if !mayAckAhead || ch.consumesTargetOf(l) {
		return false
	}
	reason := rs.reason
	rs.withheld, rs.reason = rs.withheld+1, nil
	ch.b.loop.After(rejectionDelay, func() {
		if rs.withheld--; rs.withheld == 0 {
			rs.quietDelays++
		}
		rs.reason = reason
		answer()
		ch.progressed()
	})
	return true
}

// tellReason precedes the answer to a publish.
func (ch *Channel) tellReason() {
	if reason := ch.rejections.reason; reason != nil {
		ch.rejections.reason = nil
		ch.noteRefusal(reason)
		ch.sink.(SessionSink).Refused(reason)
	}
}

// consumesTargetOf reports whether a letter is routed to a queue of the channel's own consumers.
// Their acks must count, since they may be all that can make room there.
func (ch *Channel) consumesTargetOf(l *letter) bool {
	exchange, key, header, _ := l.message.Parts()
	keys, route := append([]string{view(key)}, l.moreKeys()...), routing.Route{ByName: true}
	if len(exchange) > 0 { // The node's walker may be in use.
		route, _ = new(routing.Walker).Walk(view(exchange), keys, header, &resolver{b: ch.b, vhost: ch.conn.vhost})
	}
	ch.publisher.brake.noteWork(route.Steps + len(ch.byTag))
	isTarget := map[string]bool{}
	for _, name := range keys {
		isTarget[name] = route.ByName
	}
	for _, t := range route.Queues {
		isTarget[t.Name] = true
	}
	for con := range ch.consumers.All {
		if isTarget[con.queue.Name] {
			return true
		}
	}
	return false
}

// holdsAfter reports whether a settlement waits behind a publish.
func (g *gate) holdsAfter(publish uint64) bool {
	return len(g.waiting) > 0 && g.waiting[len(g.waiting)-1].after >= publish
}

// A round lasts from a possible result until the session has settled as many deliveries as it has sent such messages.
// The job of a result is then settled in the result's round, unless jobs without results run beside it.
type round struct {
	firstPublish uint64
	surplus      int
	// isSerial says that the client works on one job at a time, so that any settlement ends a round.
	isSerial bool
	// isUneven says that another kind of client has acked a job without a result, so that its rounds show nothing.
	isUneven bool
}

// WorksSerially says that the session's client finishes each job before it begins the next.
func (ch *Channel) WorksSerially() { ch.settling.round.isSerial = true }

func (r *round) noteResult(publish uint64) {
	if r.surplus == 0 {
		r.firstPublish = publish
	}
	if r.surplus++; r.isSerial {
		r.surplus = 1
	}
}

func (r *round) noteSettlement(o queue.Outcome) {
	r.isUneven = r.isUneven || r.surplus == 0 && o == queue.Ack && !r.isSerial
	r.surplus = max(r.surplus-1, 0)
}

// A sweep undoes the settlements that follow a publish, of the deliveries through some tag.
type sweep struct{ publish, lastJob uint64 }

// undoAfter reports whether it has undone any. In later rounds it spares the jobs that have come again already,
// or a result that is always refused would repeat all jobs behind it for ever.
func (g *gate) undoAfter(publish, lastJob uint64) bool {
	s := sweep{publish, lastJob}
	later := sort.Search(len(g.waiting), func(i int) bool { return g.waiting[i].round > publish })
	s.undo(g.waiting[later:], !g.round.isUneven)
	return s.undo(g.waiting[:later], false)
}

func (s sweep) undo(waiting []gated, sparesRepeats bool) (hasUndone bool) {
	for i := len(waiting) - 1; i >= 0 && waiting[i].after >= s.publish; i-- {
		w, last := &waiting[i], &waiting[i].sweptInRound
		if sparesRepeats {
			last = &w.sweptLater
		}
		if isCovered := last.publish != 0 && last.publish <= s.publish && last.lastJob >= s.lastJob; isCovered {
			break
		}
		if *last = s; w.tag <= s.lastJob && !(sparesRepeats && w.delivery.Redelivered) {
			w.isUndone, hasUndone = true, true
		}
	}
	return hasUndone
}

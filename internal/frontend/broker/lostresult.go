package broker

import (
	"slices"

	"github.com/drover-mq/drover/internal/amqp/routing"
	"github.com/drover-mq/drover/internal/queue"
)

// Libraries for AMQP 1.0 send messages unsettled without waiting for their outcomes. So a rejection is no
// excuse for an ack that had arrived before it. See journal/bugs/ack-counts-before-its-results-rejection.md.

// loses implements client.
func (ch *Channel) loses(l *letter) {
	if g := &ch.settling.gate; g.holdsAfter(l.number) && !ch.consumesTargetOf(l) {
		g.undoAfter(l.number)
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

// undoAfter has the settlements that wait behind a publish give their messages back.
func (g *gate) undoAfter(publish uint64) {
	for i, w := range slices.Backward(g.waiting) {
		if w.after < publish || w.undoneFor != 0 && w.undoneFor <= publish {
			return
		}
		g.waiting[i].outcome, g.waiting[i].undoneFor = queue.Return, publish
	}
}

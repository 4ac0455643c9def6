package gateway

import (
	"maps"
	"slices"
)

// A message of several frames takes its place in its session with its first frame, so that no ack passes it.
// The reader announces it by an event with idTransferStart, and its later event has wasAnnounced.

// cutOff ends the message that a link has begun, if any, because the link is ending.
func (p *v1Parser) cutOff(channel uint16, link *inlet) {
	if link != nil && link.hasBegun && link.delivery.wasAnnounced {
		link.delivery.isCutOff = true
		p.emit(event{channel: channel, id: idTransfer, delivery: link.delivery})
	}
	p.abandon(link)
}

func (p *v1Parser) cutOffSession(channel uint16) {
	links := p.sessions[channel].links
	for _, handle := range slices.Sorted(maps.Keys(links)) {
		p.cutOff(channel, links[handle])
	}
}

// receiveAnnounced puts a message in the place of its announcement. What came in between may be waiting for it.
func (ch *channel) receiveAnnounced(e *event) {
	e.delivery.wasAnnounced = false
	for i := len(ch.backlog) - 1; i >= 0; i-- {
		if start := &ch.backlog[i]; start.id == idTransferStart && start.delivery.handle == e.delivery.handle {
			if *start = *e; e.message != nil {
				ch.backlogMethods--
			}
			return
		}
	}
	ch.run(e)
}

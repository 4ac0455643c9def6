package publisher

import (
	"cmp"
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/amqp/routing"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/frontend/router"
	"github.com/drover-mq/drover/internal/queue"
)

// A binding goes with its queue. So a publish that meets a queue's end may belong to an alternate exchange, or to another
// queue of a hash exchange. It is routed again once the lease has lost that queue, and goes only to the queues that have not had it.
// Later publishes may be there by then, so it is flagged.

const (
	// unlinkPoll is how often a publish looks at its route meanwhile. The metadata's answer to an unlink would not do:
	// it waits for other nodes' leases, and if it is a repeat it does not wait for this one's.
	unlinkPoll = 5 * time.Millisecond
	// unlinkPatience is when it asks the queue again. A recovery may have brought that back.
	unlinkPatience = time.Second
)

// legShift puts the number of a leg above its publish's ID, in the tag that a session has.
const legShift = 32

// itinerary is where a publish with a fallback has been. Any other has none.
type itinerary struct {
	// sentTo has each leg's queue, or zero if that has ended. ended has those that did so since it was last routed.
	sentTo, ended       []ident.Group
	wasByName, isRepeat bool
	resendAt            time.Duration
}

// tagFor returns the tag of a new leg.
func (p *flight) tagFor(g ident.Group) uint64 {
	if !p.hasFallback {
		return p.id
	}
	p.sentTo = append(p.sentTo, g)
	return p.id | uint64(len(p.sentTo)-1)<<legShift
}

// noteEnd returns the queue of a leg, which has ended.
func (p *flight) noteEnd(tag uint64) (g ident.Group) {
	g, p.sentTo[tag>>legShift] = p.sentTo[tag>>legShift], 0
	p.ended = append(p.ended, g)
	return g
}

// routeAgain puts a publish back in line, ahead of later ones. It has one leg left, which becomes dispatch's.
func (pb *Publisher) routeAgain(p *flight) {
	now := pb.b.Loop.Now()
	if !p.isRepeat {
		p.isRepeat, p.deadline = true, now+router.LeaseWaitMax
	}
	p.Terms.Options, p.resendAt = p.Terms.Options|queue.MayRepeat, now+unlinkPatience
	pb.noteStored(p)
	at, _ := slices.BinarySearchFunc(pb.line, p.seq, func(o *flight, seq uint64) int { return cmp.Compare(o.seq, seq) })
	pb.line = slices.Insert(pb.line, at, p)
	pb.pump()
}

// leadsToAnEnd reports whether a route still has a queue that has told the publish of its end.
func (p *flight) leadsToAnEnd(route *router.Route) bool {
	return slices.ContainsFunc(route.Queues, func(t routing.Target) bool { return slices.Contains(p.ended, t.Group) })
}

// pumpSoon is for a line that waits for an unlink.
func (pb *Publisher) pumpSoon() {
	if !pb.unlinkTimer.Pending() {
		pb.unlinkTimer = pb.b.Loop.After(unlinkPoll, pb.pump)
	}
}

// leaveOutVisited precedes a repeat, and returns the queues of its route that have not had the publish.
func (p *flight) leaveOutVisited(route *router.Route) []routing.Target {
	visited := make(map[ident.Group]bool, len(p.sentTo))
	for _, g := range p.sentTo {
		visited[g] = true
	}
	p.ended, route.ByName = nil, route.ByName && !p.wasByName
	return slices.DeleteFunc(slices.Clone(route.Queues), func(t routing.Target) bool { return visited[t.Group] })
}

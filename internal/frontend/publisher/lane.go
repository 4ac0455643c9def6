package publisher

import (
	"cmp"
	"slices"
	"strings"

	"github.com/drover-mq/drover/internal/amqp/routing"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/uplink"
	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/queue/session"
)

// freeLanesMax bounds the lanes kept for reuse.
const freeLanesMax = 1 << 14

// A lane keeps one publisher's messages for one queue name in order, while the
// name comes to mean another queue. It exists only while it has messages.
//
// Its rule is that messages are in flight to one group at a time. Any of them
// may come back with ErrGone and be sent on to the name's next queue, so
// nothing may go there until all have been answered.
type lane struct {
	pb   *Publisher
	name string

	group       ident.Group
	queue       session.Queue // by value: at a few messages a second, each has a new lane
	era         uint64        // the metadata's, when the name meant group
	inflight    int
	hasEnded    bool // group has answered ErrGone
	isTemporary bool

	waiting []*flight
	looking bool
}

func (pb *Publisher) enterLane(p *flight, name string) {
	if IsReplyAddress(name) {
		pb.sendReply(p, name)
		return
	}
	q, cached := pb.b.Metadata.Cached(pb.vhost, name)
	cached = cached && !q.HasEnded()
	ln := pb.lanes[name]
	if ln == nil && cached {
		ln = pb.newLane(q.Name)
		ln.aim(q)
	} else if ln == nil {
		ln = pb.newLane(strings.Clone(name))
	}
	switch {
	case ln.group != 0 && ln.flowing() && (cached && q.Group == ln.group || !cached && ln.era == pb.b.Metadata.Cluster().Era):
		p.legs++
		ln.send(p)
		return
	case !pb.mayAskFor(p):
		p.giveUp()
	default:
		p.legs++
		ln.wait(p)
	}
	ln.resolve()
}

func (pb *Publisher) newLane(name string) (ln *lane) {
	if free := pb.b.freeLanes; len(free) > 0 {
		ln, pb.b.freeLanes = free[len(free)-1], free[:len(free)-1]
	} else {
		ln = new(lane)
	}
	ln.pb, ln.name = pb, name
	if pb.lanes == nil {
		pb.lanes = make(map[string]*lane)
	}
	pb.lanes[name] = ln
	return ln
}

// wouldOvertake reports whether a message sent to t now could get ahead of one in a lane.
func (pb *Publisher) wouldOvertake(t routing.Target) bool {
	ln := pb.lanes[t.Name]
	return ln != nil && (!ln.flowing() || ln.group != t.Group)
}

func (ln *lane) flowing() bool { return len(ln.waiting) == 0 && !ln.looking }

func (ln *lane) aim(q *meta.Queue) {
	ln.group, ln.queue, ln.hasEnded = q.Group, *ln.pb.b.Handle(q), false
	ln.era, ln.isTemporary = ln.pb.b.Metadata.Cluster().Era, q.Temporary()
}

func (ln *lane) send(p *flight) {
	ln.inflight++
	if ln.pb.vets(p) {
		ln.pb.commit.Vet(&p.Message, &ln.queue, queue.Addressee{Name: ln.name, Group: ln.group, IsByName: true}, ln, p.id)
	} else {
		p.sendTo(ln.pb, &ln.queue, ln.name, 1, ln, p.id)
	}
}

func (ln *lane) wait(p *flight) {
	ln.waiting = append(ln.waiting, p)
	ln.pb.inLanes++
}

// Keeps implements session.Keeper.
func (ln *lane) Keeps(id uint64) bool { return ln.pb.Keeps(id) }

// GoneInDoubt implements session.Doubter.
func (ln *lane) GoneInDoubt(id uint64, wentWithItsNode bool) {
	ln.pb.GoneInDoubt(id, wentWithItsNode && ln.isTemporary)
}

// Confirm implements session.Confirmer.
func (ln *lane) Confirm(id uint64, err error) {
	pb := ln.pb
	p := pb.b.publishes.of(id)
	ln.inflight--
	if err == session.ErrGone {
		ln.wait(p)
		if !ln.hasEnded {
			ln.hasEnded = true
			pb.b.Bury(ln.group)
		}
		ln.resolve()
		return
	}
	ln.resolve()
	p.FoundFull = p.Terms.RefuseIfFull && err == session.ErrRejected
	p.saved = p.saved || err == nil
	if err != nil {
		p.noteRefusal(err)
	}
	if isOutage(err) {
		p.giveUp()
	}
	pb.legEnded(p)
	pb.pump()
}

// resolve takes the lane's next step once nothing is in flight: it finds out
// what the name means now, or ends the lane if no message waits.
func (ln *lane) resolve() {
	if ln.inflight > 0 || ln.looking {
		return
	}
	pb := ln.pb
	if len(ln.waiting) == 0 {
		delete(pb.lanes, ln.name)
		*ln = (lane{})
		if len(pb.b.freeLanes) < freeLanesMax {
			pb.b.freeLanes = append(pb.b.freeLanes, ln)
		}
		return
	}
	ln.looking = true
	if pause := pb.pauseFor(ln.waiting[0]); pause > 0 {
		pb.b.Loop.After(pause, ln.lookUp)
	} else {
		ln.lookUp()
	}
}

func (ln *lane) lookUp() {
	pb := ln.pb
	asked := pb.lastSeq
	pb.router.Brake.Memory.Force(uplink.LookupBytes)
	pb.b.Metadata.LookupFresh(pb.vhost, ln.name, func(q *meta.Queue, err error) {
		pb.router.Brake.Memory.Give(uplink.LookupBytes)
		ln.looking = false
		if uplink.Unanswered(err) {
			pb.silentThrough = pb.lastSeq
		}
		ended := ln.resolved(q, err, asked)
		ln.resolve()
		for _, p := range ended {
			pb.legEnded(p)
		}
		pb.pump()
	})
}

// resolved sends the waiting messages if the lookup found a queue, and returns those that have nowhere to go.
// A lookup that found none speaks only for the messages up to askedSeq.
func (ln *lane) resolved(q *meta.Queue, err error, askedSeq uint64) (ended []*flight) {
	waiting := ln.waiting
	ln.waiting = nil
	ln.pb.inLanes -= len(waiting)
	// Those that came back from a queue that has ended joined at the end.
	slices.SortFunc(waiting, func(a, b *flight) int { return cmp.Compare(a.seq, b.seq) })
	// Until a queue that has ended loses its name, no other has that.
	found := err == nil && !q.HasEnded() && !(ln.hasEnded && q.Group == ln.group)
	if found {
		ln.aim(q)
	}
	for _, p := range waiting {
		switch {
		case found && p.mayBeWorkedOn, uplink.Unanswered(err) && !ln.pb.keeps(p):
			p.giveUp()
			ended = append(ended, p)
		case found:
			ln.send(p)
		case uplink.Unanswered(err) || p.seq > askedSeq:
			ln.wait(p)
		default:
			ended = append(ended, p)
		}
	}
	return ended
}

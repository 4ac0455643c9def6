package transaction

import (
	"cmp"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/routing"
	"github.com/drover-mq/drover/internal/frontend/form"
	"github.com/drover-mq/drover/internal/frontend/publisher"
	"github.com/drover-mq/drover/internal/frontend/router"
	"github.com/drover-mq/drover/internal/frontend/uplink"
)

// A preflight routes a transaction's messages without sending them, so that a commit which one of them refuses sends nothing.
type preflight struct {
	tx       *Transaction
	router   router.Router
	messages []publisher.Message
	next     int
	size     commitSize // of the messages before that
	// deadline ends the next message's wait for leases. It is zero until that has begun.
	deadline time.Duration
}

func (t *Transaction) preflight(messages []publisher.Message) {
	r := &preflight{tx: t, messages: messages}
	t.publisher.StartPreflight(&r.router, r)
	r.run()
}

// LastSeq is the number that the publisher will give the last message. It has no other in line during an operation.
func (r *preflight) LastSeq() uint64 { return r.tx.publisher.LastSeq() + uint64(len(r.messages)) }

// Resume implements router.User.
func (r *preflight) Resume(isAnswered bool) {
	if !isAnswered || r.tx.ch.IsClosing() { // What a closing channel has settled has gone back.
		r.tx.refuse()
		return
	}
	r.run()
}

func (r *preflight) run() {
	for end := min(len(r.messages), r.next+commitStride); r.next < end; r.next++ {
		passes := r.try(&r.messages[r.next])
		if !passes {
			return
		}
		r.deadline = 0
	}
	if r.next < len(r.messages) {
		r.tx.b.Loop.After(uplink.WorkPeriod, func() { r.Resume(true) })
		return
	}
	r.tx.publisher.EndPreflight(&r.router)
	if a := r.tx.atomic; a != nil {
		a.begin(r.size)
	} else {
		r.tx.publish(r.messages)
	}
}

// try reports whether a message may be sent. If not, it has refused the commit, or Resume will follow.
func (r *preflight) try(msg *publisher.Message) (passes bool) {
	if len(msg.Payload.Exchange()) == 0 && msg.KeysIn == nil {
		r.size.add(msg, &router.Route{Route: routing.Route{ByName: true}, Key: form.View(msg.Payload.RoutingKey())})
		return true
	}
	mayWalk := r.router.MayWalk(nil)
	if !mayWalk {
		return false
	}
	var route router.Route
	mayGo := r.tx.publisher.Route(&r.router, msg, r.LastSeq(), &route)
	switch {
	case !mayGo:
	case r.router.WantsLease():
		r.deadline = cmp.Or(r.deadline, r.tx.b.Loop.Now()+router.LeaseWaitMax)
		isLeasing := r.router.AwaitLease(r.deadline, 0)
		if isLeasing {
			return false
		}
	case r.router.Met.Forbid(&route.Route):
		r.tx.ch.Refuse(amqp.Errorf(amqp.NotFound, "the route from exchange '%s' in vhost '%s' is still being made by an import of definitions; "+
			"if that has stopped, repeat it", msg.Payload.Exchange(), r.tx.vhost))
	default:
		r.size.add(msg, &route)
		return true
	}
	r.tx.refuse()
	return false
}

package broker

import (
	"strings"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/routing"
	"github.com/drover-mq/drover/internal/control/feed"
)

// A rehearsal routes a transaction's letters without sending them, so that a commit which one of them refuses sends nothing.
type rehearsal struct {
	tx      *transaction
	ch      *Channel
	brake   brake
	letters []letter
	next    int
	// routes has the exchanges that it has had to ask for. One that is missing is nil.
	routes map[string]*feed.Route
	wanted string // the exchange at which the last walk stopped
	met    importMarks
}

func (tx *transaction) rehearse(ch *Channel, letters []letter) {
	r := &rehearsal{tx: tx, ch: ch, letters: letters, routes: map[string]*feed.Route{}}
	r.brake = ch.b.newBrake(ch.conn.vhost, r.resume)
	r.run()
}

func (r *rehearsal) resume() {
	if r.ch.closed.begun { // What it settled has gone back.
		r.tx.refuse(r.ch)
		return
	}
	r.run()
}

func (r *rehearsal) run() {
	for end := min(len(r.letters), r.next+commitStride); r.next < end; r.next++ {
		l := &r.letters[r.next]
		if len(l.message.Exchange()) == 0 && l.keysIn == nil {
			continue
		}
		if !r.brake.allows() {
			return
		}
		r.wanted = ""
		switch refused := r.refuses(l); {
		case refused:
			r.tx.refuse(r.ch)
			return
		case r.wanted != "":
			r.lease(r.wanted)
			return
		}
	}
	if r.next < len(r.letters) {
		r.ch.b.loop.After(workPeriod, r.resume)
		return
	}
	r.tx.publish(r.ch, r.letters)
}

// refuses fails the channel if it reports true. It sets r.wanted if it cannot tell yet.
func (r *rehearsal) refuses(l *letter) bool {
	exchange, key, header, _ := l.message.Parts()
	if name := view(exchange); name != "" {
		switch first, known := r.route(name); {
		case !known:
			return false
		case first != nil && l.refusalAt(first) != nil:
			r.ch.rejects(l.refusalAt(first))
			return true
		case first == nil || first.Exchange.Internal:
			r.ch.refuse(name, first != nil)
			return true
		}
	}
	moreKeys := l.moreKeys()
	r.met = importMarks{}
	route, complete := r.ch.b.walker.Walk(view(exchange), append([]string{view(key)}, moreKeys...), header, r)
	r.brake.noteWork(route.Steps + len(moreKeys)*keySteps)
	err := r.ch.publisher.exceeded(l, &route, moreKeys)
	if vhost := r.ch.conn.vhost; complete && r.met.forbid(&route) {
		err = amqp.Errorf(amqp.NotFound, "the route from exchange '%s' in vhost '%s' is still being made by an import of definitions; if that has stopped, repeat it", exchange, vhost)
	}
	if err != nil {
		r.ch.rejects(err)
	}
	return err != nil
}

func (r *rehearsal) route(name string) (route *feed.Route, known bool) {
	if route, known = r.routes[name]; !known {
		route, known = r.ch.b.metadata.Leased(r.ch.conn.vhost, name)
	}
	if !known {
		r.wanted = strings.Clone(name)
	}
	return route, known
}

// Find implements routing.Finder.
func (r *rehearsal) Find(name string) (routing.Exchange, bool) {
	route, known := r.route(name)
	if route == nil {
		return routing.Exchange{}, known
	}
	r.met.note(&route.Exchange)
	return route.Router.(*router).Exchange, known
}

func (r *rehearsal) lease(name string) {
	r.ch.b.metadata.Lease(r.ch.conn.vhost, name, func(route *feed.Route, err error) {
		if unanswered(err) {
			r.tx.refuse(r.ch)
			return
		}
		r.routes[name] = route
		r.resume()
	})
}

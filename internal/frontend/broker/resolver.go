package broker

import (
	"strings"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/routing"
	"github.com/drover-mq/drover/internal/control/feed"
	"github.com/drover-mq/drover/internal/control/meta"
)

// A resolver routes messages through a vhost's exchanges, for a publisher, a rehearsal or a survey.
//
// A walk never waits, so it sees the bindings of one instant. It stops at an exchange for which
// the node has no lease. The caller then calls lease, and resumes by walking again.
type resolver struct {
	b     *Broker
	vhost string
	// finder is the routing.Locator or routing.Repeater whose Find is the resolver's.
	finder routing.Finder
	// seen, if set, is told of each exchange that a walk reaches.
	seen *bindingsSeen

	// missingThrough says for which messages, by the caller's numbers, an exchange does not
	// exist. A later message may follow a declare that the metadata's answer does not show.
	missingThrough map[string]uint64

	// notesTopics has a walk list the topic exchanges that it reaches. With ignoresDelays, it goes on as it will when the message is due.
	notesTopics, ignoresDelays bool

	seq  uint64 // of the message that is being routed
	keys []string
	trail
}

// A trail is what the last walk met.
type trail struct {
	// wanted is the exchange at which it stopped, if any.
	wanted string
	// If the walk has begun, entrance is its first exchange, or nil if that is missing.
	hasBegun bool
	entrance *feed.Route
	met      importMarks
	topics   []string
}

// walk routes the message with the number seq. The route is empty if an exchange is wanted, and is valid until the node's next walk.
func (r *resolver) walk(seq uint64, exchange, key string, moreKeys []string, h amqp.Header, route *routing.Route) {
	r.trail = trail{}
	r.seq, r.keys = seq, append(append(r.keys[:0], key), moreKeys...)
	*route, _ = r.b.walker.Walk(exchange, r.keys, h, r.finder)
	clear(r.keys)
}

// walkToTopics is walk, and returns the topic exchanges that it has noted. If it looks ahead, those include the ones behind a delay.
func (r *resolver) walkToTopics(seq uint64, exchange string, route *letterRoute, h amqp.Header, looksAhead bool) []string {
	r.ignoresDelays = looksAhead
	r.walk(seq, exchange, route.key, route.moreKeys, h, &route.Route)
	topics := r.topics
	if r.ignoresDelays = false; looksAhead && r.wanted == "" && !route.TooCostly() {
		steps := route.Steps
		r.walk(seq, exchange, route.key, route.moreKeys, h, &route.Route)
		route.Steps = max(route.Steps, steps)
	}
	return topics
}

// Find implements routing.Finder. It takes a missing exchange as empty.
func (r *resolver) Find(name string) (routing.Exchange, bool) {
	leased, ok := r.b.metadata.Leased(r.vhost, name)
	var x *router
	if ok {
		x = leased.Router.(*router)
	}
	if r.seen != nil {
		r.seen.noteExchange(name, x)
	}
	if !ok && r.missingThrough[name] < r.seq {
		r.wanted = strings.Clone(name)
		return routing.Exchange{}, false
	}
	if !r.hasBegun {
		r.hasBegun, r.entrance = true, leased
	}
	if !ok {
		return routing.Exchange{}, true
	}
	r.met.note(&leased.Exchange)
	if r.notesTopics && isTopic(leased) {
		r.topics = append(r.topics, leased.Exchange.Name)
	}
	found := x.Exchange
	found.Unattended = leased.Unattended
	if r.ignoresDelays {
		found.DelayQueue, found.AlternateGetsAll = routing.Target{}, true // A binding may be gone by then.
	}
	return found, true
}

// lease asks the metadata for the exchange that is wanted. lastSeq is the number of the caller's latest message.
func (r *resolver) lease(lastSeq uint64, done func(isAnswered bool)) {
	exchange := r.wanted
	r.b.metadata.Lease(r.vhost, exchange, func(_ *feed.Route, err error) {
		if meta.KindOf(err) == meta.NotFound {
			if r.missingThrough == nil {
				r.missingThrough = make(map[string]uint64)
			}
			r.missingThrough[exchange] = lastSeq
		}
		done(!unanswered(err))
	})
}

func unanswered(err error) bool { return err != nil && meta.KindOf(err) != meta.NotFound }

package broker

import (
	"strings"

	"github.com/drover-mq/drover/internal/amqp/routing"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
)

// A scout finds the queues that a transaction's letters have when they are published. The commit routes them anew, and
// would take a letter whose queue has been deleted since for one that nobody wants. It would then settle a job and drop its result.
//
// Nothing waits for a scout. What it has not reached by the commit is known only by the commit's own routes.
type scout struct {
	resolver
	tx    *transaction
	brake brake
	// next is the first of the transaction's letters that it has not routed.
	next                 int
	isLeasing, isStopped bool
	// queues has the group of each name that it has met. That is zero if there is no such queue, or if it is temporary.
	queues map[string]ident.Group
	// unknown are the names whose records it has yet to ask for.
	unknown []string
}

func (ch *Channel) newScout() *scout {
	s := &scout{resolver: resolver{b: ch.b, vhost: ch.conn.vhost}, tx: ch.tx, queues: map[string]ident.Group{}}
	s.finder, s.brake = &s.resolver, ch.b.newBrake(ch.conn.vhost, s.run)
	return s
}

// stop precedes the commit or the rollback. It may be called on nil.
func (s *scout) stop() {
	if s != nil {
		s.isStopped = true
	}
}

func (s *scout) run() {
	for !s.isStopped && !s.isLeasing && (len(s.unknown) > 0 || s.next < len(s.tx.letters)) && s.brake.allows() {
		if len(s.unknown) > 0 {
			name := s.unknown[0]
			s.unknown = s.unknown[1:]
			s.lookUp(name)
		} else {
			s.routeNext()
		}
	}
}

func (s *scout) routeNext() {
	const seq = 1 // An exchange that was missing for one letter counts as missing for all.
	l := &s.tx.letters[s.next]
	exchange, key, header, _ := l.message.Parts()
	route, moreKeys := routing.Route{ByName: true}, l.moreKeys()
	if s.wanted = ""; len(exchange) > 0 {
		s.walk(seq, view(exchange), view(key), moreKeys, header, &route)
		s.entrance = nil // An open transaction must not keep a deleted exchange's bindings in memory.
	}
	if s.brake.noteWork(route.Steps + (len(route.Queues)+len(moreKeys))*keySteps); s.wanted != "" {
		s.isLeasing = true
		s.lease(seq, func(isAnswered bool) {
			if s.isLeasing = false; isAnswered {
				s.run()
			}
		})
		return
	}
	s.next++
	for _, t := range route.Queues {
		s.meet(t.Name, t.Group)
	}
	if route.ByName && len(moreKeys) <= routing.NamesMax {
		for _, name := range append(moreKeys, view(key)) {
			s.meet(name, 0)
		}
	}
}

// meet notes a name, with its group if a binding gives that.
func (s *scout) meet(name string, g ident.Group) {
	if _, hasMet := s.queues[name]; hasMet || isReplyAddress(name) {
		return
	}
	if q, isCached := s.b.metadata.Cached(s.vhost, name); isCached && (g == 0 || g == q.Group) {
		s.note(q)
		return
	}
	name = strings.Clone(name)
	s.queues[name], s.unknown = g, append(s.unknown, name)
}

func (s *scout) lookUp(name string) {
	s.brake.memory.Force(lookupBytes)
	s.b.metadata.LookupFresh(s.vhost, name, func(q *meta.Queue, err error) {
		s.brake.memory.Give(lookupBytes)
		switch g := s.queues[name]; {
		case err == nil && (g == 0 || g == q.Group):
			s.note(q)
		case g == 0: // A later letter may follow its declare.
			delete(s.queues, name)
		}
	})
}

// note leaves out a queue that ends with its client. A subscriber or a requester that leaves must not fail a worker's commit.
func (s *scout) note(q *meta.Queue) {
	if s.queues[q.Name] = q.Group; q.Exclusive() || q.AutoDelete {
		s.queues[q.Name] = 0
	}
}

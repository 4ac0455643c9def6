package broker

import (
	"slices"
	"strings"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/routing"
	"github.com/drover-mq/drover/internal/control/feed"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/queue/deadletter"
)

// A survey routes a round of dead letters by the bindings of one instant. If an
// earlier letter could see older bindings than a later one, it could be kept for
// want of a route while the later one went ahead.
//
// So it routes all of them in one turn. If that needs an exchange or a queue that
// the node does not know, it asks the metadata and starts again.
type survey struct {
	b         *Broker
	vhost     string
	messages  []deadletter.Message
	copiesMax int
	done      func([][]deadletter.Target)
	deadline  time.Duration

	// These hold what the metadata has said. A queue that is missing is nil.
	missingExchanges []string
	queues           map[string]*meta.Queue

	// These hold what the last try lacked.
	wantedExchange string
	wantedQueues   []string
}

func (s *survey) try() {
	s.wantedExchange, s.wantedQueues = "", nil
	var routes [][]deadletter.Target
	copies := 0
	for i := 0; i < len(s.messages) && copies < s.copiesMax && s.wantedExchange == ""; i++ {
		routes = append(routes, s.route(&s.messages[i]))
		copies += len(routes[i]) + len(s.messages[i].MoreKeys)
	}
	switch {
	case s.wantedExchange == "" && len(s.wantedQueues) == 0:
		s.done(routes)
	case s.b.loop.Now() >= s.deadline:
		s.done(nil)
	case s.wantedExchange != "":
		s.lease(s.wantedExchange)
	default:
		s.lookUp(s.wantedQueues)
	}
}

func (s *survey) route(m *deadletter.Message) (targets []deadletter.Target) {
	exchange, key, header, _ := amqp.Message(m.Payload).Parts()
	keys := append([]string{view(key)}, m.MoreKeys...)
	route, _ := s.b.walker.Walk(view(exchange), keys, header, s)
	for _, t := range route.Queues {
		targets = append(targets, deadletter.Target{Name: t.Name, Group: t.Group})
	}
	for i := 0; route.ByName && i < len(keys); i++ {
		reached := slices.ContainsFunc(targets, func(t deadletter.Target) bool { return t.Name == keys[i] })
		if q := s.queue(keys[i]); q != nil && !reached {
			targets = append(targets, deadletter.Target{Name: q.Name, Group: q.Group})
		}
	}
	return slices.DeleteFunc(targets, func(t deadletter.Target) bool { return slices.Contains(m.Avoid, t.Name) })
}

// Find implements routing.Finder. It lets dead letters into internal exchanges,
// and takes a missing one as empty.
func (s *survey) Find(name string) (routing.Exchange, bool) {
	if leased, ok := s.b.metadata.Leased(s.vhost, name); ok {
		return leased.Router.(*router).Exchange, true
	}
	missing := slices.Contains(s.missingExchanges, name)
	if !missing {
		s.wantedExchange = strings.Clone(name)
	}
	return routing.Exchange{}, missing
}

// queue may give a record that is out of date. Its queue then refuses the letter,
// which is routed again.
func (s *survey) queue(name string) *meta.Queue {
	if q, ok := s.b.metadata.Cached(s.vhost, name); ok {
		return q
	}
	q, asked := s.queues[name]
	if !asked {
		s.wantedQueues = append(s.wantedQueues, strings.Clone(name))
	}
	return q
}

func (s *survey) lease(exchange string) {
	s.b.metadata.Lease(s.vhost, exchange, func(_ *feed.Route, err error) {
		if unanswered(err) {
			s.done(nil)
			return
		}
		if err != nil {
			s.missingExchanges = append(s.missingExchanges, exchange)
		}
		s.try()
	})
}

func (s *survey) lookUp(names []string) {
	slices.Sort(names)
	names = slices.Compact(names)
	if s.queues == nil {
		s.queues = make(map[string]*meta.Queue)
	}
	awaited, failed := len(names), false
	for _, name := range names {
		s.b.metadata.LookupFresh(s.vhost, name, func(q *meta.Queue, err error) {
			s.queues[name], failed = q, failed || unanswered(err)
			awaited--
			switch {
			case awaited > 0:
			case failed:
				s.done(nil)
			default:
				s.try()
			}
		})
	}
}

package transaction

import (
	"slices"
	"strings"
	"time"

	"github.com/drover-mq/drover/internal/amqp/routing"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/feed"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/form"
	"github.com/drover-mq/drover/internal/frontend/publisher"
	"github.com/drover-mq/drover/internal/frontend/router"
	"github.com/drover-mq/drover/internal/frontend/uplink"
)

const (
	// promptAnswer is how soon after a publish the metadata must answer, if that is to count as the state which the publish met.
	promptAnswer = 500 * time.Millisecond
	// rechecksMax bounds a broker's open questions about cached records. They are in no account, so that commits go on while the metadata is out.
	rechecksMax = 1024
)

// A scout finds the queues that a transaction's messages have when they are published. The commit routes them anew, and
// would take a message whose queue has been deleted since for one that nobody wants. It would then settle a job and drop its result.
//
// A commit waits for it only if a queue is missing. What it has not reached by the commit is known only by the commit's own routes.
type scout struct {
	b        *Hub
	vhost    string
	router   router.Router
	messages []publisher.Message // the transaction's
	// next is the first of the transaction's messages that it has not routed.
	next      int
	isStopped bool
	// queues has the group of each name that it has met. That is zero if there is no such queue, or if it is temporary.
	queues map[string]ident.Group
	// senders has the messages that have met each name.
	senders map[string]spans
	// exchanges are those that messages have named, and that took publishes then.
	exchanges map[string]bool
	// subscribers are the queues that messages have reached through auto-delete exchanges.
	subscribers map[string]bool
	// unknown are the names whose records it has yet to ask for.
	unknown []string
	// unsure has the time at which it met each name about which the metadata has yet to answer.
	unsure   map[string]time.Duration
	whenSure func()
	// whenIdle starts an operation that waits for it. wasOvertaken says that one has started while a message's queues were unknown.
	whenIdle     func()
	wasOvertaken bool
}

func newScout(b *Hub, vhost string) *scout {
	s := &scout{b: b, vhost: vhost, queues: map[string]ident.Group{}, senders: map[string]spans{}, unsure: map[string]time.Duration{}, exchanges: map[string]bool{}}
	s.router.Start(b.Node, vhost, s)
	return s
}

// follow takes the transaction's messages, of which the last is new.
func (s *scout) follow(messages []publisher.Message) {
	s.messages = messages
	s.run()
}

// LastSeq gives all messages one number, so an exchange that was missing for one counts as missing for all.
func (s *scout) LastSeq() uint64 { return 1 }

// Resume implements router.User. Without an answer, the next message has the scout ask again.
func (s *scout) Resume(isAnswered bool) {
	if isAnswered {
		s.run()
	}
}

// stop precedes the commit or the rollback. It may be called on nil.
func (s *scout) stop() {
	if s != nil {
		s.isStopped = true
		s.reviewSubscribers()
	}
}

// noteSubscribers follows the walk of a message.
func (s *scout) noteSubscribers(msg *publisher.Message, x *feed.Route, route *routing.Route) {
	if s.router.WantsLease() || !x.Exchange.AutoDelete || router.TableOf(x).HasAlternate || route.ByName {
		return
	}
	if slices.ContainsFunc(route.Queues, func(t routing.Target) bool { return strings.HasPrefix(t.Name, meta.DelayQueuePrefix) }) {
		return // Nobody knows yet which queues will get it.
	}
	msg.MayOutliveExchange = true
	if s.subscribers == nil {
		s.subscribers = map[string]bool{}
	}
	for _, t := range route.Queues {
		s.subscribers[t.Name] = true
	}
}

// reviewSubscribers has every message need its exchange again, unless all those queues have proved temporary.
func (s *scout) reviewSubscribers() {
	for name := range s.subscribers {
		if s.queues[name] != 0 {
			for i := range s.messages {
				s.messages[i].MayOutliveExchange = false
			}
			return
		}
	}
}

func (s *scout) hasWork() bool {
	if s.isStopped {
		return s.whenSure != nil && len(s.unknown) > 0
	}
	return !s.router.IsAwaitingLease() && (len(s.unknown) > 0 || s.next < len(s.messages))
}

func (s *scout) run() {
	for s.hasWork() {
		mayGo := s.router.Brake.Allows()
		if !mayGo {
			break
		}
		if len(s.unknown) > 0 {
			name := s.unknown[0]
			s.unknown = s.unknown[1:]
			s.router.Brake.Memory.Force(uplink.LookupBytes)
			s.b.Metadata.LookupFresh(s.vhost, name, s.answerFor(name, func() { s.router.Brake.Memory.Give(uplink.LookupBytes) }))
		} else {
			s.routeNext()
		}
	}
	s.noteProgress()
}

func (s *scout) isIdle() bool { return s.next == len(s.messages) && len(s.unsure) == 0 }

func (s *scout) noteProgress() {
	if s.whenIdle != nil && s.isIdle() {
		s.whenIdle()
	}
}

// CatchUp calls start once the messages' queues are known, or after promptAnswer.
func (s *scout) catchUp(start func()) {
	timer := s.b.Loop.After(promptAnswer, func() {
		s.whenIdle, s.wasOvertaken = nil, s.wasOvertaken || s.next < len(s.messages)
		for name := range s.unsure {
			s.wasOvertaken = s.wasOvertaken || s.queues[name] == 0
		}
		start()
	})
	s.whenIdle = func() {
		s.whenIdle = nil
		timer.Stop()
		s.b.Loop.Defer(start)
	}
}

func (s *scout) routeNext() {
	msg, r := &s.messages[s.next], &s.router
	exchange, key, header, _ := msg.Payload.Parts()
	route := router.Route{Key: form.View(key), MoreKeys: msg.MoreKeys()}
	r.WalkPublish(s.LastSeq(), form.View(exchange), header, &route, false, false)
	x, _ := r.TakeEntrance()
	if x != nil && !x.Exchange.Internal {
		s.exchanges[x.Exchange.Name] = true
		s.noteSubscribers(msg, x, &route.Route)
	}
	r.Brake.NoteWork(route.Steps + (len(route.Queues)+len(route.MoreKeys))*uplink.KeySteps)
	if r.WantsLease() {
		r.AwaitLease(router.Forever, 0)
		return
	}
	s.next++
	for _, t := range route.Queues {
		s.meet(t.Name, t.Group)
	}
	if route.ByName && len(route.MoreKeys) <= routing.NamesMax {
		for _, name := range append(route.MoreKeys, route.Key) {
			s.meet(name, 0)
		}
	}
}

// meet notes a name, with its group if a binding gives that. A binding is current, but a cached record may have outlived its queue.
func (s *scout) meet(name string, g ident.Group) {
	if publisher.IsReplyAddress(name) {
		return
	}
	s.senders[name] = s.senders[name].with(s.next - 1)
	if _, hasMet := s.queues[name]; hasMet {
		return
	}
	q, isCached := s.b.Metadata.Cached(s.vhost, name)
	if !isCached || g != 0 && g != q.Group {
		name = strings.Clone(name)
		s.queues[name], s.unsure[name], s.unknown = g, s.b.Loop.Now(), append(s.unknown, name)
		return
	}
	s.note(q)
	if g == 0 && s.queues[name] != 0 && s.b.rechecks < rechecksMax {
		s.b.rechecks++
		s.unsure[q.Name] = s.b.Loop.Now()
		s.b.recheck(meta.Name{VHost: s.vhost, Name: q.Name}, s.answerFor(q.Name, func() { s.b.rechecks-- }))
	}
}

// answerFor returns what takes the answer about a name. If that is missing, or may not be true of the time of the publish, the name keeps the queue that it seemed to have.
func (s *scout) answerFor(name string, answered func()) lookupAnswer {
	return func(q *meta.Queue, err error) {
		answered()
		g, isPrompt := s.queues[name], !uplink.Unanswered(err) && s.b.Loop.Now()-s.unsure[name] <= max(promptAnswer, meta.MissingFor(err))
		switch {
		case err == nil && (g == 0 || g == q.Group || isPrompt):
			s.note(q)
		case g == 0 || isPrompt: // A later message may follow its declare.
			delete(s.queues, name)
			delete(s.senders, name)
		}
		delete(s.unsure, name)
		s.noteProgress()
		if then := s.whenSure; then != nil && len(s.unsure) == 0 {
			s.whenSure = nil
			then()
		}
	}
}

func (s *scout) isUnsure(name string) bool {
	_, is := s.unsure[name]
	return is
}

// awaitAnswers calls then once the metadata has answered about every name. One must be open.
func (s *scout) awaitAnswers(then func()) {
	s.whenSure = then
	s.run()
}

// note leaves out a queue that ends with its client. A subscriber or a requester that leaves must not fail a worker's commit.
func (s *scout) note(q *meta.Queue) {
	s.queues[q.Name] = q.Group
	if q.Exclusive() || q.AutoDelete {
		s.queues[q.Name] = 0
	}
}

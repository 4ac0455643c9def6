package courier

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/policy"
	"github.com/drover-mq/drover/internal/amqp/routing"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/form"
	"github.com/drover-mq/drover/internal/frontend/quota"
	"github.com/drover-mq/drover/internal/frontend/router"
	"github.com/drover-mq/drover/internal/frontend/uplink"
	"github.com/drover-mq/drover/internal/queue/deadletter"
)

// A routeBatch routes a batch of dead letters by the bindings of one instant. If an
// earlier letter could see older bindings than a later one, it could be kept for
// want of a route while the later one went ahead.
//
// So it routes all of them in one turn. If that needs an exchange or a queue that
// the node does not know, it asks the metadata and starts again.
//
// A letter that exceeds a limit has nobody to be refused to, and to keep it would
// delay all that follow. It is routed to the vhost's meta.QuarantineQueue.
type routeBatch struct {
	*courier
	messages  []deadletter.Message
	copiesMax int
	answer    func(deadletter.Routes)
	deadline  time.Duration

	router router.Router
	// queues has what the metadata has said. One that is missing is nil.
	queues map[string]*meta.Queue

	// wantedQueues are those that the last try lacked.
	wantedQueues []string
	steps        int // of routing, in the last try
	// mustWait says that the last try reached an exchange or bindings which an import has yet to open. The letter then waits, with those behind it.
	mustWait bool
	// rebinding says that the queue's delayed exchange awaited its bindings in the last try.
	rebinding bool
	// awaitedRoutes is awaitsRoutes as of the last try. A letter that was spared the quarantine for that reason must then be kept.
	awaitedRoutes bool
	// hasAwaitedBindings says that it has ever done so.
	hasAwaitedBindings bool
	// claim is for the letter that lacked a grant in the last try, if any. claimsUntil is set when it first waits for one.
	claim       meta.RoomClaim
	claimsUntil time.Duration
}

// done applies meta.RerouteWait, the hold of an import and meta.RebindWait.
func (s *routeBatch) done(targets [][]deadletter.Target) {
	s.answer(deadletter.Routes{Targets: targets, Changed: s.bindings.TakeChange(), KeepsUnroutable: s.awaitedRoutes, KeepsAll: s.rebinding})
}

func (s *routeBatch) awaitsRoutes() bool {
	cluster := s.b.Metadata.Cluster()
	return cluster != nil && (cluster.AwaitsRoutes(s.b.Loop.Wall()) || cluster.IsHeld(s.vhost))
}

// mayYetFindRoute reports whether a letter without a target will be routed again, whatever its queue's strategy.
func (s *routeBatch) mayYetFindRoute() bool {
	isUnfinished := s.router.WantsLease() || len(s.wantedQueues) > 0 || s.router.IsMissing(s.delayedExchange)
	return isUnfinished || s.mustWait || s.rebinding || s.awaitedRoutes
}

// mayLackForgottenRoute reports whether a letter without a target would now be dropped, although its queue is from before the
// metadata lost entries. The waits for forgotten routes must end, since such letters delay the others, but their end proves nothing.
func (s *routeBatch) mayLackForgottenRoute() bool {
	cluster := s.b.Metadata.Cluster()
	if cluster == nil || cluster.Era == 0 && cluster.RoutesDueMillis == 0 && cluster.RestoredUpTo == 0 && !s.hasAwaitedBindings || s.mayYetFindRoute() {
		return false
	}
	if s.hasAwaitedBindings {
		return true
	}
	source := s.latestRecord()
	return cluster.MayLackRoutes(source) && !source.Settings.KeepUnroutable
}

// keepsStrayLetters reports whether the queue's letters wait only because its route may have been forgotten, and that route has been seen to work.
// One that went on waiting would keep all later ones stored.
func (s *routeBatch) keepsStrayLetters() bool {
	source := s.latestRecord()
	return s.hasFoundRoute && source.Settings.KeepUnroutable && source.Args[policy.KeepLettersArgument] == true && !s.mayYetFindRoute()
}

func (s *routeBatch) try() {
	mayWalk := s.router.MayWalk(nil)
	if !mayWalk {
		return
	}
	s.wantedQueues, s.steps, s.mustWait = nil, 0, false
	s.claim = meta.RoomClaim{}
	routes := [][]deadletter.Target{} // Nil would say that the metadata has not answered.
	s.rebinding, s.awaitedRoutes = s.awaitsBindings(), s.awaitsRoutes()
	cluster := s.b.Metadata.Cluster()
	isPaused := cluster != nil && cluster.IsPaused(s.vhost) && s.delayedExchange == ""
	copies, growthBytes := 0, int64(0)
	for i := 0; i < len(s.messages) && copies < s.copiesMax && s.steps < routing.StepsMax && !s.router.WantsLease(); i++ {
		if isPaused && s.messages[i].Address == nil { // An import pauses no publishes, and so no transaction's.
			break
		}
		targets := s.routeOrQuarantine(&s.messages[i])
		if s.mustWait || len(targets) == 0 && s.rebinding {
			break
		}
		lacksRoom := s.claimRoom(i, targets, growthBytes)
		if lacksRoom {
			break
		}
		if _, limited := s.room.StorageLimit(); limited {
			growthBytes += growthOf(&s.messages[i], len(targets))
		}
		routes = append(routes, targets)
		copies += len(targets) + len(s.messages[i].MoreKeys)
	}
	s.router.Brake.NoteWork(s.steps + copies*uplink.LegSteps)
	switch {
	case s.router.IsMissing(s.delayedExchange):
		// A queue outlives its exchange only if a recovery of the metadata has forgotten that. The messages wait until it is declared again.
		s.done(routes[:0])
	case !s.router.WantsLease() && len(s.wantedQueues) == 0 && s.awaitsGrant(len(routes)):
		s.claimsUntil = cmp.Or(s.claimsUntil, s.b.Loop.Now()+quota.GrantWaitMax)
		s.room.Await(s.claim, s.resumeAfterClaim)
	case !s.router.WantsLease() && len(s.wantedQueues) == 0:
		s.done(routes)
	case s.b.Loop.Now() >= s.deadline:
		s.done(nil)
	case s.router.WantsLease():
		s.router.AwaitLease(router.Forever, 0)
	default:
		s.lookUp(s.wantedQueues)
	}
}

// awaitsBindings reports whether due messages must be kept for more bindings, and then says so in the log. See meta.RebindWait.
func (s *routeBatch) awaitsBindings() bool {
	if s.delayedExchange == "" {
		return false
	}
	leased, ok := s.b.Metadata.Leased(s.vhost, s.delayedExchange)
	if !ok {
		return false
	}
	x := router.TableOf(leased)
	if x.BindingsDueMillis == 0 { // If the exchange has another queue, this one has yet to be taken back, which begins the wait.
		return x.DelayQueue.Group != s.group
	}
	s.hasAwaitedBindings = true
	if s.b.Loop.Wall().UnixMilli() >= x.BindingsDueMillis {
		return false
	}
	s.b.Warn("delayed messages wait for the bindings of an exchange that the metadata had forgotten; those without a route then go to "+meta.QuarantineQueue,
		"vhost", s.vhost, "exchange", s.delayedExchange, "until", time.UnixMilli(x.BindingsDueMillis))
	return true
}

func (s *routeBatch) routeOrQuarantine(m *deadletter.Message) []deadletter.Target {
	if m.Address != nil {
		return s.addressees(m)
	}
	reason := m.Quarantine
	if reason == "" {
		targets, returns, tooCostly := s.route(m)
		limit := CopiesMax
		if returns > 1 {
			limit = circulatingCopiesMax
		}
		switch {
		case tooCostly:
			reason = "it is too costly to route"
		case len(targets) > 0 && s.isForbidden(m.Payload, m.MoreKeys):
			reason = "a topic permission of its publisher, or of its queue's declarer, does not allow its routing key"
		case len(targets) > 1 && m.Copies > 1 && len(targets)*m.Copies > limit:
			reason = "dead-lettering has multiplied it too often"
		case s.couldNeverFit(m, len(targets)):
			reason = "its copies would take more than the vhost's max-stored-bytes"
		case len(targets) == 0 && m.NeedsTarget && !s.mayYetFindRoute():
			reason = "it must be kept, and its dead-letter route leads to no queue"
		case len(targets)+returns == 0 && s.mayLackForgottenRoute():
			reason = "it has no route, and the metadata may have forgotten one"
		case len(targets) == 0 && s.keepsStrayLetters():
			reason = "its queue has " + policy.KeepLettersArgument + ", and only other letters find a route"
		default:
			s.hasFoundRoute = s.hasFoundRoute || len(targets) > 0
			return targets
		}
	}
	if s.queue == meta.QuarantineQueue && reason != unfinished {
		return nil // An operator's policy has ended its stay.
	}
	q := s.record(meta.QuarantineQueue)
	if q == nil {
		return nil // The routeBatch starts again once the queue is declared.
	}
	s.noteQuarantine(reason)
	return []deadletter.Target{{Name: q.Name, Group: q.Group}}
}

func (c *courier) noteQuarantine(reason string) {
	c.b.Warn("moving a dead letter to "+meta.QuarantineQueue, "vhost", c.vhost, "queue", c.queue, "reason", reason)
}

// route also counts the queues that it leaves out because the message has died in them.
func (s *routeBatch) route(m *deadletter.Message) (targets []deadletter.Target, returns int, tooCostly bool) {
	_, key, header, _ := amqp.Message(m.Payload).Parts()
	keys := append([]string{form.View(key)}, m.MoreKeys...)
	route := router.Route{Key: form.View(key), MoreKeys: m.MoreKeys}
	s.router.WalkLetter(m.Position, s.firstExchange(m.Payload), header, &route)
	form.SetStake(&m.Terms, form.StakeOf(&route.Route, m.NeedsTarget || s.latestRecord().Settings.KeepUnroutable, len(route.Displacing) > 0))
	met := s.router.Met
	s.mustWait = s.mustWait || met.Closed || met.Awaited && s.delayedExchange == ""
	s.steps += route.Steps + len(m.Avoid)
	if route.ByName && len(m.MoreKeys) > routing.NamesMax {
		return nil, 0, true
	}
	avoided, reached := make(map[string]bool, len(m.Avoid)), map[string]bool{}
	for _, name := range m.Avoid {
		avoided[name] = true
	}
	add := func(name string, g ident.Group) {
		switch {
		case reached[name]:
		case avoided[name]:
			returns++
		default:
			targets = append(targets, deadletter.Target{Name: name, Group: g})
		}
		reached[name] = true
	}
	for _, t := range route.Queues {
		add(t.Name, t.Group)
	}
	for i := 0; route.ByName && i < len(keys); i++ {
		q := s.record(keys[i])
		s.bindings.NoteQueue(keys[i], q)
		if q != nil {
			add(q.Name, q.Group)
		}
	}
	return targets, returns, route.TooCostly()
}

// record may give a record that is out of date. Its queue then refuses the letter,
// which is routed again.
func (s *routeBatch) record(name string) *meta.Queue {
	if q, ok := s.b.Metadata.Cached(s.vhost, name); ok && !q.HasEnded() {
		return q
	}
	q, asked := s.queues[name]
	if !asked {
		s.wantedQueues = append(s.wantedQueues, strings.Clone(name))
	}
	return q
}

// LastSeq gives all the letters one number, since they all came before the first question.
func (s *routeBatch) LastSeq() uint64 { return 1 }

func (s *routeBatch) Resume(isAnswered bool) {
	if isAnswered {
		s.try()
	} else {
		s.done(nil)
	}
}

// resumeAfterClaim routes without the metadata what needs no grant.
func (s *routeBatch) resumeAfterClaim(isAnswered bool) {
	if !isAnswered {
		s.claimsUntil = s.b.Loop.Now()
	}
	s.try()
}

func (s *routeBatch) lookUp(names []string) {
	slices.Sort(names)
	names = slices.Compact(names)
	if s.queues == nil {
		s.queues = make(map[string]*meta.Queue)
	}
	awaited, failed := len(names), false
	for _, name := range names {
		s.router.Brake.Memory.Force(uplink.LookupBytes)
		s.find(name, func(q *meta.Queue, err error) {
			s.router.Brake.Memory.Give(uplink.LookupBytes)
			if q != nil && q.HasEnded() {
				q = nil
			}
			s.queues[name], failed = q, failed || uplink.Unanswered(err)
			awaited--
			if awaited == 0 {
				s.Resume(!failed)
			}
		})
	}
}

// find looks a queue up. It declares the quarantine queue, whose absence would drop a letter.
func (s *routeBatch) find(name string, done func(*meta.Queue, error)) {
	if name != meta.QuarantineQueue {
		s.b.Metadata.LookupFresh(s.vhost, name, done)
		return
	}
	s.b.Metadata.Do(meta.DeclareQueue{VHost: s.vhost, Name: name, Durable: true}, func(r meta.Result, err error) {
		if err != nil {
			err = meta.Errorf(meta.Unavailable, "%v", err)
		}
		done(r.Queue, err)
	})
}

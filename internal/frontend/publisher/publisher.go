package publisher

import (
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/routing"
	"github.com/drover-mq/drover/internal/base/health"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/invariant"
	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/control/feed"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/form"
	"github.com/drover-mq/drover/internal/frontend/quota"
	"github.com/drover-mq/drover/internal/frontend/router"
	"github.com/drover-mq/drover/internal/frontend/uplink"
	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/queue/session"
)

// askAgainAfter is the pause before a publish that is kept asks the metadata again, since that can fail at once.
const askAgainAfter = 100 * time.Millisecond

// A Client is who a publisher works for.
type Client interface {
	// RefuseExchange is told that a message names an exchange which is internal, or
	// else missing. That message and all later ones fail.
	RefuseExchange(exchange string, internal bool)
	// Refuse is told why a message exceeds a limit or a permission. That message and all later ones fail.
	Refuse(*amqp.Error)
	// LimitsKeys reports whether Forbids needs the topic exchanges of every message.
	LimitsKeys() bool
	// Forbids says why a message may not take a route, which leads through some topic exchanges.
	Forbids(msg Message, topicExchanges []string) *amqp.Error
	// SendReply sends a direct reply. It calls done once, perhaps before it returns.
	SendReply(address string, m amqp.Message, done func(Fate))
	// Answered is told once of each message.
	Answered(Message, Fate)
	// Progressed follows anything that may have changed IsResolving or Unanswered.
	Progressed()
	// Deferred says why some of its messages have begun to wait for disk space, or with
	// no reason, that none does any more.
	Deferred(reason string)
	// AwaitsVHost says that a message has begun to wait for its vhost.
	AwaitsVHost()
	// Abandoned reports whether it has stopped waiting for answers.
	Abandoned() bool
	// Yields reports whether a message that waits for room is to be refused instead.
	Yields(Request) bool
	// IsConnected is false once its connection has begun to close.
	IsConnected() bool
}

// A Commit takes over the sending of a transaction's messages, so that each queue is only asked to expect them.
type Commit interface {
	// Vets is false if the messages are to be stored after all. NoteSent then precedes each copy.
	Vets() bool
	NoteSent(msg *Message, queue string)
	// Vet takes the place of sending a message to one of its queues.
	Vet(msg *Message, q *session.Queue, to queue.Addressee, answer session.Confirmer, tag uint64)
	// Admit follows the dispatch of each message that is vetted.
	Admit()
	// Needs says what a vhost that is full must let in for such a message.
	Needs(isOnlyReply bool) (bytes int64, needsNoRoom bool)
}

// A Hub is what the publishers of a cell share.
type Hub struct {
	*uplink.Node
	tenants *quota.Tenants
	hasCopy func(ident.Group) bool
	// The rest is kept between publishes, so that one need not allocate.
	publishes flightPool
	freeLanes []*lane
}

// NewHub takes what reports whether the cell's machine has a copy of a queue. That may be nil.
func NewHub(b *uplink.Node, ts *quota.Tenants, hasCopy func(ident.Group) bool) *Hub {
	return &Hub{Node: b, tenants: ts, hasCopy: hasCopy}
}

// A Publisher sends messages to their queues, to each queue in the order given.
//
// A message may have to wait in two places. One addressed to a queue by name
// waits in that name's lane, where it delays only messages for the same queue.
// One whose exchange has no lease could be for any queue, so it waits in line
// and all later messages wait behind it. So does one that the brake keeps back.
type Publisher struct {
	b           *Hub
	router      router.Router
	client      Client
	vhost       string
	tenant      *quota.Tenant // the vhost
	awaitsVHost bool
	jobs        jobs

	lastSeq      uint64
	unanswered   int
	deferredLegs int // that wait for disk space
	halted       bool
	goesOn       bool // after a message that is refused

	lanes   map[string]*lane
	inLanes int // publishes waiting in them

	sequence sequence
	commit   Commit // nil unless one is under way

	line        []*flight
	pumping     bool
	unlinkTimer *loop.Timer
	// silentThrough is the last publish that had arrived when the metadata failed to
	// answer. A nack is always safe, so none up to it asks again unless it is kept, and waits do not add up.
	silentThrough uint64

	sender session.Sender
}

// Start makes a zero publisher ready, where it is. With goesOn, a message that is refused does not fail the later ones.
func (pb *Publisher) Start(b *Hub, vhost *quota.Tenant, c Client, goesOn bool) {
	pb.b, pb.vhost, pb.tenant, pb.client, pb.goesOn = b, vhost.VHost, vhost, c, goesOn
	pb.router.StartForPublishes(b.Node, pb.vhost, pb, b.hasCopy)
}

// SetCommit is called with one as it begins, and with nil as it ends.
func (pb *Publisher) SetCommit(c Commit) { pb.commit = c }

// HasCommit reports whether one has taken over.
func (pb *Publisher) HasCommit() bool { return pb.commit != nil }

func (pb *Publisher) vets(p *flight) bool {
	return p.Committing && pb.commit != nil && pb.commit.Vets()
}

// Unanswered counts the messages for which the client has yet to be told Answered.
func (pb *Publisher) Unanswered() int { return pb.unanswered }

// LastSeq implements router.User.
func (pb *Publisher) LastSeq() uint64 { return pb.lastSeq }

// Resume implements router.User.
func (pb *Publisher) Resume(isAnswered bool) {
	if !isAnswered {
		pb.silentThrough = pb.lastSeq
	}
	pb.pump()
}

// A flight is a message on its way.
type flight struct {
	Message
	id       uint64 // in the pool, and its tag in sessions
	seq      uint64
	deadline time.Duration // for its leases
	place    *place        // in the sequence, if it needs one

	legs          int // queues that have yet to answer
	chargedLegs   int // those of them that the brake counts
	replyLegs     int // those of them that are direct replies, which store nothing
	saved, failed bool
	givenUp       bool // for want of an answer, or of room
	mayBeSaved    bool // by a queue that has been deleted since
	mayBeWorkedOn bool // see GoneInDoubt
	foundFull     bool
	foundFault    bool // a queue has failed it for another reason
	hasFallback   bool
	charged       quota.Size // what it adds to a vhost that has a limit on that
	itinerary
}

func (p *flight) noteRefusal(err error) {
	isFull := err == session.ErrRejected
	p.failed, p.foundFull, p.foundFault = true, p.foundFull || isFull, p.foundFault || !isFull
}

func (p *flight) giveUp() { p.failed, p.givenUp = true, true }

func isOutage(err error) bool { return err == session.ErrUnavailable || err == session.ErrNoRoom }

func (p *flight) sendTo(pb *Publisher, q *session.Queue, name string, among int, answer session.Confirmer, tag uint64) {
	if p.Committing && pb.commit != nil {
		pb.commit.NoteSent(&p.Message, name)
	}
	m := p.Stored()
	pb.sender.Send(q, func() { q.PublishAmong(among, m, len(p.Payload.Body()), p.Terms, answer, tag) })
}

// flightPool reuses publishes, and finds one by its tag.
type flightPool struct {
	all, free []*flight
}

func (pool *flightPool) take() *flight {
	if last := len(pool.free) - 1; last >= 0 {
		p := pool.free[last]
		pool.free = pool.free[:last]
		return p
	}
	p := &flight{id: uint64(len(pool.all))}
	pool.all = append(pool.all, p)
	return p
}

func (pool *flightPool) of(tag uint64) *flight { return pool.all[tag%(1<<legShift)] }

func (pool *flightPool) put(p *flight) {
	sentTo := p.sentTo[:0]
	*p = (flight{id: p.id})
	if cap(sentTo) <= session.WideQueues { // So that a hash exchange costs no allocation.
		p.sentTo = sentTo
	}
	pool.free = append(pool.free, p)
}

// IsResolving reports whether some message has yet to be handed to its queues.
func (pb *Publisher) IsResolving() bool { return len(pb.line) > 0 || pb.inLanes > 0 }

// keeps reports whether p must outlast any outage, since its client could not be told to send it again.
func (pb *Publisher) keeps(p *flight) bool {
	return (p.Unconfirmed || p.LastJob != 0) && pb.client.IsConnected()
}

// Keeps implements session.Keeper.
func (pb *Publisher) Keeps(id uint64) bool { return pb.keeps(pb.b.publishes.of(id)) }

// mayAskFor reports whether p may still wait for the metadata.
func (pb *Publisher) mayAskFor(p *flight) bool { return p.seq > pb.silentThrough || pb.keeps(p) }

// pauseFor is how long p waits before it asks. That is not zero if the metadata has failed to answer while p waited.
func (pb *Publisher) pauseFor(p *flight) time.Duration {
	if p.seq > pb.silentThrough {
		return 0
	}
	return askAgainAfter
}

// halt fails p and, unless the publisher goes on, all later messages.
func (pb *Publisher) halt(p *flight) { p.failed, pb.halted = true, !pb.goesOn }

// Publish sends a message on its way. The client is told of its fate, perhaps at once.
func (pb *Publisher) Publish(msg Message) {
	pb.lastSeq++
	pb.unanswered++
	p := pb.b.publishes.take()
	p.Message, p.seq, p.legs = msg, pb.lastSeq, 1 // the one leg is dispatch's
	if len(pb.line) == 0 {
		isDone := pb.dispatch(p)
		if isDone {
			pb.legEnded(p)
			return
		}
	}
	p.deadline = pb.b.Loop.Now() + router.LeaseWaitMax
	pb.line = append(pb.line, p)
	if len(pb.line) == 1 {
		pb.pump()
	}
}

// pump sends on what it can from the head of the line.
func (pb *Publisher) pump() {
	if pb.pumping {
		return
	}
	pb.pumping = true
	for len(pb.line) > 0 && !pb.router.IsAwaitingLease() {
		p := pb.line[0]
		isDone := pb.dispatch(p)
		if !isDone {
			if pb.awaitsVHost || !pb.router.WantsLease() {
				break // the vhost, a lane or the brake is in the way, and pumps when it has cleared
			}
			deadline := p.deadline
			if pb.keeps(p) {
				deadline = router.Forever
			}
			isLeasing := pb.router.AwaitLease(deadline, pb.pauseFor(p))
			if isLeasing {
				continue
			}
			p.giveUp()
		}
		pb.line[0] = nil
		pb.line = pb.line[1:]
		if p.seq%uplink.LineStride == 0 {
			pb.router.Brake.NoteWork(uplink.LineStride * uplink.LegSteps)
		}
		pb.legEnded(p)
	}
	if len(pb.line) == 0 {
		pb.router.ForgetMissing()
	}
	pb.pumping = false
	pb.client.Progressed()
}

// dispatch hands p to all of its queues, or fails it. If it returns false it
// has done neither, and p must wait: for its vhost, for the lease that its router wants, or else for a lane
// or the brake.
func (pb *Publisher) dispatch(p *flight) bool {
	if pb.halted {
		p.failed = true
		return true
	}
	isBlocked := pb.awaitVHost(p)
	if isBlocked {
		return false
	}
	mayWalk := pb.router.MayWalk(func() bool { return pb.isFree(p) })
	if !mayWalk {
		return false
	}
	var route router.Route
	mayGo := pb.Route(&pb.router, &p.Message, p.seq, &route)
	if !mayGo {
		p.WasRefused = true
		pb.halt(p)
		return true
	}
	if pb.router.WantsLease() {
		if !pb.mayAskFor(p) {
			p.giveUp()
		}
		return p.failed
	}
	if len(pb.lanes) > 0 && slices.ContainsFunc(route.Queues, pb.wouldOvertake) {
		return false
	}
	queues := route.Queues
	if p.isRepeat {
		switch now, isStale := pb.b.Loop.Now(), p.leadsToAnEnd(&route); {
		case isStale && now >= p.deadline && !pb.keeps(p):
			p.giveUp()
			return true
		case isStale && now < p.resendAt:
			pb.pumpSoon()
			return false
		}
		queues = p.leaveOutVisited(&route)
		if p.mayBeWorkedOn && (len(queues) > 0 || route.ByName) { // See GoneInDoubt.
			p.giveUp()
			return true
		}
	}
	p.failed = p.failed || pb.router.Met.Forbid(&route.Route)
	p.hasFallback, p.wasByName = route.HasFallback, p.wasByName || route.ByName
	if p.LastJob != 0 {
		p.noteQueues(route.Queues)
	}
	only := len(route.Queues) == 1 && !route.ByName
	for _, t := range queues {
		form.SetStake(&p.Terms, form.StakeOf(&route.Route, p.Mandatory, route.IsDisplacing(t)))
		p.legs++
		pb.sequence.enter(p, t.Name, only)
		if pb.vets(p) { // Only this handle moves to the heap.
			pb.commit.Vet(&p.Message, pb.b.Sessions.Queue(t.Group, nil).Of(pb.vhost), queue.Addressee{Name: t.Name, Group: t.Group}, pb, p.tagFor(t.Group))
		} else {
			p.sendTo(pb, pb.b.Sessions.Queue(t.Group, nil).Of(pb.vhost), t.Name, len(queues), pb, p.tagFor(t.Group))
		}
	}
	if route.ByName {
		form.SetStake(&p.Terms, form.StakeOf(&route.Route, p.Mandatory, false))
		pb.dispatchByName(p, route.Key, route.MoreKeys, route.Queues)
	}
	if !p.hasFallback {
		p.KeysIn = nil // It can take as much as the message.
	}
	pb.charge(p, p.legs-1) // One leg is dispatch's own.
	return true
}

// isFree is false for a message that has waited in line, since its caller paid for it in an earlier turn.
func (pb *Publisher) isFree(p *flight) bool {
	if len(pb.line) > 0 || p.KeysIn != nil || p.Committing || pb.client.LimitsKeys() {
		return false
	}
	exchange, key, header, _ := p.Payload.Parts()
	return pb.router.IsFree(form.View(exchange), form.View(key), header)
}

// Route fills in a zero route, unless the router then wants a lease, and charges its brake for the work.
// It reports false, and tells the client, if the message must be refused.
func (pb *Publisher) Route(r *router.Router, msg *Message, seq uint64, route *router.Route) (mayGo bool) {
	exchange, key, header, _ := msg.Payload.Parts()
	route.Key, route.MoreKeys = form.View(key), msg.MoreKeys()
	limitsKeys := pb.client.LimitsKeys()
	checksTopics := msg.Committing || limitsKeys
	topics := r.WalkPublish(seq, form.View(exchange), header, route, checksTopics, limitsKeys && routing.DelayMillis(header) > 0)
	r.Brake.NoteWork(route.Steps + len(route.MoreKeys)*uplink.KeySteps)
	entrance, hasBegun := r.TakeEntrance()
	var err *amqp.Error
	if checksTopics {
		err = pb.client.Forbids(*msg, topics)
	}
	if err == nil && entrance != nil {
		err = msg.refusalAt(entrance)
	}
	isMissing, isInternal := entrance == nil && !msg.MayOutliveExchange, entrance != nil && entrance.Exchange.Internal
	if err == nil && hasBegun && (isMissing || isInternal) {
		pb.client.RefuseExchange(form.View(exchange), isInternal)
		return false
	}
	if err == nil {
		err = pb.exceeded(msg, &route.Route, route.MoreKeys)
	}
	if err != nil {
		pb.client.Refuse(err)
	}
	msg.markBroadcast(entrance, len(route.Queues))
	if msg.LastJob != 0 || msg.Committing {
		msg.markAddressed(entrance)
	}
	return err == nil
}

// StartPreflight makes a router ready that routes as the publisher's own does.
func (pb *Publisher) StartPreflight(r *router.Router, user router.User) {
	r.StartForPublishes(pb.b.Node, pb.vhost, user, pb.b.hasCopy)
}

// EndPreflight precedes the publishing of the messages that such a router has routed.
func (pb *Publisher) EndPreflight(r *router.Router) { pb.router.TakeMissing(r) }

// exceeded returns the limit that a message exceeds by its route, if any.
func (pb *Publisher) exceeded(msg *Message, route *routing.Route, moreKeys []string) *amqp.Error {
	switch size := int64(len(msg.Payload) * len(route.Queues)); {
	case route.TooCostly():
		return amqp.Errorf(amqp.PreconditionFailed, "the message is too costly to route through exchange '%s' in vhost '%s': "+
			"use fewer or shorter routing keys, or fewer or simpler bindings (%w)", msg.Payload.Exchange(), pb.vhost, health.RoutingSteps)
	case route.ByName && len(moreKeys) > routing.NamesMax:
		return amqp.Errorf(amqp.PreconditionFailed, "through the default exchange, the headers CC and BCC may list at most %d keys (%w)", routing.NamesMax, health.RoutingKeys).AsMistake()
	case route.ByName && CountReplyAddresses(moreKeys) > ReplyAddressesMax:
		return amqp.Errorf(amqp.PreconditionFailed, "the headers CC and BCC may list at most %d direct reply addresses (%w)", ReplyAddressesMax, health.RoutingKeys).AsMistake()
	case pb.tenant.CouldNeverStore(size):
		return amqp.Errorf(amqp.PreconditionFailed, "the message would take %d bytes in %d queues, which is more than vhost '%s' may store (%w)", size, len(route.Queues), pb.vhost, health.MaxStoredBytes)
	}
	return nil
}

// charge accounts for a publish that has been handed to some queues. The caller has paid for one.
func (pb *Publisher) charge(p *flight, queues int) {
	if queues > 1 {
		p.chargedLegs = queues - 1
		pb.router.Brake.Memory.Force(int64(p.chargedLegs) * uplink.LegBytes)
		pb.router.Brake.NoteWork(p.chargedLegs * uplink.LegSteps)
	}
	if pb.vets(p) {
		pb.commit.Admit()
	} else {
		p.charged = pb.ChargeStorage(quota.SizeOf(len(p.Payload), queues-p.replyLegs))
	}
}

func (pb *Publisher) dispatchByName(p *flight, key string, moreKeys []string, reached []routing.Target) {
	if len(moreKeys)+len(reached) == 0 {
		pb.sequence.enterByKey(p, key, true)
		pb.enterLane(p, key)
		return
	}
	names := append([]string{key}, moreKeys...)
	slices.Sort(names)
	// Before any lane can answer, and the next walk overwrite reached.
	skip := make(map[string]bool, len(reached))
	for _, t := range reached {
		skip[t.Name] = true
	}
	names = slices.DeleteFunc(slices.Compact(names), func(name string) bool { return skip[name] })
	for _, name := range names {
		pb.sequence.enterByKey(p, name, false)
		pb.enterLane(p, name)
	}
}

// refusalAt says why an exchange would not take the message from its publisher, unless that is for being internal.
func (msg *Message) refusalAt(first *feed.Route) *amqp.Error {
	switch x := &first.Exchange; {
	case msg.TopicRefusal != nil && router.IsTopic(first):
		return msg.TopicRefusal
	case x.Closed():
		return stillImported(x)
	}
	return nil
}

func stillImported(x *meta.Exchange) *amqp.Error {
	return amqp.Errorf(amqp.NotFound, "exchange '%s' in vhost '%s' is still being made by an import of definitions; if that has stopped, repeat it", x.Name, x.VHost)
}

// Confirm implements session.Confirmer, for the queues reached by a binding.
func (pb *Publisher) Confirm(id uint64, err error) {
	p := pb.b.publishes.of(id)
	switch {
	case err == nil:
		p.saved = true
	case isOutage(err):
		p.giveUp()
	case err != session.ErrGone:
		p.noteRefusal(err)
	case p.hasFallback:
		pb.b.Bury(p.noteEnd(id))
	}
	pb.legEnded(p)
	pb.client.Progressed()
}

// GoneInDoubt implements session.Doubter. If no queue takes the place of the one that has gone, it does not matter whether
// the message came before the deletion or after. If one does, the message is given up, since a worker may have had it already.
//
// An exclusive queue that goes with its node is the exception. Nothing could ever end the doubt, which all have that were sent since
// that node fell silent, and its only client has gone too. Such a message is passed on, flagged.
func (pb *Publisher) GoneInDoubt(id uint64, wentWithItsNode bool) {
	p := pb.b.publishes.of(id)
	if pb.vets(p) {
		return
	}
	p.mayBeSaved, p.mayBeWorkedOn = true, p.mayBeWorkedOn || !wentWithItsNode
	p.Terms.Options |= queue.MayRepeat
}

func (pb *Publisher) legEnded(p *flight) {
	if invariant.Audits && p.legs <= 0 {
		invariant.Broken("publish %d is answered by more queues than it went to", p.seq)
	}
	if p.chargedLegs > 0 {
		p.chargedLegs--
		pb.router.Brake.Memory.Give(uplink.LegBytes)
	}
	if p.legs == 1 && len(p.ended) > 0 && !p.failed {
		pb.routeAgain(p)
		return
	}
	p.legs--
	if p.legs > 0 || p.place.waits() {
		return
	}
	due := pb.sequence.leave(p, nil)
	pb.answer(p)
	for i := 0; i < len(due); i++ {
		due = pb.sequence.leave(due[i], due)
		pb.answer(due[i])
	}
}

func (p *flight) fate() Fate {
	switch {
	case p.givenUp:
		return GivenUp
	case p.failed:
		return Unsaved
	case p.saved:
		return Saved
	case p.mayBeSaved && p.Mandatory && !p.Unconfirmed: // A return would say that no queue had it.
		return Unsaved
	}
	return Unroutable
}

func (pb *Publisher) answer(p *flight) {
	msg, f := p.Message, p.fate()
	msg.FoundAllFull = p.foundFull && !p.saved && !p.mayBeSaved
	msg.FailedOnlyAtLimits = p.foundFull && !p.foundFault && !p.givenUp
	pb.noteStored(p)
	pb.b.publishes.put(p)
	pb.unanswered--
	pb.client.Answered(msg, f)
}

// NoteStored ends the charge for the copies of a publish that have been answered.
func (pb *Publisher) noteStored(p *flight) {
	pb.ReleaseStorage(p.charged, true)
	p.charged = quota.Size{}
}

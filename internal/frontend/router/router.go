package router

import (
	"math"
	"strings"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/routing"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/invariant"
	"github.com/drover-mq/drover/internal/control/feed"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/uplink"
)

// LeaseWaitMax bounds a message's wait for leases that each run out before the last has come.
const LeaseWaitMax = 30 * time.Second

// deadEndPause is how long a walk waits for the change of an exchange that is still bound to a missing one. That is on its way, or the lease will lapse.
const deadEndPause = 5 * time.Millisecond

// Forever is the deadline of a message that must not be given up.
const Forever time.Duration = math.MaxInt64

// A User has messages to route. It numbers them from 1, in the order in which they came.
type User interface {
	// Resume ends a wait for the brake or for a lease. isAnswered is false if the metadata has not given that lease.
	Resume(isAnswered bool)
	// LastSeq is the number of its latest message.
	LastSeq() uint64
}

// A Router routes one user's messages through a vhost's exchanges.
//
// A walk never waits, so it sees the bindings of one instant. It stops at an exchange for which the node has no lease.
// So the router is in one of three states, and leaves the last two by calling Resume:
//
//	ready     MayWalk is true
//	braked    the user has done too much work, or takes too much memory
//	leasing   a walk has wanted an exchange, and AwaitLease has asked for it
type Router struct {
	b     *uplink.Node
	vhost string
	user  User
	// finder is the router, as a routing.Locator or a routing.Repeater if its purpose needs that.
	finder routing.Finder
	// hasCopy is for a Locator, and may be nil.
	hasCopy func(ident.Group) bool
	// seen, if set, is told of each exchange that a walk reaches.
	seen *Seen

	// Brake is charged by the user, which knows what it makes of a route.
	Brake     uplink.Brake
	isLeasing bool
	// missingThrough says for which messages an exchange does not
	// exist. A later message may follow a declare that the metadata's answer does not show.
	missingThrough map[string]uint64

	// notesTopics has a walk list the topic exchanges that it reaches. With ignoresDelays, it goes on as it will when the message is due.
	notesTopics, ignoresDelays bool
	// position is for a Repeater.
	position uint64

	seq  uint64 // of the message that is being routed
	keys []string
	Trail
}

// A Trail is what the last walk met.
type Trail struct {
	// wanted is the exchange at which it stopped, if any.
	wanted string
	// isDeadEnd says that this is a routing.Route's DeadEnd.
	isDeadEnd bool
	// If the walk has begun, entrance is its first exchange, or nil if that is missing.
	hasBegun bool
	entrance *feed.Route
	Met      ImportMarks
	Topics   []string
}

// A Route is a route, with the keys that led to it.
type Route struct {
	routing.Route
	Key      string
	MoreKeys []string
}

// Start makes a zero router ready, where it is. An exchange that chooses one of its queues by chance then does so by a hash.
func (r *Router) Start(b *uplink.Node, vhost string, user User) {
	r.b, r.vhost, r.user, r.finder = b, vhost, user, r
	r.Brake = b.NewBrake(vhost, func() { user.Resume(true) })
}

// StartForPublishes is start for a router whose routes may depend on where the queues are.
func (r *Router) StartForPublishes(b *uplink.Node, vhost string, user User, hasCopy func(ident.Group) bool) {
	r.Start(b, vhost, user)
	r.finder, r.hasCopy = locator{r}, hasCopy
}

// StartForLetters is start for one that must give a message the same route each time.
func (r *Router) StartForLetters(b *uplink.Node, vhost string, user User, seen *Seen) {
	r.Start(b, vhost, user)
	r.finder, r.seen = repeater{r}, seen
}

type locator struct{ *Router }

func (l locator) IsLocal(g ident.Group) bool { return l.hasCopy != nil && l.hasCopy(g) }
func (l locator) IntN(n int) int             { return l.b.Loop.Rand().IntN(n) }

type repeater struct{ *Router }

func (r repeater) Position() uint64 { return r.position }

// walk fills in a route, which has its keys, for the message with the number seq. It is empty if an exchange is
// wanted, and is valid until the node's next walk.
func (r *Router) walk(seq uint64, exchange string, h amqp.Header, route *Route) {
	r.Trail = Trail{}
	r.seq, r.keys = seq, append(append(r.keys[:0], route.Key), route.MoreKeys...)
	route.Route, _ = r.b.Walker.Walk(exchange, r.keys, h, r.finder)
	clear(r.keys)
	if route.DeadEnd != "" {
		r.wanted, r.isDeadEnd = route.DeadEnd, true
	}
}

// WalkPublish is walk for a client's message. It returns the topic exchanges on its way, if those are asked for.
// If it looks ahead, they include the ones behind a delay.
func (r *Router) WalkPublish(seq uint64, exchange string, h amqp.Header, route *Route, notesTopics, looksAhead bool) (topics []string) {
	if exchange == "" {
		route.ByName, r.Trail = true, Trail{}
		return nil
	}
	r.notesTopics, r.ignoresDelays = notesTopics, looksAhead
	r.walk(seq, exchange, h, route)
	topics, r.ignoresDelays = r.Topics, false
	if looksAhead && r.wanted == "" && !route.TooCostly() {
		steps := route.Steps
		r.walk(seq, exchange, h, route)
		route.Steps = max(route.Steps, steps)
	}
	return topics
}

// WalkLetter is walk for a dead letter at some position. It notes the topic exchanges.
func (r *Router) WalkLetter(position uint64, exchange string, h amqp.Header, route *Route) {
	r.position, r.notesTopics = position, true
	r.walk(r.user.LastSeq(), exchange, h, route)
}

// Exchange is a walk of one step.
func (r *Router) Exchange(name string) routing.Exchange {
	r.seq = r.user.LastSeq()
	x, _ := r.Find(name)
	return x
}

// TakeEntrance returns the first exchange of the last walk, if it has begun. That is nil if it is missing.
// The router forgets it, since an idle one must not keep a deleted exchange's bindings in memory.
func (r *Router) TakeEntrance() (x *feed.Route, hasBegun bool) {
	x, r.entrance = r.entrance, nil
	return x, r.hasBegun
}

// Find implements routing.Finder.
func (r *Router) Find(name string) (routing.Exchange, bool) {
	leased, ok := r.b.Metadata.Leased(r.vhost, name)
	var x *Table
	if ok {
		x = TableOf(leased)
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
		return routing.Exchange{IsMissing: true}, true
	}
	r.Met.note(&leased.Exchange)
	if r.notesTopics && IsTopic(leased) {
		r.Topics = append(r.Topics, leased.Exchange.Name)
	}
	found := x.Exchange
	found.Unattended = leased.Unattended
	if r.ignoresDelays {
		found.DelayQueue, found.AlternateGetsAll = routing.Target{}, true // A binding may be gone by then.
	}
	return found, true
}

// MayWalk reports whether the router is ready. If not, Resume follows. It forgets what the last walk wanted, unless it is leasing that.
// isFree is as in Brake.AllowsOr.
func (r *Router) MayWalk(isFree func() bool) bool {
	if r.isLeasing {
		return false
	}
	r.wanted = ""
	return r.Brake.AllowsOr(isFree)
}

// IsFree reports whether a publish with one key is certain to cost no more than its caller's own charge covers.
func (r *Router) IsFree(exchange, key string, h amqp.Header) bool {
	if exchange == "" {
		return true
	}
	r.keys, r.notesTopics = append(r.keys[:0], key), false
	queues, ok := r.b.Walker.Reach(uplink.FreeSteps, exchange, r.keys, h, r.finder)
	clear(r.keys)
	r.Trail = Trail{}
	return ok && (queues-1)*uplink.LegSteps <= uplink.FreeSteps
}

// WantsLease reports whether the last walk has stopped short. AwaitLease should then follow.
func (r *Router) WantsLease() bool { return r.wanted != "" }

// IsAwaitingLease reports whether the router is leasing.
func (r *Router) IsAwaitingLease() bool { return r.isLeasing }

// AwaitLease asks the metadata for the exchange that is wanted, after a pause if that is not zero. It does not if the message's
// deadline has passed, and reports whether it did. The time that the brake has taken counts towards no deadline.
func (r *Router) AwaitLease(deadline, pause time.Duration) (isLeasing bool) {
	if invariant.Audits && (r.isLeasing || r.wanted == "") {
		invariant.Broken("a router asks for exchange %q, and is leasing already: %t", r.wanted, r.isLeasing)
	}
	if r.b.Loop.Now() >= max(deadline, r.Brake.ReleasedAt+LeaseWaitMax) {
		return false
	}
	r.isLeasing = true
	if r.isDeadEnd {
		pause = max(pause, deadEndPause)
	}
	if pause > 0 {
		r.b.Loop.After(pause, r.lease)
	} else {
		r.lease()
	}
	return true
}

func (r *Router) lease() {
	exchange, lastSeq := r.wanted, r.user.LastSeq()
	r.b.Metadata.Lease(r.vhost, exchange, func(_ *feed.Route, err error) {
		if meta.KindOf(err) == meta.NotFound {
			if r.missingThrough == nil {
				r.missingThrough = make(map[string]uint64)
			}
			r.missingThrough[exchange] = lastSeq
		}
		r.isLeasing = false
		r.user.Resume(!uplink.Unanswered(err))
	})
}

// IsMissing reports whether the metadata has said that an exchange does not exist.
func (r *Router) IsMissing(exchange string) bool { return r.missingThrough[exchange] != 0 }

// ForgetMissing is for a user that has routed all its messages.
func (r *Router) ForgetMissing() { r.missingThrough = nil }

// TakeMissing takes over what another router has learnt about the same messages.
func (r *Router) TakeMissing(from *Router) { r.missingThrough = from.missingThrough }

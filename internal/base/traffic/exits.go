package traffic

import (
	"cmp"
	"log/slog"
	"strings"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

// A Reason says why a message left a queue or an exchange. Nodes exchange them by number, so only ever append to the list.
type Reason uint8

// The reasons. Explain describes them.
const (
	Unroutable Reason = iota
	NotSaved
	ChannelError
	Expired
	MaxLen
	Rejected
	DeliveryLimit
	ConsumerLost
	Unfinished
	NoDeadLetterRoute
	Purged
	QueueDeleted
	QueueEnded
	QueueFull
	Duplicate
	Damaged
	// Uncounted counts nothing. It marks a queue whose other counts may be too low.
	Uncounted
	// A gateway counts QoS0Repeat. The queue sees an acknowledgement.
	QoS0Repeat
	TooLarge
	Reasons
)

var reasons = [Reasons]struct{ name, text string }{
	Unroutable:        {"unroutable", "no binding matched, or no queue had that name"},
	NotSaved:          {"not_saved", "a queue was full or unavailable, or an MQTT connection ended first, so the publish is not known to be saved"},
	ChannelError:      {"channel_error", "the publish was an error, such as a missing exchange or permission, or it followed one"},
	Expired:           {"expired", "its TTL ran out"},
	MaxLen:            {"maxlen", "the queue was over its length limit, or it had QoS 0 and its MQTT subscriber was far behind"},
	Rejected:          {"rejected", "a consumer rejected it without requeue"},
	DeliveryLimit:     {"delivery_limit", "it was delivered more often than the limit allows"},
	ConsumerLost:      {"consumer_lost", "its temporary queue lost its consumer"},
	Unfinished:        {"unfinished", "its queue ended before a worker finished it"},
	NoDeadLetterRoute: {"no_dead_letter_route", "it was dead-lettered, and the dead-letter exchange led to no queue"},
	Purged:            {"purged", "the queue was purged"},
	QueueDeleted:      {"queue_deleted", "the queue was deleted"},
	QueueEnded:        {"queue_ended", "the queue was auto-delete, exclusive or had x-expires, and ended"},
	QueueFull:         {"queue_full", "the queue was at its length limit, and refused it"},
	Duplicate:         {"duplicate", "de-duplication had seen its ID"},
	Damaged:           {"damaged", "no copy could read it, and an operator gave it up"},
	Uncounted:         {"uncounted", "it went with its node, or a leader lost sight of its last changes, so this queue's counts may be too low"},
	QoS0Repeat:        {"qos0_repeat", "it had MQTT's QoS 0, and may have been delivered before"},
	TooLarge:          {"too_large", "it was over --max-message-size"},
}

// String returns the reason's name, which is that of x-death where that has one.
func (r Reason) String() string { return reasons[r].name }

// Explain says what the reason means.
func (r Reason) Explain() string { return reasons[r].text }

// IsOfExchange reports whether exchanges have the reason, and not queues.
func (r Reason) IsOfExchange() bool { return r <= ChannelError || r == TooLarge }

// A Fate says what became of such a message.
type Fate uint8

// The fates.
const (
	Dropped      Fate = iota // it is gone
	DeadLettered             // it was kept for a dead-letter exchange or the quarantine, and may still wait for that
	Refused                  // its publisher was told, by a return, a nack or an error, if it asked to be
	Fates
)

func (f Fate) String() string { return [Fates]string{"dropped", "dead_lettered", "refused"}[f] }

// Fates lists those that a message can have for the reason.
func (r Reason) Fates() []Fate {
	switch r {
	case Unroutable, NotSaved:
		return []Fate{Dropped, Refused}
	case ChannelError, TooLarge, QueueFull:
		return []Fate{Refused}
	case Expired, MaxLen, Rejected, DeliveryLimit, ConsumerLost, Unfinished:
		return []Fate{Dropped, DeadLettered}
	case Uncounted:
		return nil
	default:
		return []Fate{Dropped}
	}
}

// An Outlet is a queue or an exchange, and one reason. An exchange's also names the publishing user.
type Outlet struct {
	VHost, Name, User string
	Reason            Reason
}

// An Exit counts the messages that left by one Outlet.
type Exit struct {
	Outlet
	Messages                        [Fates]uint64
	FirstUnixMillis, LastUnixMillis int64
	// Client is the last that published, rejected, purged or deleted, and RoutingKey that of the last publish.
	Client           *Client
	ClientUnixMillis int64
	RoutingKey       string

	loggedUnixMillis int64
}

// Merge adds what another cell knows of the same Outlet.
func (x *Exit) Merge(other *Exit) {
	for f := range Fates {
		x.Messages[f] += other.Messages[f]
	}
	x.FirstUnixMillis = min(cmp.Or(x.FirstUnixMillis, other.FirstUnixMillis), cmp.Or(other.FirstUnixMillis, x.FirstUnixMillis))
	x.LastUnixMillis = max(x.LastUnixMillis, other.LastUnixMillis)
	if other.ClientUnixMillis > x.ClientUnixMillis {
		x.Client, x.ClientUnixMillis, x.RoutingKey = other.Client, other.ClientUnixMillis, other.RoutingKey
	}
}

const (
	// ExitsMax is how many outlets a cell remembers.
	ExitsMax = 4096
	// An outlet that drops messages is logged once in logPeriod, and a cell logs at most logBurst lines in that time.
	logPeriod = time.Minute
	logBurst  = 20
)

// Exits has a cell's counts of the messages that left without an acknowledgement.
type Exits struct {
	clock  Clock
	log    *slog.Logger
	recent *simplelru.LRU[Outlet, *Exit]
	totals [Reasons][Fates]uint64
	// forgottenUnixMillis is the last time that any outlet was used which has been forgotten since.
	forgottenUnixMillis int64
	// logged counts the lines since loggedFromUnixMillis.
	logged               int
	loggedFromUnixMillis int64
	// These count the outlets that have got no line, and their drops at that moment.
	unloggedOutlets, unloggedMessages uint64
}

func newExits(clock Clock, log *slog.Logger) Exits {
	recent, _ := simplelru.NewLRU[Outlet, *Exit](ExitsMax, nil) // Only a size of zero fails.
	return Exits{clock: clock, log: cmp.Or(log, slog.New(slog.DiscardHandler)), recent: recent}
}

// find may be given a name that is valid only during the call.
func (e *Exits) find(o Outlet) *Exit {
	if x, isKnown := e.recent.Get(o); isKnown {
		return x
	}
	if e.recent.Len() == ExitsMax {
		e.forgetOne()
	}
	o.Name = strings.Clone(o.Name)
	x := &Exit{Outlet: o}
	e.recent.Add(o, x)
	return x
}

// forgetOne drops the smaller of the two outlets that were used longest ago. So no crowd of small drops pushes the largest out.
func (e *Exits) forgetOne() {
	_, forgotten, _ := e.recent.RemoveOldest()
	if _, next, _ := e.recent.GetOldest(); forgotten.Messages[Dropped] > next.Messages[Dropped] {
		e.recent.Add(forgotten.Outlet, forgotten)
		_, forgotten, _ = e.recent.RemoveOldest()
	}
	e.forgottenUnixMillis = max(e.forgottenUnixMillis, forgotten.LastUnixMillis)
}

// Note counts some messages that have left a queue.
func (e *Exits) Note(o Outlet, f Fate, messages uint64) {
	e.count(e.find(o), f, messages, e.clock.Wall().UnixMilli())
}

// NotePublish counts a message that an exchange has not passed on.
func (e *Exits) NotePublish(o Outlet, f Fate, by *Client, routingKey string) {
	x, now := e.find(o), e.clock.Wall().UnixMilli()
	x.Client, x.ClientUnixMillis = by, now
	if x.RoutingKey != routingKey {
		x.RoutingKey = strings.Clone(routingKey)
	}
	e.count(x, f, 1, now)
}

// NoteClient names the client that has asked a queue for what the queue itself will count.
func (e *Exits) NoteClient(o Outlet, by *Client) {
	x := e.find(o)
	x.Client, x.ClientUnixMillis = by, e.clock.Wall().UnixMilli()
}

func (e *Exits) count(x *Exit, f Fate, messages uint64, nowUnixMillis int64) {
	x.Messages[f] += messages
	e.totals[x.Reason][f] += messages
	x.FirstUnixMillis, x.LastUnixMillis = cmp.Or(x.FirstUnixMillis, nowUnixMillis), nowUnixMillis
	if f == Dropped && messages > 0 && nowUnixMillis-x.loggedUnixMillis >= logPeriod.Milliseconds() {
		e.logDrops(x, messages, nowUnixMillis)
	}
}

// logDrops leaves a trace that outlasts a restart.
func (e *Exits) logDrops(x *Exit, messages uint64, nowUnixMillis int64) {
	if nowUnixMillis-e.loggedFromUnixMillis >= logPeriod.Milliseconds() {
		e.logged, e.loggedFromUnixMillis = 0, nowUnixMillis
	}
	x.loggedUnixMillis = nowUnixMillis
	if e.logged == logBurst {
		e.unloggedOutlets, e.unloggedMessages = e.unloggedOutlets+1, e.unloggedMessages+messages
		return
	}
	e.logged++
	where := []any{"queue", x.Name}
	if x.Reason.IsOfExchange() {
		where = []any{"exchange", x.Name, "routing_key", x.RoutingKey, "user", x.User}
	}
	e.log.Info("messages were dropped: see `drover drops`", append([]any{"reason", x.Reason.String(), "so_far", x.Messages[Dropped], "vhost", x.VHost}, where...)...)
}

// logLeftOut says what the limit on lines has kept out of the log.
func (e *Exits) logLeftOut() {
	if e.unloggedOutlets > 0 {
		e.log.Info("messages were dropped in more queues and exchanges than the log names: see `drover drops`", "unnamed", e.unloggedOutlets, "at_least", e.unloggedMessages)
		e.unloggedOutlets, e.unloggedMessages = 0, 0
	}
}

package policy

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/mqtt"
	"github.com/drover-mq/drover/internal/queue"
)

const (
	defaultCopies = 3
	copiesMax     = 5
)

// Queue is a queue as its client declared it.
type Queue struct {
	VHost, Name                    string
	Durable, Exclusive, AutoDelete bool
	Args                           amqp.Table
	// Replicated says that it is treated as a durable queue although it is not, as all are since version.Fourth unless they are exclusive.
	Replicated bool
	// IsSpared says that it was declared under version.Fourth or later: see Set.ApplyTo.
	IsSpared bool
}

func (q Queue) String() string { return fmt.Sprintf("queue '%s' in vhost '%s'", q.Name, q.VHost) }

// Names returns those that a policy's pattern may match. A clean session of MQTT also goes by the name that it would have in RabbitMQ.
func (q Queue) Names() []string {
	if other, isClean := mqtt.RabbitMQsName(q.Name, q.Args); isClean && q.Exclusive {
		return []string{q.Name, other}
	}
	return []string{q.Name}
}

// temporary reports whether the queue has one copy, and may go with its node.
func (q Queue) temporary() bool { return q.Exclusive || !q.Durable && !q.Replicated }

// classicBecause names a property that RabbitMQ's quorum queues cannot have, if the queue has any.
func (q Queue) classicBecause() string {
	switch {
	case q.AutoDelete:
		return "auto-delete"
	case q.Exclusive:
		return "exclusive-owner"
	case !q.Durable:
		return "non-durable"
	}
	return ""
}

// Type is "quorum" or "classic", as policies and the management API see it. An untyped queue counts as a quorum queue.
func (q Queue) Type() string {
	if q.Args[argQueueType] == classic || q.classicBecause() != "" {
		return classic
	}
	return quorum
}

// Order says how the queue orders its messages. A queue that asks to be a quorum queue has the 32 priorities of RabbitMQ 4.3.
func (q Queue) Order() queue.Order {
	if most, given := amqp.Int(q.Args[argMaxPriority]); given {
		return queue.Order{MaxPriority: uint8(most)}
	}
	if q.IsDeclaredQuorum() {
		return queue.Order{MaxPriority: 31, DefaultPriority: 4}
	}
	return queue.Order{}
}

// Check implements Declaration.
func (q Queue) Check(v version.Number) *amqp.Error {
	if err := cmp.Or(checkName(q.Name), amqp.CheckArguments(q.Args)); err != nil {
		return err
	}
	if q.Args[argQueueType] == "stream" { // Its other arguments would be refused too, and hide the reason.
		return invalidArgument(argQueueType, q, "must be one of quorum, classic. Drover has no streams")
	}
	if _, has := q.Args[argMaxPriority]; has && q.Args[argQueueType] == quorum {
		return invalidArgument(argMaxPriority, q, errUnsupported)
	}
	for _, name := range slices.Sorted(maps.Keys(q.Args)) {
		if check := argumentRule(name, v); check != nil {
			if err := check(q.Args[name]); err != nil {
				return invalidArgument(name, q, err)
			}
		}
	}
	if q.Args["x-"+deadLetterKey] != nil && q.Args["x-"+deadLetterExchange] == nil {
		return invalidArgument("x-"+deadLetterKey, q, "routing_key_but_no_dlx_defined")
	}
	q.Replicated = v >= version.Fourth
	if property := q.classicBecause(); property != "" && (q.Args[argQueueType] == quorum || q.CopiesAsked() > 1 && q.temporary()) {
		return amqp.Errorf(amqp.PreconditionFailed, "invalid property '%s' for %s", property, q)
	}
	if v >= version.Third {
		return q.checkKey()
	}
	return nil
}

// Equivalent refuses a redeclaration that differs from the current queue.
// Whether the caller may use an exclusive queue is the caller's business.
func (q Queue) Equivalent(current Queue, v version.Number) *amqp.Error {
	// RabbitMQ takes an exclusive queue as transient, whatever was asked for.
	if q.Durable != current.Durable && !current.Exclusive {
		return inequivalent("durable", q, q.Durable, current.Durable)
	}
	if q.AutoDelete != current.AutoDelete {
		return inequivalent("auto_delete", q, q.AutoDelete, current.AutoDelete)
	}
	names := slices.AppendSeq(slices.Collect(maps.Keys(q.Args)), maps.Keys(current.Args))
	slices.Sort(names)
	for _, name := range names {
		received, have := q.Args[name], current.Args[name]
		// A declaration without a type stands for either: what it meant to
		// RabbitMQ depended on the vhost's default.
		untyped := name == argQueueType && (received == nil || have == nil)
		// RabbitMQ does not compare this one, and keeps the first.
		free := name == "x-"+consumerTimeout && v >= version.Third
		if argumentRule(name, v) != nil && !untyped && !free && !amqp.EqualValues(received, have) {
			return inequivalent(name, q, received, have)
		}
	}
	return nil
}

// CopiesAsked is the group size that the declaration names, or zero.
func (q Queue) CopiesAsked() int64 {
	size, _ := amqp.Int(q.Args[argGroupSize])
	return size
}

// Resolved is how a queue behaves under its arguments and its policy.
type Resolved struct {
	Settings queue.Settings
	Copies   int   // 1, 3 or 5; temporary queues have 1
	Local    bool  // the first leader should be the node that the client is connected to
	Match    Match // without any policy that is gone
	// IgnoresPriorities says that the queue is to have Order.IsLevel. It needs version.Seventh.
	IgnoresPriorities bool
	// These are for Under. isSession says that the queue is a persistent session of MQTT.
	hasDoubtfulRoute, isSession, hasDefaultLimit bool
}

// Resolve combines a checked declaration with the policies that it matched.
func (s *Set) Resolve(q Queue, m Match) Resolved {
	p := s.ApplyTo(q, m)
	from := sources{args: q.Args, policy: p.Definition, defaults: s.defaultsOf(q)}
	r := Resolved{Settings: from.settings(q), Copies: defaultCopies, Match: Match{p.Policy, p.OperatorPolicy, s.named(m.Displaced, false).Name}}
	r.hasDoubtfulRoute = r.Settings.DeadLetter && s.hasDoubtfulRoute(q, m, p.Definition)
	r.isSession = q.Durable && !q.Exclusive && mqtt.IsPersistentQueue(q.Name)
	r.hasDefaultLimit = r.Settings.DeliveryLimit != from.smaller(deliveryLimit)
	if asked := q.CopiesAsked(); asked > 0 {
		r.Copies = int(min(asked|1, copiesMax)) // An even number bears no more failures than the odd one below it.
	}
	r.Local = cmp.Or(from.policyFirst(leaderLocator), from.policyFirst(masterLocator)) == "client-local"
	// Such a queue is mostly read by its declarer. If it is temporary, its one copy then lives and dies with that client's node.
	r.Local = r.Local || q.Exclusive || !q.Durable
	if q.temporary() {
		r.Copies = 1
	}
	return r
}

// Govern says how a queue behaves in a cluster of some version, once it has been matched against these policies.
// The cluster goes by it, and so must whatever predicts a cluster. Its steps are those of MatchQueue.
func (s *Set) Govern(q Queue, active version.Number) (_ Resolved, steps int) {
	m, steps := s.MatchQueue(q)
	return s.Resolve(q, m.Under(active)).Under(active), steps
}

// sources are the places that a setting can come from.
type sources struct {
	args, policy amqp.Table
	defaults     Defaults
}

func (s sources) settings(q Queue) queue.Settings {
	out := queue.Settings{
		MessageTTLMillis:     s.smaller(messageTTL),
		Expires:              time.Duration(s.smaller(expires).N) * time.Millisecond,
		MaxLength:            s.smaller(maxLength),
		MaxBytes:             s.smaller(maxLengthBytes),
		DeliveryLimit:        s.smallerOr(deliveryLimit, s.defaults.DeliveryLimit),
		ConsumerTimeout:      time.Duration(s.smallerOr(consumerTimeout, s.defaults.ConsumerTimeoutMillis).N) * time.Millisecond,
		SingleActiveConsumer: q.Args[argSingleActive] == true,
		AutoDelete:           q.AutoDelete,
		Transient:            q.temporary(),
		Dedup:                s.dedup(),
		Work:                 s.work(),
	}
	if out.DeadLetterExchange, out.DeadLetter = s.argumentOrPolicy(deadLetterExchange); out.DeadLetter {
		out.DeadLetterKey, out.ReplacesKey = s.argumentOrPolicy(deadLetterKey)
		strategy, _ := s.argumentOrPolicy(deadLetterStrategy)
		out.KeepUnroutable = strategy == "at-least-once"
	}
	mode, _ := s.argumentOrPolicy(overflow)
	if q.Type() == quorum {
		mode = s.policyFirst(overflow)
	}
	switch mode {
	case "reject-publish":
		out.Overflow = queue.RejectPublish
	case "reject-publish-dlx":
		out.Overflow = queue.RejectPublishDLX
	}
	return out
}

// smaller returns the tighter of two limits. A negative one is no limit.
func (s sources) smaller(key string) (limit queue.Limit) {
	for _, v := range []any{s.args["x-"+key], s.policy[key]} {
		if n, ok := amqp.Int(v); ok && n >= 0 && (!limit.Set || n < limit.N) {
			limit = queue.LimitOf(n)
		}
	}
	return limit
}

// smallerOr is smaller, unless neither the arguments nor the policy have the key. Then it is the vhost's default.
func (s sources) smallerOr(key string, byDefault *int64) queue.Limit {
	if s.args["x-"+key] == nil && s.policy[key] == nil && byDefault != nil && *byDefault != None {
		return queue.LimitOf(*byDefault)
	}
	return s.smaller(key)
}

func (s sources) argumentOrPolicy(key string) (string, bool) {
	if v, ok := s.args["x-"+key].(string); ok {
		return v, true
	}
	v, ok := s.policy[key].(string)
	return v, ok
}

func (s sources) policyFirst(key string) string {
	fromPolicy, _ := s.policy[key].(string)
	fromArgs, _ := s.args["x-"+key].(string)
	return cmp.Or(fromPolicy, fromArgs)
}

func invalidArgument(name string, of fmt.Stringer, why any) *amqp.Error {
	return amqp.Errorf(amqp.PreconditionFailed, "invalid arg '%s' for %s: %v", name, of, why).AsMistake()
}

func inequivalent(name string, of fmt.Stringer, received, current any) *amqp.Error {
	quote := func(v any) string {
		if v == nil {
			return "none"
		}
		return fmt.Sprintf("'%v'", v)
	}
	return amqp.Errorf(amqp.PreconditionFailed, "inequivalent arg '%s' for %s: received %s but current is %s",
		name, of, quote(received), quote(current))
}

// checkName refuses a name that no client could use, since AMQP's methods drop line ends from names. They would reach its namesake without them.
func checkName(name string) *amqp.Error {
	if strings.ContainsAny(name, "\r\n") {
		return amqp.Errorf(amqp.PreconditionFailed, "the name %q contains a line end", name)
	}
	return nil
}

package policy

import (
	"cmp"
	"fmt"
	"maps"

	"github.com/drover-mq/drover/internal/amqp"
)

// Defaults are a vhost's settings for the queues whose arguments and policies do not mention them.
// Nil means that nobody has chosen a value, and None that somebody has chosen to have no limit.
type Defaults struct {
	// DeliveryLimit is for quorum queues only, as in RabbitMQ.
	DeliveryLimit         *int64 `cbor:",omitzero"`
	ConsumerTimeoutMillis *int64 `cbor:",omitzero"`
}

// None is the value of a default that sets no limit.
const None = -1

// Check says what is wrong with the defaults.
func (d Defaults) Check() error {
	if n := d.DeliveryLimit; n != nil && *n < None {
		return fmt.Errorf("the default delivery limit is at least 0, or %d for none, not %d", None, *n)
	}
	if n := d.ConsumerTimeoutMillis; n != nil && *n != None && sharedRules[consumerTimeout](*n) != nil {
		return fmt.Errorf("the default consumer timeout is 1 to %d milliseconds, or %d for none, not %d", int64(millisMax), None, *n)
	}
	return nil
}

// Or fills in what d leaves open.
func (d Defaults) Or(other Defaults) Defaults {
	return Defaults{cmp.Or(d.DeliveryLimit, other.DeliveryLimit), cmp.Or(d.ConsumerTimeoutMillis, other.ConsumerTimeoutMillis)}
}

// Equal compares the values.
func (d Defaults) Equal(other Defaults) bool {
	same := func(a, b *int64) bool { return a == b || a != nil && b != nil && *a == *b }
	return same(d.DeliveryLimit, other.DeliveryLimit) && same(d.ConsumerTimeoutMillis, other.ConsumerTimeoutMillis)
}

// String names the values that have been chosen.
func (d Defaults) String() string {
	describe := func(what string, n *int64, unit string) string {
		switch {
		case n == nil:
			return ""
		case *n == None:
			return "no " + what
		}
		return fmt.Sprintf("a %s of %d%s", what, *n, unit)
	}
	limit, timeout := describe("delivery limit", d.DeliveryLimit, ""), describe("consumer timeout", d.ConsumerTimeoutMillis, " ms")
	if limit != "" && timeout != "" {
		return limit + " and " + timeout
	}
	return limit + timeout
}

// WithDefaults returns a Set that has the same policies, and other defaults.
func (s *Set) WithDefaults(d Defaults) *Set {
	next := *cmp.Or(s, noPolicies)
	next.defaults = d
	return &next
}

// defaultsOf returns the defaults that apply to a queue.
func (s *Set) defaultsOf(q Queue) Defaults {
	d := cmp.Or(s, noPolicies).defaults
	if q.Type() != quorum {
		d.DeliveryLimit = nil
	}
	return d
}

// IsUntyped reports whether a queue could be of either type, and does not say which it is.
func (q Queue) IsUntyped() bool {
	_, given := q.Args[argQueueType]
	return !given && q.classicBecause() == ""
}

// IsDeclaredQuorum reports whether the queue's arguments make it a quorum queue. An untyped queue only counts as one.
func (q Queue) IsDeclaredQuorum() bool { return q.Args[argQueueType] == quorum }

// WithType gives an untyped queue the argument x-queue-type, as RabbitMQ 4 does, so that it keeps the type if its vhost's default changes.
// An empty type changes nothing. A queue with x-max-priority stays untyped rather than become a quorum queue, which may not have that argument.
func (q Queue) WithType(name string) Queue {
	_, hasPriorities := q.Args[argMaxPriority]
	if name == "" || !q.IsUntyped() || name == quorum && hasPriorities {
		return q
	}
	args := amqp.Table{argQueueType: name}
	maps.Copy(args, q.Args)
	q.Args = args
	return q
}

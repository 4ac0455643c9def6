package policy

import (
	"cmp"
	"errors"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/queue"
)

// The keys of delayed retry, of which RabbitMQ 4.3 has the first three, and of order by key.
const (
	retryType       = "delayed-retry-type"
	retryMin        = "delayed-retry-min"
	retryMax        = "delayed-retry-max"
	retryMultiplier = "delayed-retry-multiplier"
	crashBlames     = "crash-blames"
	groupHeader     = "group-header"
	groupRoutingKey = "group-routing-key"
	groupPrefetch   = "group-prefetch"
)

// defaultBackOffMillis is the longest pause of an exponential back-off that names none.
const defaultBackOffMillis = 60 * 60 * 1000

var retryTypes = map[any]queue.RetryType{"all": queue.RetryAll, "failed": queue.RetryFailed, "returned": queue.RetryReturned}

var (
	errTwoKeys      = errors.New("cannot be combined with grouping by routing key: a message has one key")
	errKeyOutranked = errors.New("cannot be combined with order by key: a message of a higher priority would pass an older one of its key")
)

func headerName(v any) error {
	if v == "" {
		return errors.New("must not be empty")
	}
	return shortString(v)
}

func (s sources) work() queue.Work {
	r := queue.WorkRules{Retry: s.retry(), BlamesOldest: s.policyFirst(crashBlames) == "oldest"}
	// An application relies on the key that it has declared, so no policy replaces that.
	header, byRoutingKey := s.args["x-"+groupHeader], s.args["x-"+groupRoutingKey]
	if header == nil && byRoutingKey == nil {
		header, byRoutingKey = s.policy[groupHeader], s.policy[groupRoutingKey]
	}
	r.KeyHeader, _ = header.(string)
	r.KeyIsRoutingKey = byRoutingKey == true
	if n, _ := amqp.Int(cmp.Or(s.args["x-"+groupPrefetch], s.policy[groupPrefetch])); n > 1 && r.OrdersByKey() {
		r.KeyPrefetch = uint16(min(n, queue.KeyPrefetchMax))
	}
	return queue.WorkOf(r)
}

// retry follows RabbitMQ 4.3: a policy overrides an argument, and there is no pause without both a type and a minimum.
func (s sources) retry() queue.Retry {
	r := queue.Retry{Type: retryTypes[s.policyFirst(retryType)]}
	if r.Type == 0 {
		return r
	}
	number := func(key string) int64 {
		n, _ := amqp.Int(cmp.Or(s.policy[key], s.args["x-"+key]))
		return n
	}
	if r.MinMillis, r.Multiplier = number(retryMin), uint8(number(retryMultiplier)); r.MinMillis == 0 {
		return queue.Retry{}
	}
	if r.MaxMillis = r.MinMillis; r.Multiplier > 1 {
		r.MaxMillis = max(r.MinMillis, defaultBackOffMillis)
	}
	r.MaxMillis = cmp.Or(number(retryMax), r.MaxMillis)
	return r
}

// checkKey refuses the arguments that contradict order by key.
func (q Queue) checkKey() *amqp.Error {
	byHeader, byRoutingKey := q.Args["x-"+groupHeader] != nil, q.Args["x-"+groupRoutingKey] == true
	switch priorities, _ := amqp.Int(q.Args[argMaxPriority]); {
	case byHeader && byRoutingKey:
		return invalidArgument("x-"+groupHeader, q, errTwoKeys)
	case (byHeader || byRoutingKey) && priorities > 0:
		return invalidArgument(argMaxPriority, q, errKeyOutranked)
	}
	return nil
}

// IgnoredBeforeThird returns an argument of the queue that an older version accepts and ignores, or "".
func (q Queue) IgnoredBeforeThird() string {
	for _, name := range [...]string{"x-" + groupHeader, "x-" + groupRoutingKey, "x-" + groupPrefetch, "x-" + crashBlames} {
		if q.Args[name] != nil {
			return name
		}
	}
	return ""
}

// Under returns r as a cluster of some version has it.
func (r Resolved) Under(v version.Number) Resolved {
	if v < version.Third {
		r.Settings.Work = queue.Work{}
	}
	if v >= version.Fifth && r.hasDoubtfulRoute {
		r.Settings.KeepUnroutable = true
	}
	// A session has no gaps and keeps its order, even if it has taken the type quorum from its vhost.
	if r.IgnoresPriorities = v >= version.Seventh && r.isSession; r.IgnoresPriorities && r.hasDefaultLimit {
		r.Settings.DeliveryLimit = queue.Limit{}
	}
	return r
}

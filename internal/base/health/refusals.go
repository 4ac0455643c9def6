package health

import (
	"errors"
	"fmt"
	"slices"
	"time"
)

// Limit names a bound for which a client can be refused. Alerts rely on it, so it is never renamed.
//
// It is an error, so that a refusal can wrap it with %w. That puts its name in the refusal's text,
// and lets the code that answers the client count it with [Monitor.Refused].
type Limit string

// The limits. docs/limits.md must name each, which a test checks.
var (
	ArgumentBytes      = defineLimit("argument-bytes")
	Bindings           = defineLimit("bindings")
	CatalogDisk        = defineLimit("catalog-disk")
	CatalogMemory      = defineLimit("catalog-memory")
	ConnectionChannels = defineLimit("connection-channels")
	IncomingMemory     = defineLimit("incoming-memory")
	LabelBytes         = defineLimit("label-bytes")
	ListBytes          = defineLimit("list-bytes")
	MaxChannels        = defineLimit("max-channels")
	MaxConnections     = defineLimit("max-connections")
	MaxQueues          = defineLimit("max-queues")
	MaxStoredBytes     = defineLimit("max-stored-bytes")
	MessageBytes       = defineLimit("message-bytes")
	MetadataRequests   = defineLimit("metadata-requests")
	NameBytes          = defineLimit("name-bytes")
	NodeConnections    = defineLimit("node-connections")
	PatternSize        = defineLimit("pattern-size")
	PropertyBytes      = defineLimit("property-bytes")
	QueueConsumers     = defineLimit("queue-consumers")
	ReplyMemory        = defineLimit("reply-memory")
	RequestBytes       = defineLimit("request-bytes")
	RoutingKeys        = defineLimit("routing-keys")
	RoutingSteps       = defineLimit("routing-steps")
	StandingMemory     = defineLimit("standing-memory")
	Strangers          = defineLimit("strangers")
	TableDepth         = defineLimit("table-depth")
	TransactionBytes   = defineLimit("transaction-bytes")
	WaitingOperations  = defineLimit("waiting-operations")
)

var limits []Limit

func defineLimit(l Limit) Limit {
	limits = append(limits, l)
	return l
}

// Limits returns every limit.
func Limits() []Limit { return slices.Clone(limits) }

func (l Limit) Error() string { return "limit: " + string(l) }

// LimitOf returns the limit that an error wraps, or "".
func LimitOf(err error) Limit {
	l, _ := errors.AsType[Limit](err)
	return l
}

// Refusals of one limit raise ClientsRefused once there have been refusalsToWarn, each within
// refusalMemory of the last. The warning ends refusalMemory after the last.
const (
	refusalsToWarn = 3
	refusalMemory  = time.Minute
)

// refusals are those of one limit.
type refusals struct {
	total  uint64
	recent int
	latest string
	// lastAt is when ReviewRefusals first saw total as it is in reviewed.
	reviewed uint64
	lastAt   time.Duration
}

// Refused counts a client's request that a limit has refused. It ignores the empty Limit.
func (m *Monitor) Refused(l Limit, text string) {
	if m == nil || l == "" {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	r := m.refusals[l]
	r.total, r.recent, r.latest = r.total+1, r.recent+1, text
	m.refusals[l] = r
}

// Refusals returns how often a limit has refused a client.
func (m *Monitor) Refusals(l Limit) uint64 {
	if m == nil {
		return 0
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.refusals[l].total
}

// ReviewRefusals raises and clears ClientsRefused. It must be called periodically.
func (m *Monitor) ReviewRefusals(now time.Duration) {
	for _, l := range limits {
		switch r := m.age(l, now); {
		case r.recent < refusalsToWarn:
			m.Clear(ClientsRefused, string(l))
		case m.Message(ClientsRefused, string(l)) == "": // A changing message would be reported again and again.
			m.Raise(ClientsRefused, string(l), fmt.Sprintf("the limit %s keeps refusing clients, such as with %.300q", string(l), r.latest))
		}
	}
}

func (m *Monitor) age(l Limit, now time.Duration) refusals {
	m.mu.Lock()
	defer m.mu.Unlock()
	r := m.refusals[l]
	if r.reviewed != r.total {
		r.reviewed, r.lastAt = r.total, now
	} else if now-r.lastAt > refusalMemory {
		r.recent = 0
	}
	m.refusals[l] = r
	return r
}

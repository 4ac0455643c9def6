package meta

import (
	"slices"

	"github.com/drover-mq/drover/internal/amqp"
)

// A long list is fetched in parts. Each has at most PartItems items, and ends with the one
// that takes its arguments past PartBytes. All of 250,000 queues in one answer held up the
// metadata leader for long enough to be voted out.
const (
	PartItems = 5000
	PartBytes = 4 << 20
)

// RoutingQuery asks for the next part of the exchanges, or of the bindings. They are in
// order of vhost and exchange, and an exchange's bindings in the order they were made.
type RoutingQuery struct {
	// VHosts must be sorted. If it is empty, it selects all.
	VHosts []string
	// Exchange, if not empty, selects those of that name.
	Exchange string
	Bindings bool
	// The part begins after this exchange, or after this binding of it.
	After       Name
	AfterSerial uint64
}

// RoutingPart answers a RoutingQuery. Next is nil in the last part.
type RoutingPart struct {
	Exchanges []Exchange
	Bindings  []Binding
	Next      *RoutingQuery
}

// Routing returns one part. It shares only immutable things with the state.
func (s *State) Routing(q RoutingQuery) RoutingPart {
	p := partBuilder{query: q}
	for _, vhost := range s.access.VHosts {
		for _, x := range s.exchangesFor(&q, vhost) {
			if p.take(x); p.Next != nil {
				return p.RoutingPart
			}
		}
	}
	return p.RoutingPart
}

type partBuilder struct {
	RoutingPart
	query RoutingQuery
	bytes int64
}

// take adds an exchange, or as many of its bindings as fit.
func (p *partBuilder) take(x *exchange) {
	name, from := Name{x.VHost, x.Name}, uint64(0)
	switch {
	case !p.query.Bindings && name != p.query.After:
		p.Exchanges = append(p.Exchanges, x.Exchange)
		p.count(name, 0, x.Args)
		return
	case !p.query.Bindings:
		return
	case name == p.query.After:
		from = p.query.AfterSerial + 1
	}
	for serial, b := range x.bindings.From(from) {
		p.Bindings = append(p.Bindings, *b)
		if p.count(name, serial, b.Args); p.Next != nil {
			return
		}
	}
}

// count ends the part after the item that was just added, if that has filled it.
func (p *partBuilder) count(exchange Name, serial uint64, args amqp.Table) {
	if p.bytes += args.MemoryBytes(); p.bytes >= PartBytes || len(p.Exchanges)+len(p.Bindings) >= PartItems {
		next := p.query
		next.After, next.AfterSerial = exchange, serial
		p.Next = &next
	}
}

// exchangesFor returns those of a vhost that a query selects, from its After on.
func (s *State) exchangesFor(q *RoutingQuery, vhost string) (found []*exchange) {
	if _, listed := slices.BinarySearch(q.VHosts, vhost); vhost < q.After.VHost || !listed && len(q.VHosts) > 0 {
		return nil
	}
	all, names := s.vhosts[vhost].exchanges, []string{q.Exchange}
	if q.Exchange == "" {
		names = sortedKeys(all)
	}
	for _, name := range names {
		if x := all[name]; x != nil && (vhost > q.After.VHost || name >= q.After.Name) {
			found = append(found, x)
		}
	}
	return found
}

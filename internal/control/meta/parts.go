package meta

import (
	"slices"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/policy"
)

// A long list is fetched in parts. Each has at most PartItems items, and ends with the one
// that takes its arguments past PartBytes. All of 250,000 queues in one answer held up the
// metadata leader for long enough to be voted out.
const (
	PartItems = 5000
	PartBytes = 4 << 20
)

// A change to many queues goes in rounds, each of which ends with the queue that takes their arguments past roundBytes.
// Each changed record is sent whole to all of its queue's nodes at once, so a round takes about ten times that on the leader.
const roundBytes = 1 << 20

// RoutingQuery asks for the next part of the exchanges, of the bindings or of the policies. They are in
// order of vhost and name, and an exchange's bindings in the order they were made.
type RoutingQuery struct {
	// VHosts must be sorted. If it is empty, it selects all.
	VHosts []string
	// Exchange, if not empty, selects those of that name. Policy does the same for policies.
	Exchange, Policy   string
	Bindings, Policies bool
	// Queue, with Bindings, allows the answer to leave out those that lead elsewhere.
	Queue string `cbor:",omitempty"`
	// The part begins after this exchange or policy, or after this binding of the exchange.
	After         Name
	AfterSerial   uint64
	AfterOperator bool
}

// RoutingPart answers a RoutingQuery. Next is nil in the last part.
type RoutingPart struct {
	Exchanges []Exchange
	Bindings  []Binding
	Policies  []Policy
	Next      *RoutingQuery
}

// Routing returns one part. It shares only immutable things with the state.
func (s *State) Routing(q RoutingQuery) RoutingPart {
	p := partBuilder{query: q}
	for _, vhost := range s.Access().VHosts {
		_, listed := slices.BinarySearch(q.VHosts, vhost)
		switch {
		case p.Next != nil, vhost < q.After.VHost, !listed && len(q.VHosts) > 0:
		case q.Policies:
			p.takePolicies(vhost, s.VHosts.vhosts[vhost].policies)
		default:
			for _, x := range s.VHosts.exchangesFor(&q, vhost) {
				if p.take(x); p.Next != nil {
					break
				}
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
		p.Bindings = append(p.Bindings, b)
		if p.count(name, serial, b.Args); p.Next != nil {
			return
		}
	}
}

// takePolicies adds as many of a vhost's policies as fit.
func (p *partBuilder) takePolicies(vhost string, set *policy.Set) {
	selected := set.All
	switch name := p.query.Policy; {
	case name != "":
		for _, operator := range []bool{true, false} {
			if c := set.Get(name, operator); c != nil {
				p.Policies = append(p.Policies, policyRecord(vhost, c))
			}
		}
		return
	case vhost == p.query.After.VHost:
		selected = set.After(p.query.After.Name, p.query.AfterOperator)
	}
	for c := range selected {
		p.Policies, p.bytes = append(p.Policies, policyRecord(vhost, c)), p.bytes+int64(len(c.Pattern))
		if p.count(Name{vhost, c.Name}, 0, c.Definition); p.Next != nil {
			p.Next.AfterOperator = c.Operator
			return
		}
	}
}

// count ends the part after the item that was just added, if that has filled it.
func (p *partBuilder) count(exchange Name, serial uint64, args amqp.Table) {
	if p.bytes += args.MemoryBytes(); p.bytes >= PartBytes || len(p.Exchanges)+len(p.Bindings)+len(p.Policies) >= PartItems {
		next := p.query
		next.After, next.AfterSerial = exchange, serial
		p.Next = &next
	}
}

// exchangesFor returns those of a vhost that a query selects, from its After on.
func (t *VHostTable) exchangesFor(q *RoutingQuery, vhost string) (found []*exchange) {
	all, names := t.vhosts[vhost].exchanges, []string{q.Exchange}
	// A queue with more bindings than fit in one part would be gathered again for each.
	if to := (destination{name: q.Queue}); q.Bindings && q.Queue != "" && t.vhosts[vhost].inbound.count(to) < PartItems {
		all = t.vhosts[vhost].inbound.sourcesOf(to)
	}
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

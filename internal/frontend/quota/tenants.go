package quota

import (
	"maps"
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/health"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/invariant"
	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/uplink"
)

// censusPeriod is how often a node compares counts with the metadata leader, if any limit is set.
const censusPeriod = time.Second

// Tenants applies operators' limits, which count over the whole cluster.
//
// A node counts its own clients, and learns the other nodes' counts in a census. A new
// connection or channel of a tenant that has a limit waits for a census that already
// includes it, so two nodes cannot both give away the last place. If the metadata does
// not answer, the last known counts decide. A cluster without limits sends nothing.
type Tenants struct {
	b          *uplink.Node
	health     *health.Monitor
	cell       ident.Cell
	unreported *Unreported
	// changed is told of a vhost for which WhyBlocked may have changed.
	changed func(*Tenant)

	access *meta.Access
	all    map[meta.Tenant]*Tenant
	grants map[string]*grant // by vhost

	claims []claim // for the next census
	wanted bool    // another census must follow the one under way
	asking bool
	timer  *loop.Timer

	hasRivals bool // every vhost's publishers are blocked; see meta.Rival
}

// New returns those of one cell of a machine. changed is told of each vhost for which WhyBlocked may have changed.
func New(b *uplink.Node, h *health.Monitor, cell ident.Cell, u *Unreported, changed func(*Tenant)) *Tenants {
	return &Tenants{b: b, health: h, cell: cell, unreported: u, changed: changed, all: map[meta.Tenant]*Tenant{}, grants: map[string]*grant{}}
}

// Tenant is a vhost or a user that has clients on this node, or whose stored bytes it must know.
type Tenant struct {
	meta.Tenant
	conns        int // that point to it, admitted or not
	here, others meta.Usage
	storage
	HasCostlyChecks bool // only of a user
}

// A Pair is the vhost and the user of a connection.
type Pair struct{ VHost, User *Tenant }

// claim is a connection or channel that waits to be admitted.
type claim struct {
	of     Pair
	kind   meta.LimitKind
	decide func(*amqp.Error)
}

func counted(u *meta.Usage, kind meta.LimitKind) *int64 {
	if kind == meta.MaxConnections {
		return &u.Connections
	}
	return &u.Channels
}

func (ts *Tenants) get(name meta.Tenant) *Tenant {
	t := ts.all[name]
	if t == nil {
		t = &Tenant{Tenant: name}
		ts.all[name] = t
	}
	return t
}

// Join returns the tenants of a new connection.
func (ts *Tenants) Join(vhost, user string) Pair {
	p := Pair{ts.get(meta.Tenant{VHost: vhost}), ts.get(meta.Tenant{User: user})}
	p.VHost.conns++
	p.User.conns++
	return p
}

// Leave undoes join.
func (ts *Tenants) Leave(p Pair) {
	for _, t := range [...]*Tenant{p.VHost, p.User} {
		t.conns--
		if t.conns == 0 && !ts.limited(t) {
			delete(ts.all, t.Tenant)
		}
	}
}

func (ts *Tenants) limit(t *Tenant, kind meta.LimitKind) (int64, bool) {
	return ts.access.Limit(t.Tenant, kind)
}

func (ts *Tenants) limited(t *Tenant, kinds ...meta.LimitKind) bool {
	if len(kinds) == 0 {
		kinds = []meta.LimitKind{meta.MaxConnections, meta.MaxChannels, meta.MaxStoredBytes}
	}
	return slices.ContainsFunc(kinds, func(kind meta.LimitKind) bool {
		_, bounded := ts.limit(t, kind)
		return bounded
	})
}

// Admit counts a connection or channel, unless a limit refuses it.
func (ts *Tenants) Admit(of Pair, kind meta.LimitKind, decide func(*amqp.Error)) {
	c := claim{of, kind, decide}
	firstInVHost := c.kind == meta.MaxConnections && ts.limited(c.of.VHost, meta.MaxStoredBytes)
	if firstInVHost || ts.limited(c.of.VHost, c.kind) || ts.limited(c.of.User, c.kind) {
		ts.claims = append(ts.claims, c)
		ts.census()
		return
	}
	ts.decide(c)
}

func (ts *Tenants) decide(c claim) {
	both := [...]*Tenant{c.of.VHost, c.of.User}
	for _, t := range both {
		limit, bounded := ts.limit(t, c.kind)
		if bounded && *counted(&t.here, c.kind)+*counted(&t.others, c.kind) >= limit {
			ts.wanted = true // The leader still counts the claim.
			c.decide(limitReached(c, t, limit))
			return
		}
	}
	for _, t := range both {
		*counted(&t.here, c.kind)++
	}
	c.decide(nil)
}

// limitReached uses RabbitMQ's words.
func limitReached(c claim, t *Tenant, limit int64) *amqp.Error {
	user, vhost := c.of.User.User, c.of.VHost.VHost
	switch {
	case c.kind == meta.MaxConnections && t.User == "":
		return amqp.Errorf(amqp.NotAllowed, "access to vhost '%s' refused for user '%s': connection limit (%d) is reached (%w)", vhost, user, limit, health.MaxConnections)
	case c.kind == meta.MaxConnections:
		return amqp.Errorf(amqp.NotAllowed, "connection refused for user '%s': user connection limit (%d) is reached (%w)", user, limit, health.MaxConnections)
	case t.User == "":
		return amqp.Errorf(amqp.NotAllowed, "number of channels opened in vhost '%s' has reached the maximum allowed vhost limit of (%d) (%w)", vhost, limit, health.MaxChannels)
	}
	return amqp.Errorf(amqp.NotAllowed, "number of channels opened for user '%s' has reached the maximum allowed user limit of (%d) (%w)", user, limit, health.MaxChannels)
}

// Release undoes an admission.
func (ts *Tenants) Release(c Pair, kind meta.LimitKind) {
	if invariant.Audits && min(*counted(&c.VHost.here, kind), *counted(&c.User.here, kind)) <= 0 {
		invariant.Broken("%v and %v give back a place of kind %v that they do not have", c.VHost.Tenant, c.User.Tenant, kind)
	}
	*counted(&c.VHost.here, kind)--
	*counted(&c.User.here, kind)--
	if ts.limited(c.VHost, kind) || ts.limited(c.User, kind) {
		ts.census()
	}
}

// SetLimits takes those of the metadata, and starts or stops the regular census.
func (ts *Tenants) SetLimits(access *meta.Access) {
	isSame := ts.access != nil && slices.Equal(ts.access.VHostLimits, access.VHostLimits)
	ts.access = access
	if !isSame {
		for _, t := range ts.sorted() {
			ts.reviewStorage(t)
		}
	}
	if ts.access.HasLimits() && !ts.timer.Pending() {
		ts.tick()
	}
}

func (ts *Tenants) tick() {
	for _, t := range ts.sorted() {
		t.published.age()
		t.reserved.age()
		copy(t.letterBytes[1:], t.letterBytes[:])
		t.letterBytes[0] = t.others.Stored.LetterBytes
		ts.reviewStorage(t)
		ts.warnIfFull(t)
		if t.conns == 0 && !t.bounded {
			delete(ts.all, t.Tenant)
		}
	}
	if ts.access.HasLimits() {
		ts.timer = ts.b.Loop.After(censusPeriod, ts.tick)
		ts.census()
	}
}

// Has is false only for a tenant without connections.
func (ts *Tenants) Has(name meta.Tenant) bool { return ts.all[name] != nil }

func (ts *Tenants) sorted() []*Tenant {
	return slices.SortedFunc(maps.Values(ts.all), func(a, b *Tenant) int { return a.Compare(b.Tenant) })
}

// census starts one now, or when the one under way has ended.
func (ts *Tenants) census() {
	if ts.asking {
		ts.wanted = true
		return
	}
	claims := ts.claims
	ts.claims, ts.asking, ts.wanted = nil, true, false
	ts.b.Metadata.Census(ts.usageWith(claims), func(others []meta.Usage, err error) {
		if err == nil {
			ts.learn(others)
		}
		for _, c := range claims {
			ts.decide(c)
		}
		ts.asking = false
		if ts.wanted {
			ts.census()
		}
	})
}

// usageWith lists what the tenants with limits would have here if all claims were admitted.
func (ts *Tenants) usageWith(claims []claim) []meta.Usage {
	usage := map[*Tenant]*meta.Usage{}
	for _, t := range ts.all {
		if ts.limited(t) {
			usage[t] = &meta.Usage{Tenant: t.Tenant, Connections: t.here.Connections, Channels: t.here.Channels}
		}
	}
	for _, c := range claims {
		for _, t := range [...]*Tenant{c.of.VHost, c.of.User} {
			if usage[t] != nil {
				*counted(usage[t], c.kind)++
			}
		}
	}
	var list []meta.Usage
	for _, u := range usage {
		list = append(list, *u)
	}
	slices.SortFunc(list, func(a, b meta.Usage) int { return a.Tenant.Compare(b.Tenant) })
	return list
}

func (ts *Tenants) learn(others []meta.Usage) {
	for _, u := range others {
		t := ts.get(u.Tenant)
		t.others = u
		ts.reviewStorage(t)
		ts.reviewAdvance(t)
	}
}

package broker

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/health"
	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/control/meta"
)

// censusPeriod is how often a node compares counts with the metadata leader, if any limit is set.
const censusPeriod = time.Second

// tenants applies operators' limits, which count over the whole cluster.
//
// A node counts its own clients, and learns the other nodes' counts in a census. A new
// connection or channel of a tenant that has a limit waits for a census that already
// includes it, so two nodes cannot both give away the last place. If the metadata does
// not answer, the last known counts decide. A cluster without limits sends nothing.
type tenants struct {
	b   *Broker
	all map[meta.Tenant]*tenant

	claims []claim // for the next census
	wanted bool    // another census must follow the one under way
	asking bool
	timer  *loop.Timer

	hasRivals bool // every vhost's publishers are held; see meta.Rival
}

// tenant is a vhost or a user that has clients on this node, or whose stored bytes it must know.
type tenant struct {
	meta.Tenant
	conns        int // that point to it, admitted or not
	here, others meta.Usage
	storage
	hasCostlyChecks bool // only of a user
}

// claim is a connection or channel that waits to be admitted.
type claim struct {
	conn   *Conn
	kind   meta.LimitKind
	decide func(*amqp.Error)
}

func counted(u *meta.Usage, kind meta.LimitKind) *int64 {
	if kind == meta.MaxConnections {
		return &u.Connections
	}
	return &u.Channels
}

func (ts *tenants) get(name meta.Tenant) *tenant {
	t := ts.all[name]
	if t == nil {
		t = &tenant{Tenant: name}
		ts.all[name] = t
	}
	return t
}

func (ts *tenants) join(name meta.Tenant) *tenant {
	t := ts.get(name)
	t.conns++
	return t
}

func (ts *tenants) leave(t *tenant) {
	t.conns--
	if t.conns == 0 && !ts.limited(t) {
		delete(ts.all, t.Tenant)
	}
}

func (ts *tenants) limit(t *tenant, kind meta.LimitKind) (int64, bool) {
	return ts.b.access.Limit(t.Tenant, kind)
}

func (ts *tenants) limited(t *tenant, kinds ...meta.LimitKind) bool {
	if len(kinds) == 0 {
		kinds = []meta.LimitKind{meta.MaxConnections, meta.MaxChannels, meta.MaxStoredBytes}
	}
	return slices.ContainsFunc(kinds, func(kind meta.LimitKind) bool {
		_, bounded := ts.limit(t, kind)
		return bounded
	})
}

// admit counts a connection or channel, unless a limit refuses it.
func (ts *tenants) admit(c claim) {
	firstInVHost := c.kind == meta.MaxConnections && ts.limited(c.conn.vhostTenant, meta.MaxStoredBytes)
	if firstInVHost || ts.limited(c.conn.vhostTenant, c.kind) || ts.limited(c.conn.userTenant, c.kind) {
		ts.claims = append(ts.claims, c)
		ts.census()
		return
	}
	ts.decide(c)
}

func (ts *tenants) decide(c claim) {
	both := [...]*tenant{c.conn.vhostTenant, c.conn.userTenant}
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
func limitReached(c claim, t *tenant, limit int64) *amqp.Error {
	user, vhost := c.conn.user, c.conn.vhost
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

// release undoes an admission.
func (ts *tenants) release(c *Conn, kind meta.LimitKind) {
	*counted(&c.vhostTenant.here, kind)--
	*counted(&c.userTenant.here, kind)--
	if ts.limited(c.vhostTenant, kind) || ts.limited(c.userTenant, kind) {
		ts.census()
	}
}

// limitsChanged starts or stops the regular census.
func (ts *tenants) limitsChanged() {
	for _, t := range ts.sorted() {
		ts.reviewStorage(t)
	}
	if len(ts.b.access.Limits) > 0 && !ts.timer.Pending() {
		ts.tick()
	}
}

func (ts *tenants) tick() {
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
	if len(ts.b.access.Limits) > 0 {
		ts.timer = ts.b.loop.After(censusPeriod, ts.tick)
		ts.census()
	}
}

func (ts *tenants) sorted() []*tenant {
	return slices.SortedFunc(maps.Values(ts.all), func(a, b *tenant) int { return a.Compare(b.Tenant) })
}

// census starts one now, or when the one under way has ended.
func (ts *tenants) census() {
	if ts.asking {
		ts.wanted = true
		return
	}
	claims := ts.claims
	ts.claims, ts.asking, ts.wanted = nil, true, false
	ts.b.metadata.Census(ts.usageWith(claims), func(others []meta.Usage, err error) {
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
func (ts *tenants) usageWith(claims []claim) []meta.Usage {
	usage := map[*tenant]*meta.Usage{}
	for _, t := range ts.all {
		if ts.limited(t) {
			usage[t] = &meta.Usage{Tenant: t.Tenant, Connections: t.here.Connections, Channels: t.here.Channels}
		}
	}
	for _, c := range claims {
		for _, t := range [...]*tenant{c.conn.vhostTenant, c.conn.userTenant} {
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

func (ts *tenants) learn(others []meta.Usage) {
	for _, u := range others {
		t := ts.get(u.Tenant)
		t.others = u
		ts.reviewStorage(t)
		ts.reviewAdvance(t)
	}
}

// storage applies a vhost's limit on stored bytes.
//
// The metadata leader's figure is a few seconds old, and one message can be stored a thousand
// times over. So a node adds what it has itself sent lately. The limit can still be passed by
// what the other nodes send in that time, which is at most the limit for each.
type storage struct {
	bounded    bool
	limitBytes int64
	// published is what clients have sent. reserved is what those messages count for beyond their size, if they may be dead-lettered.
	published, reserved unreported
	// letterBytes has the latest figures for the letters that have yet to leave their queues.
	letterBytes [waitingPeriods]int64
	// full says why publishers are held, or is empty.
	full    string
	held    []*publisher
	advance advance
}

// Letters count as waiting only after so many censusPeriods. Those of a chain get room by themselves.
const waitingPeriods = 10

// unreported is what this node has added to a vhost, and the leader's figure may lack.
type unreported struct {
	// sendingBytes is unanswered. recentBytes was saved in this censusPeriod and the three before.
	sendingBytes int64
	recentBytes  [4]int64
}

func (s *unreported) noteAnswered(bytes int64) {
	s.sendingBytes -= bytes
	s.recentBytes[0] += bytes
}

func (s *unreported) age() {
	copy(s.recentBytes[1:], s.recentBytes[:])
	s.recentBytes[0] = 0
}

func (s *unreported) total() int64 {
	total := s.sendingBytes
	for _, n := range s.recentBytes {
		total += n
	}
	return total
}

// reviewStorage blocks or unblocks a vhost's publishers on this node.
func (ts *tenants) reviewStorage(t *tenant) {
	t.limitBytes, t.bounded = ts.limit(t, meta.MaxStoredBytes)
	var sentBytes int64
	if t.bounded {
		sentBytes = t.published.total() + t.reservedForDeaths()
	}
	if t.User == "" {
		sentBytes = ts.b.opts.Unreported.sum(t.VHost, ts.b.opts.Cell, sentBytes)
	}
	isFull := t.bounded && t.others.Stored.Bytes+sentBytes >= t.limitBytes
	if isFull == (t.full != "") {
		return
	}
	t.full, t.advance = "", newAdvance()
	if isFull {
		t.full = fmt.Sprintf("vhost '%s' has reached its limit of %d stored bytes", t.VHost, t.limitBytes)
		if t.reservedForDeaths() > 0 {
			t.full += fmt.Sprintf("; a message that may be dead-lettered counts as at least %d", meta.MortalBytesMin)
		}
	}
	ts.b.opts.Health.Clear(health.VHostFull, t.VHost)
	ts.warnIfFull(t)
	ts.announce(t)
}

func (ts *tenants) warnIfFull(t *tenant) {
	if t.full == "" {
		return
	}
	message := t.full
	if slices.Min(t.letterBytes[:]) > t.others.Stored.Bytes/2 {
		message += "; most of it is dead letters that wait, and cannot be consumed or purged: raise the limit, make room in their targets, or delete their queue"
	}
	ts.b.opts.Health.Raise(health.VHostFull, t.VHost, message)
}

// whyHeld says why a vhost's publishers are held, or is empty.
func (ts *tenants) whyHeld(t *tenant) string {
	if ts.hasRivals {
		return meta.TwoHistories
	}
	return t.full
}

func (ts *tenants) holdAll(hasRivals bool) {
	if hasRivals != ts.hasRivals {
		ts.hasRivals = hasRivals
		for _, name := range slices.SortedFunc(maps.Keys(ts.all), meta.Tenant.Compare) {
			if t := ts.all[name]; t.User == "" {
				ts.announce(t)
			}
		}
	}
}

// announce follows a change of whyHeld.
func (ts *tenants) announce(t *tenant) {
	held := t.held
	t.held = nil
	for _, pb := range held {
		pb.heldForStorage = false
		ts.b.loop.Defer(pb.pump)
	}
	for _, id := range slices.Sorted(maps.Keys(ts.b.conns)) {
		if c := ts.b.conns[id]; c.vhostTenant == t {
			c.hasHeldPublish = false
			c.tellBlocked()
		}
	}
}

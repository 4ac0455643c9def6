package broker

import (
	"maps"
	"slices"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/auth"
	"github.com/drover-mq/drover/internal/base/fair"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/invariant"
	"github.com/drover-mq/drover/internal/base/traffic"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/quota"
	"github.com/drover-mq/drover/internal/frontend/uplink"
)

// Conn is one client connection: it owns channels and exclusive queues.
type Conn struct {
	b            *Broker
	owner        meta.Owner
	user, vhost  string
	clientID     string // empty but over MQTT
	userSerial   uint64 // see meta.User
	userClosings uint64 // likewise
	bearer       bearer // zero for a local user
	trusted      bool
	input        Input // nil unless the Sink of a channel has had one
	permission   *auth.Permission
	revoked      func(*amqp.Error)
	reviewed     func() // see NotifyReviewed
	impersonates bool
	administers  bool
	topics       map[string]*auth.Permission // by exchange
	checks       uplink.Brake                // charges for checking those permissions
	resumptions  int

	tenants  quota.Pair
	admitted bool
	standing fair.Holder
	itself   admission // its part of standing, without its channels'
	blocked  func(reason string)
	// hasWorker says that a channel has had a delivery to acknowledge, and hasBlockedPublish that one waits for its vhost.
	hasWorker, hasBlockedPublish bool

	channels []*Channel // open, or closed with work left
	// exclusive has the queues that may be this connection's. The group is
	// zero for a declare that timed out, and so may have worked.
	exclusive  map[string]ident.Group
	sweepAbove int
	discarding int
	// isEvicted says that Drover is ending it for reasons of its own.
	isEvicted bool
	// hasFailed says that it has ended, and that its client had not asked for that.
	hasFailed bool
	// nextExcuse is shared by the channels that have had no refusal since their first job.
	nextExcuse *excuse
	waits      waits
	closed     closing
	account    traffic.Account
}

// Connect opens a connection for a user whose password the caller has checked
// (530 if the vhost is missing or the user has no permission there). revoked,
// which may be nil, is called if the user, the vhost or the permission is later
// deleted, or an exclusive queue is forfeit (320); the caller must then Close.
func (b *Broker) Connect(user, vhost string, revoked func(*amqp.Error)) (*Conn, *amqp.Error) {
	return b.connect(user, bearer{}, vhost, revoked)
}

func (b *Broker) connect(user string, with bearer, vhost string, revoked func(*amqp.Error)) (*Conn, *amqp.Error) {
	b.clusterChanged(b.node.Metadata.Cluster())
	if b.access == nil {
		return nil, amqp.Errorf(amqp.InternalError, "this node has not yet heard from its cluster")
	}
	permission, refusal := b.admit(user, with, vhost)
	if refusal != "" {
		return nil, amqp.Errorf(amqp.NotAllowed, "%s", refusal)
	}
	c := b.newConn(user, vhost)
	record, _ := b.access.User(user)
	c.permission, c.revoked, c.userSerial, c.bearer = permission, revoked, record.Serial, with
	c.userClosings = record.Closings
	c.takeUpUser()
	b.conns[c.owner.Connection] = c
	return c, nil
}

// ConnectTrusted opens a connection that no permission limits, for an
// administrator's import of definitions.
func (b *Broker) ConnectTrusted(vhost string) *Conn {
	b.clusterChanged(b.node.Metadata.Cluster())
	c := b.newConn("", vhost)
	c.trusted = true
	return c
}

func (b *Broker) newConn(user, vhost string) *Conn {
	b.lastConn++
	c := &Conn{
		tenants:  b.tenants.Join(vhost, user),
		standing: b.standing.Holder(user + "@" + vhost),
		b:        b, user: user, vhost: vhost, exclusive: make(map[string]ident.Group), sweepAbove: sweepMin,
		owner: meta.Owner{Node: b.opts.Node, Boot: b.opts.Boot, Connection: b.lastConn},
	}
	c.account.Open(b.opts.Traffic, vhost, user)
	c.checks = b.node.NewBrake(vhost, c.resumeChannels)
	return c
}

// review takes up the permission that the user has now.
func (c *Conn) review() {
	c.takeUpUser()
	permission, refusal := c.b.admit(c.user, c.bearer, c.vhost)
	// This node may hear of a deletion only together with a new user of the same name.
	switch now, _ := c.b.access.User(c.user); {
	case refusal != "" || c.bearer.token != nil:
	case now.Serial != c.userSerial:
		permission, refusal = nil, "user '"+c.user+"' was deleted"
	case now.Closings > c.userClosings:
		refusal = "closed by an operator"
	}
	changed := permission != c.permission
	c.permission = permission
	switch {
	case refusal != "":
		c.revoke(refusal)
	case changed:
		for _, ch := range slices.Clone(c.channels) {
			ch.reviewConsumers()
		}
	}
	if refusal == "" && c.reviewed != nil {
		c.reviewed()
	}
}

// revoke tells the caller, once, that it must close the connection.
func (c *Conn) revoke(why string) {
	if c.b.conns[c.owner.Connection] != c {
		return
	}
	delete(c.b.conns, c.owner.Connection)
	if c.revoked != nil {
		c.revoked(amqp.Errorf(amqp.ConnectionForced, "%s", why))
	}
}

// reviewConsumers fails a channel that consumes from a queue which its user may no longer read.
func (ch *Channel) reviewConsumers() {
	checked := map[ident.Group]bool{}
	for con := range ch.consumers.list.All {
		if checked[con.queue.Group] {
			continue
		}
		checked[con.queue.Group] = true
		if err := ch.conn.may(auth.Read, aQueue, con.queue.Name); err != nil {
			ch.fail(err)
			return
		}
	}
}

// may refuses an access that the user's permission does not cover.
func (c *Conn) may(a auth.Access, kind, name string) *amqp.Error {
	if kind == anExchange && name == "" {
		name = "amq.default"
	}
	if c.hasExpired() {
		return amqp.Errorf(amqp.ConnectionForced, "the token expired")
	}
	c.noteCheck(uplink.CheckSteps(c.permission, a, name))
	if c.trusted || c.permission.Allows(a, name) || kind == aQueue && c.mayUseCleanSession(a, name) {
		return nil
	}
	return amqp.Errorf(amqp.AccessRefused, "%s access to %s '%s' in vhost '%s' refused for user '%s'", a, kind, name, c.vhost, c.user)
}

// lockedOutOf reports whether q is another connection's exclusive queue.
func (c *Conn) lockedOutOf(q *meta.Queue) bool { return q.Exclusive() && q.Owner != c.owner }

func (c *Conn) locked(name string) *amqp.Error {
	return amqp.Errorf(amqp.ResourceLocked, "cannot obtain exclusive access to locked queue '%s' in vhost '%s'. "+
		"It could be originally declared on another connection or the exclusive property value does not match "+
		"that of the original declaration.", name, c.vhost)
}

// Close closes the channels and deletes the exclusive queues. done is called when that is done, or after a few seconds.
// It is nil if the client has not asked for the close.
func (c *Conn) Close(done func()) {
	isFirst := c.closed.begin(c, done)
	if !isFirst {
		return
	}
	delete(c.b.conns, c.owner.Connection)
	c.hasFailed = done == nil || c.isEvicted
	c.bearer.timer.Stop()
	c.releaseAdmission()
	c.itself.release(c)
	channels := slices.Clone(c.channels)
	// First, or what one channel gives back would be delivered to the next.
	for _, ch := range channels {
		ch.pauseConsumers()
	}
	for _, ch := range channels {
		ch.Close(nil)
		ch.admission.releasePlace(c)
	}
	c.finishClosing()
}

// Evict is Close for a connection that Drover ends for reasons of its own, such
// as a drain. Its unsettled deliveries do not count towards a delivery limit.
func (c *Conn) Evict(done func()) {
	c.isEvicted = true
	c.Close(done)
}

// channelFinished notes that a closed channel has no work left.
func (c *Conn) channelFinished(ch *Channel) {
	c.account.CloseChannel(&ch.counts.Account)
	c.channels = slices.DeleteFunc(c.channels, func(other *Channel) bool { return other == ch })
	c.finishClosing()
}

// publishGrace is how long the publishes of a connection that has ended may still wait for disk space. Most such waits
// are far shorter, and a client without confirms may exit as soon as it has written.
const publishGrace = 10 * time.Second

func (c *Conn) isLongGone() bool {
	return c.closed.begun && c.b.node.Loop.Now()-c.closed.begunAt >= publishGrace
}

// finishClosing deletes the exclusive queues without waiting for publishes, which may need the room that those take.
// It runs again as each channel finishes, since one may still have been declaring.
func (c *Conn) finishClosing() {
	if !c.closed.begun {
		return
	}
	if len(c.exclusive) > 0 && !slices.ContainsFunc(c.channels, (*Channel).maySettle) {
		for _, name := range slices.Sorted(maps.Keys(c.exclusive)) {
			c.discard(name)
		}
	}
	if len(c.channels) == 0 && c.discarding == 0 && len(c.exclusive) == 0 && !c.closed.ended {
		c.standing.Reset()
		c.b.tenants.Leave(c.tenants)
		c.closed.end()
	}
}

// closing tells those who asked for a close that it is over, or has taken long enough.
type closing struct {
	begun, ended bool
	begunAt      time.Duration
	waiting      []func()
	delays       int // of their answer
}

// begin reports whether this is the first request.
func (c *closing) begin(conn *Conn, done func()) (first bool) {
	first = !c.begun
	if first {
		c.begun, c.begunAt = true, conn.sentAt()
	}
	switch {
	case done == nil:
	case c.ended && c.delays == 0:
		done()
	default:
		c.waiting = append(c.waiting, conn.b.node.WithinCloseWait(done))
	}
	return first
}

// delay keeps back the answer until the function that it returns is called.
func (c *closing) delay() (release func()) {
	c.delays++
	return func() {
		c.delays--
		c.answer()
	}
}

func (c *closing) end() {
	if invariant.Audits && (!c.begun || c.ended) {
		invariant.Broken("a close ends that has begun: %t, and ended: %t", c.begun, c.ended)
	}
	c.ended = true
	c.answer()
}

func (c *closing) answer() {
	if !c.ended || c.delays > 0 {
		return
	}
	waiting := c.waiting
	c.waiting = nil
	for _, f := range waiting {
		f()
	}
}

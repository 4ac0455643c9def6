package broker

import (
	"cmp"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/invariant"
	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/base/loop/virtual"
	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/control/feed"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/form"
	"github.com/drover-mq/drover/internal/net/peer"
	"github.com/drover-mq/drover/internal/net/peer/memnet"
	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/queue/deadletter"
	"github.com/drover-mq/drover/internal/queue/queuehost"
	"github.com/drover-mq/drover/internal/queue/session"
	"github.com/drover-mq/drover/internal/raft/cold"
	"github.com/drover-mq/drover/internal/raft/member"
)

// A rig is two nodes with real sessions, real queues and the real metadata
// state. Only consensus is left out: the first node leads every queue, and each
// node reaches the metadata through a link that a test can slow down or cut.
type rig struct {
	// lastFreedAt is when any queue last lost its name.
	lastFreedAt time.Duration

	uncounted   bool // The metadata knows no queue's counts.
	refusesEnds bool // It takes every copy for one that was given up.

	t      testing.TB
	world  *virtual.World
	net    *memnet.Net
	nodes  []*node
	host   *queuehost.Host
	state  *meta.State
	groups map[ident.Group]*group
	grants meta.Grants
}

type node struct {
	r      *rig
	loop   loop.Loop
	mesh   *peer.Mesh
	broker *Broker

	delay     time.Duration // each way
	cut       bool
	gone      ident.Group // is said to have been deleted
	requests  int
	cache     map[string]*meta.Queue
	routes    map[string]*feed.Route
	newRouter func(meta.Exchange) feed.Router
	onCluster func(*meta.Cluster)
}

func newRig(t testing.TB) *rig {
	r := &rig{t: t, world: virtual.NewWorld(1), groups: map[ident.Group]*group{}}
	r.net = memnet.New(r.world)
	for _, addr := range []string{"a", "b"} {
		l := r.world.NewLoop()
		n := &node{r: r, loop: l, delay: time.Millisecond, cache: map[string]*meta.Queue{}, routes: map[string]*feed.Route{}}
		n.mesh, _ = r.net.Mesh(l, memnet.NewStore(), 1, peer.Options{Addr: addr})
		n.broker = New(l, session.NewClient(l, n.mesh, n, session.Limits{}), n, Options{Node: n.mesh.Self(), Boot: n.mesh.Boot(), Mesh: n.mesh})
		r.nodes = append(r.nodes, n)
	}
	first := r.nodes[0]
	r.nodes[1].mesh.Learn(first.mesh.Self(), "a")
	r.state = meta.Bootstrap(1, meta.Node{ID: first.mesh.Self(), Name: "a", Versions: version.Supported}, meta.User{Name: "admin"})
	r.host = queuehost.New(first.loop, first.mesh, queuehost.Options{SpillBytes: 1 << 40, SpillAfter: 1000 * time.Hour,
		Courier: func(g ident.Group) deadletter.Courier {
			group := r.groups[g]
			return first.broker.Courier(func() *meta.Queue { return cmp.Or(r.state.Queues.Record(g), group.record) })
		},
		Version: func() version.Number { return r.state.Upgrade.Active },
		Changed: func(ident.Group) {}, // so records outlive their queues, as after a crash
	})
	return r
}

func (r *rig) apply(cmd meta.Command) (meta.Result, error) {
	if d, ok := cmd.(meta.DeclareQueue); ok {
		d.InitialMembers = []ident.Node{r.nodes[0].mesh.Self()}
		cmd = d
	}
	if d, ok := cmd.(meta.DeclareExchange); ok {
		d.Exchange.InitialMembers = []ident.Node{r.nodes[0].mesh.Self()}
		cmd = d
	}
	encoded, err := meta.EncodeCommand(cmd)
	if err != nil {
		r.t.Fatal(err)
	}
	outcomes, err := r.state.Apply(meta.Entry{Time: r.nodes[0].loop.Wall(), Requests: []meta.Request{{Command: encoded}}})
	if err != nil {
		r.t.Fatal(err)
	}
	out := outcomes[0]
	for _, change := range out.Changes.Queues {
		if change.New != nil {
			r.place(change.New)
		}
		if change.Old != nil && (change.New == nil || change.New.Name != change.Old.Name) {
			r.lastFreedAt = r.nodes[0].loop.Now()
		}
	}
	for _, n := range r.nodes {
		for _, change := range out.Changes.Routes {
			delete(n.routes, change.Exchange.Name)
		}
		n.onCluster(n.Cluster())
	}
	if out.Err != nil {
		return meta.Result{}, out.Err
	}
	return out.Result, nil
}

func (r *rig) record(name string) *meta.Queue {
	return r.state.Queues.Lookup(meta.Name{VHost: "/", Name: name})
}

func (r *rig) place(q *meta.Queue) {
	r.host.Configure(q.Group, q.Revision, q.SettingsSince, q.Settings)
	if q.Closed {
		r.host.SetClosed(q.Group)
	}
	if r.groups[q.Group] == nil {
		g := &group{node: r.nodes[0], record: q}
		r.groups[q.Group], g.machine = g, r.host.Machine(g)
		g.machine.Restore(new(queue.Queue))
		g.machine.LeaderChanged()
	}
}

// settle lets all that is under way finish, but for timeouts.
func (r *rig) settle() { r.world.RunFor(1500 * time.Millisecond) }

// group is a log that commits whatever it is given, unless it is stalled.
type group struct {
	node    *node
	record  *meta.Queue
	machine *queuehost.Machine
	log     [][]byte
	applied int
	stalled bool
	term    uint64
}

func (g *group) GroupID() ident.Group  { return g.record.Group }
func (g *group) Config() member.Config { return member.Config{} }
func (g *group) Term() uint64          { return max(g.term, 1) }
func (g *group) AppliedTerm() uint64   { return g.Term() }
func (g *group) Leading() bool         { return true }
func (g *group) Leader() ident.Node    { return g.node.mesh.Self() }
func (g *group) Poke()                 {}
func (g *group) Hasten(bool)           {}

func (g *group) Peek(index uint64) ([]byte, bool)                    { return g.Cached(index) }
func (g *group) Cached(index uint64) ([]byte, bool)                  { return g.log[index-1], true }
func (g *group) Fetch([]uint64, int, func(data [][]byte, err error)) { panic("all is cached") }

func (g *group) Propose(data []byte) error {
	g.log = append(g.log, data)
	g.node.loop.After(time.Millisecond, g.commit)
	return nil
}

func (g *group) commit() {
	for end := len(g.log); !g.stalled && g.applied < end; {
		g.applied++
		g.machine.Apply(uint64(g.applied), g.log[g.applied-1])
	}
}

func (g *group) resume() {
	g.stalled = false
	g.node.loop.Post(g.commit)
}

// ask reads the metadata half way through a round trip.
func ask[T any](n *node, read func() (T, error), done func(T, error)) {
	n.requests++
	if n.cut {
		n.loop.After(10*time.Second, func() { done(*new(T), meta.Errorf(meta.Unavailable, "the metadata did not answer")) })
		return
	}
	delay := n.delay
	n.loop.After(delay, func() {
		v, err := read()
		n.loop.After(delay, func() { done(v, err) })
	})
}

func (n *node) Cluster() *meta.Cluster {
	c := &meta.Cluster{Access: n.r.state.Access(), Upgrade: n.r.state.Upgrade, Held: n.r.state.HeldVHosts(), Paused: n.r.state.PausedVHosts()}
	c.RoutesDueMillis = n.r.state.RoutesDueMillis
	for _, n := range n.r.nodes {
		c.Nodes = append(c.Nodes, meta.Node{ID: n.mesh.Self()})
	}
	slices.SortFunc(c.Nodes, func(a, b meta.Node) int { return cmp.Compare(a.ID, b.ID) })
	return c
}

func (n *node) OnCluster(f func(*meta.Cluster))              { n.onCluster = f }
func (n *node) SetRouters(f func(meta.Exchange) feed.Router) { n.newRouter = f }

func (n *node) Routing(q meta.RoutingQuery, done func(*meta.RoutingPart, error)) {
	ask(n, func() (*meta.RoutingPart, error) { return new(n.r.state.Routing(q)), nil }, done)
}

func (n *node) Queues(_ meta.QueueQuery, done func(*meta.QueueList, error)) {
	ask(n, func() (*meta.QueueList, error) {
		var list meta.QueueList
		for _, g := range n.r.groups {
			list.Queues = append(list.Queues, meta.QueueStatus{Record: g.record})
		}
		return &list, nil
	}, done)
}

func (n *node) Census(own []meta.Usage, done func([]meta.Usage, error)) {
	var others []meta.Usage
	for _, u := range own {
		others = append(others, meta.Usage{Tenant: u.Tenant, Stored: n.r.stored()})
	}
	done(others, nil)
}

func (n *node) Claim(c meta.RoomClaim, done func(*meta.Grant, error)) {
	ask(n, func() (*meta.Grant, error) {
		const figureAge = 3 * time.Second
		r, now := n.r, n.r.world.Now()
		limit, _ := r.state.Access().Limit(meta.Tenant{VHost: c.VHost}, meta.MaxStoredBytes)
		r.grants.Expire(now - meta.GrantLasts - figureAge)
		g := r.grants.Answer(n.mesh.Self(), c, limit, r.stored(), now)
		g.FigureAge = figureAge
		return &g, nil
	}, done)
}

func (r *rig) storedBytes() int64 { return r.stored().Bytes }

func (r *rig) stored() (total meta.Stored) {
	for id, g := range r.groups {
		stats, _ := r.host.Stats(id)
		total.Add(g.record.Settings, stats)
	}
	return total
}

func (n *node) Locate(g ident.Group, done func([]ident.Node, bool)) {
	n.loop.Post(func() { done([]ident.Node{n.r.nodes[0].mesh.Self()}, g == n.gone) })
}

func (n *node) CheckSeal(_ ident.Group, _ uint64, done func(bool)) {
	n.loop.Post(func() { done(!n.r.refusesEnds) })
}

func (n *node) DoIf(cmd meta.Command, wanted func() error, done func(meta.Result, error)) {
	if err := wanted(); err != nil && !errors.As(err, new(meta.Unwatched)) {
		done(meta.Result{}, err)
		return
	}
	n.Do(cmd, done)
}

func (n *node) Do(cmd meta.Command, done func(meta.Result, error)) {
	if d, ok := cmd.(meta.DeleteQueue); ok {
		if name := n.r.groups[d.Group].record.Name; n.cache[name] != nil && n.cache[name].Group == d.Group {
			delete(n.cache, name)
		}
	}
	ask(n, func() (meta.Result, error) { return n.r.apply(cmd) }, func(r meta.Result, err error) {
		if r.Queue != nil {
			n.cache[r.Queue.Name] = r.Queue
		}
		done(r, err)
	})
}

func (n *node) Cached(_, name string) (*meta.Queue, bool) {
	q, ok := n.cache[name]
	return q, ok
}

func (n *node) LookupFresh(vhost, name string, done func(*meta.Queue, error)) {
	ask(n, func() (*meta.Queue, error) {
		if q := n.r.record(name); q != nil && !q.Delays() {
			return q, nil
		}
		missing := meta.NoQueue(meta.Name{VHost: vhost, Name: name})
		missing.MissingFor = n.r.nodes[0].loop.Now() - n.r.lastFreedAt
		return nil, missing
	}, func(q *meta.Queue, err error) {
		if err == nil {
			n.cache[name] = q
		}
		done(q, err)
	})
}

func (n *node) Queue(vhost, name string, done func(*meta.QueueStatus, error)) {
	n.LookupFresh(vhost, name, func(q *meta.Queue, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		stats, _ := n.r.host.Stats(q.Group)
		done(&meta.QueueStatus{Record: q, Stats: stats, Uncounted: n.r.uncounted}, nil)
	})
}

func (n *node) Leased(_, name string) (*feed.Route, bool) {
	route, ok := n.routes[name]
	return route, ok
}

func (n *node) Lease(vhost, name string, done func(*feed.Route, error)) {
	if route, ok := n.routes[name]; ok {
		done(route, nil)
		return
	}
	key := meta.Name{VHost: vhost, Name: name}
	ask(n, func() (*feed.Route, error) {
		x, version := n.r.state.VHosts.Exchange(key)
		if version == 0 {
			return nil, meta.NoExchange(key)
		}
		route := &feed.Route{Exchange: x, Router: n.newRouter(x)}
		for _, b := range n.r.state.VHosts.BindingsInForce(key) {
			route.Router.Add(*b)
		}
		n.routes[name] = route
		return route, nil
	}, done)
}

// An app is a channel, and the record of what it has been told.
type app struct {
	*Channel
	BaseSink
	r *rig

	lastTag    uint64
	confirms   map[uint64]bool
	returned   []string
	deliveries []Delivery
	cancelled  []string
	failed     *amqp.Error
	pings      int
	givenUp    int
	gone       bool // Its client has left, and the node has not noticed.
}

func (r *rig) connect(node int) *app { return r.connectAs(node, "admin") }

func (r *rig) connectAs(node int, user string) *app {
	c, err := r.nodes[node].broker.Connect(user, "/", nil)
	if err != nil {
		r.t.Fatal(err)
	}
	return r.open(c)
}

func (r *rig) open(c *Conn) *app {
	a := &app{r: r, confirms: map[uint64]bool{}}
	a.Channel = c.OpenChannel(a)
	return a
}

func (a *app) Published(tag uint64, _ int, saved bool) {
	if _, again := a.confirms[tag]; again {
		a.r.t.Errorf("publish %d was answered twice", tag)
	}
	a.confirms[tag] = saved
}

func (a *app) GaveUp() { a.givenUp++ }

func (a *app) Deliver(d Delivery) {
	a.deliveries = append(a.deliveries, d)
	a.b.node.Loop.Post(func() { a.Passed(d.Tag) })
}

func (a *app) Ping(answered func()) {
	if a.pings++; !a.gone {
		a.b.node.Loop.Post(answered)
	}
}

func (a *app) Blocked(string)         {}
func (a *app) Cancelled(tag string)   { a.cancelled = append(a.cancelled, tag) }
func (a *app) Failed(err *amqp.Error) { a.failed = err }

// call waits for an operation's answer.
func call[T any](a *app, start func(done func(T, *amqp.Error))) (result T, err *amqp.Error) {
	a.r.t.Helper()
	answers := 0
	start(func(v T, e *amqp.Error) { result, err, answers = v, e, answers+1 })
	if !a.r.world.RunUntil(2*time.Minute, func() bool { return answers > 0 }) || answers > 1 {
		a.r.t.Fatalf("%d answers", answers)
	}
	return result, err
}

func (a *app) try(start func(done func(*amqp.Error))) *amqp.Error {
	a.r.t.Helper()
	_, err := call(a, func(done func(struct{}, *amqp.Error)) { start(func(err *amqp.Error) { done(struct{}{}, err) }) })
	return err
}

func (a *app) ok(err *amqp.Error) {
	a.r.t.Helper()
	if err != nil {
		a.r.t.Fatal(err)
	}
}

func (a *app) do(start func(done func(*amqp.Error))) {
	a.r.t.Helper()
	a.ok(a.try(start))
}

func (a *app) declare(d QueueDeclare) (QueueInfo, *amqp.Error) {
	return call(a, func(done func(QueueInfo, *amqp.Error)) { a.DeclareQueue(d, done) })
}

func (a *app) mustDeclare(d QueueDeclare) QueueInfo {
	a.r.t.Helper()
	info, err := a.declare(d)
	a.ok(err)
	return info
}

func (a *app) durable(name string, args amqp.Table) QueueInfo {
	a.r.t.Helper()
	return a.mustDeclare(QueueDeclare{Name: name, Durable: true, Args: args})
}

func (a *app) delete(name string, ifUnused, ifEmpty bool) (int, *amqp.Error) {
	return call(a, func(done func(int, *amqp.Error)) { a.DeleteQueue(name, ifUnused, ifEmpty, done) })
}

func (a *app) purge(name string) (int, *amqp.Error) {
	return call(a, func(done func(int, *amqp.Error)) { a.PurgeQueue(name, done) })
}

func (a *app) exchange(d ExchangeDeclare) *amqp.Error {
	return a.try(func(done func(*amqp.Error)) { a.DeclareExchange(d, done) })
}

func (a *app) deleteExchange(name string, ifUnused bool) *amqp.Error {
	return a.try(func(done func(*amqp.Error)) { a.DeleteExchange(name, ifUnused, done) })
}

func (a *app) bind(b Binding) *amqp.Error {
	return a.try(func(done func(*amqp.Error)) { a.Bind(b, done) })
}

func (a *app) unbind(b Binding) *amqp.Error {
	return a.try(func(done func(*amqp.Error)) { a.Unbind(b, done) })
}

func (a *app) consume(c Consume) *amqp.Error {
	_, err := call(a, func(done func(string, *amqp.Error)) { a.Consume(c, done) })
	return err
}

func (a *app) get(name string, noAck bool) (*Delivery, *amqp.Error) {
	d, err := call(a, func(done func(*Delivery, *amqp.Error)) { a.Get(name, noAck, done) })
	if d != nil {
		a.Passed(d.Tag)
	}
	return d, err
}

func (a *app) mustGet(name string, noAck bool) *Delivery {
	a.r.t.Helper()
	d, err := a.get(name, noAck)
	if a.ok(err); d == nil {
		a.r.t.Fatalf("%s is empty", name)
	}
	return d
}

// send publishes a mandatory message, and does not wait.
func (a *app) send(exchange, key, body string) uint64 {
	return a.sendWith(exchange, key, body, amqp.Properties{})
}

func (a *app) sendWith(exchange, key, body string, p amqp.Properties) uint64 {
	a.lastTag++
	a.Publish(amqp.NewMessage(exchange, key, p.Encode(), []byte(body)), true, a.lastTag)
	return a.lastTag
}

// wantConfirms checks each publish's answer so far: + for an ack, - for a nack and ? for none.
func (a *app) wantConfirms(want string) {
	a.r.t.Helper()
	got := ""
	for tag := uint64(1); tag <= a.lastTag; tag++ {
		saved, answered := a.confirms[tag]
		got += map[[2]bool]string{{true, true}: "+", {false, true}: "-", {}: "?"}[[2]bool{saved, answered}]
	}
	if got != want {
		a.r.t.Errorf("confirms %s, want %s", got, want)
	}
}

// wantQueue empties a queue, and compares the bodies. A redelivered one ends in "*".
func (r *rig) wantQueue(name string, want ...string) {
	r.t.Helper()
	wantStrings(r.t, name, r.take(name), want...)
}

func (r *rig) take(name string) []string {
	r.t.Helper()
	a := r.connect(0)
	a.ok(a.consume(Consume{Queue: name, NoAck: true}))
	r.settle()
	a.conn.Close(nil)
	r.settle()
	return bodies(a.deliveries)
}

func bodies(deliveries []Delivery) (out []string) {
	for _, d := range deliveries {
		body := string(d.Message.Body())
		if d.Redelivered {
			body += "*"
		}
		out = append(out, body)
	}
	return out
}

func wantStrings(t testing.TB, what string, got []string, want ...string) {
	t.Helper()
	if !slices.Equal(got, want) {
		t.Errorf("%s: got %q, want %q", what, got, want)
	}
}

// wantRefusal takes the code and part of the text, such as "404 no queue".
func wantRefusal(t testing.TB, err *amqp.Error, want string) {
	t.Helper()
	code, text, _ := strings.Cut(want, " ")
	if err == nil || fmt.Sprint(err.Code) != code || !strings.Contains(err.Text, text) {
		t.Errorf("got %v, want %s", err, want)
	}
}

func refusal[T any](_ T, err *amqp.Error) *amqp.Error { return err }

func (g *group) Spill(*cold.Spill)                         { panic("no queue here is deep enough") }
func (g *group) ReadCold(cold.Extent, func([]byte, error)) {}
func (g *group) PendingBytes(cold.Extent) int64            { return 0 }

func (a *app) Returned(m amqp.Message) {
	if m.Header().HasField(form.BccHeader) {
		a.r.t.Errorf("a returned message shows a header of Drover's: %q", m)
	}
	a.returned = append(a.returned, string(m.Body()))
}

func init() { invariant.Audits = true }

// peek reads a field of a part in another package, to see that nothing is left there.
func peek(part any, path ...string) reflect.Value {
	v := reflect.ValueOf(part).Elem()
	for _, name := range path {
		v = v.FieldByName(name)
	}
	return v
}

// Package admintest serves the real HTTP API of a make-believe cluster, for
// tests of the API, the command line and the console.
//
// Commands run on the real metadata state machine, so refusals are the real
// ones. There are no Raft groups: copies move when a test calls Step.
package admintest

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp/auth"
	"github.com/drover-mq/drover/internal/base/health"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/base/traffic"
	"github.com/drover-mq/drover/internal/base/version"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/control/registrar"
	"github.com/drover-mq/drover/internal/control/steward"
	"github.com/drover-mq/drover/internal/control/wreck"
	"github.com/drover-mq/drover/internal/frontend/broker"
	"github.com/drover-mq/drover/internal/frontend/gateway"
	"github.com/drover-mq/drover/internal/queue/queuehost"
	"github.com/drover-mq/drover/internal/server/admin"
	"github.com/drover-mq/drover/internal/server/admin/rabbit"
)

// The users. Each has Password.
const (
	Administrator = "root"
	Monitor       = "watcher"
	Application   = "app" // has no role over HTTP
	Guest         = "guest"
	Password      = "correct-horse"
)

// RabbitPasswordHash is Password as RabbitMQ would store it. Unlike bcrypt, it is quick to check.
const RabbitPasswordHash = "c2FsdB61lvOZN4gqkdo4at2jZbRkC0wKQ00H4Z7ezC/TDps3"

var passwordHash, _ = auth.ImportHash("", RabbitPasswordHash)

// QueueBytes is the size of every queue.
const QueueBytes = 1 << 20

// Cluster has nodes n1, n2... in racks r1, r2..., and queues q0000, q0001...
// It is asked at n1, which leads the metadata.
type Cluster struct {
	// unheard has the recovered queues, and for how many more lists of queues they still seem blocked.
	unheard map[ident.Group]int

	Handler http.Handler
	Server  *httptest.Server
	// Health has the asked node's own warnings.
	Health *health.Monitor
	// Verifier checks its logins.
	Verifier *auth.Verifier

	t      testing.TB
	loop   loop.Loop
	mu     sync.Mutex
	state  *meta.State
	faults Faults
	moved  int
}

// Faults are the ways in which the asked node can be out of order.
type Faults struct {
	// LaterOperators are those that some other node knows.
	LaterOperators *registrar.Operators
	// Unjoined is a node that has not heard of any cluster.
	Unjoined bool
	// Restarted is a node that knows only what its disk remembers.
	Restarted bool
	// Leaderless makes every question to the metadata fail.
	Leaderless bool
	// Lagging answers each import of policies as if a queue had not confirmed them.
	Lagging bool
	// LosesCommits stops each import just before its commit.
	LosesCommits bool
	// Unerased says that no drained node can erase its disk.
	Unerased bool
	// Uncounted says that no queue's figures are known.
	Uncounted bool
	// OldDisks says that every queue is without a leader, and waits for an old disk.
	OldDisks bool
	// Rewound says that the metadata has lost entries, and Electing that no queue has had a leader for a moment.
	Rewound, Electing bool
	// MissingBytes and SharingRacks are what a drain's preview finds.
	MissingBytes int64
	SharingRacks int
	// Rivals are nodes from another history of the cluster.
	Rivals meta.Rivals
	// Cluster, if set, is the ID that the node gives for its cluster.
	Cluster ident.Cluster
	// Overtakes, if set, returns a command that applies just before a Forestall.
	Overtakes func(meta.Forestall) meta.Command
	// BeforeDeleteExchange has commands that apply just before the next DeleteExchange.
	BeforeDeleteExchange []meta.Command
	// Unready is the answer of Local.Ready.
	Unready error
}

// New starts a cluster that lasts as long as the test. It needs three racks or more.
func New(t testing.TB, racks, nodesPerRack, queues int) *Cluster {
	l := loop.NewReal()
	go l.Run(t.Context())
	c := &Cluster{t: t, Verifier: auth.NewVerifier(), Health: health.NewMonitor("n1", slog.New(slog.DiscardHandler))}
	node := func(i int) meta.Node {
		return meta.Node{ID: ident.Node(i + 1), Name: fmt.Sprint("n", i+1), Rack: fmt.Sprint("r", i%racks+1), Addr: fmt.Sprint("host", i+1, ":7672"), Boot: 1, Versions: version.Supported}
	}
	c.state = meta.Bootstrap(1, node(0), meta.User{Name: Administrator, PasswordHash: passwordHash})
	for _, u := range []meta.User{{Name: Monitor, Tags: []string{"monitoring"}}, {Name: Application}, {Name: Guest, Tags: []string{"monitoring"}}} {
		u.PasswordHash = passwordHash
		c.must(meta.PutUser{User: u})
	}
	nodes := racks * nodesPerRack
	for i := 1; i < nodes; i++ {
		c.must(meta.Join{Node: node(i)})
	}
	for i := range queues {
		c.must(meta.DeclareQueue{VHost: "/", Name: fmt.Sprintf("q%04d", i), Durable: true,
			InitialMembers: []ident.Node{node(i % nodes).ID, node((i + 1) % nodes).ID, node((i + 2) % nodes).ID}})
	}
	c.loop = l
	c.SetMemory(1 << 30)
	c.Server = httptest.NewServer(c.Handler)
	t.Cleanup(c.Server.Close)
	return c
}

// URL is the server's, with a user's login.
func (c *Cluster) URL(user string) string {
	return strings.Replace(c.Server.URL, "//", "//"+user+":"+Password+"@", 1)
}

// Call makes a request as a user, or as nobody for "", and returns the answer.
func (c *Cluster) Call(user, method, path, body string) *httptest.ResponseRecorder {
	return Serve(c.Handler, Request(user, method, path, body))
}

// Request makes a request from this machine.
func Request(user, method, path, body string) *http.Request {
	r := httptest.NewRequest(method, "http://localhost:15672"+path, strings.NewReader(body))
	r.RemoteAddr = "127.0.0.1:40000"
	if user != "" {
		r.SetBasicAuth(user, Password)
	}
	return r
}

// Serve returns a handler's answer.
func Serve(h http.Handler, r *http.Request) *httptest.ResponseRecorder {
	w := httptest.NewRecorder()
	h.ServeHTTP(w, r)
	return w
}

// SetMemory replaces Handler by that of a node with another memory limit. Server keeps the first.
func (c *Cluster) SetMemory(bytes int64) {
	c.Handler = admin.New(admin.Options{Name: "n1", Loop: c.loop, Feed: c, Local: local{c}, Health: c.Health, Verifier: c.Verifier, MemoryBytes: bytes})
}

// SetFaults replaces the faults.
func (c *Cluster) SetFaults(f Faults) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.faults = f
}

// SetVersion makes a cluster version the active one.
func (c *Cluster) SetVersion(v version.Number) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.state.Upgrade = meta.Upgrade{Active: v, Target: v}
}

// SetDown kills or revives nodes.
func (c *Cluster) SetDown(down bool, names ...string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	nodes, _ := c.state.Nodes.Select(meta.Selection{Nodes: names})
	for _, n := range nodes {
		c.must(meta.SetHealth{Node: n.ID, Down: down})
	}
}

// Step finishes up to n moves, and the drains that this completes.
func (c *Cluster) Step(n int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, q := range c.state.Queues.Records() {
		if n > 0 && q.Settled != q.Generation && c.hasMajority(q, nil) && !c.state.Moves.MovesPaused {
			c.must(meta.Settle{Groups: []meta.Settlement{{Group: q.Group, Generation: q.Generation}}})
			n, c.moved = n-1, c.moved+1
		}
	}
	for _, node := range slices.Clone(c.state.Nodes.All()) {
		c.must(meta.FinishDrain{Node: node.ID})
	}
}

func (c *Cluster) apply(cmd meta.Command) (meta.Result, error) {
	return c.state.Perform(meta.Entry{Time: time.Now()}, cmd)
}

func (c *Cluster) must(cmd meta.Command) {
	if _, err := c.apply(cmd); err != nil {
		c.t.Errorf("%T: %v", cmd, err)
	}
}

// plan replaces each of the given nodes, wherever it is desired, by one of the others in turn.
func (c *Cluster) plan(leaving []meta.Node) (placements []meta.Placement) {
	gone := func(id ident.Node) bool {
		return slices.ContainsFunc(leaving, func(n meta.Node) bool { return n.ID == id })
	}
	nodes, turn := c.state.Nodes.All(), 0
	for _, q := range c.state.Queues.Records() {
		desired := slices.Clone(q.Desired)
		for i := range desired {
			for tries := len(nodes); gone(desired[i]) && tries > 0; tries-- {
				if turn++; !nodes[turn%len(nodes)].Departing() && !slices.Contains(desired, nodes[turn%len(nodes)].ID) {
					desired[i] = nodes[turn%len(nodes)].ID
				}
			}
		}
		if !slices.Equal(desired, q.Desired) {
			placements = append(placements, meta.Placement{Group: q.Group, Generation: q.Generation, Desired: desired})
		}
	}
	return placements
}

// local is n1's own knowledge.
type local struct{ *Cluster }

func (l local) Ready() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.faults.Unready
}

func (l local) StateHashes(context.Context) ([]admin.StateHash, error) { return nil, nil }

func (l local) Inventory(context.Context) (copies []steward.Copy, _ error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, q := range l.state.Queues.Records()[1:] {
		if voters := voters(q); slices.Contains(voters, 1) {
			copies = append(copies, steward.Copy{Group: q.Group, VHost: q.VHost, Queue: q.Name, Role: "follower", Voters: voters, Applied: 7})
		}
	}
	return copies, nil
}

func (l local) Explain(_ context.Context, _ ident.Group, nodes []ident.Node) (admin.Explanation, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	e := admin.Explanation{Leader: nodes[0], Next: "nothing to do", Recent: []admin.ExplainedEvent{{Time: time.Now(), Text: "elected a leader"}}}
	for i, id := range nodes {
		n, _ := l.state.Nodes.Get(id)
		e.Copies = append(e.Copies, admin.CopyState{Node: id, Replica: ident.Replica(i + 1), Voter: true, Answered: !n.Down, Term: 2, LastIndex: 7})
	}
	return e, nil
}

// ProceedWithout has one copy wait for each node that is down.
func (l local) ProceedWithout(context.Context, []ident.Node, string, *meta.User) (registrar.Survey, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	survey := registrar.Survey{Waits: map[ident.Node]registrar.Wait{}, Names: map[ident.Node]string{}, Later: l.faults.LaterOperators}
	for _, n := range l.state.Nodes.All() {
		if n.Down {
			survey.Names[n.ID] = n.Name
			survey.Waits[n.ID], survey.Silent = registrar.Wait{Queues: 1, Silent: true}, append(survey.Silent, n.ID)
		} else {
			survey.Running = append(survey.Running, n.ID)
		}
	}
	return survey, nil
}

// AskCopy answers as a sound leader does.
func (l local) AskCopy(context.Context, ident.Node, wreck.Question) wreck.Answer {
	return wreck.Answer{OK: true, Condition: wreck.Condition{Leading: true}}
}

func (l local) Recover(_ context.Context, q *meta.Queue, nodes []ident.Node, consent admin.Consent) (r admin.Recovery, _ error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, id := range nodes {
		if n, _ := l.state.Nodes.Get(id); n.Down {
			r.Missing = append(r.Missing, n.Name)
		} else {
			r.Survivor, r.ArrivedAsOf = n.Name, time.Date(2030, 1, 2, 12, 0, 0, 0, time.UTC)
		}
	}
	if 2*len(r.Missing) < len(nodes) {
		r.Refusal, r.HasMajority = "it has a leader", true
	}
	if r.Recovered = r.Refusal == "" && consent.By != ""; r.Recovered {
		if l.unheard == nil {
			l.unheard = map[ident.Group]int{}
		}
		l.unheard[q.Group] = 4
	}
	return r, nil
}

func (local) Listeners() []rabbit.Listener {
	return []rabbit.Listener{{Protocol: "amqp", Addr: ":5672"}}
}

func (local) Clients(_ context.Context, q gateway.Query) (found rabbit.Clients, _ error) {
	c := gateway.Connection{Name: "10.0.0.9:4000 -> 10.0.0.1:5672", Node: "n2", User: Application, VHost: "/", PeerAddr: "10.0.0.9:4000", Channels: 1}
	c.Details = []gateway.Channel{{Number: 1, ChannelState: broker.ChannelState{Consumers: []broker.ConsumerState{{Tag: "worker", Queue: "q0000"}}}}}
	matches := func(wanted, have string) bool { return wanted == "" || wanted == have }
	if matches(q.Name, c.Name) && matches(q.User, c.User) && matches(q.VHost, c.VHost) && matches(q.Queue, "q0000") {
		found.Connections = append(found.Connections, c)
	}
	return found, nil
}

func (local) Traffic(_ context.Context, q traffic.Query) ([]traffic.Answer, []string, error) {
	if q.Subject != traffic.OfVHosts || !q.Covers("/") {
		return nil, nil, nil
	}
	row := traffic.Row{Name: traffic.Name{VHost: "/"}}
	row.Rates[traffic.Publishes] = 7.5
	return []traffic.Answer{{Rows: []traffic.Row{row}}}, nil, nil
}

func (local) Totals(context.Context) ([]traffic.Totals, error) { return nil, nil }

func (local) Browse(context.Context, ident.Node, queuehost.BrowseQuery) (queuehost.Browsed, error) {
	return queuehost.Browsed{OK: true}, nil
}

func (local) AskForBackup(context.Context, ident.Node, queuehost.BackupQuestion) (queuehost.BackupAnswer, error) {
	return queuehost.BackupAnswer{}, nil
}

func (local) Measure(context.Context) ([]admin.Measurement, error) {
	return []admin.Measurement{{Name: "published_total", Help: "Messages published.", Value: 42}}, nil
}

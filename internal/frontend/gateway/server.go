package gateway

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"net"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/amqp/auth"
	"github.com/drover-mq/drover/internal/base/fair"
	"github.com/drover-mq/drover/internal/base/health"
	"github.com/drover-mq/drover/internal/base/latency"
	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/broker"
	"github.com/drover-mq/drover/internal/frontend/device"
	"github.com/drover-mq/drover/internal/net/socket"
	"github.com/drover-mq/drover/internal/net/strangers"
)

// What the server offers in connection.tune. These are RabbitMQ's defaults.
const (
	channelsMax      = 2047
	frameBytesMax    = amqp.FrameBytesMax
	heartbeatSeconds = 60
)

// Options configure a Server. Loop, Broker and Cluster are required.
type Options struct {
	Loop   loop.Loop
	Broker *broker.Broker
	// Devices is needed for clients of MQTT.
	Devices *device.Hub
	// Cluster returns the users, or nil while they are unknown. It is called on any goroutine.
	Cluster func() *meta.Cluster
	// CatchUp, unless it is nil, returns once Cluster is current. It is called before a login is refused.
	CatchUp func(context.Context)
	// MayLackRevocation, unless it is nil, says that CatchUp must be called before a login is accepted, too.
	MayLackRevocation func() bool
	// Verifier may be shared with the HTTP API, so that both keep within one bound on hashing.
	Verifier *auth.Verifier
	// CertificateName, unless it is nil, lets a client whose certificate the listener
	// has verified log in by EXTERNAL, as the user that the certificate names.
	CertificateName auth.NameSource
	// AnonymousUser, unless it is empty, is the user of whoever logs in by ANONYMOUS.
	AnonymousUser string
	// Node, Version and Product, by default "Drover", are shown to clients.
	Node, Version, Product string
	Log                    *slog.Logger

	ConnectionsMax int // default 65,536
	// SpareSockets is how many strangers have a place beside ConnectionsMax. They also have the places of connections that are not open.
	SpareSockets    int
	MessageBytesMax int // of a body; default 16 MiB
	// NodeBytesMax bounds what clients have sent, or begun to, and not yet had answered:
	// see package fair. The default is 512 MiB. ConnectionBytesMax is one connection's part.
	// Its default, half of that up to 64 MiB, lets a few unavailable queues hold their
	// publishes until they are nacked without stalling anybody.
	ConnectionBytesMax, NodeBytesMax int64
	// PinTimeout is how long a client may keep others waiting for memory with an unfinished
	// message or transaction. The default is 10 s.
	PinTimeout       time.Duration
	HandshakeTimeout time.Duration // default 10 s
	// HandshakeGrace is how long a handshake is safe from newcomers at its own address. The default is 1 s.
	HandshakeGrace time.Duration
	// CloseTimeout bounds each wait of a closing connection: for the broker to finish,
	// and for the client to answer. The default is 10 s.
	CloseTimeout time.Duration
	// Beside, if set, is a server on another loop of this process. The bounds on connections and strangers are then those of both together.
	Beside *Server
	// Poller, unless it is nil, reads the connections without TLS. It should be the one that wakes Loop.
	Poller *socket.Poller
	// IsOverloaded, unless it is nil, says that publishes wait for the cluster. It is called on any goroutine.
	IsOverloaded func() bool
	// Latency and Health may be nil.
	Latency *latency.Recorder
	Health  *health.Monitor
}

func (o Options) withDefaults() Options {
	o.Log = cmp.Or(o.Log, slog.Default())
	if o.CatchUp == nil {
		o.CatchUp = func(context.Context) {}
	}
	if o.IsOverloaded == nil {
		o.IsOverloaded = func() bool { return false }
	}
	if o.Verifier == nil {
		o.Verifier = auth.NewVerifier()
	}
	o.Product = cmp.Or(o.Product, "Drover")
	o.ConnectionsMax = cmp.Or(o.ConnectionsMax, 1<<16)
	o.SpareSockets = cmp.Or(o.SpareSockets, strangersMax)
	o.MessageBytesMax = cmp.Or(o.MessageBytesMax, 16<<20)
	o.NodeBytesMax = cmp.Or(o.NodeBytesMax, 512<<20)
	o.ConnectionBytesMax = cmp.Or(o.ConnectionBytesMax, min(o.NodeBytesMax/2, 64<<20))
	o.PinTimeout = cmp.Or(o.PinTimeout, 10*time.Second)
	o.HandshakeTimeout = cmp.Or(o.HandshakeTimeout, 10*time.Second)
	o.HandshakeGrace = cmp.Or(o.HandshakeGrace, strangers.HandshakeGrace)
	o.CloseTimeout = cmp.Or(o.CloseTimeout, 10*time.Second)
	return o
}

// Server serves AMQP clients. Its methods may be called from any goroutine, but
// Serve, Evict and Close block, and so not from the loop.
type Server struct {
	scratch    encoding      // the loop encodes small writes here
	head       [4 << 10]byte // and here the sections that precede the body of a delivery over AMQP 1.0
	passed     passedList    // and lists here what it has written
	tellPassed func()        // takePassed, allocated once
	opts       Options
	connect    connectFunc
	running    sync.WaitGroup

	refusing atomic.Bool
	intake   broker.Intake

	accounts accounts
	lender   lender
	sheds    *rate.Limiter // Clients decide how often there is something to shed.
	*process
	// lingeringBytes is held by connections that outlast their clients. It belongs to the loop.
	lingeringBytes int64
	// rousing counts the channels that wait to rouse their queues. It belongs to the loop.
	rousing int

	open, channels       atomic.Int64
	published, delivered atomic.Uint64
	flaggedSlow          atomic.Uint64

	mu        sync.Mutex
	closed    bool
	listeners []net.Listener
	conns     map[*conn]struct{} // those still in their handshake included
}

// process is what the servers of one process share.
type process struct {
	processors chan struct{} // one token for each busy reader that is parsing
	strangers  *strangers.Lobby
	logLines   *rate.Limiter // Clients decide how often there is something to log.
	// allOpen and allSockets add up the servers' open and conns.
	allOpen, allSockets atomic.Int64
}

// New returns a server that accepts clients as soon as it has a listener.
func New(o Options) *Server {
	o = o.withDefaults()
	s := &Server{
		opts: o, connect: connectTo(o.Broker), conns: map[*conn]struct{}{},
		lender: make(lender, o.NodeBytesMax/4/largeBufferBytes),
		sheds:  rate.NewLimiter(10, 1),
	}
	s.tellPassed = s.takePassed
	s.intake.BodyBytesMax = o.MessageBytesMax
	if o.Beside != nil {
		s.process = o.Beside.process
	} else {
		s.process = &process{
			processors: make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/2)),
			strangers:  strangers.NewLobby(int(o.NodeBytesMax/strangerBytes)+handshakesMin, strangersMax, o.HandshakeGrace),
			logLines:   rate.NewLimiter(10, 200),
		}
	}
	s.accounts.memory = fair.NewAccount(o.NodeBytesMax, min(lightBytes, o.NodeBytesMax/16))
	s.accounts.turn = fair.NewAccount(turnBytesMax, turnBytesMax/256)
	return s
}

// logLimited logs something that a client caused, unless clients cause too many lines.
func (s *Server) logLimited(level slog.Level, message string, args ...any) {
	if s.logLines.Allow() {
		s.opts.Log.Log(context.Background(), level, message, args...)
	}
}

// shed closes the connection that has the most memory pinned, of those that have had some
// pinned for too long. Readers that are starved of memory call it. Waiting cannot help
// them, since only that client can free it, and it may itself be waiting.
func (s *Server) shed() {
	if !s.sheds.Allow() {
		return
	}
	var victim *conn
	var most int64 = allowanceBytes
	overdue := time.Now().Add(-s.opts.PinTimeout).UnixNano()
	for _, c := range s.all() {
		if n := c.budget.pinnedBytes.Load(); n > most && c.budget.pinnedAt.Load() < overdue && !c.isShed.Load() {
			victim, most = c, n
		}
	}
	if victim == nil || victim.isShed.Swap(true) {
		return
	}
	s.opts.Loop.Post(func() {
		victim.fail(amqp.Errorf(amqp.ResourceError, "this node is short of memory, and the connection has held %d bytes "+
			"of unfinished messages or transactions for over %v (%w)", most, s.opts.PinTimeout, health.IncomingMemory), 0)
	})
	time.AfterFunc(refusalLinger, victim.abort)
}

// Serve accepts clients from l, which may be a TLS listener, and closes it.
// It returns nil after Close.
func (s *Server) Serve(l net.Listener) error { return s.ServeAs(AMQP, l) }

// ServeAs is Serve for clients of any dialect.
func (s *Server) ServeAs(d Dialect, l net.Listener) error {
	defer l.Close()
	s.mu.Lock()
	closed := s.closed
	s.listeners = append(s.listeners, l)
	s.mu.Unlock()
	for !closed {
		sock, err := l.Accept()
		switch {
		case err == nil:
			s.Admit(d, sock)
			continue
		case errors.Is(err, net.ErrClosed):
			return s.unlessClosed(err)
		}
		// Most likely there is no file descriptor left, and there will be again.
		s.opts.Log.Warn("cannot accept an "+d.String()+" client", "error", err)
		time.Sleep(100 * time.Millisecond)
		closed = s.unlessClosed(err) == nil
	}
	return nil
}

func (s *Server) unlessClosed(err error) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed {
		return nil
	}
	return err
}

const (
	// For every sparesPerClosing spare sockets, one more may be on its way out.
	sparesPerClosing = 4
	// handshakesMin may be under way however little memory there is.
	handshakesMin = 256
	// strangersMax bounds the sockets that have yet to log in.
	strangersMax = 4096
	// strangerBytes is about the most that each of them holds during its handshake.
	strangerBytes = 96 << 10
)

// Admit starts a connection, or hangs up without a word. A client may take a refusal
// during the handshake for a wrong password, and then never try again.
func (s *Server) Admit(d Dialect, sock net.Conn) {
	cluster := s.opts.Cluster()
	ready := !s.refusing.Load() && cluster.CanCheckLogins()
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed || !ready || int(s.allSockets.Load()) >= s.opts.ConnectionsMax+s.opts.SpareSockets+s.opts.SpareSockets/sparesPerClosing {
		strangers.HangUp(sock)
		return
	}
	c := newConn(s, sock)
	c.terms.dialect = d
	s.conns[c] = struct{}{}
	s.allSockets.Add(1)
	uncount := sync.OnceFunc(func() { s.allSockets.Add(-1) })
	s.strangers.Confine(s.opts.ConnectionsMax + s.opts.SpareSockets - int(s.allOpen.Load()))
	stranger := s.strangers.Enter(c.info.PeerAddr, func() {
		s.opts.Health.Refused(health.Strangers, "a connection from "+c.info.PeerAddr+" was closed before its login, to make room for another")
		c.abort()
		uncount() // Its goroutine may end much later, and a flood would meanwhile keep newcomers out.
	})
	s.running.Go(func() {
		c.serve(stranger)
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.conns, c)
		uncount()
	})
}

func (s *Server) all() []*conn {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Collect(maps.Keys(s.conns))
}

// Sockets counts the server's connections, those in their handshake included.
func (s *Server) Sockets() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.conns)
}

// Accepting reports what SetAccepting last said.
func (s *Server) Accepting() bool { return !s.refusing.Load() }

// SetAccepting says whether to take new clients. Those already there stay.
func (s *Server) SetAccepting(accepting bool) { s.refusing.Store(!accepting) }

// Resize replaces Options.NodeBytesMax as the limit of the account. What is held beyond it stays held.
func (s *Server) Resize(nodeBytesMax int64) {
	s.accounts.mu.Lock()
	defer s.accounts.mu.Unlock()
	s.accounts.memory.SetLimit(nodeBytesMax)
}

// Intake returns the terms on which the server takes messages, which hold for the HTTP API too.
func (s *Server) Intake() *broker.Intake { return &s.intake }

// SetBlocked holds back all publishes, and tells their senders the reason, until
// it is called with "". Consumers go on. Repeating a call costs nothing.
func (s *Server) SetBlocked(reason string) {
	if reason != "" {
		s.intake.Alarm.Store(&reason)
	} else if s.intake.Alarm.Swap(nil) != nil {
		conns := s.all()
		s.opts.Loop.Post(func() {
			loop.InParts(s.opts.Loop, conns, func(part []*conn, _ bool) {
				for _, c := range part {
					c.unblock()
				}
			})
		})
	}
}

// Evict closes the present connections, spread evenly over a period so that they
// do not all arrive at another node together. Each first gets its outstanding
// confirms. Evict returns when all are gone, or when ctx ends, which spares those
// whose turn has not come. Call SetAccepting(false) first.
func (s *Server) Evict(ctx context.Context, over time.Duration) error {
	conns, start := s.all(), time.Now()
	for i, c := range conns {
		due := start.Add(over / time.Duration(len(conns)) * time.Duration(i))
		select {
		case <-time.After(time.Until(due)):
		case <-c.ctx.Done():
		case <-ctx.Done():
			return ctx.Err()
		}
		c.force("this node is being taken out of service")
	}
	return awaitEnd(ctx, conns)
}

// Expel starts to close the present connections, all at once and without waiting
// for their outstanding confirms. Call SetAccepting(false) first.
func (s *Server) Expel(reason string) {
	for _, c := range s.all() {
		c.force(reason)
		s.opts.Loop.Post(c.cutEvictionShort)
	}
}

// HangUp is Expel for a loop that takes no turns. The sockets close at once, and the clients are told nothing.
func (s *Server) HangUp(reason string) {
	for _, c := range s.all() {
		if c.ctx.Err() == nil {
			c.force(reason) // If the loop goes on, it must not take this for the client's own wish.
			c.abort()
		}
	}
}

func awaitEnd(ctx context.Context, conns []*conn) error {
	for _, c := range conns {
		select {
		case <-c.ctx.Done():
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// Close stops the listeners, gives the clients a second to be told, and cuts off
// the rest. The loop should still be running, but need not be.
func (s *Server) Close() {
	s.mu.Lock()
	s.closed = true
	for _, l := range s.listeners {
		l.Close()
	}
	s.mu.Unlock()

	conns := s.all()
	for _, c := range conns {
		c.force("this node is shutting down")
	}
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	if awaitEnd(ctx, conns) != nil {
		for _, c := range conns {
			c.abort()
		}
	}
	s.running.Wait()
}

// force closes a connection from another goroutine. One that is logging in gets a moment
// to finish, since its client would take a hang-up for a wrong password.
func (c *conn) force(reason string) {
	closeNow := func() {
		if c.loggedIn.Load() {
			c.loop.Post(func() { c.evict(amqp.Errorf(amqp.ConnectionForced, "%s", reason)) })
		} else {
			c.abort()
		}
	}
	if c.loggedIn.Load() {
		closeNow()
	} else {
		time.AfterFunc(refusalLinger, closeNow)
	}
}

// Stats are a server's gauges and counters.
type Stats struct {
	Connections, Channels int
	HeldBytes             int64  // what counts against NodeBytesMax
	Published, Delivered  uint64 // messages read from and written to sockets
	FlaggedSlow           uint64 // first deliveries that were flagged because their client was slow while memory was short
}

// Stats describes the server.
func (s *Server) Stats() Stats {
	s.accounts.mu.Lock()
	defer s.accounts.mu.Unlock()
	return Stats{
		Connections: int(s.open.Load()),
		Channels:    int(s.channels.Load()),
		HeldBytes:   s.accounts.memory.Held(),
		Published:   s.published.Load(),
		Delivered:   s.delivered.Load(),
		FlaggedSlow: s.flaggedSlow.Load(),
	}
}

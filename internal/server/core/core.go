// Package core is a whole node without its sockets: all the parts that run on
// the loop, wired together. Package node puts it on a real machine, and the
// simulator on an imaginary one.
package core

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/drover-mq/drover/internal/base/disk"
	"github.com/drover-mq/drover/internal/base/health"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/latency"
	"github.com/drover-mq/drover/internal/base/loop"
	"github.com/drover-mq/drover/internal/control/controller"
	"github.com/drover-mq/drover/internal/control/feed"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/control/registrar"
	"github.com/drover-mq/drover/internal/control/steward"
	"github.com/drover-mq/drover/internal/frontend/broker"
	"github.com/drover-mq/drover/internal/net/peer"
	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/queue/deadletter"
	"github.com/drover-mq/drover/internal/queue/queuehost"
	"github.com/drover-mq/drover/internal/queue/session"
	"github.com/drover-mq/drover/internal/raft/cold"
	"github.com/drover-mq/drover/internal/raft/multiraft"
	"github.com/drover-mq/drover/internal/raft/repair"
	"github.com/drover-mq/drover/internal/raft/transfer"
	"github.com/drover-mq/drover/internal/raft/wal"
)

var (
	// ErrUntrustedDisk stops a node whose disk has lost its identity. The caller
	// runs SetAside and starts it again, as a new node.
	ErrUntrustedDisk = errors.New("the data directory cannot be trusted")
	// ErrOldDisk stops a node that has been shown a later state of its own disk. The
	// caller starts it again, and its replicas then catch up before they take part.
	ErrOldDisk = errors.New("the data directory is an old copy")
	// ErrDiskRefuses stops a start that the disk's errors do not allow: a new node's on a full
	// disk, or one that cannot read whose the disk is. That may pass, so the caller tries again.
	ErrDiskRefuses = errors.New("the disk does not let the node start")
)

// Config describes a node. Zero values mean defaults, where there are any.
type Config struct {
	Name, Rack, Addr string
	Seeds            []string

	RepairAfter        time.Duration
	Neighbours         int
	MovesMax, MoveRate int

	SegmentBytes, CacheBytes int
	CheckpointBytes          int64
	ScrubRate                int64 // in bytes a second
	Plan                     MemoryPlan
	// These scale down the paging of backlogs, for tests.
	SpillBytes              int64
	SpillAfter              time.Duration
	FileBlocks, ChunkBlocks int

	// Memory, if set, keeps the mark that tells a crash from a disk that went back in time.
	Memory peer.Memory
	// TrustDisk does without such evidence. See peer.Start.
	TrustDisk bool

	// Clients counts the node's AMQP connections.
	Clients func() int
	// OnStart is called on the loop once the fields of Core are set.
	OnStart func()
	// OnFatal is called on the loop when the node must stop.
	OnFatal func(error)
	// Observe, if set, wraps the machine of each copy, for the simulator to watch.
	Observe func(*multiraft.Replica, multiraft.Machine) multiraft.Machine
	Log     *slog.Logger
	// Latency may be nil.
	Latency *latency.Recorder
}

// Core is the parts of a node. All but Log, Health and Disk are nil until Config.OnStart.
type Core struct {
	Log       *wal.Log
	Health    *health.Monitor
	Disk      *repair.Diagnosis
	Cold      *cold.Store
	Mesh      *peer.Mesh
	Raft      *multiraft.Host
	Repair    *repair.Service
	Scrub     *repair.Scrubber
	Queues    *queuehost.Host
	Steward   *steward.Steward
	Feed      *feed.Client
	Registrar *registrar.Registrar
	Sessions  *session.Client
	Broker    *broker.Broker

	loop           loop.Loop
	aside          *asideKeeper
	config         Config
	controller     *controller.Controller
	startedAt      time.Duration
	joined         atomic.Bool
	wasFull        bool
	clientMessages steward.Rate
	checkup        checkup
	janitor
	isolation
}

// Open recovers the node's disk, and has the loop start the node. It blocks, and
// is called before the loop runs.
func Open(l loop.Loop, fs disk.FS, net peer.Network, cfg Config) (*Core, error) {
	monitor := health.NewMonitor(cfg.Name, cfg.Log)
	diagnosis := repair.NewDiagnosis(l, cfg.Log)
	var c *Core
	log, err := wal.Open(fs, l, wal.Options{
		SegmentBytes: cfg.SegmentBytes, CacheBytes: cfg.CacheBytes, Latency: cfg.Latency,
		OnFault:    diagnosis.Fault,
		OnDamage:   func(s *wal.Stream) { c.damageFound(s.Group()) },
		Identified: func(log *wal.Log) bool { return peer.HasIdentity(log) },
		OnSynced:   func(uint64) { c.synced() },
	})
	if errors.Is(err, disk.ErrFull) || disk.IsFailure(err) {
		return nil, fmt.Errorf("%w: %w", ErrDiskRefuses, err)
	} else if err != nil {
		return nil, distrustIfCorrupt(err)
	}
	id, err := peer.BeginRun(log, peer.Start{Name: cfg.Name, Rand: l.Rand(), Memory: cfg.Memory, TrustDisk: cfg.TrustDisk, Forgot: log.LostRecords()})
	if err != nil {
		return nil, errors.Join(err, log.Close())
	}
	c = &Core{Log: log, Health: monitor, Disk: diagnosis, checkup: checkup{monitor: monitor}, loop: l, config: cfg, aside: newAsideKeeper(l, fs, cfg.Log)}
	c.Cold = c.newColdStore(fs)
	// A peer that saw this run must never find the disk unaware of it.
	log.Sync(func() {
		if err := c.start(net, id); err != nil {
			cfg.OnFatal(distrustIfCorrupt(err))
			return
		}
		cfg.OnStart()
	})
	return c, nil
}

func (c *Core) synced() {
	if c.Mesh != nil {
		c.Mesh.Synced()
	}
}

// Close notes an orderly stop, and closes the disk. The loop must have stopped.
func (c *Core) Close() error {
	if c.Registrar != nil {
		c.Raft.Stop()
		c.Mesh.Identity().EndRun()
	}
	return c.Log.Close()
}

func distrustIfCorrupt(err error) error {
	if errors.Is(err, wal.ErrCorrupt) {
		return fmt.Errorf("%w: %w", ErrUntrustedDisk, err)
	}
	return err
}

func (c *Core) start(net peer.Network, id *peer.Identity) error {
	l, cfg := c.loop, c.config
	c.startedAt = l.Now()
	c.Mesh = peer.New(l, net, c.Log, peer.Options{
		Identity: id, Addr: cfg.Addr, Latency: cfg.Latency, Log: cfg.Log, OnForeign: c.turnedAway,
		Room: c.roomForMessages, Largest: c.largestWrite,
		OnOldDisk: c.exposed, Absorb: func() bool { return c.Raft.Evidence().Absorb() },
	})
	c.Feed = feed.New(l, c.Mesh, c.Log, feed.Options{Name: cfg.Name, Rack: cfg.Rack, Seeds: cfg.Seeds, Latency: cfg.Latency, Health: c.Health, Log: cfg.Log})
	c.controller = controller.New(l, c.Mesh, controller.Options{
		RepairAfter: cfg.RepairAfter, Neighbours: cfg.Neighbours, CatalogBytesMax: cfg.Plan.Catalog, Log: cfg.Log,
	})
	c.Sessions = session.NewClient(l, c.Mesh, c.Feed, session.Limits{SendingBytes: cfg.Plan.Sending, ReceivingBytes: cfg.Plan.Receiving})
	c.Sessions.Latency = cfg.Latency
	c.Broker = broker.New(l, c.Sessions, c.Feed, broker.Options{
		Node: id.Node, Boot: id.Boot(), Mesh: c.Mesh,
		FanOutBytesMax: cfg.Plan.FanOut, StandingBytesMax: cfg.Plan.Standing, ReplyBytesMax: cfg.Plan.Receiving / 2,
		Health: c.Health, Log: cfg.Log,
	})
	c.Queues = queuehost.New(l, c.Mesh, queuehost.Options{
		Courier: c.courier, Disks: disks{c}, Changed: c.Feed.Changed, ReadBytesMax: cfg.Plan.Reading,
		SpillBytes: cfg.SpillBytes, SpillAfter: cfg.SpillAfter, Latency: cfg.Latency, Log: cfg.Log,
	})
	c.Raft = multiraft.New(l, c.Mesh, c.Log, multiraft.Options{
		NewMachine:      c.newMachine,
		Decode:          decodeState,
		OnChange:        c.replicaChanged,
		OnCommit:        c.committed,
		OnUnreadable:    c.damageFound,
		Holders:         c.holders,
		EraNotice:       steward.EraNotice,
		CheckpointBytes: cfg.CheckpointBytes, PendingBytesMax: cfg.Plan.Logging, Log: cfg.Log,
		Volatile: c.Queues.Volatile,
		Cold:     c.Cold,
		Transfer: transfer.Options{Departing: c.departing, HasRoom: c.hasRoom, Affords: c.affords, ChunkBlocks: cfg.ChunkBlocks},
	})
	c.Steward = steward.New(l, c.Mesh, c.Raft, c.Feed, c.Queues, steward.Options{MovesMax: cfg.MovesMax, MoveRate: cfg.MoveRate, Health: c.Health, Log: cfg.Log})
	if err := c.Raft.Start(); err != nil {
		return err
	}
	c.Repair = repair.New(l, c.Mesh, c.Log, c.Raft, repair.Options{Health: c.Health, Log: cfg.Log})
	c.Scrub = repair.NewScrubber(l, c.Log, cfg.ScrubRate, c.Cold.Verifier())
	c.Registrar = registrar.New(l, c.Mesh, c.Raft.Evidence(), c.Feed, c.Log, registrar.Options{Name: cfg.Name, Health: c.Health, Log: cfg.Log})
	c.Feed.Start(inventory{c.Steward, c})
	c.reviewStorage()
	loop.Every(l, storagePeriod, c.reviewStorage)
	loop.Every(l, time.Second, c.measureClients)
	loop.Every(l, tidyPeriod, func() {
		c.tidy()
		c.checkIsolation()
		c.checkDisk()
		c.checkLinks()
		c.checkup.run(l.Now(), c.Feed.Connected() || !c.Feed.Known())
	})
	return nil
}

func (c *Core) exposed(by ident.Node) {
	err := fmt.Errorf("%w: the node at %s has seen it further on than it is", ErrOldDisk, c.Mesh.AddrOf(by))
	c.Log.Sync(func() { c.config.OnFatal(err) })
}

func (c *Core) holders(g ident.Group) []ident.Node {
	if record := c.Steward.Record(g); record != nil {
		return record.Holders()
	}
	cluster := c.Feed.Cluster()
	if cluster == nil || g != ident.MetaGroup {
		return nil
	}
	if len(cluster.Voters) > 1 {
		return cluster.Voters // It cannot wait to hear from itself.
	}
	// A sole voter can have made any other node a voter without asking anybody.
	var nodes []ident.Node
	for _, n := range slices.Concat(cluster.Nodes, c.controller.Nodes()) {
		if !n.Hidden() && !n.Unwanted() && !slices.Contains(nodes, n.ID) {
			nodes = append(nodes, n.ID)
		}
	}
	return nodes
}

func (c *Core) newMachine(g *multiraft.Replica) (m multiraft.Machine) {
	if g.GroupID() == ident.MetaGroup {
		m = c.controller.Machine(g)
	} else {
		m = c.Queues.Machine(g)
	}
	if c.config.Observe != nil {
		m = c.config.Observe(g, m)
	}
	return m
}

func (c *Core) committed(took time.Duration) {
	c.config.Latency.Observe(latency.Quorum, took)
	c.Steward.Committed(took)
}

func decodeState(g ident.Group, state []byte) (any, error) {
	if g == ident.MetaGroup {
		return meta.Restore(state)
	}
	return queue.Restore(state)
}

func (c *Core) courier(g ident.Group) deadletter.Courier {
	if record := c.Steward.Record(g); record != nil {
		return c.Broker.Courier(record)
	}
	return nil
}

// foreignWait is how long a node looks for its own cluster before it takes the
// answer of another as proof of a mistake.
const foreignWait = 5 * time.Second

func (c *Core) turnedAway(addr string, other ident.Cluster) {
	err := fmt.Errorf("the node at %s is in cluster %v, but this data directory is from cluster %v: check --data and --join",
		addr, other, c.Mesh.Cluster())
	if c.loop.Now()-c.startedAt > foreignWait && !c.Mesh.MetCluster() {
		c.config.OnFatal(err)
	} else {
		c.config.Log.Warn(err.Error())
	}
}

// initWait gives the seeds time to say that there is a cluster already.
const initWait = time.Second

// Init bootstraps a cluster with this node as its only member, unless it knows of one.
func (c *Core) Init(admin meta.User, done func(bootstrapped bool, err error)) {
	if c.Feed.Known() {
		done(false, nil)
		return
	}
	if wait := c.startedAt + initWait - c.loop.Now(); wait > 0 {
		c.loop.After(wait, func() { c.Init(admin, done) })
		return
	}
	if len(c.aside.list) > 0 {
		// They may be the only copy of a cluster that the operator takes for lost.
		done(false, errors.New("this node has set aside the files of an earlier cluster: "+
			"start that cluster's other nodes, or stop this one and move the set-aside-* directories out of its data directory"))
		return
	}
	cluster := ident.Cluster(c.loop.Rand().Uint64() | 1)
	self := meta.Node{ID: c.Mesh.Self(), Name: c.config.Name, Rack: c.config.Rack, Addr: c.config.Addr, Boot: c.Mesh.Boot()}
	if err := c.Raft.Bootstrap(ident.MetaGroup, multiraft.Label{}, []ident.Node{self.ID}, controller.InitialState(cluster, self, admin)); err != nil {
		done(false, err)
		return
	}
	c.Mesh.SetCluster(cluster)
	c.Feed.Bootstrapped()
	c.config.Log.Info("bootstrapped a cluster", "cluster", cluster)
	c.Log.Sync(func() { done(true, nil) })
}

// Joined reports whether the node has had the feed in this run. Any goroutine may ask.
func (c *Core) Joined() bool { return c.joined.Load() }

// Self is what the metadata says of this node. Any goroutine may ask.
func (c *Core) Self() (meta.Node, bool) {
	if cluster := c.Feed.Cluster(); cluster != nil {
		return cluster.Node(c.Mesh.Self())
	}
	return meta.Node{}, false
}

// StepDown hands over every group that the node leads, before it stops.
func (c *Core) StepDown() {
	c.Mesh.Rest()
	c.Raft.CheckpointAll()
	c.Steward.Review()
}

// Leaders counts the groups that the node leads.
func (c *Core) Leaders() int {
	n := 0
	for _, g := range c.Raft.Replicas() {
		if g.Leading() {
			n++
		}
	}
	return n
}

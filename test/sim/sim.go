// Package sim runs whole clusters of the production code on one goroutine, with
// simulated time, network and disks, and looks for broken promises.
//
// A seed decides everything: the shape of the cluster, its delays, the clients
// (workload.go), what the operator does (operator.go, advice.go) and what goes wrong
// (faults.go). So a seed that fails once fails always, in the same way.
//
// A run has three judges. The ledger sees every turn of every node, and checks
// what must never happen (ledger.go). Once the faults end, the cluster has five
// minutes to come to rest (converge.go). Last, package history checks what the
// clients sent and got back.
//
//	go test ./test/sim                          a few seeds, and all that ever failed
//	go test ./test/sim -run Seeds -seed=41      one seed, with the story of the run
//	go test ./test/sim -run Seeds -seeds=0:10000
//	go test ./test/sim -run Ambush -seeds=0:10000    the same, with faults aimed by ambush.go
//	go test ./test/sim -run Regroups -seeds=0:10000  such faults, while several copies move at once and groups change size
//	go test ./test/sim -run Partial -seeds=0:10000   broken links, and clients that must not notice (partial.go)
//	go test ./test/sim -run Cramped -seeds=0:10000   small disks of different sizes, which fill up (cramped.go)
//	go test ./test/sim -run Drains -seeds=0:10000    one drain under load, which must finish if it is accepted (drains.go)
//	go test ./test/sim -run Lifetimes -seeds=0:10000 queues that are purged, deleted and left to end while they hold messages (lifetimes.go)
//	go test ./test/sim -run Endings -seeds=0:10000   queues that end while they owe dead letters or held jobs (endings.go)
//	go test ./test/sim -run Limits -seeds=0:1000     dead letters that fan out must stay within their vhost's bound (grants_test.go)
//	go test ./test/sim -run Policies -seeds=0:10000  policies that are repeated, abandoned, and set while their queues are declared (policies.go)
//	go test ./test/sim -run Workers -seeds=0:10000   workers that publish a result without confirms, and then ack (workers.go)
//	go test ./test/sim -run Credit -seeds=0:10000    consumers that raise, lower and drain their credit, as in AMQP 1.0 (credit.go)
//	go test ./test/sim -run LetterStorms -seeds=0:10000  chains, loops and fan-outs of dead letters, whose targets fill up and are replaced (post.go)
//	go test ./test/sim -run Imports -seeds=0:10000   imports of definitions that race, stop and are repeated (imports.go)
//	go test ./test/sim -run Backups -seeds=0:10000   backups and restores, while dead letters and delayed messages move (backups.go)
//	go test ./test/sim -run Sleeping -seeds=0:10000  each storm twice, to show that dormant copies change no frame (dormant.go)
//	go test ./test/sim -run Cells -seeds=0:10000     several of those storms, on machines of one to three cells (cells.go)
//	go test ./test/sim -run PlacementGroups -seeds=0:10000  several of them, with queues that share placements (groups.go)
//	go test ./test/sim -run Shelves -seeds=0:10000   idle queues on shelves, under the other storms (shelves.go)
//	go test ./test/sim -run Sleepers -seeds=0:10000  consumers, deliveries and timers of queues that sleep (sleepers.go)
//	go test ./test/sim -run Upgrade -seeds=0:10000   two releases in one storm, and then priorities and delays (upgrade.go)
//	go test ./test/sim -run TestUsers -seeds=0:10000 users that are imported and revoked, too many for one message (users.go)
//	go test ./test/sim -run TestDevices -seeds=0:10000  clients of MQTT that move between nodes, with wills and retained state (devices.go)
//	go test ./test/sim -run TestZones -seeds=0:10000 three zones some way apart, which fail as a whole too (zones.go)
//	go test ./test/sim -run WrongClocks -seeds=0:10000  delays, while wall clocks jump and all copies restart (clocks.go)
//	go test ./test/sim -run Stock -seeds=0:10000     many of those storms, with drifting clocks and the default flags (stock.go)
//	go test ./test/sim -run FairWeather -seeds=0:10000  drains without faults, and so without nacks or late delays (fair.go)
package sim

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/base/loop/virtual"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/net/peer/memnet"
	"github.com/drover-mq/drover/internal/server/core"
)

// Result is what a run came to.
type Result struct {
	// Err is the first thing found wrong.
	Err error
	// Trace is a checksum of every frame sent, and of when.
	Trace uint32
	// Counts say how often each kind of thing happened.
	Counts map[string]int
	// Settling is how long the cluster took to come to rest after the faults.
	Settling time.Duration
}

// Run plays one seed, and tells its story to w unless that is nil.
func Run(seed uint64, w io.Writer) Result { return run(seed, w, func(*cluster) {}) }

// run has prepare add to the storm.
func run(seed uint64, w io.Writer, prepare func(*cluster)) Result {
	return newCluster(seed, w).run(prepare)
}

func (c *cluster) run(prepare func(*cluster)) Result {
	var settling time.Duration
	err := c.play(func() {
		c.found(c.chooseShape())
		c.startWorkload()
		prepare(c)
		c.storm(c.shape.storm)
		settling = c.settle()
	})
	return Result{err, c.trace, c.counts, settling}
}

// cluster is one simulated world.
type cluster struct {
	*virtual.World
	seed  uint64
	rand  *rand.Rand
	net   *memnet.Net
	shape shape
	nodes []*node // every cell
	// drawLastCell, if set, lets machines run several cells: see cells.go.
	drawLastCell func() ident.Cell
	// atomicBytesMax, if set, takes the place of that in the nodes' plan of memory.
	atomicBytesMax int64
	// isSmall says that a scene begins with too few machines for three copies.
	isSmall bool
	disks   map[ident.Node]*identity
	// anchored gives machines an anchor, and leaves only the founder in --join. Storms go without,
	// so that their old disks are as hard to notice as can be.
	anchored bool
	anchors  map[string]*memnet.Anchor
	// founding is the first node's disk just after it has bootstrapped the cluster.
	founding snapshot

	ledger
	weather
	workload
	operator
	upgrade
	drowse
	zoning
	grouping

	story   io.Writer
	trace   uint32
	scratch []byte
	counts  map[string]int
	err     error
}

const shortOutageMax = 20 * time.Second

// shape is what stays the same throughout a run.
type shape struct {
	nodes, racks        int
	netDelay, diskDelay time.Duration
	storm               time.Duration
	// outageMax is how long a fault may last. The longest are well past every timeout.
	outageMax time.Duration
	config    core.Config
	diskBytes []int64 // none means disks that never fill by themselves
	otherPart float64 // of each such disk, taken by other files
}

func newCluster(seed uint64, story io.Writer) *cluster {
	w := virtual.NewWorld(seed)
	c := &cluster{World: w, seed: seed, rand: w.Rand(), net: memnet.New(w), story: story, counts: map[string]int{}}
	c.disks = map[ident.Node]*identity{}
	c.anchors = map[string]*memnet.Anchor{}
	c.advised = map[string][2]time.Duration{}
	c.ledger, c.weather, c.drowse = newLedger(), newWeather(), newDrowse(seed)
	c.net.Delay, c.net.Lose, c.net.Rate = c.frameDelay, c.frameLost, c.linkRate
	return c
}

func (c *cluster) chooseShape() shape {
	s := shape{
		nodes:     pick(c, 3, 3, 4, 4, 5, 5, 6, 6, 7, 9, 12),
		racks:     pick(c, 1, 2, 3, 3, 4, 6),
		netDelay:  pick(c, 100*time.Microsecond, 500*time.Microsecond, 3*time.Millisecond, 20*time.Millisecond),
		diskDelay: pick(c, 100*time.Microsecond, time.Millisecond, 5*time.Millisecond, 30*time.Millisecond),
		storm:     c.between(8*time.Second, 30*time.Second),
		outageMax: pick(c, shortOutageMax, shortOutageMax, 45*time.Second, 150*time.Second),
		config: core.Config{
			RepairAfter:     pick(c, 2*time.Second, 5*time.Second, 15*time.Second, time.Minute),
			Neighbours:      pick(c, 0, 4),
			MovesMax:        pick(c, 1, 4, 64),
			SegmentBytes:    pick(c, 8<<10, 32<<10, 256<<10),
			CacheBytes:      pick(c, 1<<10, 16<<10, 1<<20),
			CheckpointBytes: pick[int64](c, 256, 4<<10, 64<<10),
			// Mostly so small that whatever waits a moment goes to cold files.
			SpillBytes:  pick[int64](c, 8, 8, 200, 2000, 0),
			SpillAfter:  pick(c, time.Millisecond, 100*time.Millisecond, time.Second),
			FileBlocks:  pick(c, 1, 4, 64),
			ChunkBlocks: pick(c, 1, 3, 32),
		},
	}
	s.config.PartBytes = int(max(s.config.CheckpointBytes/8, 128)) // Most checkpoints and offers have several.
	// With little memory, publishes and deliveries often have to wait for their turn.
	s.config.Plan = core.PlanMemory([]int64{0, 64 << 10, 1 << 20}[s.storm%3])
	s.config.TransferBytes = []int64{0, 1}[s.storm/3%2] // So that small backlogs move leaders too.
	s.config.Plan.Catalog = 0                           // Clients expect every declaration to succeed.
	return s
}

// found starts the nodes, and returns when they have all joined.
func (c *cluster) found(s shape) {
	s.outageMax = max(s.outageMax, shortOutageMax)
	s.config.PlacementGroups, s.config.BoardAfter = c.placementGroups, c.boardAfter
	if c.atomicBytesMax != 0 {
		s.config.Plan.AtomicBytesMax = c.atomicBytesMax
	}
	if c.spillsAsUsual {
		s.config.SpillBytes = 0
	}
	c.shape = s
	c.tell("%d nodes in %d racks, network %v, disks %v, repair after %v",
		s.nodes, s.racks, s.netDelay, s.diskDelay, s.config.RepairAfter)
	for range s.nodes {
		c.addNode()
	}
	first := c.nodes[0]
	c.await("the first node starts", time.Minute, first.running)
	first.loop.Post(func() {
		first.Init(meta.User{Name: "admin"}, func(_ bool, err error) {
			c.must(err)
			c.founding = c.copyDisk(first)
		})
	})
	c.awaitNo(time.Minute, c.unrest)
}

var errAborted = errors.New("aborted")

// play runs a script, and returns the first thing that went wrong.
func (c *cluster) play(script func()) (err error) {
	defer func() {
		if p := recover(); p != nil && p != errAborted {
			c.failf("panic: %v\n%s", p, debug.Stack())
		}
		err = c.err
	}()
	script()
	return nil
}

// failf ends the run, once the present event is over.
func (c *cluster) failf(format string, args ...any) {
	if c.err == nil {
		c.err = fmt.Errorf("at %v: %s", c.Now().Round(time.Microsecond), fmt.Sprintf(format, args...))
		c.tell("FAILED: %v", c.err)
		c.tellState()
	}
}

func (c *cluster) must(err error) {
	if err != nil {
		c.failf("%v", err)
	}
}

// pass lets time pass. Only a script may call it, or await.
func (c *cluster) pass(d time.Duration) {
	if c.RunUntil(d, func() bool { return c.err != nil }) {
		panic(errAborted)
	}
}

// within reports whether done comes to hold within limit.
func (c *cluster) within(limit time.Duration, done func() bool) bool {
	for start := c.Now(); !done(); c.pass(min(time.Millisecond+(c.Now()-start)/4, 250*time.Millisecond)) {
		if c.Now()-start >= limit {
			return false
		}
	}
	return true
}

func (c *cluster) await(what string, limit time.Duration, done func() bool) {
	if !c.within(limit, done) {
		c.failf("not within %v: %s", limit, what)
		panic(errAborted)
	}
}

func pick[T any](c *cluster, choices ...T) T { return choices[c.rand.IntN(len(choices))] }

func (c *cluster) oneIn(n int) bool { return c.rand.IntN(n) == 0 }

func (c *cluster) between(least, most time.Duration) time.Duration {
	return least + time.Duration(c.rand.Int64N(int64(most-least)+1))
}

package core

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"runtime/pprof"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/amqp"
	"github.com/drover-mq/drover/internal/base/disk/memdisk"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/frontend/broker"
)

// These measure what idle copies cost when many of them are born, move, elect or restart. They are off
// because each takes many seconds, and judges nothing. Turn them on after changing those paths. See journal/dormant-copies.md.
var (
	costQueues   = flag.Int("cost", 0, "measure the cost of events with this many idle queues")
	costProfiles = flag.String("costprofiles", "", "write profiles of each measured event to this directory")
)

// tally is what all nodes have done so far.
type tally struct {
	cpu, clock                                            time.Duration
	allocations, bytes, messages, frames, syncs, logBytes uint64
}

func (r *rig) tally(frames uint64) tally {
	var usage syscall.Rusage
	var memory runtime.MemStats
	r.must(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	runtime.ReadMemStats(&memory)
	t := tally{cpu: time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), clock: r.Now(), allocations: memory.Mallocs, bytes: memory.TotalAlloc, frames: frames}
	for _, n := range r.nodes {
		if n.running {
			t.messages, t.syncs, t.logBytes = t.messages+n.Raft.Stats().Messages, t.syncs+n.Log.Stats().Syncs, t.logBytes+n.Log.Stats().WrittenBytes
		}
	}
	return t
}

func (r *rig) profileFile(name string) *os.File {
	f, err := os.Create(filepath.Join(*costProfiles, strings.ReplaceAll(name, " ", "-")))
	r.must(err)
	r.Cleanup(func() { r.must(f.Close()) })
	return f
}

// timeTurns lists, from now on, the turns that take over 20 ms of real time: the node, the simulated time and the length.
// It also adds up the real time of all turns in each 50 ms of simulated time.
func (r *rig) timeTurns() (*[]string, *[]time.Duration) {
	var long []string
	var spent []time.Duration
	began, last := r.Now(), time.Now()
	for _, n := range r.nodes {
		n.loop.AfterTurn = func() {
			if took := time.Since(last); took > 20*time.Millisecond {
				long = append(long, fmt.Sprintf("%s@%v:%v", n.name, (r.Now()-began).Round(time.Millisecond), took.Round(time.Millisecond)))
			}
			for time.Duration(len(spent))*50*time.Millisecond <= r.Now()-began {
				spent = append(spent, 0)
			}
			spent[len(spent)-1] += time.Since(last)
			last = time.Now()
		}
	}
	return &long, &spent
}

// measure logs what an event costs all nodes together, for each of the units that it returns.
func (r *rig) measure(unit string, event func() (units int)) {
	var frames uint64
	lose := r.net.Lose
	r.net.Lose = func(from, to string) bool { frames++; return lose(from, to) }
	runtime.GC()
	if *costProfiles != "" {
		r.must(pprof.WriteHeapProfile(r.profileFile(unit + ".before")))
		r.must(pprof.StartCPUProfile(r.profileFile(unit + ".cpu")))
	}
	a := r.tally(0)
	turns, spent := r.timeTurns()
	units := event()
	b := r.tally(frames)
	if r.net.Lose = lose; *costProfiles != "" {
		pprof.StopCPUProfile()
		runtime.GC()
		r.must(pprof.WriteHeapProfile(r.profileFile(unit + ".after")))
	}
	each := func(before, after uint64) float64 { return float64(after-before) / float64(units) }
	r.Logf("%-8s %6d in %6v; each: %4d µs, %4.0f allocations, %5.1f KB, %4.1f messages, %5.2f frames, %4.2f syncs, %4.0f bytes of log",
		unit, units, (b.clock - a.clock).Round(10*time.Millisecond), (b.cpu-a.cpu).Microseconds()/int64(units), each(a.allocations, b.allocations), each(a.bytes, b.bytes)/1000,
		each(a.messages, b.messages), each(a.frames, b.frames), each(a.syncs, b.syncs), each(a.logBytes, b.logBytes))
	r.Logf("%-8s long turns: %v", unit, *turns)
	var cores []string
	for _, took := range (*spent)[:min(len(*spent), 60)] {
		cores = append(cores, fmt.Sprintf("%.1f", took.Seconds()/0.05))
	}
	r.Logf("%-8s cores needed in each 50 ms: %v", unit, cores)
}

// newCostRig returns a cluster whose queues are dormant. A tenth of them have a consumer, and another tenth hold three messages.
func newCostRig(t *testing.T, nodes, racks, queues int, flags ...func(*Config)) *rig {
	r := newWorld(t, 1)
	r.flags = flags
	r.seeds = []string{"n0", "n1"}
	for i := range nodes {
		r.nodes = append(r.nodes, &machine{name: fmt.Sprint("n", i), disk: memdisk.New(), flags: func(c *Config) { c.Rack, c.SegmentBytes = fmt.Sprint("r", i%racks), 1<<20 }})
		r.start(r.nodes[i])
	}
	call(r, r.nodes[0], func(done func(bool, error)) { r.nodes[0].Init(meta.User{Name: "admin"}, done) })
	r.await("all join", func() bool { return !slices.ContainsFunc(r.nodes, func(n *machine) bool { return !n.Joined() }) })
	r.converge(r.nodes[0])
	crowds := make([]*crowd, min(queues, 100))
	for i := range crowds {
		c := &crowd{declarer: r.declarer(r.nodes[i%nodes/racks*racks])}
		c.channel = call(r, c.node, func(done func(*broker.Channel, error)) { done(c.conn.OpenChannel(c), nil) })
		crowds[i] = c
	}
	r.measure("birth", func() int {
		r.forQueues(crowds, queues, 1, func(c *crowd, name string, done func(*amqp.Error)) {
			c.channel.DeclareQueue(broker.QueueDeclare{Name: name, Durable: true}, func(_ broker.QueueInfo, err *amqp.Error) { done(err) })
		})
		r.await("all are led", func() bool { return r.leaders() == queues+1 })
		r.RunFor(time.Second)
		return queues
	})
	r.forQueues(crowds, queues, 10, func(c *crowd, name string, done func(*amqp.Error)) {
		c.channel.Consume(broker.Consume{Queue: name}, func(_ string, err *amqp.Error) { done(err) })
	})
	for i := 5; i < queues; i += 10 {
		for m := range 3 {
			c := crowds[i/10%len(crowds)]
			c.node.loop.Post(func() {
				c.channel.Publish(amqp.NewMessage("", fmt.Sprint("queue-", i), nil, make([]byte, 100)), false, uint64(i/10/len(crowds)*3+m+1))
			})
		}
	}
	r.RunFor(70 * time.Second)
	return r
}

// forQueues has the crowds share out every stride-th queue. Each does one thing at a time.
func (r *rig) forQueues(crowds []*crowd, queues, stride int, do func(c *crowd, name string, done func(*amqp.Error))) {
	next, busy := 0, len(crowds)
	for _, c := range crowds {
		var proceed func(*amqp.Error)
		proceed = func(err *amqp.Error) {
			if err != nil {
				r.Fatal(err)
			} else if i := next; i < queues {
				next += stride
				c.node.loop.Post(func() { do(c, fmt.Sprint("queue-", i), proceed) })
			} else {
				busy--
			}
		}
		proceed(nil)
	}
	r.await("all are answered", func() bool { return busy == 0 })
}

func (r *rig) leaders() (count int) {
	for _, n := range r.nodes {
		if n.running {
			count += n.Raft.Leading()
		}
	}
	return count
}

// emptyRack drains the last of six racks, and returns how many copies it had.
func (r *rig) emptyRack() (copies int) {
	var leavers []*machine
	var sel meta.Selection
	for i := 5; i < len(r.nodes); i += 6 {
		leavers, sel.Nodes, copies = append(leavers, r.nodes[i]), append(sel.Nodes, r.nodes[i].name), copies+r.nodes[i].Raft.Copies()
	}
	r.do(r.nodes[0], meta.Drain{Selection: sel})
	r.await("the rack is empty", func() bool {
		return !slices.ContainsFunc(leavers, func(n *machine) bool { return len(n.Raft.Replicas()) > 0 })
	})
	r.RunFor(time.Second)
	return copies
}

func TestCostOfAMove(t *testing.T) {
	if *costQueues == 0 {
		t.Skip("run by go test -run CostOf -cost=20000 -v")
	}
	r := newCostRig(t, 12, 6, *costQueues)
	r.measure("move", r.emptyRack)
	var seats, shelves, wakes int
	for _, n := range r.nodes {
		seats, shelves, wakes = seats+n.Raft.Shelves().Seats(), shelves+n.Raft.Shelves().Len(), wakes+int(n.Raft.Stats().Wakes)
	}
	t.Logf("%d copies are on %d shelves, and %d have woken", seats, shelves, wakes)
	r.converge(r.nodes[0])
}

// Each queue gets a message every 8 s, which is just long enough for it to board, and so costs the most.
func TestCostOfQueuesThatAreSeldomUsed(t *testing.T) {
	if *costQueues == 0 {
		t.Skip("run by go test -run CostOf -cost=20000 -v")
	}
	for _, boardAfter := range []time.Duration{-1, 0} {
		r := newRig(t, 1, 6, func(c *Config) { c.BoardAfter, c.SegmentBytes = boardAfter, 1<<20 })
		clients := make([]*client, *costQueues)
		for i := range clients {
			clients[i] = r.client(r.nodes[i%6], r.declare(r.nodes[0], fmt.Sprint("queue-", i)))
			clients[i].consume()
		}
		for range 4 {
			r.measure(fmt.Sprint("shelves ", boardAfter == 0), func() int {
				for _, c := range clients {
					c.send("x")
					r.RunFor(8 * time.Second / time.Duration(len(clients)))
				}
				return len(clients)
			})
		}
	}
}

func TestCostOfLosingADenseNode(t *testing.T) {
	if *costQueues == 0 {
		t.Skip("run by go test -run CostOf -cost=20000 -v")
	}
	r := newCostRig(t, 3, 3, *costQueues)
	r.measure("idle min", func() int {
		r.RunFor(time.Minute)
		return 3 * *costQueues
	})
	lost := r.nodes[2]
	r.crash(lost)
	r.measure("election", func() int {
		r.await("all are led", func() bool { return r.leaders() == *costQueues+1 })
		r.RunFor(time.Second)
		return lost.Raft.Leading()
	})
	r.RunFor(time.Minute)
	r.measure("start", func() int {
		r.start(lost)
		return *costQueues
	})
	r.measure("rejoin", func() int {
		r.await("its copies have rejoined", lost.Raft.Evidence().Settled)
		r.RunFor(time.Second)
		return *costQueues
	})
}

func TestCostOfRestartingAllDenseNodes(t *testing.T) {
	if *costQueues == 0 {
		t.Skip("run by go test -run CostOf -cost=20000 -v")
	}
	r := newCostRig(t, 3, 3, *costQueues)
	for _, n := range r.nodes {
		r.crash(n)
	}
	r.measure("blackout", func() int {
		r.start(r.nodes...)
		r.await("all are led", func() bool { return r.leaders() == *costQueues+1 })
		r.converge(r.nodes[0])
		return *costQueues
	})
	t.Logf("campaigns on the first node: %d", r.nodes[0].Raft.Stats().Campaigns)
}

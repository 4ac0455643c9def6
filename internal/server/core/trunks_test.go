package core

import (
	"flag"
	"fmt"
	"math"
	"slices"
	"sort"
	"testing"
	"time"

	"github.com/drover-mq/drover/internal/base/disk/memdisk"
	"github.com/drover-mq/drover/internal/base/ident"
	"github.com/drover-mq/drover/internal/control/meta"
	"github.com/drover-mq/drover/internal/queue"
	"github.com/drover-mq/drover/internal/queue/session"
)

// This counts the writes of a large cluster, with and without trunks. It is off because it takes minutes, and judges nothing.
// Turn it on after changing when frames leave. See journal/trunks.md.
var (
	packetMachines = flag.Int("packets", 0, "count the writes between so many machines of four cells")
	packetRate     = flag.Int("packetrate", 2000, "messages a second for each of those machines")
)

// farm is a cluster of machines with four cells, and queues that each have a publisher and a consumer on any cells.
type farm struct {
	*rig
	machines int
	flows    []*flow
	weights  []float64 // cumulative, by Zipf 0.8
	// writes counts those of each machine to others.
	writes   map[string]int
	confirms []time.Duration
}

type flow struct {
	farm  *farm
	via   *machine
	queue *session.Queue
}

func (f *flow) Confirm(sentAt uint64, err error) {
	f.farm.must(err)
	f.farm.confirms = append(f.farm.confirms, f.farm.Now()-time.Duration(sentAt))
}

func (f *flow) Deliver(d session.Delivery) {
	d.Passed()
	d.Settle(queue.Ack)
}
func (f *flow) Cancelled(err error) { f.farm.Fatal(err) }

func machineOf(addr string) string {
	machine, _ := ident.SplitAddress(addr)
	return machine
}

func newFarm(t *testing.T, machines, queues, trunksFrom int) *farm {
	f := &farm{rig: newWorld(t, 1), machines: machines, writes: map[string]int{}}
	f.seeds = []string{"n0", "n1"}
	f.net.Lose = func(from, to string) bool {
		if machineOf(from) != machineOf(to) {
			f.writes[machineOf(from)]++
		}
		return false
	}
	f.flags = append(f.flags, withoutShelves, func(c *Config) {
		c.TrunksFrom, c.SegmentBytes, c.LastCell = trunksFrom, 1<<20, func() ident.Cell { return 3 }
	})
	for i := range machines {
		f.nodes = append(f.nodes, &machine{name: fmt.Sprint("n", i), disk: memdisk.New(), flags: func(c *Config) { c.Rack = fmt.Sprint("r", i%6) }})
		f.start(f.nodes[i])
	}
	call(f.rig, f.nodes[0], func(done func(bool, error)) { f.nodes[0].Init(meta.User{Name: "admin"}, done) })
	haveJoined := func() bool { return !slices.ContainsFunc(f.nodes, func(n *machine) bool { return !n.Joined() }) }
	f.await("the machines join", haveJoined)
	for _, first := range f.nodes[:machines] {
		hub, _ := f.net.ListenForTrunks(f.NewLoop(), first.name)
		for number := ident.Cell(1); number <= 3; number++ {
			f.nodes = append(f.nodes, &machine{name: number.Address(first.name), disk: memdisk.New(), flags: func(c *Config) {
				c.Name, c.Addr, c.Rack, c.Cell, c.Machine, c.Trunks = first.name, first.name, first.config.Rack, number, first.Mesh.Self().Machine(), hub
			}})
			f.start(f.nodes[len(f.nodes)-1])
		}
	}
	f.await("the cells join", haveJoined)
	f.converge(f.nodes[0])
	f.addFlows(queues)
	return f
}

func (f *farm) addFlows(queues int) {
	anyCell := func() *machine { return f.nodes[f.machines+f.Rand().IntN(3*f.machines)] }
	for i := range queues {
		publisher, consumer := anyCell(), anyCell()
		anyCell := anyCell()
		anyCell.loop.Post(func() {
			anyCell.Feed.Do(meta.DeclareQueue{VHost: "/", Name: fmt.Sprint("q", i), Durable: true}, func(r meta.Result, err error) {
				f.must(err)
				w := &flow{f, publisher, publisher.Sessions.Queue(r.Queue.Group, r.Queue.Desired)}
				consumer.Sessions.Queue(r.Queue.Group, r.Queue.Desired).Consume(session.ConsumeOptions{Prefetch: 4096}, w, func(err error) {
					f.must(err)
					f.flows = append(f.flows, w)
				})
			})
		})
		f.RunFor(200 * time.Microsecond)
	}
	f.await("all queues have consumers", func() bool { return len(f.flows) == queues })
	for i, sum := 0, 0.0; i < queues; i++ {
		sum += math.Pow(float64(i+1), -0.8)
		f.weights = append(f.weights, sum)
	}
}

// load returns the writes in a second of each machine, and the confirms' times in order.
func (f *farm) load(perMachine int, length time.Duration) (writes float64, confirms []time.Duration) {
	clear(f.writes)
	f.confirms = nil
	for end := f.Now() + length; f.Now() < end && perMachine > 0; {
		w := f.flows[sort.SearchFloat64s(f.weights, f.Rand().Float64()*f.weights[len(f.weights)-1])]
		sentAt := uint64(f.Now())
		w.via.loop.Post(func() { w.queue.Publish(make([]byte, 64), 64, queue.Terms{}, w, sentAt) })
		f.RunFor(time.Duration(f.Rand().ExpFloat64() * float64(time.Second) / float64(perMachine*f.machines)))
	}
	if perMachine == 0 {
		f.RunFor(length)
	}
	for _, count := range f.writes {
		writes += float64(count)
	}
	slices.Sort(f.confirms)
	return writes / float64(f.machines) / length.Seconds(), f.confirms
}

// congest has a round trip take 2 ms, and on average 2 ms more for each thousand writes that a machine has lately made in a second.
func (f *farm) congest() {
	const memory = 100 * time.Millisecond
	rate, at := map[string]float64{}, map[string]time.Duration{}
	f.net.Delay = func(from, to string) time.Duration {
		if from = machineOf(from); from == machineOf(to) {
			return 50 * time.Microsecond
		}
		rate[from] = rate[from]*math.Exp(-float64(f.Now()-at[from])/float64(memory)) + 1/memory.Seconds()
		at[from] = f.Now()
		return time.Millisecond + time.Duration(f.Rand().Float64()*2*rate[from])*time.Microsecond
	}
}

func TestCountPackets(t *testing.T) {
	if *packetMachines == 0 {
		t.Skip("needs -packets")
	}
	for name, trunksFrom := range map[string]int{"own links": math.MaxInt, "trunks": 1} {
		t.Run(name, func(t *testing.T) {
			f := newFarm(t, *packetMachines, 200**packetMachines, trunksFrom)
			report := func(network string, rate int) {
				f.load(rate, time.Second)
				writes, confirms := f.load(rate, time.Second)
				confirms = append(confirms, 0)
				t.Logf("%s, %d messages a second: %.0f writes; p50 %v, p99 %v", network, rate, writes, confirms[len(confirms)/2], confirms[len(confirms)*98/99])
			}
			report("idle", 0)
			report("quick", *packetRate)
			f.congest()
			f.load(*packetRate, time.Second)
			report("congested", *packetRate)
		})
	}
}

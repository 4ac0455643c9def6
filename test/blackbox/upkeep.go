package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// stand attaches publishers and consumers to a node that the scene leaves alone, until the function returned
// is called. They must see no nack, no repeat and no closed channel.
func (r *run) stand(n *node, others ...string) (leave func()) {
	var done atomic.Bool
	var standing sync.WaitGroup
	more := func() bool { return !done.Load() && r.ctx.Err() == nil }
	closeWindow := r.window(ruleCalm, n.name, "")
	for _, queue := range append(others, "idle36", "idle37", "idle38", "idle39") {
		c, err := r.dial(n)
		must(err)
		must(c.declare(queue))
		r.unread.Store(queue, true)
		rd := c.reader(style{queue: queue, prefetch: 20, hold: 5}, rand.New(rand.NewPCG(r.rng.Uint64(), 0)))
		r.with(func(rec *Record) { rec.Sessions[rd.session].Bystander = true })
		standing.Go(func() {
			var publishing sync.WaitGroup
			publishing.Go(func() {
				for ; more() && !c.ch.IsClosed(); time.Sleep(50 * time.Millisecond) {
					c.publish("", queue, false)
				}
			})
			r.expect(ruleBystander, "the error that ended the reader of "+queue+" on "+n.name, nil, rd.read(more), "")
			publishing.Wait()
			c.close()
		})
	}
	return func() {
		done.Store(true)
		r.expect(ruleHang, "bystanders finish", true, r.returns(hangLimit, standing.Wait), "")
		closeWindow()
	}
}

// overlap gives orders faster than they can be carried out, through different nodes at once.
func overlap(r *run) {
	defer r.window(ruleCalm, "", "")()
	r.weigh()
	nodes := r.working()
	defer r.stand(nodes[0], "one-copy")()
	nodes = nodes[1:]
	for range 2 {
		for range 12 {
			n := nodes[r.rng.IntN(4)]
			if n.retired {
				r.order("undrain", n.name)
				n.retired = false
			} else {
				r.drain(n)
			}
			r.dawdle([]time.Duration{20 * time.Millisecond, 1500 * time.Millisecond}[r.rng.IntN(2)])
		}
		r.settle()
		r.undrainAll()

		// Each of these drains is safe alone, and together they would leave one node.
		codes := make([]int, len(nodes))
		var orders sync.WaitGroup
		for i, n := range nodes {
			orders.Go(func() { codes[i], _ = r.cli(time.Minute, "drain", n.name, "--detach", "--url", n.url()) })
		}
		orders.Wait()
		for i, n := range nodes {
			n.retired = codes[i] == 0
		}
		r.expect(ruleUnsafe, "racing drains leave three nodes", true, len(r.working()) >= copiesPerQueue, fmt.Sprint(codes))
		r.settle()
		r.undrainAll()
	}
}

// rolling follows the runbook for an upgrade, by node or by rack. Nobody else may notice, and no copy may move.
func rolling(r *run) {
	before := r.placements()
	home := r.working()[0]
	defer r.stand(home)()
	byRack, done := r.rng.IntN(2) == 0, r.rackOf(home)
	for _, n := range r.working() {
		if slices.Contains(done, n) {
			continue
		}
		batch := []*node{n}
		if byRack {
			batch = r.rackOf(n)
		}
		done = append(done, batch...)
		r.restart(batch)
		r.expect(ruleInterface, "placements after a restart", before, r.placements(), "")
	}
}

func (r *run) restart(batch []*node) {
	var names []string
	for _, n := range batch {
		names = append(names, n.name)
	}
	for _, other := range r.working() {
		if !slices.Contains(batch, other) {
			defer r.window(ruleCalm, other.name, "")()
		}
	}
	// The absence could outlast a short --repair-after, for which the runbook wants maintenance.
	maintained := r.repairAfter < time.Minute
	if maintained {
		r.order(append([]string{"maintenance", "on"}, names...)...)
	}
	r.insist(append([]string{"safe-to-stop"}, names...)...)
	for _, n := range batch {
		r.stop(n)
	}
	r.dawdle(8 * time.Second)
	if maintained {
		r.linger(6)
	}
	r.heal()
	r.awaitAnswer(batch)
	if maintained {
		r.insist(append([]string{"maintenance", "off"}, names...)...)
	}
	r.settle()
}

func (r *run) awaitAnswer(batch []*node) {
	for _, n := range batch {
		r.expect(ruleHang, n.name+" answers after a restart", true, r.eventually(hangLimit, func() bool { return n.get("/v1/status", nil) == nil }), "")
	}
}

// placements lists where the lasting queues' copies are, once the cluster has settled.
func (r *run) placements() []string { return r.listed(r.settle()) }

func (r *run) listed(s Snapshot) (list []string) {
	for _, q := range s.Queues {
		if slices.Contains(r.declared, q.Name) {
			list = append(list, q.Name+":"+strings.Join(slices.Sorted(slices.Values(q.Voters)), ","))
		}
	}
	slices.Sort(list)
	return list
}

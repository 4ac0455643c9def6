package main

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"time"
)

const (
	firstNodes   = 7
	idleQueues   = 40
	backlogQueue = "backlog" // written all the time, read only at the end
)

type scene struct {
	name string
	play func(*run)
}

// A seed picks its scene by remainder.
var scenes = []scene{
	{"storm", storm}, {"old-disk", oldDisk}, {"storm", storm}, {"rack", retireRack}, {"bulk", bulk},
	{"no-majority", noMajority}, {"attrition", attrition}, {"old-disk", oldDisk}, {"calm", calm}, {"surface", surface},
	{"blackout", blackout}, {"routes", routes}, {"second-fault", secondFault}, {"dying-drain", dyingDrain}, {"overlap", overlap},
	{"rolling", rolling}, {"recover", recovery}, {"blackout", blackout}, {"no-metadata", noMetadata}, {"lost-metadata", lostMetadata},
}

func (r *run) initAt(n *node, secretFile string) (int, string) {
	return r.cli(time.Minute, "init", "--at", n.peer(), "--secret-file", r.path(secretFile), "--user", user, "--password-file", r.path("password"))
}

// found starts a cluster, its queues and the load.
func (r *run) found() {
	must(os.WriteFile(r.path("secret"), []byte(secret), 0o600))
	must(os.WriteFile(r.path("password"), []byte(password), 0o600))
	for range firstNodes {
		r.add()
	}
	if code, out := r.initAt(r.nodes[0], "secret"); code != 0 {
		must(errors.New(out))
	}
	r.settle()
	queues := []string{backlogQueue}
	for _, s := range styles {
		queues = append(queues, s.queue)
	}
	for i := range idleQueues {
		queues = append(queues, fmt.Sprint("idle", i))
	}
	c, err := r.dial(r.nodes[0])
	must(err)
	defer c.close()
	r.declared = slices.Compact(queues)
	for _, q := range r.declared {
		must(c.declare(q))
		must(c.ch.QueueBind(q, q, "amq.direct", false, nil))
		r.unread.Store(q, true)
	}
	r.expect(ruleAvailable, "new queues confirm", true, c.fill("", 30, r.declared...), "")
	r.settle()
	r.startLoad()
	r.sleep(time.Second)
}

// drain starts a drain. From then on no node may claim convergence until it is carried out.
func (r *run) drain(n *node) {
	r.order("drain", n.name, "--detach")
	n.retired = true
	var asks sync.WaitGroup
	for _, asked := range r.working() {
		asks.Go(func() {
			var s Status
			if asked.get("/v1/status", &s) == nil {
				r.expect(ruleConverged, asked.name+" says converged before "+n.name+" is drained", false, s.premature(n.name), fmt.Sprintf("%+v", s))
			}
		})
	}
	asks.Wait()
}

func (s Status) premature(draining string) bool {
	return s.Converged && slices.ContainsFunc(s.Nodes, func(n NodeStatus) bool { return n.Name == draining && n.State != "drained" })
}

// awaitDrain runs a drain to its end, and at once judges what it claims.
func (r *run) awaitDrain(args ...string) {
	r.order(append([]string{"drain", "--timeout", healLimit.String()}, args...)...)
	s := r.snapshot(ruleDrained)
	r.with(func(rec *Record) { rec.Snapshots = append(rec.Snapshots, s) })
}

func (r *run) undrainAll() {
	for _, n := range r.nodes {
		if n.retired {
			r.order("undrain", n.name)
			n.retired = false
		}
	}
}

// storm strikes while copies move. At most one disk is ruined between two settlings.
func storm(r *run) {
	for range 4 {
		victims, strike := r.working(), func() {}
		if r.rng.IntN(2) == 0 {
			strike = damages[r.rng.IntN(len(damages))](r, victims[r.rng.IntN(3)])
			r.dawdle(2 * time.Second)
		}
		switch r.rng.IntN(5) {
		case 0:
			victims = slices.Insert(victims, r.rng.IntN(3), r.add())
			r.dawdle(1500 * time.Millisecond)
		case 1:
			r.undrainAll()
		default:
			if len(victims) > 5 {
				r.drain(victims[r.rng.IntN(3)])
			} else {
				r.undrainAll()
			}
		}
		r.dawdle(60 * time.Millisecond)
		strike()
		for range 1 + r.rng.IntN(3) {
			passing[r.rng.IntN(len(passing))](r, victims)
			r.dawdle([]time.Duration{100 * time.Millisecond, 3 * time.Second, 7 * time.Second}[r.rng.IntN(3)])
			if r.rng.IntN(12) == 0 {
				r.sleep(33 * time.Second) // Long enough for nacks, and for witnesses to be given up.
			}
			if r.rng.IntN(3) == 0 {
				r.heal()
			}
			victims = append(victims[1:], victims[0])
		}
		r.heal()
		r.settle()
		r.probe("after a heal")
	}
}

// bulk is a storm on logs large enough to be recycled, with moves slow enough to be struck halfway.
func bulk(r *run) {
	c, err := r.dial(r.working()[0])
	must(err)
	c.large = true
	for range 20 {
		r.expect(ruleAvailable, "large messages are confirmed", true, c.fill("", 10, backlogQueue, "idle1", "plain", "plain", "plain", "plain"), "")
	}
	c.close()
	r.order("moves", "limit", "10MiB/s")
	r.loop("publish large", -1, func(c *client, rng *rand.Rand) error {
		c.large = true
		for more := r.lasting(10*time.Second, rng); more() && c.fill("", 2, "plain"); {
			time.Sleep(100 * time.Millisecond)
		}
		return nil
	})
	storm(r)
}

// attrition loses all of a queue's first copies, one after another, with no operator.
// The lost nodes then return together, with disks that once formed a majority.
func attrition(r *run) {
	first := r.copiesOf("idle0")
	for _, n := range first {
		r.add()
		r.add()
		r.settle()
		r.kill(n)
		if r.rng.IntN(2) == 0 { // Interrupt the repair.
			r.sleep(min(r.repairAfter, 5*time.Second))
			r.dawdle(2 * time.Second)
			other := r.working()[0]
			r.kill(other)
			r.launch(other)
		}
		r.settle()
	}
	r.heal()
	r.settle()
	r.probe("after replaced nodes returned")

	// A disk from before a drain brings back copies that have been removed.
	n := r.working()[0]
	strike := damages[1+r.rng.IntN(2)](r, n)
	r.drain(n)
	r.awaitDrain(n.name)
	if r.rng.IntN(2) == 0 {
		r.undrainAll()
		r.settle()
	}
	strike()
	r.heal()
}

// calm only moves copies, which must cause no nack.
func calm(r *run) {
	defer r.window(ruleCalm, "", "")()
	for range 4 {
		n := r.working()[0]
		r.drain(n)
		if r.rng.IntN(3) > 0 {
			r.awaitDrain(n.name)
			r.settle()
		}
		r.undrainAll()
		r.add()
		r.dawdle(2 * time.Second)
		r.settle()
	}
}

// retireRack drains a rack with dead nodes in it, switches it off, and then loses one more rack.
func retireRack(r *run) {
	rack := r.rackOf(r.working()[0])
	dead := rack[:1+r.rng.IntN(len(rack))]
	if r.rng.IntN(2) == 0 {
		r.isolate(dead...)
	}
	r.kill(dead...)
	for _, n := range rack {
		n.retired = true
	}
	r.awaitDrain("--rack", rack[0].rack)
	r.kill(rack...)
	r.kill(r.rackOf(r.working()[0])...)
	r.probe("with the drained rack off and another dead")
	r.heal()
	r.settle()

	// Retirement sticks to the name, even on an empty disk.
	emptyDisk(r, rack[0])()
	r.heal()
	r.sleep(3 * time.Second)
	r.settle()

	// A node that was dead when it was drained and removed must clear itself.
	r.undrainAll()
	r.settle()
	n := r.working()[0]
	r.kill(n)
	n.retired = true
	r.awaitDrain(n.name)
	r.order("remove", n.name)
	r.order("remove", n.name)
	r.launch(n)
	r.awaitClean(n, healLimit)
	reap(n)
}

// copiesOf returns a queue's leader and then its followers.
func (r *run) copiesOf(queue string) (nodes []*node) {
	s := r.settle()
	q := s.Queues[slices.IndexFunc(s.Queues, func(q Placement) bool { return q.Name == queue })]
	for _, name := range q.Voters {
		if name == q.Leader {
			nodes = slices.Insert(nodes, 0, r.named(name))
		} else {
			nodes = append(nodes, r.named(name))
		}
	}
	return nodes
}

// pester publishes to and gets from a queue through every working node, for a time in which rule forbids success.
// Each get has its own connection, and nothing is acked.
func (r *run) pester(rule, queue string, d time.Duration) {
	defer r.window(rule, "", queue)()
	for end := time.Now().Add(d); time.Now().Before(end); r.sleep(3 * time.Second) {
		for i, n := range r.nodes {
			if n.cmd == nil {
				continue
			}
			r.clients.Go(func() {
				if c, err := r.dial(n); err == nil {
					defer c.close()
					c.publish("", queue, false)
				}
			})
			r.clients.Go(func() {
				if c, err := r.dial(n); err == nil {
					defer c.close()
					_, _ = c.reader(style{queue: queue, hold: 1, shared: true}, rand.New(rand.NewPCG(uint64(i), 0))).getOne()
				}
			})
		}
	}
}

// oldDisk cuts F off, confirms on L and N, stops L, brings N back without those messages, and heals F.
// N and F then look like a majority, and must not act as one.
func oldDisk(r *run) {
	const queue = "idle0"
	r.order("moves", "pause") // Otherwise a repair may replace F, and the scene is another.
	copies := r.copiesOf(queue)
	r.rng.Shuffle(len(copies), func(i, j int) { copies[i], copies[j] = copies[j], copies[i] })
	l, n, f := copies[0], copies[1], copies[2]
	kind := r.rng.IntN(3)
	r.say("L=%s N=%s F=%s", l, n, f)
	strike := damages[kind](r, n)
	r.isolate(f)
	c, err := r.dial(l)
	must(err)
	r.expect(ruleAvailable, "two of three copies confirm", true, c.fill("", 20, queue), "")
	go c.close()
	r.dawdle([]time.Duration{time.Millisecond, 2 * time.Second}[r.rng.IntN(2)])
	r.kill(l, n)
	strike()
	if r.rng.IntN(3) == 0 { // No witness may rely on its memory.
		rest := r.working()
		r.kill(rest...)
		for _, o := range rest {
			r.launch(o)
		}
	}
	r.launch(n)
	r.net.reset() // What L sent to F must be lost, not late.
	r.sleep(100 * time.Millisecond)
	r.net.heal()
	// Of a copy taken in the same boot only L may know, and L is waited for only 30 s.
	r.pester(ruleStale, queue, []time.Duration{39 * time.Second, 39 * time.Second, 21 * time.Second}[kind])
	r.heal()
	r.insist("moves", "resume")
}

// noMajority kills two of a queue's copies and drains the third, which must wait, say why, and go on unaided.
func noMajority(r *run) {
	const queue = "idle0"
	copies := r.copiesOf(queue)
	r.rng.Shuffle(len(copies), func(i, j int) { copies[i], copies[j] = copies[j], copies[i] })
	last := copies[0]
	r.kill(copies[1:]...)
	r.pester(ruleMinority, queue, 6*time.Second)
	code, out := r.operate("drain", last.name, "--timeout", "8s")
	r.expect(ruleUnsafe, "draining the last live copy is refused or delayed", true, code == 3 || code == 4, fmt.Sprint(code, out))
	last.retired = code == 4
	var s Status
	asked := r.working()[0]
	reported := r.eventually(time.Minute, func() bool {
		return asked.get("/v1/status", &s) == nil &&
			slices.ContainsFunc(s.Blocked, func(b struct{ Queue, Reason string }) bool { return b.Queue == queue && b.Reason != "" })
	})
	r.expect(ruleUnsafe, "the queue is reported as blocked", true, reported, fmt.Sprintf("%+v", s))
	r.expect(ruleConverged, "converged with a queue blocked", false, s.Converged, "")
	r.pester(ruleMinority, queue, time.Duration(3+30*r.rng.IntN(2))*time.Second)
	r.launch(copies[1])
	r.probe("with one of two dead nodes back")
	r.heal()
}

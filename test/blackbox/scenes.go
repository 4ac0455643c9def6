package main

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"time"
)

const (
	idleQueues   = 40
	backlogQueue = "backlog" // written all the time, read only at the end
)

type scene struct {
	name string
	play func(*run)
	setting
}

// A setting is the cluster that a scene begins with. Zero is seven nodes under load, with a --repair-after drawn from the seed.
type setting struct {
	founders int
	defaults bool // --repair-after is the default
	unloaded bool // no client runs but the scene's own
	faulty   bool // the binary is the one built with `-tags faults`
	env      []string
	// keepsFirstDisk has the first node found the cluster before any other starts.
	keepsFirstDisk bool
	anchored       bool // machines keep their anchors across reboots, and --join names only the founder once the cluster has grown
	// previousPercent is how many starts in a hundred are of the previous release. A scene may change it.
	previousPercent int
}

// sets are what --set chooses from. A seed picks its scene by remainder.
var sets = map[string][]scene{
	"common": commonScenes, "large": largeScenes, "aimed": aimedScenes,
	"regressions": regressionScenes, "restarts": restartScenes, "waits": waitScenes, "rollbacks": rollbackScenes,
	"mistakes": mistakeScenes, "fills": fillScenes, "anchors": anchorScenes, "strains": strainScenes,
	"features": featureScenes, "releases": releaseScenes,
}

func scenesNamed(name string) []scene {
	for _, set := range sets {
		if i := slices.IndexFunc(set, func(s scene) bool { return s.name == name }); i >= 0 {
			return set[i : i+1]
		}
	}
	return nil
}

var commonScenes = []scene{
	{name: "storm", play: storm},
	{name: "old-disk", play: oldDisk},
	{name: "storm", play: storm},
	{name: "rack", play: retireRack},
	{name: "bulk", play: bulk},
	{name: "no-majority", play: noMajority},
	{name: "attrition", play: attrition},
	{name: "old-disk", play: oldDisk},
	{name: "calm", play: calm},
	{name: "surface", play: surface},
	{name: "blackout", play: blackout},
	{name: "routes", play: routes},
	{name: "second-fault", play: secondFault},
	{name: "dying-drain", play: dyingDrain},
	{name: "overlap", play: overlap},
	{name: "rolling", play: rolling},
	{name: "recover", play: recovery},
	{name: "blackout", play: blackout},
	{name: "no-metadata", play: noMetadata},
	{name: "lost-metadata", play: lostMetadata},
}

func (r *run) initAt(n *node, secretFile string) (int, string) {
	return r.cli(time.Minute, "init", "--at", n.peer(), "--secret-file", r.path(secretFile), "--user", user, "--password-file", r.path("password"))
}

// mustInit does nothing to a cluster that exists.
func (r *run) mustInit() {
	if code, out := r.initAt(r.nodes[0], "secret"); code != 0 {
		must(errors.New(out))
	}
}

func (r *run) stage(s setting) {
	r.setting = s
	r.founders = cmp.Or(s.founders, 7)
	r.repairAfter = []time.Duration{2 * time.Second, 5 * time.Second, time.Minute}[r.rng.IntN(3)]
	if s.defaults {
		r.repairAfter = time.Minute
	}
	if s.faulty {
		r.drover += "-faults"
	}
}

// found starts a cluster, its queues and the load.
func (r *run) found() {
	must(os.WriteFile(r.path("secret"), []byte(secret), 0o600))
	must(os.WriteFile(r.path("password"), []byte(password), 0o600))
	if r.keepsFirstDisk {
		r.foundAlone()
	}
	for len(r.nodes) < r.founders {
		r.add()
	}
	r.mustInit()
	r.settle()
	r.grown = true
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
	if !r.unloaded {
		r.startLoad()
		r.sleep(time.Second)
	}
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
			r.linger(8)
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
			r.crash(other)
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

// cast deals a queue's copies the three parts of a trap: L keeps everything, N forgets, and F lags.
func (r *run) cast(queue string) (l, n, f *node) {
	copies := r.copiesOf(queue)
	r.rng.Shuffle(len(copies), func(i, j int) { copies[i], copies[j] = copies[j], copies[i] })
	r.say("L=%s N=%s F=%s", copies[0], copies[1], copies[2])
	return copies[0], copies[1], copies[2]
}

// pester nags a queue for a time in which rule forbids success.
func (r *run) pester(rule, queue string, d time.Duration) {
	defer r.window(rule, "", queue)()
	r.nag(queue, d)
}

// nag publishes to and gets from a queue through every running node. Each get has its own connection, and nothing is acked.
func (r *run) nag(queue string, d time.Duration) {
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
	paused := r.rng.IntN(2) == 0
	if paused {
		r.order("moves", "pause")
	}
	l, n, f := r.cast(queue)
	strike := damages[r.rng.IntN(3)](r, n)
	r.isolate(f)
	c, err := r.dial(l)
	must(err)
	r.expect(ruleAvailable, "two of three copies confirm", true, c.fill("", 20, queue), "")
	go c.close()
	r.dawdle([]time.Duration{time.Millisecond, 2 * time.Second}[r.rng.IntN(2)])
	r.crash(l, n)
	strike()
	if r.rng.IntN(3) == 0 { // Nobody may rely on its memory.
		rest := r.working()
		r.crash(rest...)
		r.boot(time.Millisecond, rest...)
	}
	r.launch(n)
	r.net.reset() // What L sent to F must be lost, not late.
	r.sleep(100 * time.Millisecond)
	r.net.heal()
	if paused || r.repairAfter == time.Minute {
		r.pester(ruleStale, queue, r.outage())
	} else {
		r.nag(queue, r.outage()) // A repair may have replaced F in time. The rules for loss and order still judge.
	}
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
	r.pester(ruleMinority, queue, []time.Duration{3 * time.Second, r.outage()}[r.rng.IntN(2)])
	r.launch(copies[1])
	r.probe("with one of two dead nodes back")
	r.heal()
}

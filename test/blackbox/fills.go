package main

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"time"
)

// fillScenes strike while a copy follows its queue's log and still lacks older bodies, or while a lease on deliveries runs out.
var fillScenes = []scene{
	{"hollow-voter-3", hollowVoter, setting{founders: 3, defaults: true}},
	{"hollow-voter-5", hollowVoter, setting{founders: 5, defaults: true}},
	{"hollow-drain", hollowDrain, setting{founders: 5, defaults: true}},
	{"hollow-storm", hollowStorm, setting{founders: 5, defaults: true}},
	{"hollow-old-disk", hollowOldDisk, setting{founders: 5, defaults: true}},
	{"hollow-salvage", hollowSalvage, setting{founders: 3, defaults: true}},
	{"disks-in-turn", disksInTurn, setting{founders: 4, defaults: true}},
	{"reboot-beside-emptied", rebootBesideEmptied, setting{founders: 7, defaults: true}},
	{"stutter", stutter, setting{founders: 5, defaults: true}},
}

// heapCount large messages take some ten seconds to fetch at heapLimit.
const (
	heapCount = 300
	heapLimit = "4MiB/s"
)

// heap adds a backlog to the trap's queue, and gives the log time to let go of it.
func (r *run) heap(through *node) {
	c, err := r.dial(through)
	must(err)
	defer c.close()
	for range heapCount / 10 {
		c.large = true
		r.expect(ruleAvailable, "large messages are confirmed", true, c.fill("", 10, trapQueue), "")
		c.large = false
		r.expect(ruleAvailable, "small messages are confirmed", true, c.fill("", 100, trapQueue), "")
	}
	r.sleep(4 * time.Second)
}

var fetchedMetric = regexp.MustCompile(`(?m)^drover_snapshot_received_bytes_total\S* (\S+)$`)

// fetched is how many bytes of bodies a node has fetched since it started.
func (n *node) fetched() int {
	_, page := fetch(n.url() + "/metrics")
	match := fetchedMetric.FindSubmatch(page)
	if match == nil {
		return 0
	}
	count, _ := strconv.ParseFloat(string(match[1]), 64) // Zero fails the scene.
	return int(count)
}

// hollow leaves F a voter that has just begun to fetch a backlog which L and N confirmed without it.
// It has only lagged, so no disk has failed yet.
func (r *run) hollow() (l, n, f *node) {
	l, n, f = r.cast(trapQueue)
	r.hollowWith(l, f)
	return l, n, f
}

func (r *run) hollowWith(l, f *node) {
	r.order("moves", "limit", heapLimit)
	r.stop(f)
	r.heap(l)
	r.launch(f)
	if !r.eventually(time.Minute, func() bool { return f.fetched() > 2<<20 }) || f.fetched() > heapCount*largeBytes/2 {
		must(fmt.Errorf("%s was not caught in mid-fill: it has fetched %d bytes", f, f.fetched()))
	}
	var s Status
	must(l.get("/v1/status", &s))
	code, out := r.operate("safe-to-stop", l.name)
	if fetched := f.fetched(); fetched < heapCount*largeBytes*3/4 {
		r.say("%s has fetched %d bytes", f, fetched)
		r.expect(ruleConverged, "converged with a voter in mid-fill", false, s.Converged, "")
		r.expect(ruleUnsafe, "exit code of safe-to-stop beside a voter in mid-fill", 3, code, out)
	}
}

// nibble keeps a slow reader at the head of the trap's queue, and a publisher at its tail.
func (r *run) nibble() {
	r.spray([]string{trapQueue}, 100*time.Millisecond)
	r.follow([]string{trapQueue}, 20*time.Millisecond)
}

// hollowVoter destroys L's disk when F has the longest log, and only N has the older bodies.
func hollowVoter(r *run) {
	for round := range 3 {
		l, n, f := r.hollow()
		r.isolate(n)
		r.awaitConfirms(l, []string{trapQueue}, 3*time.Second)
		r.say("%s has fetched %d bytes", f, f.fetched())
		emptyDisk(r, l)()
		r.net.reset() // What L sent to N must be lost, not late.
		r.sleep(100 * time.Millisecond)
		r.net.heal()
		if round == 0 {
			r.nibble()
		}
		if r.rng.IntN(2) == 0 {
			r.kill(f)
			r.launch(f)
		}
		r.probeThrough(n, "with a voter in mid-fill, and the third disk destroyed")
		r.heal()
		r.insist("moves", "limit", "off")
		r.settle()
	}
}

// hollowDrain drains L beside a voter in mid-fill. As soon as that is said to be done, L's disk and N's are destroyed.
func hollowDrain(r *run) {
	for range 2 {
		l, n, f := r.hollow()
		r.drain(l)
		for range 3 {
			r.dawdle(3 * time.Second)
			r.pause(f)
			r.dawdle(3 * time.Second)
			r.resume(f)
		}
		r.awaitDrain(l.name)
		emptyDisk(r, l)()
		emptyDisk(r, n)()
		r.probe("with the drained disk and one more destroyed")
		r.heal()
		r.insist("moves", "limit", "off")
		r.settle()
		r.undrainAll()
	}
}

// hollowStorm lets passing faults strike while a voter and the targets of a drain fill, and the queue flows.
func hollowStorm(r *run) {
	for round := range 3 {
		l, n, f := r.hollow()
		if round == 0 {
			r.nibble()
		}
		r.drain([]*node{l, n}[r.rng.IntN(2)])
		for range 4 {
			victims := append([]*node{l, n, f}, r.others(l, n, f)...)
			r.rng.Shuffle(3, func(i, j int) { victims[i], victims[j] = victims[j], victims[i] })
			passing[r.rng.IntN(len(passing))](r, victims)
			r.dawdle(2 * time.Second)
			r.heal()
			r.dawdle(3 * time.Second)
		}
		r.insist("moves", "limit", "off")
		r.settle()
		r.undrainAll()
	}
}

// hollowOldDisk takes N back to before the backlog while F fills. F's log is then the longest in reach, but only L has the bodies.
func hollowOldDisk(r *run) {
	for range 2 {
		l, n, f := r.cast(trapQueue)
		restore := r.snapshotDisk(n)
		r.hollowWith(l, f)
		r.crash([][]*node{{l, n}, r.nodes}[r.rng.IntN(2)]...)
		restore()
		r.boot(100*time.Millisecond, slices.DeleteFunc(r.others(l), func(o *node) bool { return o.cmd != nil })...)
		r.pester(ruleStale, trapQueue, 9*time.Second)
		r.heal()
		r.insist("moves", "limit", "off")
	}
}

// rotBacklog flips a bit in every mebibyte of a node's cold files.
func (r *run) rotBacklog(n *node) {
	r.maySetAside = true
	flipped := 0
	for _, path := range filesIn(filepath.Join(n.dir, "wal", "cold")) {
		data, _ := os.ReadFile(path) // A running node may have deleted it.
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		if err != nil {
			continue
		}
		for at := 1 << 20; at < len(data); at += 1 << 20 {
			_, err = file.WriteAt([]byte{data[at] ^ 0x10}, int64(at))
			must(err)
			flipped++
		}
		file.Close()
	}
	if r.say("flipped %d bits on %s", flipped, n); flipped == 0 {
		must(fmt.Errorf("%s has no backlog in cold files", n))
	}
}

// hollowSalvage damages L's backlog while F lacks it and N is off. N has it all, so salvage may give up nothing.
func hollowSalvage(r *run) {
	l, n, _ := r.hollow()
	r.kill(n)
	r.rotBacklog(l)
	r.nibble()
	r.sleep(15 * time.Second)
	r.cli(time.Minute, "salvage", trapQueue, "--accept-loss", "--save", r.path("salvaged.jsonl"), "--url", l.url())
	r.heal()
	r.insist("moves", "limit", "off")
}

// rebootBesideEmptied cuts a node's power well after another's disk was destroyed, in mid-repair. That is an ordinary event.
func rebootBesideEmptied(r *run) {
	r.weigh()
	for range 4 {
		r.settle()
		nodes := r.working()
		emptyDisk(r, nodes[0])()
		r.launch(nodes[0])
		r.sleep(4 * time.Second)
		r.cutPower(nodes[1])
		r.launch(nodes[1])
		r.rebooted = nil // So no operator helps.
		r.expectService(nodes[1], fmt.Sprintf("%2d nodes: one disk replaced, another node loses power", len(r.nodes)))
	}
}

// disksInTurn ruins each of a deep queue's disks in turn, the next as soon as the cluster is said to have converged.
func disksInTurn(r *run) {
	copies := r.copiesOf(trapQueue)
	var strikes []func()
	for _, n := range copies {
		strikes = append(strikes, []func(){r.snapshotDisk(n), emptyDisk(r, n)}[r.rng.IntN(3)/2])
	}
	r.heap(copies[0])
	r.order("moves", "limit", heapLimit)
	r.spray([]string{trapQueue}, 100*time.Millisecond)
	for i, strike := range strikes {
		r.settle()
		strike()
		r.heal()
		r.eventually(time.Minute, func() bool { return copies[i].get("/readyz", nil) == nil })
	}
}

// stutter freezes and cuts off the nodes of competing readers, for about as long as a lease and the wait
// for a silent node last, while leaders change and copies move.
func stutter(r *run) {
	queues := r.declareMore("contested", 3, 1)
	for home := range r.nodes {
		for _, q := range queues {
			r.loop("read "+q, home, func(c *client, rng *rand.Rand) error {
				return c.reader(style{queue: q, prefetch: 100, hold: 5, shared: true}, rng).read(r.lasting(time.Minute, rng))
			})
		}
	}
	r.spray(queues, 5*time.Millisecond)
	for round := range 16 {
		nodes := slices.Clone(r.nodes)
		r.rng.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
		if round%8 == 0 {
			r.settle()
			r.undrainAll()
			r.drain(nodes[2])
		}
		[]func(){
			func() { r.pause(nodes[0]) },
			func() { r.isolate(nodes[0]) },
			func() { r.cut(r.nodes, nodes[:1]) },
			func() { r.cut(nodes[:1], r.nodes) },
		}[r.rng.IntN(4)]()
		r.dawdle(5 * time.Second)
		if r.rng.IntN(2) == 0 {
			r.crash(nodes[1])
			r.launch(nodes[1])
		}
		r.dawdle(5 * time.Second)
		r.heal()
		r.dawdle(2 * time.Second)
	}
}

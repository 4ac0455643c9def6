package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

// largeScenes take more nodes, load, data or time.
var largeScenes = []scene{
	{name: "cut-off", play: cutOff},
	{name: "crowded-storm", play: both(crowd, storm)},
	{name: "deep-storm", play: both(deepen, storm)},
	{name: "many-storm", play: both(multiply, storm)},
	{name: "farewell", play: farewell},
	{name: "crowded-cut-off", play: both(crowd, cutOff)},
	{name: "deep-moves", play: both(deepen, struckMoves)},
	{name: "many-rack", play: both(multiply, retireRack)},
	{name: "hold-back", play: holdBack},
	{name: "crowded-rack", play: both(crowd, retireRack)},
	{name: "deep-blackout", play: both(deepen, blackout)},
	{name: "crowded-moves", play: both(crowd, struckMoves)},
	{name: "new-address", play: newAddress},
}

func both(prepare, play func(*run)) func(*run) {
	return func(r *run) {
		prepare(r)
		r.settle()
		play(r)
	}
}

// declareMore adds lasting queues, each with a backlog, through several connections.
func (r *run) declareMore(prefix string, count, backlog int) (queues []string) {
	for i := range count {
		queues = append(queues, fmt.Sprint(prefix, i))
	}
	var declaring sync.WaitGroup
	for part := range slices.Chunk(queues, (count+7)/8) {
		c, err := r.dial(r.working()[0])
		must(err)
		declaring.Go(func() {
			defer c.close()
			for _, q := range part {
				r.expect(ruleAvailable, "the error of declaring "+q, nil, c.declare(q), "")
				r.unread.Store(q, true)
			}
			const step = 500
			for left := backlog; left > 0; left -= step {
				r.expect(ruleAvailable, "new queues confirm", true, c.fill("", min(left, step), part...), "")
			}
		})
	}
	declaring.Wait()
	r.declared = append(r.declared, queues...)
	return queues
}

// spray keeps a publisher on every node, which sends to one of the queues after each pause.
func (r *run) spray(queues []string, pause time.Duration) {
	for home := range r.nodes {
		r.loop("spray", home, func(c *client, rng *rand.Rand) error {
			for more := r.lasting(time.Minute, rng); more() && !c.ch.IsClosed(); time.Sleep(pause) {
				c.publish("", queues[rng.IntN(len(queues))], false)
			}
			return nil
		})
	}
}

// follow keeps one reader on each queue, in the styles that ack, with a pause before each delivery.
func (r *run) follow(queues []string, pause time.Duration) {
	for i, q := range queues {
		s := []style{{prefetch: 100}, {prefetch: 100, hold: 60}, {prefetch: 1, requeue: true}}[i%3]
		s.queue = q
		r.loop("read "+q, -1, func(c *client, rng *rand.Rand) error {
			more := r.lasting(40*time.Second, rng)
			return c.reader(s, rng).read(func() bool {
				time.Sleep(pause)
				return more()
			})
		})
	}
}

func (r *run) growTo(size int) {
	for len(r.nodes) < size {
		r.add()
	}
	r.awaitAnswer(r.nodes)
	s := r.settle()
	for _, n := range r.nodes {
		held := len(s.Replicas[n.name])
		r.expect(ruleInterface, n.name+" has at least half an even share", true, 2*held*size >= copiesPerQueue*len(r.declared), fmt.Sprint(held))
	}
}

// crowd grows the cluster, and loads it so that every node hears from nearly every other many times a second.
func crowd(r *run) {
	r.growTo(14 + r.rng.IntN(3))
	queues := r.declareMore("busy", 64, 1)
	r.spray(queues, 4*time.Millisecond)
	r.follow(queues, 0)
}

// deepen adds queues whose state alone is large, and which change at both ends while they are copied.
func deepen(r *run) {
	queues := r.declareMore("deep", 8, 30_000)
	r.spray(queues, 8*time.Millisecond)
	r.follow(queues[:6], 8*time.Millisecond)
}

// multiply adds so many queues that the metadata is large, and that a drain takes many rounds.
func multiply(r *run) {
	queues := r.declareMore("many", 2000, 5)
	r.spray(queues, 15*time.Millisecond)
	r.follow(queues[:12], 0)
}

// struckMoves starts moves in either direction again and again, and strikes within their first moments.
func struckMoves(r *run) {
	for range 8 {
		victims := r.working()
		if len(victims) == len(r.nodes) {
			r.drain(victims[r.rng.IntN(3)])
		} else {
			r.undrainAll()
		}
		r.dawdle([]time.Duration{100 * time.Millisecond, time.Second}[r.rng.IntN(2)])
		passing[r.rng.IntN(len(passing))](r, victims)
		r.dawdle(3 * time.Second)
		r.linger(8)
		r.heal()
		r.settle()
	}
	r.probe("after moves under faults")
}

// holdBack kills four nodes of thirteen. Nothing may move until an operator drains them.
func holdBack(r *run) {
	r.growTo(13)
	before, rack := r.placements(), r.rackOf(r.nodes[0])
	r.kill(rack...)
	r.sleep(r.repairAfter + 15*time.Second)
	r.expect(ruleInterface, "placements while repair holds back", before, r.listed(r.snapshot(ruleMembers)), "")
	r.probe("with more than a quarter of the nodes dead")
	for _, n := range rack {
		n.retired = true
	}
	r.awaitDrain("--rack", rack[0].rack)
	r.heal()
}

// newAddress kills two of a queue's copies. One returns with its disk at another address, and must make a majority again.
// The other returns at another address too, with its disk or an empty one.
func newAddress(r *run) {
	for round := range 2 {
		copies := r.copiesOf(fmt.Sprint("idle", round))
		r.rng.Shuffle(len(copies), func(i, j int) { copies[i], copies[j] = copies[j], copies[i] })
		if r.rng.IntN(2) == 0 {
			r.isolate(copies[:2]...)
		}
		r.kill(copies[:2]...)
		r.dawdle(5 * time.Second)
		for _, n := range copies[:2] {
			n.moves++
			must(r.net.attach(n))
		}
		r.net.heal()
		r.launch(copies[0])
		r.probe("with a disk at a new address")
		if r.rng.IntN(2) == 0 {
			r.settle()
			emptyDisk(r, copies[1])()
		}
		r.heal()
		r.settle()
		r.probeEverywhere("after addresses changed")
	}
}

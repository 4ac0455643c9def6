package main

import (
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"sync/atomic"
	"time"
)

// strainScenes strike at what a cluster does under strain: busy clients, links that work one way, and disks that fill.
var strainScenes = []scene{
	{"busy-metadata-leader", busyMetadataLeader, setting{founders: 16, defaults: true}},
	{"half-links", halfLinks, setting{founders: 5, defaults: true}},
	{"full-followers-3", fullFollowers, setting{founders: 3, defaults: true, faulty: true, env: smallDisks}},
	{"full-followers-5", fullFollowers, setting{founders: 5, defaults: true, faulty: true, env: smallDisks}},
}

// smallDisks make the log's files small enough for a burst to outrun the spare ones.
var smallDisks = []string{fmt.Sprint("DROVER_FAULT_DISK_BYTES=", 120<<20)}

// busyMetadataLeader loads the metadata's leader with clients until it hands over. The first handover
// must cost no nack. At the later ones, that node is killed or frozen at once.
func busyMetadataLeader(r *run) {
	const handing = "handing the metadata to"
	queues := r.declareMore("busy", 2, 1)
	for _, strike := range []func(*node){nil, func(n *node) { r.kill(n) }, r.pause} {
		leader := r.named(r.settle().Status.MetadataLeader)
		before := strings.Count(r.logSinceLaunch(leader), handing)
		calm := r.window(ruleCalm, "", "")
		var done atomic.Bool
		for _, q := range queues {
			c, err := r.dial(leader)
			must(err)
			r.clients.Go(func() {
				defer c.close()
				for !done.Load() && c.fill("", 200, q) {
					time.Sleep(40 * time.Millisecond)
				}
			})
			c2, err := r.dial(leader)
			must(err)
			r.clients.Go(func() {
				defer c2.close()
				rd := c2.reader(style{queue: q, prefetch: 500, shared: true}, rand.New(rand.NewPCG(1, 0)))
				_ = rd.read(func() bool { return !done.Load() }) // Its node may be struck.
			})
		}
		handed := false
		for end := time.Now().Add(time.Minute); !handed && time.Now().Before(end); r.sleep(2 * time.Millisecond) {
			handed = strings.Count(r.logSinceLaunch(leader), handing) > before
		}
		r.expect(ruleInterface, leader.name+" hands the metadata over", true, handed, "")
		if strike == nil {
			r.sleep(3 * time.Second)
			calm()
		} else {
			strike(leader)
		}
		done.Store(true)
		through := r.working()[0]
		code, out := r.cli(promptLimit, "vhost", "add", fmt.Sprint("after-", r.now().Milliseconds()), "--url", through.url())
		r.expect(rulePrompt, "exit code of a change to the metadata after a handover", 0, code, out)
		r.expectService(through, "16 nodes: the metadata leaves a busy node")
		r.heal()
	}
}

// halfLinks cuts one direction between two nodes, whichever of them dialled, and sometimes resets
// every link first or afterwards. Competing readers are on every node. A broken link may cost no nack.
func halfLinks(r *run) {
	queues := r.declareMore("contested", 3, 1)
	for home := range r.nodes {
		for _, q := range queues {
			r.loop("read "+q, home, func(c *client, rng *rand.Rand) error {
				return c.reader(style{queue: q, prefetch: 100, hold: 5, shared: true}, rng).read(r.lasting(time.Minute, rng))
			})
		}
	}
	r.spray(queues, 10*time.Millisecond)
	defer r.window(ruleCalm, "", "")()
	for range 6 {
		pair := r.working()[:2]
		for _, way := range [][2]int{{0, 1}, {1, 0}} {
			from, to := pair[way[0]], pair[way[1]]
			r.cut([]*node{from}, []*node{to})
			if r.rng.IntN(3) == 0 {
				r.net.reset()
			}
			r.expectService(from, " 5 nodes: a link works one way, from its mute end")
			r.expectService(to, " 5 nodes: a link works one way, from its deaf end")
			r.dawdle(10 * time.Second)
			r.heal()
			r.dawdle(2 * time.Second)
		}
	}
}

// fullFollowers has another program fill the disks of a queue's followers, or of one while the other is
// dead, just as a burst is on its way to them. Whatever the leader does with the entries that they refuse,
// every message must arrive once and in order when there is room again.
func fullFollowers(r *run) {
	q := r.declareMore("bursts", 1, 1)[0]
	r.follow([]string{q}, 0)
	for round := range 6 {
		copies := r.copiesOf(q)
		leader, full := copies[0], copies[1:]
		c, err := r.dial(leader)
		must(err)
		c.large = true
		if round%3 == 1 {
			r.kill(full[1])
			full = full[:1]
			r.sleep(3 * time.Second)
		}
		r.net.slow(10 * time.Millisecond) // The leader admits the burst long before it arrives.
		r.clients.Go(func() {
			defer c.close()
			c.fill("", 200, q) // The record has the outcomes.
		})
		r.sleep(300 * time.Millisecond)
		for _, n := range full {
			r.say("fill the disk of %s", n)
			must(os.WriteFile(r.faultFile(n), []byte(`{"disk_full": true}`), 0o600))
		}
		r.sleep(1500 * time.Millisecond)
		r.net.slow(0)
		r.dawdle(6 * time.Second)
		if round%3 == 2 {
			r.crash(leader)
			r.launch(leader)
		}
		r.sleep(4 * time.Second)
		for _, n := range full {
			r.stillRuns(n)
			must(os.Remove(r.faultFile(n)))
		}
		r.heal()
		r.expectService(leader, fmt.Sprintf("%2d nodes: the followers' disks have room again", len(r.nodes)))
	}
}

package main

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	amqp "github.com/rabbitmq/amqp091-go"
)

// regressionScenes each failed at commit 97d89e8, or thaw at 5234f1b. They use nothing that those lack, so they run against any binary.
var regressionScenes = []scene{
	{"restored-disk", restoredDisk, setting{founders: 3, defaults: true, unloaded: true}},
	// That commit gave up on a silent copy after --witness-wait. Without the timer it never resumed.
	{"restored-disk-no-timer", restoredDisk, setting{founders: 3, defaults: true, unloaded: true, env: []string{"DROVER_WITNESS_WAIT=10000h"}}},
	{"early-boot", earlyBoot, setting{founders: 12, defaults: true, unloaded: true}},
	{"late-network", lateNetwork, setting{founders: 3, defaults: true, unloaded: true}},
	{"needless-waits", restarts(stopBesideTheDead, allStopped), setting{founders: 12, defaults: true}},
	{"stalled-drain", stalledDrain, setting{founders: 12, defaults: true}},
	{"lonely-leader", lonelyLeader, setting{founders: 5, defaults: true}},
	{"broken-link", brokenLink, setting{founders: 12, defaults: true}},
	{"removed-node", removedNode, setting{founders: 6, defaults: true}},
	{"stray-node", strayNode, setting{founders: 6, defaults: true}},
	{"delayed-drain", delayedDrain, setting{founders: 6, defaults: true, unloaded: true}},
	{"corrected-clock", correctedClock, setting{founders: 3, defaults: true, unloaded: true, faulty: true}},
	{"thaw", thaw, thawSetting},
}

var thawSetting = setting{founders: 3, defaults: true, unloaded: true}

// restoredDisk uses SIGTERM only. One disk is put back in time while the only current one is switched off for a while.
func restoredDisk(r *run) {
	l, n, f := r.nodes[0], r.nodes[1], r.nodes[2]
	r.stop(f)
	restore := r.snapshotDisk(n)
	r.confirm(l, 1000)
	r.stop(n, l)
	restore()
	r.mayReboot(r.nodes...)
	r.boot(time.Second, n, f)
	r.pester(ruleStale, trapQueue, max(38*time.Second, r.outage()))
	r.launch(l)
	r.expectService(n, " 3 nodes: the only current disk returns")
}

// earlyBoot starts the forgetful copy and the lagging one long before the rest, and the one that has everything last.
func earlyBoot(r *run) {
	l, n, f, _ := r.forget()
	r.boot(time.Second, n, f)
	r.sleep(35 * time.Second)
	r.boot(time.Millisecond, r.others(l, n, f)...)
	r.pester(ruleStale, trapQueue, 6*time.Second)
	r.launch(l)
}

// lateNetwork damages the last write of one of the two copies that have it, which then looks torn.
// All three nodes start at once, but the network comes up 35 s later, and last for the sound copy.
func lateNetwork(r *run) {
	l, n, f := r.cast(trapQueue)
	r.isolate(f)
	r.confirm(l, 1)
	r.sleep(3 * time.Second)
	last := r.confirm(l, 1)[0]
	r.cutPower(r.nodes...)
	r.flipMessage(n, last)
	r.net.reset()
	r.cut(r.nodes, r.nodes)
	r.boot(time.Millisecond, r.nodes...)
	r.sleep(35 * time.Second)
	r.net.join(n, f)
	r.nag(trapQueue, 6*time.Second) // The damage may be repairable, so an answer is not wrong in itself.
	r.heal()
}

// flipMessage changes one bit of a message in a stopped node's log.
func (r *run) flipMessage(n *node, id int) {
	r.maySetAside = true
	for _, path := range filesIn(filepath.Join(n.dir, "wal")) {
		data, err := os.ReadFile(path)
		must(err)
		if at := bytes.Index(data, bodyOf(id, false)[:40]); at >= 0 {
			r.say("flip byte %d in %s", at, path)
			data[at] ^= 0x10
			must(os.WriteFile(path, data, 0o600))
			return
		}
	}
	must(fmt.Errorf("message %d is not in the log of %s", id, n))
}

// stalledDrain retires a node that is dead for good, while a staying one is away for 70 s.
func stalledDrain(r *run) {
	dead, staying, _ := r.cast(trapQueue)
	r.kill(dead, staying)
	r.retire(dead)
	r.sleep(70 * time.Second)
	r.launch(staying)
	r.expectService(staying, "12 nodes: a staying node returns in the drain of a dead one")
	code, out := r.operate("drain", dead.name, "--timeout", promptLimit.String())
	r.expect(rulePrompt, "exit code of the drain", 0, code, out)
	r.heal()
}

// lonelyLeader kills one of five metadata voters, and breaks the leader's links to two more. The three
// other voters are fully connected, so each must be able to change the metadata.
func lonelyLeader(r *run) {
	leader := r.named(r.settle().Status.MetadataLeader)
	rest := r.others(leader)
	r.kill(rest[0])
	r.cut([]*node{leader}, rest[1:3])
	r.cut(rest[1:3], []*node{leader})
	r.sleep(5 * time.Second)
	for _, n := range rest[1:] {
		code, out := r.cli(promptLimit, "vhost", "add", "of-"+n.name, "--url", n.url())
		r.expect(rulePrompt, "exit code of a change to the metadata through "+n.name, 0, code, out)
	}
	r.heal()
}

// brokenLink parts the clients' node from one other: first from a queue's leader, and then, as it starts, from the metadata's.
func brokenLink(r *run) {
	part := func(home, other *node) {
		pair := []*node{home, other}
		r.cut(pair, pair)
	}
	leader := r.copiesOf(trapQueue)[0]
	home := r.rackOf(leader)[0]
	if home == leader {
		home = r.rackOf(leader)[1]
	}
	calm := r.window(ruleCalm, home.name, "")
	part(home, leader)
	r.expectService(home, "12 nodes: a link breaks")
	r.sleep(35 * time.Second)
	calm()
	r.heal()

	leader = r.named(r.settle().Status.MetadataLeader)
	home = r.fellowOf(leader)
	r.stop(home)
	part(home, leader)
	r.launch(home)
	r.expectService(home, "12 nodes: a node starts without a link to the metadata leader")
	r.heal()
}

// removedNode starts a removed node on a damaged disk, and then on an empty one. It must stay out.
func removedNode(r *run) {
	n := r.nodes[len(r.nodes)-1]
	r.kill(n)
	n.retired = true
	r.awaitDrain(n.name)
	r.order("remove", n.name)
	for _, harm := range []func(){func() { r.flipMessage(n, r.someMessageOn(n)) }, func() { must(os.RemoveAll(n.dir)) }} {
		harm()
		r.launch(n)
		r.sleep(5 * time.Second)
		var s Status
		must(r.nodes[0].get("/v1/status", &s))
		active := slices.ContainsFunc(s.Nodes, func(o NodeStatus) bool { return o.Name == n.name && o.State == "active" })
		r.expect(ruleMembers, "removed "+n.name+" is active", false, active, "")
		reap(n) // It may have refused to run.
	}
}

// someMessageOn returns the first message that a stopped node's log holds.
func (r *run) someMessageOn(n *node) int {
	for _, path := range filesIn(filepath.Join(n.dir, "wal")) {
		data, err := os.ReadFile(path)
		must(err)
		for id := range 100 {
			if bytes.Contains(data, bodyOf(id, false)[:40]) {
				return id
			}
		}
	}
	return 0
}

// strayNode runs a second machine under a member's name. It must not take the name while the member restarts.
func strayNode(r *run) {
	member, stray := r.nodes[len(r.nodes)-1], r.nodeAt(100)
	stray.name, stray.rack = member.name, member.rack
	r.launch(stray, "--advertise", stray.peer())
	defer reap(stray)
	r.sleep(3 * time.Second)
	r.stop(member)
	r.sleep(10 * time.Second)
	r.launch(member)
	r.sleep(5 * time.Second)
	var held inventory
	err := stray.get("/v1/replicas", &held)
	if !r.expect(ruleMembers, "copies on the stray node", 0, len(held.Replicas), fmt.Sprint(err)) {
		must(fmt.Errorf("a stray node has taken the name %s", member))
	}
}

// declareDelays declares queues whose messages wait for ttl, and then go to a queue that has a reader.
func (r *run) declareDelays(count int, ttl time.Duration) (queues []string) {
	c, err := r.dial(r.working()[0])
	must(err)
	defer c.close()
	for i := range count {
		q := fmt.Sprint("delay", i)
		queues = append(queues, q)
		must(c.declare(buried(q)))
		c.declareMortal(q, amqp.Table{"x-message-ttl": int32(ttl.Milliseconds())})
		r.unread.Store(buried(q), true)
		r.loop("read "+buried(q), -1, func(c *client, rng *rand.Rand) error {
			return c.reader(style{queue: buried(q), prefetch: 200}, rng).read(r.lasting(time.Hour, rng))
		})
	}
	return queues
}

// awaitLetters reports whether the delay queues have passed on all that they were sent, within the limit.
func (r *run) awaitLetters(delays []string, limit time.Duration) bool {
	return r.eventually(limit, func() bool {
		return !slices.ContainsFunc(delays, func(q string) bool { return r.owed(buried(q)) > 0 })
	})
}

// delayedDrain drains nodes, with no fault, while about 3,000 messages a second pass through delay queues.
func delayedDrain(r *run) {
	delays := r.declareDelays(24, 200*time.Millisecond)
	var enough atomic.Bool
	for range 3 {
		r.loop("delay", 0, func(c *client, rng *rand.Rand) error {
			for ; !r.stopping.Load() && !c.ch.IsClosed(); time.Sleep(10 * time.Millisecond) {
				for i := 0; i < 10 && !enough.Load(); i++ {
					q := delays[rng.IntN(len(delays))]
					c.send("", q, false, buried(q))
				}
			}
			return nil
		})
	}
	for _, n := range r.nodes[1:] {
		r.sleep(time.Second)
		r.drain(n)
		r.settle()
		r.undrainAll()
		r.settle()
	}
	enough.Store(true)
	r.awaitLetters(delays, hangLimit) // The rule for loss judges what is left.
}

// correctedClock sets a leader's clock an hour ahead, and back. A delay of 1 s must not become one of an hour.
func correctedClock(r *run) {
	delays := r.declareDelays(1, time.Second)
	leader := r.copiesOf(delays[0])[0]
	c, err := r.dial(leader)
	must(err)
	defer c.close()
	for _, offset := range []time.Duration{time.Hour, 0} {
		must(os.WriteFile(r.faultFile(leader), fmt.Appendf(nil, `{"clock_offset_ms": %d}`, offset.Milliseconds()), 0o600))
		r.sleep(time.Second)
		<-c.send("", delays[0], false, buried(delays[0]))
		r.expect(rulePrompt, fmt.Sprint("a delayed message arrives with the clock off by ", offset), true, r.awaitLetters(delays, promptLimit), "")
	}
}

// thaw gives one queue a reader on every node. It freezes a follower and then the leader, and cuts
// one node off, each time until the others have had the messages that were on their way to it.
func thaw(r *run) {
	const queue = "shared"
	copies := r.copiesOf(queue)
	r.expect(ruleBystander, "flagged deliveries to a slow reader of a healthy cluster", 0, r.readSlowly("plain"), "")
	for home := range r.nodes {
		r.loop("read "+queue, home, func(c *client, rng *rand.Rand) error {
			return c.reader(style{queue: queue, prefetch: 200, shared: true}, rng).read(func() bool { return !r.stopping.Load() })
		})
	}
	r.loop("publish", slices.Index(r.nodes, copies[2]), func(c *client, _ *rand.Rand) error {
		for ; !r.stopping.Load() && !c.ch.IsClosed(); time.Sleep(2 * time.Millisecond) {
			c.publish("", queue, false)
		}
		return nil
	})
	for _, fault := range []func(){
		func() { r.pause(copies[1]) },
		func() { r.pause(copies[0]) },
		func() { r.isolate(copies[1]) },
	} {
		r.sleep(2 * time.Second)
		fault()
		r.sleep(10 * time.Second)
		r.heal()
	}
	r.sleep(2 * time.Second)
}

// A drowsyConn sleeps once, after it has read its first large message.
type drowsyConn struct {
	net.Conn
	readBytes int
}

func (c *drowsyConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if c.readBytes += n; c.readBytes-n < largeBytes && largeBytes <= c.readBytes {
		time.Sleep(3 * time.Second)
	}
	return n, err
}

// readSlowly is sent more than its socket holds, and counts the flagged deliveries among them.
func (r *run) readSlowly(queue string) (flagged int) {
	const count = 60
	c, err := r.dialBy(r.nodes[0], func(network, addr string) (net.Conn, error) {
		conn, err := net.Dial(network, addr)
		return &drowsyConn{Conn: conn}, err
	})
	must(err)
	defer c.close()
	c.large = true
	r.expect(ruleAvailable, queue+" confirms", true, c.fill("", count, queue), "")
	deliveries, err := c.ch.Consume(queue, "reader", false, false, false, false, nil)
	must(err)
	rd := c.reader(style{queue: queue}, nil)
	for r.owed(queue) > 0 {
		select {
		case d, ok := <-deliveries:
			if !ok {
				must(amqp.ErrClosed)
			}
			if rd.take(d, 0); d.Redelivered {
				flagged++
			}
		case <-time.After(hangLimit):
			must(fmt.Errorf("%s delivers nothing", queue))
		}
	}
	return flagged
}

package main

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// blackout kills every node at some moment after a confirm that only two copies have, and gives one of the two
// an old disk. All return, in any order, and the other of the two last.
func blackout(r *run) {
	for round := range 3 {
		queue := fmt.Sprint("idle", round)
		r.settle()
		if r.repairAfter < time.Minute { // Otherwise a repair may replace F, and the trap is not set.
			r.order("moves", "pause")
		}
		l, n, f := r.cast(queue)
		r.isolate(f)
		c, err := r.dial(l)
		must(err)
		r.expect(ruleAvailable, "two of three copies confirm", true, c.fill("", 1, queue), "")
		strike := runningCopy(r, n) // As late as can be, so that few have heard of what it lacks.
		r.expect(ruleAvailable, "two of three copies confirm", true, c.fill("", 20, queue), "")
		go c.close()
		r.dawdle([]time.Duration{time.Millisecond, 300 * time.Millisecond, 1500 * time.Millisecond}[r.rng.IntN(3)])
		r.crash(r.nodes...)
		strike()
		r.net.reset()
		r.sleep(100 * time.Millisecond)
		r.net.heal()
		r.boot(200*time.Millisecond, n, f)
		r.linger(4)
		r.boot(200*time.Millisecond, r.others(l, n, f)...)
		r.pester(ruleStale, queue, []time.Duration{0, 3 * time.Second, 6 * time.Second, r.outage()}[r.rng.IntN(4)])
		r.launch(l)
		if r.rng.IntN(2) == 0 { // L speaks, and dies again, alone or with all.
			r.dawdle(1500 * time.Millisecond)
			r.crash([][]*node{{l}, {l, n}, r.nodes}[r.rng.IntN(3)]...)
			r.dawdle(3 * time.Second)
		}
		r.heal()
		r.insist("moves", "resume")
		r.settle()
		r.probe("after a blackout")
	}
}

// insist is order for a cluster that may not have its metadata back yet.
func (r *run) insist(args ...string) {
	url := r.working()[0].url()
	r.expect(ruleInterface, fmt.Sprint(args, " succeeds in time"), true, r.eventually(hangLimit, func() bool {
		code, _ := r.cli(time.Minute, append(args, "--url", url)...)
		return code == 0
	}), "")
}

// weigh gives some queues a backlog, and limits moves so that they last long enough to be struck.
func (r *run) weigh() {
	c, err := r.dial(r.working()[0])
	must(err)
	defer c.close()
	c.large = true
	r.expect(ruleAvailable, "large messages are confirmed", true, c.fill("", 4, r.declared...), "")
	r.order("moves", "limit", "1MiB/s")
}

// secondFault loses a disk, and strikes again while its copies are being rebuilt.
func secondFault(r *run) {
	r.weigh()
	for range 3 {
		r.settle()
		n := r.working()[0]
		emptyDisk(r, n)()
		r.launch(n)
		for range 1 + r.rng.IntN(3) {
			r.dawdle(2500 * time.Millisecond)
			victims := r.working()
			if r.rng.IntN(2) == 0 {
				victims = slices.Insert(slices.DeleteFunc(victims, func(o *node) bool { return o == n }), 0, n)
			}
			passing[r.rng.IntN(len(passing))](r, victims)
			r.dawdle(3 * time.Second)
			r.linger(8)
			r.heal()
		}
		r.settle()
		r.probe("after a fault during a repair")
	}
}

// dyingDrain kills a node that was to stay while copies move to it. The drain must end without it,
// and the drained node must then be safe to switch off.
func dyingDrain(r *run) {
	r.weigh()
	for range 2 {
		r.settle()
		nodes := r.working()
		leaving, staying := nodes[0], nodes[1]
		r.drain(leaving)
		r.dawdle([]time.Duration{50 * time.Millisecond, 2 * time.Second}[r.rng.IntN(2)])
		if r.rng.IntN(2) == 0 {
			r.isolate(staying)
		}
		r.kill(staying)
		r.order("drain", leaving.name, "--timeout", healLimit.String())
		r.kill(leaving)
		r.probe("with a drained node off and a staying one dead")
		if r.rng.IntN(2) == 0 {
			r.settle()
			emptyDisk(r, staying)()
		}
		r.heal()
		r.settle()
		r.undrainAll()
	}
}

// noMetadata kills a majority of the metadata voters. Queues that keep their own majority must go on.
func noMetadata(r *run) {
	s := r.settle()
	dead := r.metadataMajority(s)
	home := slices.DeleteFunc(r.working(), func(n *node) bool { return slices.Contains(dead, n) })[0]
	c, err := r.dial(home)
	must(err)
	r.expect(ruleAvailable, "every queue confirms", true, c.fill("", 1, r.declared...), "")
	r.kill(dead...)
	var whole []string
	for _, q := range s.Queues {
		if strings.HasPrefix(q.Name, "idle") && q.copiesOn(dead) < 2 {
			whole = append(whole, q.Name)
		}
	}
	for _, pause := range []time.Duration{5 * time.Second, r.outage(), 5 * time.Second} { // The last is long after every lease has ended.
		r.expect(ruleAvailable, "known queues confirm without the metadata through "+home.name, true, c.fill("", 1, whole...), "")
		r.sleep(pause)
	}
	// Without the metadata nobody can know that a message has no route. This also outlasts the 15 s of a cut-off node.
	routed, stray := c.publish("amq.direct", "idle0", false), c.publish("", "no-such-queue", true)
	var outcomes [2]Outcome
	if r.expect(ruleHang, "publishes that need the metadata are answered", true, r.returns(20*time.Second, func() { outcomes = [2]Outcome{<-routed, <-stray} }), "") {
		r.expect(ruleMinority, "the answers to publishes that need the metadata", [2]Outcome{nacked, nacked}, outcomes, "")
	}
	for _, q := range whole {
		ok, err := c.reader(style{queue: q}, r.rng).getOne()
		r.expect(ruleAvailable, q+" is read without the metadata", true, ok, fmt.Sprint(err))
	}
	go c.close()
	code, out := r.recoverMetadata(home)
	r.expect(ruleRecover, "exit code of recover --metadata that only asks", true, code == 0 || code == 3, fmt.Sprint(code, out))
	r.heal()
}

// metadataMajority picks a bare majority of the metadata voters.
func (r *run) metadataMajority(s Snapshot) []*node {
	voters := r.metadataVoters(s)
	return voters[:len(voters)/2+1]
}

// metadataVoters lists the working ones, in random order.
func (r *run) metadataVoters(s Snapshot) []*node {
	return slices.DeleteFunc(r.working(), func(n *node) bool {
		return !slices.ContainsFunc(s.Status.Nodes, func(o NodeStatus) bool { return o.Name == n.name && o.MetadataVoter })
	})
}

func (q Placement) copiesOn(nodes []*node) (count int) {
	for _, n := range nodes {
		if slices.Contains(q.Voters, n.name) {
			count++
		}
	}
	return count
}

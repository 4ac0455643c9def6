package main

import (
	"context"
	"fmt"
	"slices"
	"time"
)

// promptLimit tells a return that waits for nothing from one that waits for a timer, on a busy machine too.
// The times themselves are printed. On a quiet machine each should be under 3 s.
const promptLimit = 20 * time.Second

// restartScenes play every ordinary event under load, in clusters of four sizes.
var restartScenes = []scene{
	{"restarts-3", restarts(ordinaryEvents...), setting{founders: 3, defaults: true}},
	{"restarts-5", restarts(ordinaryEvents...), setting{founders: 5, defaults: true}},
	{"restarts-6", restarts(ordinaryEvents...), setting{founders: 6, defaults: true}},
	{"restarts-12", restarts(ordinaryEvents...), setting{founders: 12, defaults: true}},
}

// An event needs no operator. It may leave one node away, and ends with the start of some other.
type event struct {
	name string
	play func(r *run, away *node)
	// If the node that is away is one of at most waitsUpTo metadata voters, nothing can tell the
	// rebooted machines' disks from old ones. Promise 6 then comes first, and they must wait for it.
	waitsUpTo int
}

var (
	stopBesideTheDead     = event{name: "one dead, another stopped", play: besideTheDead((*run).stop)}
	rebootBesideTheDead   = event{name: "one dead, another stopped and rebooted", play: besideTheDead(stopAndReboot), waitsUpTo: 3}
	killBesideTheDead     = event{name: "one dead, another killed", play: besideTheDead((*run).kill)}
	powerCutBesideTheDead = event{name: "one dead, another loses power", play: besideTheDead((*run).cutPower), waitsUpTo: 3}
	twoKilled             = event{name: "two killed at once, one returns", play: killTwo}
	allStopped            = event{name: "all stopped, one stays away", play: allButOne((*run).stop)}
	allRebooted           = event{name: "all stopped and rebooted, one stays away", play: allButOne(stopAndReboot), waitsUpTo: 5}
	allKilled             = event{name: "all killed, one stays away", play: allButOne((*run).kill)}
	allLosePower          = event{name: "all lose power, all return", play: allReturn(0)}
	someBootLate          = event{name: "all lose power, some boot 35 s late", play: allReturn(35 * time.Second)}

	ordinaryEvents = []event{stopBesideTheDead, rebootBesideTheDead, killBesideTheDead, powerCutBesideTheDead, twoKilled,
		allStopped, allRebooted, allKilled, allLosePower, someBootLate}
)

func stopAndReboot(r *run, nodes ...*node) {
	r.stop(nodes...)
	r.reboot(nodes...)
}

// fellowOf draws a node of another rack, which therefore shares queues with n.
func (r *run) fellowOf(n *node) *node {
	return slices.DeleteFunc(r.working(), func(o *node) bool { return o.rack == n.rack })[0]
}

func besideTheDead(end func(*run, ...*node)) func(*run, *node) {
	return func(r *run, away *node) {
		if r.rng.IntN(2) == 0 {
			r.isolate(away) // It dies without closing its links.
		}
		r.kill(away)
		r.sleep(2 * time.Second)
		r.dawdle(4 * time.Second)
		n := r.fellowOf(away)
		end(r, n)
		r.dawdle(3 * time.Second)
		r.launch(n)
	}
}

func killTwo(r *run, away *node) {
	n := r.fellowOf(away)
	r.kill(away, n)
	r.dawdle(3 * time.Second)
	r.launch(n)
}

func allButOne(end func(*run, ...*node)) func(*run, *node) {
	return func(r *run, away *node) {
		end(r, r.nodes...)
		r.boot(300*time.Millisecond, r.others(away)...)
	}
}

func allReturn(lateBy time.Duration) func(*run, *node) {
	return func(r *run, _ *node) {
		nodes := r.working()
		early := 1 + r.rng.IntN(len(nodes)-1)
		r.cutPower(nodes...)
		r.boot(time.Second, nodes[:early]...)
		r.sleep(lateBy)
		r.boot(time.Second, nodes[early:]...)
	}
}

// restarts plays the events in random order. Mostly the node that is away is a metadata voter.
func restarts(events ...event) func(*run) {
	return func(r *run) {
		for _, i := range r.rng.Perm(len(events)) {
			e, voters := events[i], r.metadataVoters(r.settle())
			away := voters[0]
			if r.rng.IntN(3) == 0 {
				away = r.working()[0]
			}
			r.say("event: %s (%s, of the voters %v)", e.name, away, voters)
			e.play(r, away)
			name := fmt.Sprintf("%2d nodes: %s", len(r.nodes), e.name)
			if len(voters) <= e.waitsUpTo && slices.Contains(voters, away) {
				r.expectWait(away, r.lastStarted, "")
				r.net.heal()
				r.launch(away)
				name += ", until it is back"
			}
			r.expectService(r.lastStarted, name)
			r.heal()
		}
	}
}

// expectService times how long it takes, from now, until every lasting queue has confirmed a publish through a node.
func (r *run) expectService(through *node, what string) {
	began := r.now()
	waiting := r.awaitConfirms(through, slices.DeleteFunc(slices.Clone(r.declared), isGrave), promptLimit)
	took := r.now() - began
	r.say("%s: %d queues do not confirm through %s after %v", what, len(waiting), through, took)
	r.with(func(rec *Record) { rec.Timings = append(rec.Timings, Timing{what, took}) })
	if len(waiting) > 0 {
		r.cli(10*time.Second, "status", "--url", through.url())
		r.cli(10*time.Second, "explain", waiting[0], "--url", through.url())
	}
	r.expect(rulePrompt, fmt.Sprintf("%s: queues that do not confirm through %s within %v", what, through, promptLimit), 0, len(waiting), fmt.Sprint(waiting))
}

// awaitConfirms publishes to each queue until it has confirmed once, and returns those that have not by the limit.
func (r *run) awaitConfirms(through *node, queues []string, limit time.Duration) (waiting []string) {
	waiting = slices.Clone(queues)
	ctx, cancel := context.WithTimeout(r.ctx, limit)
	defer cancel()
	for ; len(waiting) > 0 && ctx.Err() == nil; r.sleep(10 * time.Millisecond) {
		c, err := r.dial(through)
		if err != nil {
			continue
		}
		answers := map[string]<-chan Outcome{}
		for _, q := range waiting {
			answers[q] = c.publish("", q, false)
		}
		answered := make(chan struct{})
		r.clients.Go(func() {
			c.pending.Wait()
			close(answered)
			c.close()
		})
		select {
		case <-answered:
		case <-ctx.Done():
		}
		waiting = slices.DeleteFunc(waiting, func(q string) bool { return len(answers[q]) > 0 && <-answers[q] == confirmed })
	}
	return waiting
}

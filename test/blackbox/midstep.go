package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"
)

// aimedScenes each bring about a state that random faults seldom reach.
var aimedScenes = []scene{
	{name: "two-voters", play: twoVoters},
	{name: "two-voters-mixed", play: twoVotersMixed},
	{name: "two-voters-expected", play: twoVotersExpected, setting: setting{defaults: true}},
	{name: "housekeeping", play: housekeeping},
}

// An ambush takes a node away, waits until the queues that replace it have two voters, and strikes one of those.
type ambush struct {
	// begin starts the moves. If it drains a node other than the one that is away, it returns that.
	begin func(away *node) *node
	harm  func(r *run, victim *node)
}

// twoVoters drains a node that is away, and destroys a disk of the pairs that are left.
// Had nothing been moved, the other voter and the returning node would have been a majority.
func twoVoters(r *run) {
	r.ambushes(func() ambush { return ambush{r.retireTheAbsent, wipe} })
}

// twoVotersMixed also lets repair start the moves, and strikes in ways that leave the voter something to return with.
func twoVotersMixed(r *run) {
	r.ambushes(func() ambush {
		a := ambush{r.retireTheAbsent, []func(*run, *node){
			wipe,
			func(r *run, n *node) { r.kill(n) },
			func(r *run, n *node) { r.isolate(n) },
			func(r *run, n *node) { r.pause(n) },
		}[r.rng.IntN(4)]}
		if r.repairAfter < time.Minute {
			a.begin = func(*node) *node { return nil }
		}
		return a
	})
}

// twoVotersExpected drains one node while another is away but expected back, so that the latter is replaced first.
func twoVotersExpected(r *run) {
	// No queue has two copies in one rack, so a neighbour of the absent node would share none with it.
	retireAFellow := func(away *node) *node {
		fellow := r.fellowOf(away)
		r.retire(fellow)
		return fellow
	}
	r.ambushes(func() ambush { return ambush{retireAFellow, wipe} })
}

func (r *run) retireTheAbsent(away *node) *node {
	r.retire(away)
	return nil
}

// retire is drain without the questions, which would outlast the first moves.
func (r *run) retire(n *node) {
	r.insist("drain", n.name, "--detach")
	n.retired = true
}

// wipe destroys a disk, and first notes in the diary what it held.
func wipe(r *run, n *node) {
	r.kill(n)
	var disk inventory
	_, out := r.cli(time.Minute, "inspect", n.dir, "--json")
	r.expect(ruleInterface, "the error of reading inspect", nil, json.Unmarshal([]byte(out), &disk), out)
	byVoters := map[int]int{}
	for _, c := range disk.Replicas {
		byVoters[len(c.Voters)]++
	}
	r.say("copies on the disk of %s, by their number of voters: %v", n, byVoters)
	emptyDisk(r, n)()
}

// ambushes plays until two have caught a queue. A run that catches none has shown nothing, and does not pass.
func (r *run) ambushes(next func() ambush) {
	queues := r.declareMore("many", 600, 3)
	r.spray(queues, 15*time.Millisecond)
	r.follow(queues[:12], 0)
	hits := 0
	for try := 0; try < 5 && hits < 2; try++ {
		r.settle()
		if r.spring(next()) {
			hits++
		}
		r.heal()
		r.settle()
		r.undrainAll()
	}
	if hits == 0 {
		must(errors.New("no queue was caught in the step"))
	}
}

// spring plays one ambush, and reports whether it caught a queue.
func (r *run) spring(a ambush) bool {
	away, dies := r.working()[0], r.rng.IntN(2) == 0
	aim := replacement{away: away, before: r.views()}
	r.net.slow(20 * time.Millisecond)
	if dies {
		r.kill(away)
	} else {
		r.pause(away)
	}
	aim.fellow = a.begin(away)
	victim := r.mostExposed(aim)
	if victim != nil {
		a.harm(r, victim)
	}
	r.net.slow(0)
	if victim == nil {
		return false
	}
	r.sleep(6 * time.Second) // Whatever can still commit or be elected has been.
	caught := r.caught(aim, victim)
	r.say("%s is away and %s is struck; %d queues are caught with two voters: %v", away, victim, len(caught), caught)
	r.tempt(caught)
	r.linger(4)
	victimReturns := victim.cmd == nil && r.rng.IntN(2) == 0
	if r.rng.IntN(3) == 0 { // Nobody may rely on its memory of the step.
		rest := slices.DeleteFunc(r.working(), func(n *node) bool { return n == victim })
		r.kill(rest...)
		if victimReturns { // After a power cut, promise 6 has them wait for a silent victim.
			r.mayReboot(rest...)
		}
		r.boot(time.Millisecond, rest...)
	}
	if victimReturns {
		r.launch(victim)
		r.dawdle(3 * time.Second)
	}
	r.bringBack(away)
	if len(r.emptied) > 0 && len(r.rebooted) > 0 { // A victim that returns empty is silent too.
		for range 2 { // The metadata may wait first, and then the queues.
			r.sleep(adviceStands)
			r.giveUpEmptied()
		}
	}
	r.resumes(caught, victim)
	return len(caught) > 0
}

// tempt publishes to every caught queue through every running node, and none may confirm. One queue also gets
// requests for messages, but not one with a reader: they would compete, and that reader is judged as the only one.
func (r *run) tempt(caught []string) {
	for _, q := range caught {
		defer r.window(ruleMinority, "", q)()
	}
	for _, n := range slices.DeleteFunc(slices.Clone(r.nodes), func(n *node) bool { return n.cmd == nil }) {
		r.clients.Go(func() {
			if c, err := r.dial(n); err == nil {
				defer c.close()
				for _, q := range caught {
					c.publish("", q, false)
				}
			}
		})
	}
	if i := slices.IndexFunc(caught, r.neverRead); i >= 0 {
		r.pester(ruleMinority, caught[i], 3*time.Second)
	} else {
		r.sleep(3 * time.Second)
	}
}

func (r *run) neverRead(queue string) (never bool) {
	r.with(func(rec *Record) {
		never = !slices.ContainsFunc(rec.Sessions, func(s Session) bool { return s.Queue == queue && !s.Shared })
	})
	return never
}

func (r *run) bringBack(n *node) {
	if n.cmd == nil {
		r.launch(n)
	} else {
		r.resume(n)
	}
}

// views asks all running nodes but the given ones for their copies of the lasting queues, by queue.
func (r *run) views(but ...*node) map[string][]Replica {
	var mu sync.Mutex
	var asks sync.WaitGroup
	views := map[string][]Replica{}
	for _, n := range r.nodes {
		if slices.Contains(but, n) {
			continue
		}
		asks.Go(func() {
			var held inventory
			r.expect(ruleInterface, "the error of asking "+n.name+" for its copies", nil, n.get("/v1/replicas", &held), "")
			mu.Lock()
			defer mu.Unlock()
			for _, c := range held.Replicas {
				views[c.Queue] = append(views[c.Queue], c)
			}
		})
	}
	asks.Wait()
	maps.DeleteFunc(views, func(queue string, _ []Replica) bool { return !slices.Contains(r.declared, queue) })
	return views
}

// A replacement is the step that an ambush aims at: the one that replaces the node that is away.
type replacement struct {
	away   *node
	fellow *node                // another node that is drained, and replaced afterwards; or nil
	before map[string][]Replica // the copies before the ambush
}

// isAt tells that step from any other. A pair that replaces a running node has both of its reserves, and rightly goes on.
func (p replacement) isAt(c Replica) bool {
	hadIt := slices.ContainsFunc(p.before[c.Queue], func(c Replica) bool { return slices.Contains(c.Voters, p.away.name) })
	hasFellow := p.fellow == nil || slices.Contains(c.Voters, p.fellow.name)
	return len(c.Voters) == 2 && hadIt && hasFellow && !slices.Contains(c.Voters, p.away.name)
}

// mostExposed waits until some node votes in several queues that are in the step, and returns it, or nil if none ever does.
func (r *run) mostExposed(aim replacement) *node {
	away := aim.away
	const enough = 4
	for end := time.Now().Add(20 * time.Second); time.Now().Before(end); r.sleep(5 * time.Millisecond) {
		votes := map[string]int{}
		for _, copies := range r.views(away) {
			for _, c := range copies {
				if c.Role == "leader" && aim.isAt(c) {
					for _, name := range c.Voters {
						votes[name]++
					}
				}
			}
		}
		for _, n := range r.nodes {
			if n != away && !n.retired && votes[n.name] >= enough {
				return n
			}
		}
	}
	return nil
}

// caught lists the queues that the strike has stopped in the step: a copy is still in it, with the victim
// as a voter, and none knows of a later one.
func (r *run) caught(aim replacement, victim *node) (queues []string) {
	away := aim.away
	for queue, copies := range r.views(away, victim) {
		stopped := func(c Replica) bool { return aim.isAt(c) && slices.Contains(c.Voters, victim.name) }
		later := func(c Replica) bool { return len(c.Voters) == copiesPerQueue && !slices.Contains(c.Voters, away.name) }
		if slices.ContainsFunc(copies, stopped) && !slices.ContainsFunc(copies, later) {
			queues = append(queues, queue)
		}
	}
	slices.Sort(queues)
	return queues
}

// resumes requires the caught queues, and then all, to confirm with no operator and no help from the victim's old disk.
func (r *run) resumes(caught []string, victim *node) {
	home := slices.DeleteFunc(r.working(), func(n *node) bool { return n == victim })[0]
	began := r.now()
	waiting := r.awaitConfirms(home, caught, hangLimit)
	r.say("%d of %d caught queues confirm after %v", len(caught)-len(waiting), len(caught), r.now()-began)
	for _, q := range caught {
		r.expect(ruleMidStep, q+" confirms once the node that was away is back", true, !slices.Contains(waiting, q), "")
	}
	if len(waiting) > 0 {
		_, out := r.cli(time.Minute, "explain", waiting[0], "--url", home.url())
		must(fmt.Errorf("%d queues do not resume: %s", len(waiting), out))
	}
	r.probeThrough(home, "after a strike in mid-step")
}

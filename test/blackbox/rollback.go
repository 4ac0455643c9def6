package main

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"time"
)

// rollbackScenes send a minority of the disks back in time, at the worst moments. Nothing may be lost.
var rollbackScenes = []scene{
	{"roulette-3", roulette, setting{founders: 3}},
	{"roulette-4", roulette, setting{founders: 4}},
	{"roulette-5", roulette, setting{founders: 5}},
	{"roulette-7", roulette, setting{}},
	{"late-mount-3", lateMount, setting{founders: 3}},
	{"late-mount-5", lateMount, setting{founders: 5}},
	{"there-and-back", thereAndBack, setting{founders: 3, defaults: true, unloaded: true}},
	{"two-of-five", twoOfFive, setting{founders: 5, defaults: true, unloaded: true}},
	{"rack-goes-back", rackGoesBack, setting{founders: 5, defaults: true, unloaded: true}},
	{"fall-back-3", fallBack, setting{founders: 3, defaults: true, unloaded: true}},
	{"fall-back-5", fallBack, setting{founders: 5, defaults: true, unloaded: true}},
	{"fall-back-beside-the-dead", fallBackBesideTheDead, setting{founders: 5, defaults: true, unloaded: true}},
}

// thereAndBack puts back a disk from before some queues were declared, and then, at ever later
// moments of their repair, the disk that has them. The runbook advises just that after a mistaken restore.
func thereAndBack(r *run) {
	n := r.working()[0]
	for round := range 8 {
		older := r.snapshotDisk(n)
		r.declareMore(fmt.Sprint("late", round, "-"), 8, 5)
		r.settle()
		r.kill(n)
		current := n.dir + ".current"
		must(os.Rename(n.dir, current))
		older()
		r.net.slow(20 * time.Millisecond)
		r.launch(n)
		r.dawdle(time.Duration(1+round) * 250 * time.Millisecond)
		r.crash(n)
		r.net.slow(0)
		r.say("put back the current disk of %s", n)
		must(os.RemoveAll(n.dir))
		must(os.Rename(current, n.dir))
		r.heal()
		r.settle()
	}
}

// changeMachine moves a stopped node between two machines. Each keeps its own memory.
func (r *run) changeMachine(n *node) {
	r.say("move %s to its other machine", n)
	if here, moved := strings.CutSuffix(n.marks, "-other"); moved {
		n.marks = here
	} else {
		n.marks += "-other"
	}
}

// fallBack copies a node's disk to a new machine, runs it there, and then goes back to the old machine and the old
// disk, which agree with each other. Some nodes die just as the new machine starts, and so may know no better.
// Only about one round in three wins that race, so it goes on until enough have.
func fallBack(r *run) {
	const roundsMin, roundsMax, trapsMin = 12, 60, 3
	for round, traps := 0, 0; round < roundsMin || traps < trapsMin; round++ {
		if round == roundsMax {
			must(fmt.Errorf("the trap was set in only %d of %d rounds", traps, round))
		}
		l, n, f := r.cast(trapQueue)
		rest := r.others(l, n, f)
		unaware := append(rest[:len(rest)/2], f)
		r.stop(n)
		restore := runningCopy(r, n)
		r.changeMachine(n)
		r.net.slow(20 * time.Millisecond)
		r.launch(n)
		r.dawdle(500 * time.Millisecond)
		r.kill(unaware...)
		r.net.slow(0)
		// If they died before they answered the new machine, it rightly waits for them.
		trapped := len(r.awaitConfirms(l, []string{trapQueue}, 3*time.Second)) == 0
		r.say("the trap is set: %t", trapped)
		r.kill(r.working()...)
		restore()
		r.changeMachine(n)
		r.boot(time.Millisecond, append(unaware, n)...)
		if trapped {
			traps++
			r.pester(ruleStale, trapQueue, 6*time.Second)
		}
		r.heal()
	}
}

// fallBackBesideTheDead is fallBack without the race. F is away throughout, and knows no better.
func fallBackBesideTheDead(r *run) {
	l, n, f := r.cast(trapQueue)
	r.stop(f)
	r.stop(n)
	restore := runningCopy(r, n)
	r.changeMachine(n)
	r.launch(n)
	r.expect(ruleAvailable, "queues that do not confirm on the new machine", 0, len(r.awaitConfirms(n, []string{trapQueue}, hangLimit)), "")
	r.confirm(l, 20)
	r.stop(r.working()...)
	restore()
	r.changeMachine(n)
	r.boot(300*time.Millisecond, r.others(l)...)
	r.pester(ruleStale, trapQueue, 9*time.Second)
	r.heal()
}

// twoOfFive is the trap for a queue of five copies. Two lag, two go back in time unnoticed, and the only
// one that has everything is switched off for a while. Its disk is intact, so only a minority has failed.
func twoOfFive(r *run) {
	const queue = "five-copies"
	c, err := r.dial(r.nodes[0])
	must(err)
	must(c.declare(queue))
	c.close()
	r.declared = append(r.declared, queue)
	r.unread.Store(queue, true)
	copies := r.copiesOf(queue)
	l, forgetful, lagging := copies[0], copies[1:3], copies[3:]
	r.isolate(lagging...)
	c, err = r.dial(l)
	must(err)
	r.expect(ruleAvailable, "three of five copies confirm", true, c.fill("", 1, queue), "")
	restore := []func(){r.snapshotDisk(forgetful[0]), r.snapshotDisk(forgetful[1])}
	r.expect(ruleAvailable, "three of five copies confirm", true, c.fill("", 20, queue), "")
	go c.close()
	r.cutPower(r.nodes...)
	restore[0]()
	restore[1]()
	r.net.reset()
	r.sleep(100 * time.Millisecond)
	r.net.heal()
	r.boot(300*time.Millisecond, r.others(l)...)
	r.pester(ruleStale, queue, 9*time.Second)
	r.heal()
}

// rackGoesBack restores cold backups of one rack, which has two of the five metadata voters and one copy of a queue.
// The metadata may forget that those nodes ran again, but that is no reason for the queue to lose anything.
func rackGoesBack(r *run) {
	rack, placed := r.rackOf(r.nodes[0]), r.settle().Queues
	queue := placed[slices.IndexFunc(placed, func(q Placement) bool { return q.copiesOn(rack) == 1 })].Name
	l := slices.DeleteFunc(r.copiesOf(queue), func(n *node) bool { return slices.Contains(rack, n) })[0]
	r.stop(r.others(l, rack[0], rack[1])...)
	r.stop(rack...)
	restore := []func(){runningCopy(r, rack[0]), runningCopy(r, rack[1])}
	r.boot(time.Millisecond, rack...)
	r.expect(ruleAvailable, "queues that do not confirm with two of three copies", 0, len(r.awaitConfirms(l, []string{queue}, hangLimit)), queue)
	r.stop(r.working()...)
	restore[0]()
	restore[1]()
	r.reboot(r.nodes...)
	r.boot(300*time.Millisecond, r.others(l)...)
	r.pester(ruleStale, queue, 9*time.Second)
	r.heal()
}

// A wheel draws one fault after another, and never waits for the cluster to recover.
type wheel struct {
	*run
	culprit   *node    // the one whose disk goes back
	snapshots []string // of its disk, from any time
	drained   []*node  // perhaps: a command that is not answered may still take effect
}

// roulette stops, starts and cuts off nodes at random, and puts back ever different snapshots of one disk.
func roulette(r *run) { (&wheel{run: r}).spin() }

// lateMount is roulette in which that node sometimes starts on an empty directory, as if its disk were not mounted yet.
func lateMount(r *run) {
	w := &wheel{run: r}
	w.spin(w.unmount)
}

func (w *wheel) spin(more ...func()) {
	r := w.run
	w.culprit = r.working()[0]
	w.snapshot()
	turns := []func(){
		w.startOne, w.startOne, w.startOne, w.startAllButOne, w.startAllButOne, w.endOne, w.endOne, w.endAll,
		w.cutOne, w.mend, w.mend, w.snapshot, w.snapshot, w.restore, w.restore, w.trap, w.toggleDrain,
	}
	turns = append(turns, more...)
	for range 80 {
		turns[r.rng.IntN(len(turns))]()
		r.dawdle([]time.Duration{20 * time.Millisecond, time.Second, 3 * time.Second}[r.rng.IntN(3)])
		r.linger(150)
	}
	r.heal()
	r.awaitAnswer(r.nodes)
	for _, n := range w.drained {
		r.insist("undrain", n.name)
	}
}

func (w *wheel) any() *node { return w.nodes[w.rng.IntN(len(w.nodes))] }

func (w *wheel) stopped() []*node { return w.others(w.working()...) }

func (w *wheel) startOne() {
	if stopped := w.stopped(); len(stopped) > 0 {
		w.launch(stopped[w.rng.IntN(len(stopped))])
	}
}

func (w *wheel) startAllButOne() {
	late := w.any()
	w.boot(100*time.Millisecond, slices.DeleteFunc(w.stopped(), func(n *node) bool { return n == late })...)
}

func (w *wheel) end(nodes ...*node) {
	running := slices.DeleteFunc(slices.Clone(nodes), func(n *node) bool { return n.cmd == nil })
	[]func(...*node){w.kill, w.kill, w.stop}[w.rng.IntN(3)](running...)
	w.mayReboot(nodes...)
}

func (w *wheel) endOne() { w.end(w.any()) }

func (w *wheel) endAll() {
	w.end(w.nodes...)
	w.startAllButOne()
}

func (w *wheel) cutOne() { w.isolate(w.any()) }

// mend ends the cuts, and loses what they held back.
func (w *wheel) mend() {
	w.say("reset and heal all links")
	w.net.reset()
	w.net.heal()
}

func (w *wheel) snapshot() {
	n := w.culprit
	if n.cmd != nil {
		w.pause(n)
		defer w.resume(n)
	}
	dir := fmt.Sprint(n.dir, ".", len(w.snapshots))
	w.say("copy the disk of %s to %s", n, dir)
	copyFiles(n.dir, dir)
	w.snapshots = append(w.snapshots, dir)
}

// restore mostly takes the latest snapshot, which is the hardest to tell from the present.
func (w *wheel) restore() {
	n, last := w.culprit, len(w.snapshots)-1
	w.end(n)
	dir := w.snapshots[[]int{last, last, w.rng.IntN(last + 1)}[w.rng.IntN(3)]]
	w.say("put back %s", dir)
	must(os.RemoveAll(n.dir))
	copyFiles(dir, n.dir)
	w.launch(n)
}

// unmount keeps the disk as the latest snapshot, so that the next restore probably mounts it again.
func (w *wheel) unmount() {
	w.end(w.culprit)
	w.snapshot()
	w.say("empty the disk of %s", w.culprit)
	must(os.RemoveAll(w.culprit.dir))
	w.emptied = append(w.emptied[:0], w.culprit) // The disk may never be mounted again.
	w.launch(w.culprit)
}

// trap lets one node lag, and ends another together with the culprit, which then forgets.
func (w *wheel) trap() {
	w.mend()
	w.boot(100*time.Millisecond, w.stopped()...)
	w.sleep(2 * time.Second)
	w.cutOne()
	w.dawdle(2 * time.Second)
	w.snapshot()
	w.dawdle(2 * time.Second)
	w.end(w.any(), w.culprit)
	w.restore()
	w.mend()
}

// toggleDrain sets copies moving, if the metadata answers in time.
func (w *wheel) toggleDrain() {
	working, n := w.working(), w.any()
	if len(working) == 0 || len(w.nodes) == copiesPerQueue {
		return
	}
	args := []string{"undrain", n.name}
	if len(w.drained) == 0 || !slices.Contains(w.drained, n) && w.rng.IntN(2) == 0 {
		args, w.drained = []string{"drain", n.name, "--detach"}, append(w.drained, n)
	}
	w.cli(time.Second, append(args, "--url", working[0].url())...)
}

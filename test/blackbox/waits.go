package main

import (
	"bytes"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"
)

// waitScenes bring about a wait that only a silent node or an operator may end. With three nodes it is the metadata
// that waits, and with seven, queues.
var waitScenes = []scene{
	{"awaited-3", awaited(true), setting{founders: 3, defaults: true}},
	{"awaited-7", awaited(true), setting{}},
	{"proceed-3", proceed, setting{founders: 3, defaults: true}},
	{"proceed-7", proceed, setting{}},
	{"diverged-3", diverged, setting{founders: 3, defaults: true, unloaded: true}},
	{"diverged-7", diverged, setting{defaults: true, unloaded: true}},
	{"restored-majority-3", restoredMajority, setting{founders: 3, defaults: true, unloaded: true}},
	{"restored-majority-7", restoredMajority, setting{defaults: true, unloaded: true}},
}

// trapQueue has no reader until the end, so whatever it loses is missed.
const trapQueue = "idle0"

// confirm publishes messages to trapQueue through a node, requires their confirms, and returns their IDs.
func (r *run) confirm(through *node, count int) (ids []int) {
	c, err := r.dial(through)
	must(err)
	r.expect(ruleAvailable, trapQueue+" confirms through "+through.name, true, c.fill("", count, trapQueue), "")
	go c.close()
	r.with(func(rec *Record) {
		for id, p := range rec.Publishes {
			if p.Channel == c.channel {
				ids = append(ids, id)
			}
		}
	})
	return ids
}

// snapshotDisk copies a running node's disk as it is at one instant, and returns the act of putting that back.
func (r *run) snapshotDisk(n *node) (restore func()) {
	r.pause(n)
	defer r.resume(n)
	return runningCopy(r, n)
}

// forget leaves every node without power, and messages that were confirmed a moment ago on the disk of L alone.
func (r *run) forget() (l, n, f *node, forgotten []int) {
	l, n, f = r.cast(trapQueue)
	return l, n, f, r.forgetWith(l, n, f)
}

func (r *run) forgetWith(l, n, f *node) (forgotten []int) {
	r.isolate(f)
	r.confirm(l, 1)
	restore := r.snapshotDisk(n)
	forgotten = r.confirm(l, 20)
	r.cutPower(r.nodes...)
	restore()
	r.net.reset() // What L sent to F must be lost, not late.
	r.sleep(100 * time.Millisecond)
	r.net.heal()
	return forgotten
}

// expectWait requires a node's log, status and, if a queue is given, explain to say who is awaited.
func (r *run) expectWait(awaited, asked *node, queue string) {
	names := regexp.MustCompile(`(?i)wait[^\n]*\b` + awaited.name + `\b`)
	says := func(what string, read func() string) {
		var text string
		named := r.eventually(promptLimit, func() bool {
			text = read()
			return names.MatchString(text)
		})
		r.expect(ruleWait, fmt.Sprintf("%s on %s names %s as awaited", what, asked, awaited), true, named, text[max(0, len(text)-500):])
	}
	command := func(args ...string) func() string {
		return func() string {
			_, out := r.cli(time.Minute, append(args, "--url", asked.url())...)
			return out
		}
	}
	says("the log", func() string { return r.logSinceLaunch(asked) })
	says("status", command("status"))
	if queue != "" {
		says("explain", command("explain", queue))
	}
}

func (r *run) logSinceLaunch(n *node) string {
	text, err := os.ReadFile(r.path(n.name + ".log"))
	must(err)
	return string(text[n.logStart:])
}

// awaited keeps away the only copy that has every message. All must wait, say for whom, and resume when it returns.
func awaited(long bool) func(*run) {
	return func(r *run) {
		l, n, _, _ := r.forget()
		waited := r.window(ruleStale, "", trapQueue)
		r.boot(300*time.Millisecond, r.others(l)...)
		r.expectWait(l, n, trapQueue)
		if long {
			r.cli(15*time.Second, "drain", l.name, "--detach", "--url", n.url()) // Retiring it is no evidence, if it is accepted at all.
			r.nag(trapQueue, r.outage())
			r.crash(n) // Nor is a second restart.
			r.launch(n)
		}
		r.nag(trapQueue, 3*time.Second)
		waited()
		r.launch(l)
		r.expectService(n, fmt.Sprintf("%2d nodes: the awaited node returns", len(r.nodes)))
		if long {
			r.insist("undrain", l.name)
		}
	}
}

// proceedWithout follows the runbook for a silent node that cannot be started.
func (r *run) proceedWithout(silent, asked *node) {
	r.expectWait(silent, asked, trapQueue)
	code, out := r.cli(time.Minute, "proceed-without", silent.name, "--url", asked.url())
	r.expect(ruleWait, "exit code of proceed-without that only asks", 3, code, out)
	r.expect(ruleWait, "proceed-without states the risk", true, strings.Contains(out, "risk") && strings.Contains(out, "lost"), out)
	code, out = r.cli(time.Minute, "proceed-without", silent.name, "--accept-risk", "--url", "http://"+user+":wrong@"+asked.ip+":15672")
	r.expect(ruleWait, "exit code of proceed-without with a wrong password", 1, code, out)
	r.pester(ruleStale, trapQueue, 3*time.Second) // Neither may have changed anything.

	r.maySetAside = true
	code, out = r.cli(time.Minute, "proceed-without", silent.name, "--accept-risk", "--url", asked.url())
	r.expect(ruleWait, "exit code of proceed-without", 0, code, out)
}

// adviceStands is how long a scene waits for something before its operator looks at the status.
const adviceStands = 10 * time.Second

// giveUpEmptied does as status advises, if copies wait for a disk that the scene has destroyed, and another
// machine was rebooted before the repair was over. Nothing else can end that wait. No loss is excused for it.
func (r *run) giveUpEmptied() {
	if slices.ContainsFunc(r.nodes, func(n *node) bool { return n.cmd == nil || n.paused }) {
		return // A node that is away may yet end it.
	}
	for _, n := range r.emptied {
		if !slices.ContainsFunc(r.rebooted, func(o *node) bool { return o != n }) {
			continue
		}
		for _, asked := range r.others(n) {
			_, out := r.cli(time.Minute, "status", "--url", asked.url())
			if strings.Contains(out, "`drover proceed-without "+n.name+"`") {
				r.maySetAside = true
				r.cli(time.Minute, "proceed-without", n.name, "--accept-risk", "--url", asked.url())
				return
			}
		}
	}
}

// expectProceeded requires every queue to work without the silent node, and the audit to say who decided so.
func (r *run) expectProceeded(silent, asked *node) {
	r.expectService(asked, fmt.Sprintf("%2d nodes: proceed-without", len(r.nodes)))
	var err error
	r.eventually(promptLimit, func() bool {
		err = audited(asked, "accept the risk of loss and proceed without", silent)
		return err == nil
	})
	r.expect(ruleWait, "what is wrong with the audit", nil, err, "")
}

// proceed goes on without a node after a plain power cut. No disk is old, so nothing may be lost.
func proceed(r *run) {
	l, n, _ := r.cast(trapQueue)
	r.cutPower(r.nodes...)
	r.boot(300*time.Millisecond, r.others(l)...)
	r.proceedWithout(l, n)
	r.expectProceeded(l, n)
	r.linger(2)
	r.heal()
}

// diverged goes on without the only copy of some messages, and then starts it after all.
func diverged(r *run) {
	l, n, _, forgotten := r.forget()
	r.boot(300*time.Millisecond, r.others(l)...)
	r.proceedWithout(l, n)
	r.expectProceeded(l, n)
	r.confirm(n, []int{1, 50}[r.rng.IntN(2)]) // The new history is shorter than the old, or longer.
	r.launch(l)
	r.expectSalvage(l, forgotten, true)
}

// restoredMajority puts back snapshots of two of a queue's three disks. Promise 1 does not cover that. But
// the third copy has every message, so each must be delivered, or kept there and reported.
func restoredMajority(r *run) {
	l, n, f := r.cast(trapQueue)
	r.stop(n, f)
	restoreN, restoreF := runningCopy(r, n), runningCopy(r, f)
	r.heal()
	r.settle()
	forgotten := r.confirm(l, 50)
	[]func(...*node){r.kill, r.stop}[r.rng.IntN(2)](r.nodes...)
	restoreN()
	restoreF()
	r.mayReboot(r.nodes...)
	r.boot(300*time.Millisecond, r.others(l)...)
	// Once both disks are known to be old, the runbook leaves it to the operator to go on with them.
	acceptOldDisks := func() (waiting []string) {
		waiting = r.awaitConfirms(n, r.declared, promptLimit)
		if len(waiting) > 0 {
			r.expectWait(n, n, "")
			r.maySetAside = true
			r.order("proceed-without", n.name, f.name, "--accept-risk")
		}
		return waiting
	}
	proceeds := r.rng.IntN(2) == 0
	if proceeds {
		r.proceedWithout(l, n)
		acceptOldDisks()
		r.expectProceeded(l, n)
		r.confirm(n, 50)
	} else {
		r.pester(ruleStale, trapQueue, r.outage())
	}
	r.launch(l)
	r.sleep(3 * time.Second) // It now shows the others how far they once were.
	stopped := acceptOldDisks()
	if proceeds {
		r.expect(ruleWait, "queues that stop again when "+l.name+" returns", 0, len(stopped), fmt.Sprint(stopped))
	}
	r.expectSalvage(l, forgotten, proceeds)
}

// expectSalvage judges the return of a node that alone has some confirmed messages. If the queue has gone on
// without them, they must stay out of it, and on that node's disk until an operator deletes them.
func (r *run) expectSalvage(holder *node, forgotten []int, wentOn bool) {
	r.awaitAnswer([]*node{holder})
	r.probeThrough(holder, "after the return of "+holder.name)
	r.settle()
	r.expectQuiet()
	r.empty(trapQueue, slices.Index(r.nodes, holder), r.rng)
	missing := r.giveUp(forgotten)
	if wentOn {
		r.expect(ruleDiverged, "forgotten messages that were served after all", 0, len(forgotten)-len(missing), "")
	}
	if len(missing) == 0 {
		return
	}
	r.maySetAside = true
	var s Status
	err := holder.get("/v1/status", &s)
	reported := slices.ContainsFunc(s.Warnings, func(w struct{ Code, Message string }) bool {
		return w.Code == "copies_diverged" || w.Code == "set_aside_files"
	})
	r.expect(ruleDiverged, "status warns of the copy", true, reported, fmt.Sprint(err, s.Warnings))
	r.expect(ruleDiverged, "the log of "+holder.name+" names the queue", true, strings.Contains(r.logSinceLaunch(holder), trapQueue), "")
	r.expect(ruleDiverged, "missing messages that are set aside", len(missing), holder.keeps(missing), "")
	r.crash(holder)
	r.launch(holder)
	r.settle()
	r.expect(ruleDiverged, "missing messages that are set aside, after a restart", len(missing), holder.keeps(missing), "")
	var code int
	var out string
	r.eventually(hangLimit, func() bool { // One call deletes only those that are listed, and says so if more remain.
		code, out = r.operate("set-aside", "delete", holder.name, "--all")
		return !strings.Contains(out, "Run the command again for them")
	})
	r.expect(ruleInterface, "exit code of set-aside delete --all", 0, code, out)
	r.expect(ruleResidue, holder.name+" deletes what it set aside", true, r.eventually(hangLimit, func() bool { return holder.keeps(missing) == 0 }), "")
}

// expectQuiet requires a cluster without clients to send next to nothing. Copies that spin send megabytes.
func (r *run) expectQuiet() {
	const period, bytesPerNodeMax = 2 * time.Second, 200 << 10
	before := r.net.bytes.Load()
	r.sleep(period)
	sent := int(r.net.bytes.Load() - before)
	r.say("the nodes sent %d bytes in %v", sent, period)
	r.expect(ruleDiverged, "an idle cluster is quiet", true, sent < bytesPerNodeMax*len(r.nodes), fmt.Sprint(sent, " bytes in ", period))
}

// giveUp excuses those of the messages that have not arrived, and returns them. The others' order is still judged.
func (r *run) giveUp(ids []int) (missing []int) {
	r.with(func(rec *Record) {
		for _, id := range ids {
			if !slices.ContainsFunc(rec.Events, func(e Event) bool { return e.Message == id }) {
				rec.Publishes[id].Doomed = true
				missing = append(missing, id)
			}
		}
	})
	return missing
}

// keeps counts the messages whose bodies begin somewhere in the node's set-aside files.
func (n *node) keeps(ids []int) (count int) {
	var all []byte
	for _, dir := range n.setAside() {
		for _, path := range filesIn(dir) {
			data, _ := os.ReadFile(path) // One that has just been deleted keeps nothing.
			all = append(all, data...)
		}
	}
	for _, id := range ids {
		if bytes.Contains(all, bodyOf(id, false)[:40]) {
			count++
		}
	}
	return count
}

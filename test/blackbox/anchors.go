package main

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"
)

// anchorScenes run on machines that keep their anchors. An anchor must expose an old disk, and never accuse a current one.
// The last ones are about waivers for a node that runs.
var anchorScenes = []scene{
	{"first-disk-loaded", firstDisk, setting{founders: 5, defaults: true, keepsFirstDisk: true, anchored: true}},
	{"first-disk-no-anchor", firstDiskWithoutAnchor, setting{founders: 5, defaults: true, keepsFirstDisk: true, anchored: true}},
	{"old-branch", oldBranch, setting{founders: 3, defaults: true, anchored: true}},
	{"old-branch-no-anchor", oldBranch, setting{founders: 3, defaults: true, unloaded: true}},
	{"spoiled-anchors", spoiledAnchors, setting{founders: 5, defaults: true, keepsFirstDisk: true, anchored: true}},
	{"restored-cluster", restoredCluster, setting{founders: 3, defaults: true, unloaded: true, anchored: true}},
	{"current-disks-back-3", currentDisksBack, setting{founders: 3, defaults: true, anchored: true}},
	{"current-disks-back-9", currentDisksBack, setting{founders: 9, defaults: true}},
	{"anchored-roulette-3", roulette, setting{founders: 3, anchored: true}},
	{"anchored-roulette-4", roulette, setting{founders: 4, anchored: true}},
	{"anchored-storm", storm, setting{anchored: true}},
	{"awaited-runs", awaitedRuns(false), setting{founders: 9, defaults: true}},
	{"two-disks-one-name", awaitedRuns(true), setting{founders: 9, defaults: true}},
}

// firstDiskWithoutAnchor restores the founder's whole machine, which nothing can tell from a cluster of one.
// It may serve alone, but the real cluster must lose nothing when the two meet.
func firstDiskWithoutAnchor(r *run) {
	founder := r.nodes[0]
	r.cutPower(r.nodes...)
	r.restoreFirstDisk()
	must(os.RemoveAll(r.anchorDir(founder)))
	r.launch(founder, "--amqp", founder.ip+":5673") // What clients sent to a second cluster would be lost, as documented.
	for i := range 20 {
		r.cli(2*time.Second, "vhost", "add", fmt.Sprint("second-cluster-", i), "--url", founder.url())
	}
	r.boot(300*time.Millisecond, r.others(founder)...)
	r.sleep(5 * time.Second)
	r.kill(founder)
	r.launch(founder)
	r.maySetAside = true
	// The founder has set its files aside, and a blackout from which one disk does not return waits for an operator.
	var out string
	r.expect(ruleWait, "status advises a waiver for the founder alone", true, r.eventually(promptLimit, func() bool {
		_, out = r.cli(time.Minute, "status", "--url", r.nodes[1].url())
		return waiverAdvice.FindString(strings.Join(strings.Fields(out), " ")) == "proceed-without "+founder.name
	}), out)
	code, out := r.cli(time.Minute, "proceed-without", founder.name, "--accept-risk", "--url", r.nodes[1].url())
	r.expect(ruleWait, "exit code of proceed-without", 0, code, out)
	r.expectListed(r.nodes[1])
	r.expectService(r.nodes[1], " 5 nodes: the others return to a founder that has served alone")
}

// expectListed requires a node to list every declared queue. A confirm does not show that, since a message for no queue is confirmed too.
func (r *run) expectListed(asked *node) {
	var missing []string
	r.eventually(promptLimit, func() bool {
		var listing struct{ Queues []Placement }
		_ = asked.get("/v1/queues", &listing) // Without an answer, all are missing.
		missing = slices.DeleteFunc(slices.Clone(r.declared), func(name string) bool {
			return slices.ContainsFunc(listing.Queues, func(q Placement) bool { return q.Name == name })
		})
		return len(missing) == 0
	})
	r.expect(ruleMembers, "queues that "+asked.name+" does not list", 0, len(missing), fmt.Sprint(missing))
}

// oldBranch has two voters move the metadata away while the third is off, and then puts their disks back.
// The three are as after a power cut before the move, and must not elect a leader. Every queue has moved to the newcomers by then.
// Without anchors nothing can stop that election, but the present voters must prevail when they return.
func oldBranch(r *run) {
	first := slices.Clone(r.nodes)
	left, stayed, laggard := first[0], first[1], first[2]
	r.cutPower(laggard)
	restore := []func(){r.snapshotDisk(left), r.snapshotDisk(stayed)}
	newcomers := []*node{r.add(), r.add(), r.add()}
	r.awaitAnswer(newcomers)
	left.retired, stayed.retired, laggard.retired = true, true, true
	r.awaitDrain(left.name, stayed.name, laggard.name)
	r.confirm(newcomers[0], 20)
	r.declareMore("later", 2, 20)
	r.cutPower(r.nodes...)
	restore[0]()
	restore[1]()
	r.boot(300*time.Millisecond, first...)
	if r.anchored {
		waited := r.window(ruleStale, "", "")
		r.nag(trapQueue, 12*time.Second)
		for _, n := range first {
			code, _ := fetch(n.url() + "/v1/queues")
			r.expect(ruleStale, n.name+" lists the queues of the old branch", false, code == http.StatusOK, "")
		}
		waited()
	} else {
		r.sleep(12 * time.Second)
		r.maySetAside = true
	}
	r.boot(300*time.Millisecond, newcomers...)
	r.expectListed(newcomers[0])
	r.expectService(newcomers[0], " 6 nodes: the present voters return beside three earlier ones")
}

// spoiledAnchors cuts all power under load, and spoils the anchors in one way after another. No disk is old, so nothing may wait.
func spoiledAnchors(r *run) {
	dir, early := r.anchorDir(nil), r.path("early-anchors")
	copyFiles(dir, early)
	each := func(spoil func(path string)) func() {
		return func() {
			for _, path := range filesIn(dir) {
				spoil(path)
			}
		}
	}
	ways := []struct {
		name  string
		spoil func()
	}{
		{"intact", func() {}},
		{"stale", func() { copyFiles(early, dir) }},
		{"those of other disks", each(func(path string) {
			must(os.Rename(path, filepath.Join(dir, fmt.Sprintf("%016x", r.rng.Uint64()))))
		})},
		{"garbled", each(func(path string) { must(os.WriteFile(path, []byte(strings.Repeat("\xff", 24)), 0o600)) })},
		{"cut short", each(func(path string) { must(os.Truncate(path, 9)) })},
		{"missing", func() { must(os.RemoveAll(dir)) }},
		{"not a directory", func() {
			must(os.RemoveAll(dir))
			must(os.WriteFile(dir, nil, 0o600))
		}},
	}
	for _, way := range ways {
		r.undrainAll()
		r.drain(r.metadataVoters(r.settle())[0]) // The metadata's members change, so anchors are written.
		r.dawdle(500 * time.Millisecond)
		r.expect(ruleInterface, "there are anchors", true, way.name == "not a directory" || len(filesIn(dir)) > 0, "")
		r.cutPower(r.nodes...)
		way.spoil()
		r.boot(300*time.Millisecond, r.nodes...)
		r.expectService(r.working()[0], " 5 nodes: a power cut, and the anchors are "+way.name)
	}
}

// restoredCluster restores every disk from a backup that is older than its anchor. One waiver must be enough, for good.
func restoredCluster(r *run) {
	all := slices.Clone(r.nodes)
	r.stop(all...)
	var restore []func()
	for _, n := range all {
		restore = append(restore, runningCopy(r, n))
	}
	r.reboot(all...)
	r.boot(time.Millisecond, all...)
	r.settle()
	r.stop(all...)
	r.reboot(all...)
	for _, put := range restore {
		put()
	}
	r.boot(time.Millisecond, all...)
	r.maySetAside = true
	for range 3 { // The metadata may wait first, and then the queues.
		if len(r.awaitConfirms(all[0], r.declared, 8*time.Second)) > 0 {
			r.cli(time.Minute, "proceed-without", "n1", "n2", "n3", "--accept-risk", "--url", all[0].url())
		}
	}
	r.expectService(all[0], " 3 nodes: all are restored from a backup")
	for range 2 {
		r.confirm(all[0], 20)
		r.cutPower(all...)
		r.boot(300*time.Millisecond, all...)
		r.expectService(all[1], " 3 nodes: a power cut after a restore")
	}
}

// currentDisksBack starts two of a queue's copies on old disks by mistake, and then does as status says: it puts the
// current disks back, and runs the command that status prints, once. That must end the wait, and lose nothing.
func currentDisksBack(r *run) {
	l, n, f := r.cast(trapQueue)
	restore := []func(){r.snapshotDisk(n), r.snapshotDisk(f)}
	r.confirm(l, 20)
	r.sleep(2 * time.Second)
	r.kill(n, f)
	for i, m := range []*node{n, f} {
		must(os.Rename(m.dir, m.dir+".current"))
		restore[i]()
	}
	r.boot(time.Millisecond, n, f)
	r.pester(ruleStale, trapQueue, 6*time.Second)
	r.stop(n, f)
	for _, m := range []*node{n, f} {
		r.say("put back the current disk of %s", m)
		must(os.RemoveAll(m.dir))
		must(os.Rename(m.dir+".current", m.dir))
	}
	r.mayReboot(n, f)
	r.boot(time.Millisecond, n, f)
	if len(r.awaitConfirms(l, []string{trapQueue}, promptLimit)) > 0 {
		_, out := r.cli(time.Minute, "status", "--url", l.url())
		advised := strings.Fields(waiverAdvice.FindString(strings.Join(strings.Fields(out), " ")))
		if !r.expect(ruleWait, "status advises a waiver for the two nodes", true, len(advised) > 0 && sameSet(advised[1:], []string{n.name, f.name}), out) {
			must(errors.New("status gives no advice to follow"))
		}
		code, out := r.cli(time.Minute, append(advised, "--url", l.url())...)
		r.expect(ruleWait, "the advised command only states the risk", true, code == 3 && strings.Contains(out, "--accept-risk"), out)
		code, out = r.cli(time.Minute, append(advised, "--accept-risk", "--url", l.url())...)
		r.expect(ruleWait, "exit code of the advised command", 0, code, out)
	}
	r.expectService(l, fmt.Sprintf("%2d nodes: the current disks are back, and the advice is followed", len(r.nodes)))
	r.sleep(5 * time.Second) // A queue that a client was declaring may begin to wait only now.
	var out string
	isOver := r.eventually(promptLimit, func() bool {
		_, out = r.cli(time.Minute, "status", "--url", l.url())
		return !waiverAdvice.MatchString(out)
	})
	if !r.expect(ruleWait, "one waiver ends every wait", true, isOver, out[max(0, len(out)-500):]) {
		r.order("proceed-without", n.name, f.name, "--accept-risk") // The rest of the record is still worth judging.
	}
}

var waiverAdvice = regexp.MustCompile(`proceed-without( n\d+)+`)

// awaitedRuns starts the only intact copy while the metadata has no majority. Nobody may advise giving
// it up, and an operator who does so anyway must lose nothing, even if the node then restarts.
// With twin, a second disk has had that node's name meanwhile, and is gone.
func awaitedRuns(twin bool) func(*run) {
	return func(r *run) {
		voters := r.metadataVoters(r.settle())
		l, n, _ := r.forgetBesideMetadata()
		r.expectWait(l, n, trapQueue)
		if twin {
			spare := r.nodeAt(100)
			spare.name, spare.rack = l.name, l.rack
			r.launch(spare, "--advertise", spare.peer())
			r.sleep(8 * time.Second)
			r.kill(spare)
		}
		var listing struct{ Queues []Placement }
		must(n.get("/v1/queues", &listing))
		copies := listing.Queues[slices.IndexFunc(listing.Queues, func(q Placement) bool { return q.Name == trapQueue })].Desired
		voters = slices.DeleteFunc(voters, func(v *node) bool { return v == l || v == n || slices.Contains(copies, v.name) })
		r.kill(voters[:min(3, len(voters))]...)
		r.launch(l)
		r.sleep(10 * time.Second)
		for _, asked := range []*node{n, l} {
			_, out := r.cli(time.Minute, "status", "--url", asked.url())
			advised := strings.Contains(strings.Join(strings.Fields(out), " "), "proceed-without "+l.name)
			r.expect(ruleWait, "status on "+asked.name+" advises giving up "+l.name+", which runs", false, advised, out)
		}
		r.cli(time.Minute, "proceed-without", l.name, "--accept-risk", "--url", n.url())
		r.nag(trapQueue, 3*time.Second)
		r.kill(l)
		r.nag(trapQueue, 6*time.Second)
		r.heal()
		if twin {
			r.expect(ruleMembers, l.name+" has its name again", true, r.eventually(hangLimit, func() bool {
				r.cli(time.Minute, "admit", l.name, "--url", n.url())
				return l.get("/readyz", nil) == nil
			}), "")
		}
	}
}

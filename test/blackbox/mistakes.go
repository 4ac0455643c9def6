package main

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strings"
	"time"
)

// mistakeScenes each failed at commit 5234f1b, which took an intact disk for a lost or an
// old one, or gave advice that led nowhere. They run against any binary.
var mistakeScenes = []scene{
	{"unmounted-3", unmounted(false), setting{founders: 3, defaults: true}},
	{"unmounted-9", unmounted(false), setting{founders: 9, defaults: true}},
	{"unmounted-given-up", unmounted(true), setting{founders: 9, defaults: true, unloaded: true}},
	{"spare", spare, setting{founders: 9, defaults: true, unloaded: true}},
	{"failed-starts", failedStarts(false), setting{founders: 3, defaults: true}},
	{"failed-starts-one-away", failedStarts(true), setting{founders: 3, defaults: true}},
	{"advice", advice, setting{founders: 9, defaults: true, unloaded: true}},
	{"two-old-disks", twoOldDisks, setting{founders: 9, defaults: true, unloaded: true}},
	{"first-disk", firstDisk, setting{founders: 3, defaults: true, unloaded: true, keepsFirstDisk: true}},
	{"first-disk-own-join", firstDisk, setting{founders: 3, defaults: true, unloaded: true, keepsFirstDisk: true, anchored: true}},
}

// forgetBesideMetadata is forget, with an L that is no metadata voter if the queue has such
// a copy. The metadata then has a leader while the queue waits. All but L are started.
func (r *run) forgetBesideMetadata() (l, n *node, forgotten []int) {
	voters := r.metadataVoters(r.settle())
	l, n, f := r.cast(trapQueue)
	for range 2 {
		if slices.Contains(voters, l) {
			l, n, f = n, f, l
		}
	}
	r.say("L=%s N=%s F=%s, and the metadata voters are %v", l, n, f, voters)
	forgotten = r.forgetWith(l, n, f)
	r.boot(300*time.Millisecond, r.others(l)...)
	return l, n, forgotten
}

// unmounted boots the machine with the only intact copy before its volume is mounted.
func unmounted(givenUp bool) func(*run) {
	return func(r *run) {
		l, n, forgotten := r.forgetBesideMetadata()
		volume := l.dir + ".volume"
		must(os.Rename(l.dir, volume))
		r.launch(l)
		r.pester(ruleStale, trapQueue, 9*time.Second)
		if givenUp {
			r.proceedWithout(l, n)
			r.expectProceeded(l, n)
			r.settle()
		} else {
			r.expectWait(l, n, trapQueue)
		}
		r.kill(l)
		r.say("mount the volume of %s", l)
		must(os.RemoveAll(l.dir))
		must(os.Rename(volume, l.dir))
		r.launch(l)
		if givenUp {
			r.expectSalvage(l, forgotten, true)
		} else {
			r.expectService(n, fmt.Sprintf("%2d nodes: the awaited volume is mounted", len(r.nodes)))
		}
	}
}

// spare starts a new machine under the name of the only intact copy, which returns after --repair-after.
func spare(r *run) {
	l, n, _ := r.forgetBesideMetadata()
	spare := r.nodeAt(100)
	spare.name, spare.rack = l.name, l.rack
	r.launch(spare, "--advertise", spare.peer())
	defer reap(spare)
	r.pester(ruleStale, trapQueue, r.repairAfter+15*time.Second)
	r.expectWait(l, n, trapQueue)
	r.launch(l)
	r.expectService(n, " 9 nodes: the awaited disk returns beside its spare")

	// The operator keeps the old machine after all.
	r.kill(spare)
	r.expect(ruleMembers, l.name+" has its name again", true, r.eventually(hangLimit, func() bool {
		r.cli(time.Minute, "admit", l.name, "--url", n.url())
		return l.get("/readyz", nil) == nil
	}), "")
}

// failedStarts has two of three nodes fail more starts than a byte can count. No disk is touched.
func failedStarts(oneAway bool) func(*run) {
	return func(r *run) {
		nodes := r.working()
		if oneAway {
			r.kill(nodes[2])
		}
		r.stop(nodes[:2]...)
		for _, n := range nodes[:2] {
			r.say("%s fails its starts on a missing certificate", n)
			missing := r.path("missing.pem")
			for range 260 {
				cmd := exec.CommandContext(r.ctx, r.drover, append(r.serveArgs(n), "--tls-cert", missing, "--tls-key", missing)...)
				cmd.Env = append(os.Environ(), "GOMAXPROCS=2", "DROVER_MARK_DIR="+n.marks)
				if out, _ := cmd.CombinedOutput(); !strings.Contains(string(out), "missing.pem") { // The output tells.
					must(fmt.Errorf("%s did not fail on its certificate: %s", n, out))
				}
			}
		}
		r.boot(time.Millisecond, nodes[:2]...)
		r.expectService(nodes[0], " 3 nodes: two start after 260 failures")
		r.heal()
	}
}

// expectAdvice requires each command that an operator may try to print the one that ends the wait.
func (r *run) expectAdvice(asked *node, awaited ...*node) {
	var names []string
	for _, n := range awaited {
		names = append(names, n.name)
	}
	slices.Sort(names)
	command := "drover proceed-without " + strings.Join(names, " ")
	var status struct {
		Blocked []struct{ Queue, Remedy string }
	}
	r.expect(ruleWait, "the remedy for "+trapQueue+" in the status is "+command, true, r.eventually(promptLimit, func() bool {
		return asked.get("/v1/status", &status) == nil && slices.ContainsFunc(status.Blocked, func(b struct{ Queue, Remedy string }) bool {
			return b.Queue == trapQueue && strings.Contains(b.Remedy, command)
		})
	}), fmt.Sprint(status))
	for _, args := range [][]string{{"status"}, {"drain", asked.name, "--dry-run"}, {"explain", trapQueue}, {"recover", trapQueue}} {
		_, out := r.cli(time.Minute, append(args, "--url", asked.url())...)
		advised := strings.Contains(strings.Join(strings.Fields(out), " "), command)
		r.expect(ruleWait, fmt.Sprint(args, " advises ", command), true, advised, out)
	}
}

// advice asks what to do about a queue that has a majority, and waits for its third copy.
func advice(r *run) {
	l, n, _ := r.forgetBesideMetadata()
	r.expectAdvice(n, l)
	r.heal()
}

// twoOldDisks restores two of a queue's disks, and follows the advice. The third has everything.
func twoOldDisks(r *run) {
	l, n, f := r.cast(trapQueue)
	restore := []func(){r.snapshotDisk(n), r.snapshotDisk(f)}
	r.confirm(l, 20)
	r.sleep(2 * time.Second)
	r.kill(n, f)
	restore[0]()
	restore[1]()
	r.boot(time.Millisecond, n, f)
	r.expectAdvice(l, n, f)
	r.maySetAside = true
	r.order("proceed-without", n.name, f.name, "--accept-risk")
	r.expectService(l, " 9 nodes: proceed-without two old disks")
}

// foundAlone starts the cluster on its first node, and keeps a copy of the disk that knows no other.
func (r *run) foundAlone() {
	founder := r.add()
	r.stop(founder)
	r.launch(founder, "--join", founder.advertised()) // init waits for every node in --join, and the others do not run yet.
	r.mustInit()
	r.eventually(promptLimit, func() bool { return founder.get("/readyz", nil) == nil })
	r.restoreFirstDisk = r.snapshotDisk(founder)
	r.stop(founder)
	r.launch(founder)
}

// firstDisk takes the founder back to that copy while the others are off. It must not serve as a cluster of one.
func firstDisk(r *run) {
	founder := r.nodes[0]
	r.cutPower(r.nodes...)
	r.restoreFirstDisk()
	r.launch(founder)
	serves := r.eventually(10*time.Second, func() bool {
		code, _ := fetch(founder.url() + "/v1/queues")
		return code == http.StatusOK
	})
	if !r.expect(ruleStale, "the founder lists its queues alone", false, serves, "") {
		must(fmt.Errorf("%s has begun a second cluster", founder))
	}
	_, out := r.cli(time.Minute, "status", "--url", founder.url())
	if r.anchored {
		r.expect(ruleWait, "status says that the disk is old", true, strings.Contains(out, "old or damaged"), out)
	} else {
		for _, n := range r.others(founder) {
			r.expect(ruleWait, "status names the address of "+n.name, true, strings.Contains(out, n.advertised()), out)
		}
	}
	r.boot(300*time.Millisecond, r.others(founder)...)
	r.expectService(r.nodes[1], " 3 nodes: the others return to a founder that knew none")
}

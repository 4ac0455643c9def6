package main

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// housekeeping brings about, one after another, the states of which the documents make one small promise each.
func housekeeping(r *run) {
	acts := []func(*run){keepSetAside, declareAmongFew, limitMoves, auditDrain}
	for _, i := range r.rng.Perm(len(acts)) {
		r.settle()
		acts[i](r)
	}
}

// keepSetAside returns a node with an old disk while nothing may be repaired. Its files must stay, through a restart,
// and after every queue is whole, until an operator deletes them.
func keepSetAside(r *run) {
	n := r.working()[0]
	strike := stoppedCopy(r, n)
	r.order("moves", "pause")
	r.sleep(2 * time.Second) // For the witnesses to save a later mark.
	strike()
	r.launch(n)
	kept := func() bool {
		dirs, _ := filepath.Glob(filepath.Join(n.dir, "set-aside-*")) // The pattern is well formed.
		return slices.ContainsFunc(dirs, func(dir string) bool { return len(residue(dir)) > 0 })
	}
	r.expect(ruleStale, n.name+" sets an old disk aside", true, r.eventually(hangLimit, kept), "")
	r.sleep(8 * time.Second)
	r.kill(n)
	r.launch(n)
	r.sleep(12 * time.Second)
	r.expect(ruleInterface, n.name+" keeps what it set aside while queues are short of a copy", true, kept(), "")
	r.order("moves", "resume")
	r.settle()
	r.sleep(12 * time.Second)
	r.expect(ruleInterface, n.name+" keeps what it set aside until it is told otherwise", true, kept(), "")
	r.order("set-aside", "delete", n.name, "--all")
	r.expect(ruleResidue, n.name+" deletes what it set aside", true, r.eventually(healLimit, func() bool { return !kept() }), "")
}

// declareAmongFew declares queues while only a bare majority of the metadata voters runs. They must get their other copies later.
func declareAmongFew(r *run) {
	few := r.metadataMajority(r.settle())
	r.kill(slices.DeleteFunc(r.working(), func(n *node) bool { return slices.Contains(few, n) })...)
	r.insist("moves", "resume") // It changes nothing, and returns once the metadata has a leader.
	r.sleep(5 * time.Second)
	c, err := r.dial(few[0])
	must(err)
	defer c.close()
	for _, q := range []string{"five-copies", "late0", "late1", "late2"} {
		r.expect(ruleAvailable, "the error of declaring "+q+" among few", nil, c.declare(q), "")
		r.declared = append(r.declared, q)
		r.unread.Store(q, true)
		r.expect(ruleAvailable, q+" confirms among few", true, c.fill("", 50, q), "")
	}
	r.heal()
}

// limitMoves adds a node under a limit of 1 MiB/s. Only idle queues count, since all their bytes come by moves.
func limitMoves(r *run) {
	const bytesPerSecond, burstBytes = 1 << 20, 2 << 20
	r.weigh()
	began, n := r.now(), r.add()
	r.awaitAnswer([]*node{n})
	received := 0
	for _, c := range r.settle().Replicas[n.name] {
		if strings.HasPrefix(c.Queue, "idle") {
			received += 4 * largeBytes
		}
	}
	took := r.now() - began
	r.say("%s received %d bytes in %v", n, received, took)
	r.expect(ruleInterface, "moves keep to their limit", true, float64(received) <= burstBytes+bytesPerSecond*took.Seconds(), fmt.Sprint(received, " bytes in ", took))
	r.order("moves", "limit", "off")
}

// auditDrain requires every node to say who drained which, after all have died.
func auditDrain(r *run) {
	drained := r.working()[0]
	r.drain(drained)
	r.kill(r.nodes...)
	r.heal()
	r.awaitAnswer(r.nodes)
	r.settle()
	type entry struct {
		By, Action string
		Nodes      []string
	}
	for _, n := range r.working() {
		var audit struct{ Entries []entry }
		err := n.get("/v1/audit", &audit)
		r.expect(ruleInterface, "the audit on "+n.name+" names the drain", true, slices.ContainsFunc(audit.Entries, func(e entry) bool {
			return strings.HasPrefix(e.By, user+"@") && e.Action == "drain" && slices.Equal(e.Nodes, []string{drained.name})
		}), fmt.Sprint(err, audit))
	}
	r.undrainAll()
}

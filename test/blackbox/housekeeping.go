package main

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// housekeeping brings about, one after another, the states of which the documents make one small promise each.
func housekeeping(r *run) {
	acts := []func(*run){healInPlace, declareAmongFew, limitMoves, auditDrain}
	for _, i := range r.rng.Perm(len(acts)) {
		r.settle()
		acts[i](r)
	}
}

// healInPlace returns a node with an old disk while nothing may be moved. Its copies must catch up where they are.
func healInPlace(r *run) {
	n := r.working()[0]
	strike := stoppedCopy(r, n)
	r.order("moves", "pause")
	before := r.placements()
	r.probe("before a disk is put back")
	strike()
	r.heal()
	r.expect(ruleStale, "placements after an old disk has caught up", before, r.placements(), "")
	r.order("moves", "resume")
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
	for _, n := range r.working() {
		err := audited(n, "drain", drained)
		r.expect(ruleInterface, "what is wrong with the audit on "+n.name, nil, err, "")
	}
	r.undrainAll()
}

// audited returns an error unless a node's audit list says that our user did that to the subject.
func audited(asked *node, action string, subject *node) error {
	type entry struct {
		By, Action string
		Nodes      []string
	}
	var audit struct{ Entries []entry }
	err := asked.get("/v1/audit", &audit)
	found := slices.ContainsFunc(audit.Entries, func(e entry) bool {
		return strings.HasPrefix(e.By, user+"@") && e.Action == action && slices.Equal(e.Nodes, []string{subject.name})
	})
	if err == nil && !found {
		err = fmt.Errorf("no %s of %s in %+v", action, subject, audit.Entries)
	}
	return err
}

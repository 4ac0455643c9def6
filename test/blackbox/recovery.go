package main

import (
	"slices"
	"strings"
	"time"
)

func (r *run) recoverMetadata(at *node, flags ...string) (int, string) {
	return r.cli(hangLimit, append([]string{"recover", "--metadata", "--at", at.peer(), "--secret-file", r.path("secret")}, flags...)...)
}

// recovery tries `drover recover` while it must refuse, then follows the runbook for a lost majority,
// and then starts the two lost nodes on disks that still make a majority of the old members.
func recovery(r *run) {
	const queue = "idle0"
	r.order("moves", "pause")
	caughtUp := r.now()
	copies, placed := r.copiesOf(queue), r.settle().Queues
	r.rng.Shuffle(len(copies), func(i, j int) { copies[i], copies[j] = copies[j], copies[i] })
	lost := copies[:2]
	refused := func(when string) {
		code, out := r.operate("recover", queue, "--accept-loss")
		r.expect(ruleRecover, "exit code of recover "+when, 3, code, out)
		code, out = r.recoverMetadata(r.working()[0], "--accept-loss")
		r.expect(ruleRecover, "exit code of recover --metadata "+when, 3, code, out)
	}
	refused("on a healthy cluster")
	r.kill(lost[0])
	refused("just as one copy dies")
	r.probe("with one node dead")
	refused("with one copy dead")
	code, out := r.operate("safe-to-stop", lost[1].name)
	r.expect(ruleUnsafe, "exit code of safe-to-stop for a second copy", 3, code, out)

	r.kill(lost[1])
	r.sleep(10 * time.Second)
	r.operate("recover", "--all-blocked")
	r.pester(ruleMinority, queue, 3*time.Second) // Asking must have changed nothing.
	r.insist("recover", "--all-blocked", "--accept-loss")
	r.probe("after a recovery")
	r.forfeit(placed, lost, caughtUp)
	r.order("moves", "resume")
	if r.rng.IntN(2) == 0 {
		lost[0].retired, lost[1].retired = true, true
		r.insist("recover", "--all-blocked", "--accept-loss") // A short-lived queue may have been founded on them.
		r.awaitDrain(lost[0].name, lost[1].name)
	}
	r.heal()
	r.settle()
	r.probeEverywhere("after the lost nodes returned")
}

// lostMetadata follows the whole runbook for a lost majority. The lost nodes then return, on disks that make a
// majority of the old metadata voters, and must neither undo the recovery nor keep a message.
func lostMetadata(r *run) {
	r.order("moves", "pause")
	caughtUp, s := r.now(), r.settle()
	lost := r.metadataMajority(s)
	r.kill(lost...)
	r.sleep(10 * time.Second)
	at := r.working()[0]
	r.expect(ruleRecover, "the metadata is recovered", true, r.eventually(hangLimit, func() bool {
		code, _ := r.recoverMetadata(at, "--accept-loss")
		return code == 0
	}), "")
	r.sleep(10 * time.Second)
	r.insist("recover", "--all-blocked", "--accept-loss", "--recreate-empty", "--no-other-nodes")
	for _, q := range s.Queues {
		if q.copiesOn(lost) == len(q.Voters) {
			r.with(func(rec *Record) { rec.doom(func(p Publish) bool { return p.Queue == q.Name }) })
		}
	}
	r.probe("after a recovery of the metadata")
	r.forfeit(s.Queues, lost, caughtUp)
	r.order("moves", "resume")
	var names []string
	for _, n := range lost {
		names, n.retired = append(names, n.name), true
	}
	r.insist("recover", "--all-blocked", "--accept-loss", "--recreate-empty", "--no-other-nodes")
	r.awaitDrain(names...)
	r.heal()
	r.settle()
	r.probeEverywhere("after the lost nodes returned")
	r.undrainAll()
}

// probeEverywhere gives each node one try, since on a settled cluster no new publish is in doubt.
func (r *run) probeEverywhere(when string) {
	for _, n := range r.working() {
		c, err := r.dial(n)
		must(err)
		r.expect(ruleAvailable, "every queue confirms at once through "+n.name+" "+when, true, c.fill("", 1, r.declared...), "")
		c.close()
	}
}

// forfeit gives up what a recovery may lose: messages of the queues that had a majority on the lost nodes,
// sent since every copy was last seen to have caught up. Where short-lived queues were is not known.
func (r *run) forfeit(placed []Placement, lost []*node, since time.Duration) {
	r.maySetAside = true
	r.with(func(rec *Record) {
		rec.doom(func(p Publish) bool {
			recovered := strings.HasPrefix(p.Queue, "churn") ||
				slices.ContainsFunc(placed, func(q Placement) bool { return q.Name == p.Queue && q.copiesOn(lost) > 1 })
			// No confirm of an idle queue went without the survivor, so those lose nothing.
			return recovered && p.Sent > since && !strings.HasPrefix(p.Queue, "idle")
		})
	})
}

// doom records that the operator has accepted the loss of some messages, and so of their queues' order.
func (rec *Record) doom(given func(Publish) bool) {
	for id, p := range rec.Publishes {
		if given(p) {
			rec.Publishes[id].Doomed = true
			if !slices.Contains(rec.Unordered, p.Queue) {
				rec.Unordered = append(rec.Unordered, p.Queue)
			}
		}
	}
}

package planted

// A bug is one exact replacement in a source file, and the tests that must notice it.
type bug struct {
	name     string
	file     string // from the root of the module
	old, new string
	caughtBy []catcher
}

// A catcher is a test that must fail, and a pattern that shows it failed for the right reason.
// The simulator is named only where many of its seeds fail, since any change redraws their stories.
type catcher struct{ pkg, test, says string }

var bugs = []bug{
	{
		name: "confirm before sync",
		file: "internal/raft/multiraft/replica.go",
		old:  "r.unsynced = append(r.unsynced, responses)",
		new:  "r.unsynced = append(r.unsynced, nil); r.release(responses)",
		caughtBy: []catcher{
			{"internal/raft/multiraft", "TestAllCopiesLosePower", `of 200 entries survived`},
		},
	},
	{
		name: "promote before catch-up, in the rule",
		file: "internal/control/reconcile/reconcile.go",
		old:  "return !r.Voter && r.wanted && r.ready }",
		new:  "return !r.Voter && r.wanted && r.up }",
		caughtBy: []catcher{
			{"internal/control/reconcile", "TestEveryState", `promote replica \d+ in .*: lacks a fresh majority`},
			{"test/sim", "TestSeeds", `is promoted with a log that ends at`},
		},
	},
	{
		name: "promote before catch-up, in what the leader believes",
		file: "internal/raft/multiraft/change.go",
		old:  "CaughtUp: f.caughtUp,",
		new:  "CaughtUp: true,",
		caughtBy: []catcher{
			{"internal/raft/multiraft", "TestASlowTransferIsOfferedOnceAndDroppedWithItsLearner", `counts as caught up`},
		},
	},
	{
		name: "a reused replica ID",
		file: "internal/raft/member/member.go",
		old:  "next.Members = slices.Delete(next.Members, i, i+1)",
		new:  "next.Members = slices.Delete(next.Members, i, i+1); next.NextReplica = next.Members[len(next.Members)-1].Replica + 1",
		caughtBy: []catcher{
			{"test/sim", "TestSeeds", `replica ID \d+ is used again`},
		},
	},
	{
		name: "no old-disk check",
		file: "internal/net/peer/marks.go",
		old:  "if !m.check(k.node, mark{boot: h.echoBoot}) || !m.check(k.node, h.mark) {",
		new:  "if false {",
		caughtBy: []catcher{
			{"internal/net/peer", "TestOldDisksAreToldFromCrashes", `found old false, vouched for true`},
			{"internal/raft/multiraft", "TestAnOldDiskStaysSilentUntilTheVoterThatKnowsReturns", `not within 1s: detection`},
		},
	},
	{
		name: "no wait for a silent voter",
		file: "internal/raft/rejoin/state.go",
		old:  "case len(o.awaited) > 0, needsFence && v.Patient:",
		new:  "case len(o.awaited) > 0 && v.Patient:\n\t\treturn 0\n\tcase len(o.awaited) > 0:\n\tcase v.Patient && needsFence:",
		caughtBy: []catcher{
			{"internal/raft/multiraft", "TestAnOldDiskStaysSilentUntilTheVoterThatKnowsReturns", `without the committed entries elected a leader`},
		},
	},
	{
		name: "a missing redelivered flag",
		file: "internal/queue/session.go",
		old:  "m.Redelivered = true",
		new:  "m.Redelivered = m.Redelivered || o == Requeue",
		caughtBy: []catcher{
			{"internal/queue/queuehost", "TestOrderUnderFaults", `came again without a flag`},
			{"test/sim", "TestSeeds", `unflagged-repeat`},
			{"test/lab/chaos", "TestShortSet/seed1", `unflagged-repeat`},
		},
	},
	{
		name: "erase without proof",
		file: "internal/control/steward/steward.go",
		old:  "s.follow(w, g)",
		new:  "if w.record != nil && !slices.Contains(w.record.Desired, s.mesh.Self()) { s.host.Erase(w.id); return }; s.follow(w, g)",
		caughtBy: []catcher{
			{"test/sim", "TestSeeds", `erased without committed proof`},
		},
	},
}

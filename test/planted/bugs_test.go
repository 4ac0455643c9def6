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
		name: "a node follows a placement group whose members it does not know",
		file: "internal/control/feed/groups.go",
		old:  "g == nil || g.members.Checksum() != checksum",
		new:  "g == nil",
		caughtBy: []catcher{
			{"internal/control/feed", "TestNoPlacementIsDerivedForAQueueThatMayHaveLeftItsGroup", `was never committed`},
		},
	},
	{
		name: "a placement group settles before all of its members have",
		file: "internal/control/controller/groups.go",
		old:  "return c.queues > 0 && !c.view.confirmed() })",
		new:  "return false })",
		caughtBy: []catcher{
			{"test/sim", "TestPlacementGroups", `has settled, and its queue has not`},
		},
	},
	{
		name: "a member takes the generation of its placement group",
		file: "internal/control/meta/groups.go",
		old:  "next.Generation += group.Generation - q.Shared.Generation",
		new:  "next.Generation = group.Generation",
		caughtBy: []catcher{
			{"internal/control/meta", "TestAGroupsPlacementMeansWhatItWouldForEachMember", `step \d+`},
		},
	},
	{
		name: "a new leader overlooks the members that nobody reports",
		file: "internal/control/controller/parts.go",
		old:  "g != nil && g.unheard() > 0",
		new:  "g != nil && g.unheard() < 0",
		caughtBy: []catcher{
			{"internal/control/controller", "TestTroubleIsReportedForEachMember", `a new leader's status lists 0`},
			{"internal/server/core", "TestANewLeaderKnowsThatAnUnheardMemberLacksAPolicy", `the answer is <nil>`},
		},
	},
	{
		name: "cells of one machine count as machines",
		file: "internal/base/ident/machine.go",
		old:  "return n != other && n.Machine() == other.Machine() }",
		new:  "return false }",
		caughtBy: []catcher{
			{"test/sim", "TestAnyMachineOfThreeMayFail", `a confirm may rest on one machine`},
			{"test/sim", "TestCells", `a confirm may rest on one machine`},
		},
	},
	{
		name: "a newcomer joins the voters beside its sibling",
		file: "internal/control/reconcile/machines.go",
		old:  "return r.promotable() && !g.siblingVoter(r).exists() }",
		new:  "return r.promotable() }",
		caughtBy: []catcher{
			{"internal/control/reconcile", "TestNoStepGivesAMachineTwoVotes", `gives a machine two votes`},
		},
	},
	{
		name: "siblings in doubt count as two failures",
		file: "internal/raft/rejoin/quorum.go",
		old:  " && !slices.ContainsFunc(suspects, m.Node.IsSibling):",
		new:  ":",
		caughtBy: []catcher{
			{"internal/raft/rejoin", "TestSiblingsInDoubtAreOneFailure", `it waits for`},
		},
	},
	{
		name: "a lease allows for no drift",
		file: "internal/queue/queuehost/lease.go",
		old:  "c.reading + elapsed - elapsed/driftParts",
		new:  "c.reading + elapsed",
		caughtBy: []catcher{
			{"internal/queue/queuehost", "TestALeaseEndsInTimeOnASlowClock", `outlasts the leader's wait`},
		},
	},
	{
		name: "confirm before sync",
		file: "internal/raft/multiraft/writer.go",
		old:  "case wrote:\n\t\tw.unsynced = append(w.unsynced, responses)",
		new:  "case wrote: w.unsynced = append(w.unsynced, nil); w.release(responses)",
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
			{"internal/control/reconcile", "TestEveryState", `promote replica \d+ in .*: relies on a member that is not ready`},
			{"test/sim", "TestSeeds", `is promoted with a log that ends at`},
		},
	},
	{
		name: "promote before catch-up, in what the leader believes",
		file: "internal/raft/multiraft/change.go",
		old:  "CaughtUp: f.caughtUp(),",
		new:  "CaughtUp: true,",
		caughtBy: []catcher{
			{"internal/raft/multiraft", "TestASlowCopyIsOfferedOnceAndDroppedWithItsLearner", `counts as caught up`},
		},
	},
	{
		name: "a filling copy acknowledges what is not committed",
		file: "internal/raft/multiraft/filling.go",
		old:  "m.Index = min(m.Index, r.hard.Commit)",
		new:  "_ = m",
		caughtBy: []catcher{
			{"test/sim", "TestBothFollowersFallBehindInTurn", `is confirmed and not consumed, but is not on a majority`},
		},
	},
	{
		name: "a filling copy is promoted",
		file: "internal/raft/multiraft/leader.go",
		old:  "if f.backlog = m.backlog; f.backlog.Filling {",
		new:  "if f.backlog = (Backlog{}); f.backlog.Filling {",
		caughtBy: []catcher{
			{"test/sim", "TestTwoCopiesOfABacklogMoveAtOnce", `is promoted with a log that ends at`},
		},
	},
	{
		name: "a copy without its cold blocks counts as whole",
		file: "internal/raft/multiraft/filling.go",
		old:  "whole := !r.stream.HasHoles() && missingBlockBytes(r) == 0",
		new:  "whole := !r.stream.HasHoles()",
		caughtBy: []catcher{
			{"internal/raft/fill", "TestACopyThatAdoptsACheckpointBeyondItsLogHelpsToCommitNothingUntilItIsWhole", `committed with a copy that lacks bodies`},
		},
	},
	{
		name: "a shelf counts as whole without its seats' cold blocks",
		file: "internal/raft/multiraft/filling.go",
		old:  "return r.shelf.unfilledBytes",
		new:  "return 0",
		caughtBy: []catcher{
			{"test/sim", "TestASeatIsNoVoterUntilTheFilesOfItsShelfAreSynced", `is promoted with a log that ends at`},
		},
	},
	{
		name: "a snapshot makes no copy a filling one",
		file: "internal/raft/multiraft/snapshot.go",
		old:  "d.image.filling = r.fill.spell != nil || mayFill && lacks",
		new:  "d.image.filling = false",
		caughtBy: []catcher{
			{"internal/raft/fill", "TestACopyThatAdoptsACheckpointBeyondItsLogHelpsToCommitNothingUntilItIsWhole", `committed with a copy that lacks bodies`},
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
		old:  "if !b.check(k.node, h.echoBoot, h.echoMarks.highest) || !b.check(k.node, 0, h.echoMarks.earlier) {",
		new:  "if false {",
		caughtBy: []catcher{
			{"internal/net/peer", "TestOldDisksAreToldFromCrashes", `found old false, vouched for true`},
			{"internal/raft/multiraft", "TestAnOldDiskStaysSilentUntilTheVoterThatKnowsReturns", `not within 1s: detection`},
		},
	},
	{
		name: "no wait for a silent voter",
		file: "internal/raft/rejoin/state.go",
		old:  "case len(o.awaited) > 0, o.needsHolders",
		new:  "case len(o.awaited) > 0 && v.Patient, o.needsHolders",
		caughtBy: []catcher{
			{"internal/raft/multiraft", "TestAnOldDiskStaysSilentUntilTheVoterThatKnowsReturns", `without the committed entries elected a leader`},
		},
	},
	{
		name: "a missing redelivered flag",
		file: "internal/queue/consume.go",
		old:  "m.Redelivered = true",
		new:  "m.Redelivered = m.Redelivered || o == Requeue",
		caughtBy: []catcher{
			{"internal/queue/queuehost", "TestOrderUnderFaults", `came again without a flag`},
			{"test/sim", "TestSeeds", `(unflagged, after it was delivered elsewhere|could still be written unflagged)`},
			{"test/lab/chaos", "TestShortSet/seed1", `unflagged-repeat`},
		},
	},
	{
		name: "an ack passes the publishes before it",
		file: "internal/frontend/broker/settle.go",
		old:  "case s.outcome == queue.Return || st.isOpen():",
		new:  "case true:",
		caughtBy: []catcher{
			{"test/sim", "TestWorkers", `job \d+ is in neither queue`},
			{"test/sim", "TestAWorkerLosesNoJobWhenItsNodeCrashes", `job \d+ is in neither queue`},
			{"test/sim", "TestAWorkerLosesNoJobOnAFullDiskWhenItsNodeRestarts", `the worker has taken every job`},
		},
	},
	{
		name: "an ack counts when its client has gone",
		file: "internal/frontend/broker/settle.go",
		old:  "ch.ledger.settlePostponed(w.entry, queue.Return)",
		new:  "ch.ledger.settlePostponed(w.entry, w.outcome)",
		caughtBy: []catcher{
			{"internal/frontend/broker", "TestJobsComeBackFreeOfChargeIfTheirWorkerGoesInAnOutage", `in: got \[\]`},
		},
	},
	{
		name: "an unconfirmed publish is given up",
		file: "internal/frontend/publisher/publisher.go",
		old:  "return (p.Unconfirmed || p.LastJob != 0) && pb.client.IsConnected()",
		new:  "return false",
		caughtBy: []catcher{
			{"test/sim", "TestAWorkerLosesNoJobWhileTheQueueOfItsResultsIsOut", `the worker's channel was closed`},
			{"test/sim", "TestAWorkerLosesNoJobWithoutTheMetadata", `the worker's channel was closed`},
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
	{
		name: "a dormant leader forgets that a follower is behind",
		file: "internal/raft/multiraft/rawnode/dormant.go",
		old:  "atRest && p.Match == last && !p.IsPaused()",
		new:  "atRest && p.Match <= last",
		caughtBy: []catcher{
			{"internal/raft/multiraft/rawnode", "TestAGroupThatSleepsWheneverItCanDoesWhatOneThatNeverSleepsDoes", `the groups differ|never settles`},
		},
	},
	{
		name: "a dormant follower forgets its vote",
		file: "internal/raft/multiraft/rawnode/dormant.go",
		old:  "n.live, n.status, n.probed = nil, status, probed",
		new:  "if n.live, n.status, n.probed = nil, status, probed; status.RaftState == raft.StateFollower { n.status.Vote = raft.None }",
		caughtBy: []catcher{
			{"internal/raft/multiraft/rawnode", "TestAGroupThatSleepsWheneverItCanDoesWhatOneThatNeverSleepsDoes", `the groups differ`},
			{"test/sim", "TestSleepingChangesNoFrame", `seed \d+: `},
		},
	},
	{
		name: "the fast path votes twice in a term",
		file: "internal/raft/multiraft/rawnode/fastpath.go",
		old:  "s.Vote == raft.None && s.Lead == raft.None",
		new:  "s.Lead == raft.None",
		caughtBy: []catcher{
			{"internal/raft/multiraft/rawnode", "TestTheFastPathDoesExactlyWhatTheLibraryDoes", `differs from the library|and woke as`},
		},
	},
	{
		name: "the fast path appends to a log that differs",
		file: "internal/raft/multiraft/rawnode/fastpath.go",
		old:  "m.Index == f.last() && m.LogTerm == f.term(m.Index)\n",
		new:  "m.Index == f.last()\n",
		caughtBy: []catcher{
			{"internal/raft/multiraft/rawnode", "TestTheFastPathDoesExactlyWhatTheLibraryDoes", `differs from the library|and woke as`},
		},
	},
	{
		name: "the fast path commits by one side of a joint configuration",
		file: "internal/raft/multiraft/rawnode/fastlead.go",
		old:  "if f.electorate.Majority(",
		new:  "if f.electorate.Only(member.After).Majority(",
		caughtBy: []catcher{
			{"internal/raft/multiraft/rawnode", "TestTheFastPathDoesExactlyWhatTheLibraryDoes", `differs from the library|and woke as`},
		},
	},
	{
		name: "the fast path applies what it has not synced",
		file: "internal/raft/multiraft/rawnode/fastpath.go",
		old:  "return min(f.status.Commit, f.stable)",
		new:  "return f.status.Commit",
		caughtBy: []catcher{
			{"internal/raft/multiraft/rawnode", "TestTheFastPathDoesExactlyWhatTheLibraryDoes", `differs from the library|and woke as`},
		},
	},
	{
		name: "a copy that wakes in mid-step repeats its output",
		file: "internal/raft/multiraft/rawnode/tape.go",
		old:  "if in.thenReady {",
		new:  "if in.thenReady && in.kind != raftpb.MsgHeartbeat {",
		caughtBy: []catcher{
			{"internal/raft/multiraft/rawnode", "TestTheFastPathDoesExactlyWhatTheLibraryDoes", `differs from the library|and woke as`},
		},
	},
}

package planted

const (
	multiraftDir = "internal/raft/multiraft/"
	rejoinDir    = "internal/raft/rejoin/"
	trustDir     = "internal/base/trust/"
)

// replayed is the model's counter-example for a rule, played on the real code.
func replayed(rule, harm string) catcher {
	return catcher{"internal/raft/multiraft", "TestCounterExamplesDoNoHarm/" + rule, "harm: .*" + harm}
}

// played is a scene on real replicas.
func played(test, says string) catcher { return catcher{"internal/raft/multiraft", test, says} }

// searched is a scene of the model, which calls the real package rejoin.
func searched(scene, finds string) catcher {
	return catcher{"test/model", "TestGroup/" + scene, "got .*" + finds}
}

// judged is a scene of the model of evidence, which calls the real verdicts.
func judged(scene, finds string) catcher {
	return catcher{"test/model", "TestEvidence/" + scene, "got .*" + finds}
}

// A real replica notices most losses itself, and stops.
const (
	lost       = "(committed entry|has stopped)"
	twoLeaders = "two leaders"
	deadEnd    = "recover"
	wronged    = "without cause"
)

// ruleBugs each take out one rule of docs/internals/raft.md or docs/internals/rejoin.md.
var ruleBugs = []bug{
	{
		name: "the timer", file: multiraftDir + "rejoiner.go",
		old: "j.repeatAfter(repeats + 1)\n", new: "j.repeatAfter(repeats + 1)\nif pause >= askPeriodMax { j.r.host.evidence.clear(j.r.id); j.restart() }\n",
		caughtBy: []catcher{replayed("NoTimer", lost)},
	},
	{
		name: "a restart clears a doubt", file: trustDir + "disk.go",
		old: "!= d.boot {\n\t\t\td.add(g, doubt)", new: "!= d.boot {\nd.Clear(g); d.add(g, doubt)",
		caughtBy: []catcher{replayed("DoubtStays", lost), judged("queue/restarts", "is sound")},
	},
	{
		name: "a vote below the floor", file: multiraftDir + "election.go",
		old: "return el.r.rejoin.Supports(theirs)", new: "return true",
		caughtBy: []catcher{replayed("FloorForVotes", lost)},
	},
	{
		name: "a campaign below the floor", file: multiraftDir + "filling.go",
		old: " && fl.r.rejoin.Supports(fl.r.lastEntry())", new: "",
		caughtBy: []catcher{replayed("FloorForStanding", lost)},
	},
	{
		name: "a forgotten term", file: multiraftDir + "rejoiner.go",
		old: "r.raft().RaiseTerm(term)\n\tr.raft().Abstain()", new: "r.raft().Abstain()",
		caughtBy: []catcher{replayed("EnterTerm", lost)},
	},
	{
		name: "a second vote", file: multiraftDir + "rejoiner.go",
		old: "r.raft().Abstain()", new: "",
		caughtBy: []catcher{replayed("SpendVote", twoLeaders)},
	},
	{
		name: "an answer from an earlier round", file: multiraftDir + "rejoiner.go",
		old: "nonce != j.nonce", new: "nonce == 0",
		caughtBy: []catcher{replayed("Nonce", lost)},
	},
	{
		name: "an answer that hides a doubt", file: multiraftDir + "rejoiner.go",
		old: "Trust: r.host.evidence.levelOf(r),", new: "",
		caughtBy: []catcher{replayed("HonestAnswers", lost)},
	},
	{
		name: "no fence", file: rejoinDir + "state.go",
		old: "o.unaccounted && q.fence == 0 ||", new: "",
		caughtBy: []catcher{replayed("FenceTheUnheard", lost), searched("five/old_disk_and_its_own_campaign", "is lost")},
	},
	{
		name: "a fence that is not entered", file: multiraftDir + "rejoiner.go",
		old: "r.enterFence(q.fence)", new: "a := j.answer(); a.Term = max(a.Term, q.fence); r.host.answer(e, q, a); return",
		caughtBy: []catcher{replayed("Fence", lost)},
	},
	{
		name: "an answer before its sync", file: multiraftDir + "rejoiner.go",
		old: "h.log.Sync(func() {\n\t\tif h.shelves", new: "h.loop.Defer(func() {\n\t\tif h.shelves",
		caughtBy: []catcher{replayed("SyncBeforeAnswer", lost)},
	},
	{
		name: "a request for votes before its sync", file: multiraftDir + "replica.go",
		old: "r.afterSync(voteRequests, false)", new: "r.release(voteRequests)",
		caughtBy: []catcher{replayed("SyncBeforeStanding", twoLeaders)},
	},
	{
		name: "a pre-vote that raises no term", file: multiraftDir + "election.go",
		old: "r.raft().RaiseTerm(term - 1)", new: "",
		caughtBy: []catcher{replayed("PreVoteRaises", twoLeaders)},
	},
	{
		name: "a commit before the leader's sync", file: multiraftDir + "leader.go",
		old: "min(l.r.hard.Commit, max(l.applying, l.r.applied))", new: "l.r.hard.Commit",
		caughtBy: []catcher{replayed("LeaderSyncsFirst", lost)},
	},
	{
		name: "a caretaker beside a suspension", file: multiraftDir + "evidence.go",
		old: "admitted := len(ev.suspended) == 0 || id == ident.MetaGroup", new: "admitted := true",
		caughtBy: []catcher{replayed("CaretakerLifts", lost)},
	},
	{
		name: "a commit index without its term", file: multiraftDir + "receive.go",
		old: "!r.holds(committed)", new: "committed.Index > r.LastIndex()",
		caughtBy: []catcher{replayed("CommitHasTerm", lost)},
	},
	{
		name: "no prior configuration", file: rejoinDir + "quorum.go",
		old: "t.configs = append(t.configs, newest.Prior)", new: "",
		caughtBy: []catcher{replayed("PriorConfig", lost)},
	},
	{
		name: "no pending configuration", file: rejoinDir + "quorum.go",
		old: "t.configs = append(t.configs, h.Pending)", new: "",
		caughtBy: []catcher{replayed("PendingConfig", lost)},
	},
	{
		name: "a forgotten replica is made anew", file: trustDir + "disk.go",
		old: "case addedIn < d.gap.run:", new: "case false:",
		caughtBy: []catcher{replayed("DoubtOnCreation", lost), judged("queue/suspension", "is sound")},
	},
	{
		name: "no search", file: rejoinDir + "quorum.go",
		old: "if o.needsHolders || o.atRisk {", new: "if false {",
		caughtBy: []catcher{replayed("Search", lost), searched("move/two_old_disks_and_a_fence", "is lost"), searched("move/a_sole_voter_grows", "is lost")},
	},
	{
		name: "the commit index is not stored", file: multiraftDir + "writer.go",
		old: "r.stream.Append(r.hard, m.Entries)", new: "r.stream.Append(raftpb.HardState{Term: r.hard.Term, Vote: r.hard.Vote, Commit: r.stream.HardState().Commit}, m.Entries)",
		caughtBy: []catcher{replayed("CommitWithEntries", lost)},
	},
	{
		name: "one reserve without the other", file: "internal/raft/member/reserves.go",
		old: "before > 0 && after > 0", new: "before > 0 || after > 0",
		caughtBy: []catcher{searched("reserves/one_election", "is lost")},
	},
	{
		name: "a waiver without an era", file: rejoinDir + "state.go",
		old: "q.fence = member.NextEra(highest, random)", new: "",
		caughtBy: []catcher{searched("waiver/old_disk", "(mixed|two leaders)")},
	},
	{
		name: "a tail is cut and not kept", file: multiraftDir + "lineage.go",
		old: "return !hi.keepTail(c, m.Term)", new: "return true",
		caughtBy: []catcher{replayed("KeepTail", "committed entry")},
	},
	{
		name: "a tail is kept only if it ends the log", file: multiraftDir + "lineage.go",
		old: "last = hi.lastFork()", new: "",
		caughtBy: []catcher{replayed("KeepATailThatWasBuiltOn", "committed entry")},
	},
	{
		name: "a leader that keeps a lost match", file: multiraftDir + "leader.go",
		old: "if m.Reject && m.Index <= f.match {", new: "if false {",
		caughtBy: []catcher{replayed("ResetProgress", deadEnd)},
	},
	{
		name: "a floor that stays for ever", file: multiraftDir + "rejoiner.go",
		old: "j.AskAgain()", new: "",
		caughtBy: []catcher{replayed("AskAgain", deadEnd)},
	},
	{
		name: "no caretaker", file: multiraftDir + "election.go",
		old: "r.raft().BeginCaretaking()", new: "",
		caughtBy: []catcher{replayed("Caretaker", deadEnd)},
	},
	{
		name: "no word of commits without a leader", file: multiraftDir + "election.go",
		old: "if committed.Index <= r.hard.Commit {", new: "if true {",
		caughtBy: []catcher{replayed("LearnCommit", deadEnd)},
	},
	{
		name: "no fence for a member that has lost writes", file: rejoinDir + "quorum.go",
		old: "t.failuresMax > 1 || !t.isVoter", new: "!t.isVoter",
		caughtBy: []catcher{replayed("FenceALostMember", lost), searched("five/the_leader's_old_disk_too", "is lost")},
	},
	{
		name: "no fence for an erased member", file: rejoinDir + "quorum.go",
		old: "!answered || a.Erased ||", new: "!answered ||",
		caughtBy: []catcher{replayed("FenceAnErasedMember", lost), searched("move/an_erased_caretaker", "is lost")},
	},
	{
		name: "holders are spared before the group has acted on its placement", file: "internal/control/meta/types.go",
		old: "c.Generation != q.Generation || ", new: "",
		caughtBy: []catcher{{"test/sim", "TestOldCopiesWaitForHoldersThatArePlacedToLeave", "does not wait for"}},
	},
	{
		name: "a sound disk does not ask its witness", file: multiraftDir + "rejoiner.go",
		old: "level = max(level, trust.Doubted) //", new: "//",
		caughtBy: []catcher{{"test/sim", "TestARestartedProcessAsksItsWitnessFirst", "served without the witness"}},
	},
	{
		name: "a witness forgets who has asked", file: rejoinDir + "witness.go",
		old: " && a.Earlier <= w.NamedBy", new: "",
		caughtBy: []catcher{{"test/model", "TestWitnesses/a_stop_and_an_old_disk", "got .*is lost"}},
	},
	{
		name: "a witness that has restarted still attests", file: rejoinDir + "witness.go",
		old: "w.Boot == boot && ", new: "",
		caughtBy: []catcher{{"test/model", "TestWitnesses/a_stop_and_an_old_disk", "got .*is lost"}},
	},
	{
		name: "a witness attests after a change of members", file: rejoinDir + "witness.go",
		old: " && h.newestVersion() <= v.Own.newestVersion()", new: "",
		caughtBy: []catcher{{"test/model", "TestAWitnessThatHasLeftTheGroupAttestsNothing", "is lost"}},
	},
	{
		name: "a witness attests a damaged disk", file: rejoinDir + "witness.go",
		old: " && v.Own.Trust != trust.Old", new: "",
		caughtBy: []catcher{{"test/model", "TestWitnesses/a_torn_disk", "got .*is lost"}},
	},
	{
		name: "a testament that nobody has reached", file: rejoinDir + "quorum.go",
		old: "answered && a.reaches(testament)", new: "answered && a.Term > 0",
		caughtBy: []catcher{searched("three/a_testament$", "is lost")},
	},
	{
		name: "a testament spares a caretaker", file: rejoinDir + "quorum.go",
		old: "|| restsOnTestament &&", new: "|| false && restsOnTestament &&",
		caughtBy: []catcher{searched("move/a_testament_beside_a_caretaker", "is lost")},
	},
	{
		name: "an excused quorum has no other leader", file: rejoinDir + "quorum.go",
		old: "range t.quorumsOf(c) {", new: "range c.Quorums() {",
		caughtBy: []catcher{replayed("AskAReserveThatMayHaveLed", lost)},
	},
	{
		name: "an erasure commits any pending removal", file: rejoinDir + "quorum.go",
		old:      "t.configs = append(t.configs, h.Pending)",
		new:      "t.configs = append(t.configs, h.Pending)\nif slices.ContainsFunc(newest.Config.Members, t.hasErased) { break }",
		caughtBy: []catcher{{"internal/raft/rejoin", "TestAnErasureDoesNotShowWhichChangeWasCommitted", `not asking and waiting for \[4\]`}},
	},
	{
		name: "a wait for an erased reserve", file: rejoinDir + "quorum.go",
		old: "return c.Removed(m.Replica) })", new: "return false })",
		caughtBy: []catcher{replayed("AnErasedReserveIsLost", deadEnd), searched("reserves/one_is_erased", deadEnd)},
	},
	{
		name: "a prior configuration that an erasure has ended", file: rejoinDir + "quorum.go",
		old: "!slices.ContainsFunc(newest.Config.Members, t.hasErased)", new: "true",
		caughtBy: []catcher{replayed("AnErasedReserveIsLost", deadEnd), searched("reserves/one_is_erased", deadEnd)},
	},
	{
		name: "an orderly stop is proof", file: trustDir + "disk.go",
		old: "if registered.Boot > d.judged.on && registered.Boot != d.judged.by {", new: "if false {",
		caughtBy: []catcher{judged("queue/restarts", "is sound")},
	},
	{
		name: "a suspension that the disk does not hold", file: trustDir + "disk.go",
		old: "if s.Position > d.judged.end {", new: "if false {",
		caughtBy: []catcher{judged("queue/suspension", "excuses")},
	},
	{
		name: "a rewound registration is believed", file: trustDir + "disk.go",
		old: "forgetful && !d.isNew && !d.start.NeverRollsBack {", new: "forgetful && false {",
		caughtBy: []catcher{judged("queue/a_rewind", "(is sound|excuses)")},
	},
	{
		name: "a rewound suspension needs no receipt", file: trustDir + "disk.go",
		old: "if forgetful && !d.receipt.covers(registered) {", new: "if false {",
		caughtBy: []catcher{judged("queue/a_rewind", "excuses")},
	},
	{
		name: "a failed start leaves a trace", file: trustDir + "disk.go",
		old: "level == Doubted && d.boot == d.judged.by &&", new: "level == Doubted &&",
		caughtBy: []catcher{judged("queue/failed_starts", wronged), {"internal/base/trust", "TestFailedStartsChangeNoVerdict", "has level 1, not 0"}},
	},
	{
		name: "a forgotten run is taken for a loss", file: trustDir + "disk.go",
		old: "if registered.Boot > d.judged.on &&", new: "if registered.Boot != 0 && d.boot>>32 > registered.Boot>>32+3 || registered.Boot > d.judged.on &&",
		caughtBy: []catcher{judged("queue/failed_starts", wronged), {"internal/base/trust", "TestFailedStartsChangeNoVerdict", "has level 2, not 0"}},
	},
	{
		name: "a mark that the disk holds is taken for a loss", file: trustDir + "disk.go",
		old: "mark.Since < d.since && d.before.Before(mark) {", new: "mark.Since < d.since && !mark.Before(d.before) {",
		caughtBy: []catcher{judged("queue/peers'_marks", wronged)},
	},
	{
		name: "a voter's mark proves nothing", file: trustDir + "disk.go",
		old: "if run > d.boot || d.Mark().Before(mark) {", new: "if run > d.boot {",
		caughtBy: []catcher{judged("metadata/restarts", "is sound")},
	},
	{
		name: "another disk at a member's address is its answer", file: multiraftDir + "rejoiner.go",
		old: "\tif !r.host.mesh.Alive(m.Node) {",
		new: "for _, n := range r.host.opts.Holders(r.id) { if n != m.Node && r.host.mesh.AddrOf(n) == r.host.mesh.AddrOf(m.Node) {\n" +
			"j.Hear(m, rejoin.Blank(j.fence)); r.Reconsider() } }\nif !r.host.mesh.Alive(m.Node) {",
		caughtBy: []catcher{replayed("OwnDiskAnswers", lost)},
	},
	{
		name: "a silent member counts as an empty disk", file: rejoinDir + "quorum.go",
		old: "t := &tally{",
		new: "for _, m := range v.Own.Config.Members { if m.Node != self.Node && !slices.ContainsFunc(answers, func(h heard) bool { return h.from.Node == m.Node }) {\n" +
			"answers = append(slices.Clone(answers), heard{m, Blank(termMin)}) } }\nt := &tally{",
		caughtBy: []catcher{searched("three/a_disk_on_a_shelf", "(is lost|two leaders)")},
	},
	{
		name: "a holder's answer from before the fence counts", file: rejoinDir + "quorum.go",
		old: "h.from.Node == n && h.counts(t.termMin)", new: "h.from.Node == n",
		caughtBy: []catcher{searched("move/two_old_disks_and_a_fence", "is lost")},
	},
	{
		name: "an excused holder is never waited for", file: rejoinDir + "quorum.go",
		old: "answered || isExcused ||", new: "answered || isExcused || slices.Contains(t.view.Excused, n) ||",
		caughtBy: []catcher{searched("reserves/a_suspended_one_has_it_all", "is lost")},
	},
	{
		name: "no fence for a group that may have moved", file: rejoinDir + "quorum.go",
		old: "{ return !t.isVoter(n) }", new: "{ return false }",
		caughtBy: []catcher{searched("move/a_failed_disk_is_left_behind", "is lost")},
	},
	{
		name: "no fence for a group that may have shrunk", file: rejoinDir + "quorum.go",
		old: ".Voters() > 3", new: ".Voters() > 5",
		caughtBy: []catcher{searched("move/a_failed_disk_is_left_behind_by_shrinking", "is lost")},
	},
	{
		name: "no fence for a learner that has lost writes", file: rejoinDir + "quorum.go",
		old: " || !t.isVoter(m.Node)", new: "",
		caughtBy: []catcher{searched("move/a_caretaker_leaves_and_goes_back", "is lost")},
	},
	{
		name: "an excused successor is not waited for", file: rejoinDir + "quorum.go",
		old: " && hasVoterOn(t.view.Own.Config, n)", new: "",
		caughtBy: []catcher{searched("move/a_disk_that_has_left_has_excused_its_successor", "is lost")},
	},
	{
		name: "a waiver ends the search", file: rejoinDir + "quorum.go",
		old: "if o.needsHolders || o.atRisk {", new: "if o.needsHolders {",
		caughtBy: []catcher{searched("move/a_wipe_and_a_waiver", "is lost")},
	},
	{
		name: "an erased member counts as a failed one", file: rejoinDir + "quorum.go",
		old: "old = append(old, m.Node)", new: "old, suspects = append(old, m.Node), suspects+1",
		caughtBy: []catcher{searched("move/a_whole_move_without_the_holders", "is lost")},
	},
	{
		name: "a filling copy acknowledges all", file: multiraftDir + "filling.go",
		old: "m.Index = min(m.Index, r.hard.Commit)", new: "",
		caughtBy: []catcher{played("TestAFillingVoterHelpsToCommitNothing", "committed with a copy that lacks bodies")},
	},
	{
		name: "a restart ends filling", file: multiraftDir + "host.go",
		old: "r.restore(d)", new: "r.restore(d); r.fill.spell = nil",
		caughtBy: []catcher{played("TestAFillingVoterHelpsToCommitNothing", "after its restart")},
	},
	{
		name: "a filling copy stands", file: multiraftDir + "filling.go",
		old: "return fl.spell == nil && ", new: "return ",
		caughtBy: []catcher{played("TestAFillingVoterWithTheLongestLogVotesAndDoesNotStand", "lacks bodies leads")},
	},
	{
		name: "a filling copy answers with all of its log", file: multiraftDir + "rejoiner.go",
		old: "Last: r.fill.countedEnd()", new: "Last: r.lastEntry()",
		caughtBy: []catcher{played("TestWholeVotersRejoinWithoutAnEntryThatOnlyAFillingOneHas", "a leader among the whole copies")},
	},
	{
		name: "a filling copy is trusted on a commit that it may forget", file: multiraftDir + "rejoiner.go",
		old: "r.stream.Append(r.hard, nil)", new: "",
		caughtBy: []catcher{played("TestAFillingCopyStoresTheCommitThatEndsItsDoubt", "below its floor")},
	},
	{
		name: "a leader and a filling copy wait for each other", file: multiraftDir + "leader.go",
		old: "if l.awaitsOwnCommit() {", new: "if false {",
		caughtBy: []catcher{played("TestALeaderThatNeedsAFillingVoterLearnsWhatThatKnowsToBeCommitted", "learning of it")},
	},
}

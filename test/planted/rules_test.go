package planted

const (
	multiraftDir = "internal/raft/multiraft/"
	rejoinDir    = "internal/raft/rejoin/"
)

// replayed is the model's counter-example for a rule, played on the real code.
func replayed(rule, harm string) catcher {
	return catcher{"internal/raft/multiraft", "TestCounterExamplesDoNoHarm/" + rule, "harm: .*" + harm}
}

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
)

// ruleBugs each take out one rule of docs/raft.md.
var ruleBugs = []bug{
	{
		name: "the timer", file: multiraftDir + "rejoiner.go",
		old: "j.asked = 0\n", new: "j.asked = 0\nif d >= askPeriodMax { j.Confirm(j.r.replica, rejoin.Doubt{}) }\n",
		caughtBy: []catcher{replayed("NoTimer", lost)},
	},
	{
		name: "a restart clears a doubt", file: multiraftDir + "evidence.go",
		old: "ev.doubts.Add(r.id, doubt)", new: "ev.doubts.Clear(r.id); ev.doubts.Add(r.id, doubt)",
		caughtBy: []catcher{replayed("DoubtStays", lost)},
	},
	{
		name: "a vote below the floor", file: multiraftDir + "election.go",
		old: "return el.r.rejoin.Supports(theirs)", new: "return true",
		caughtBy: []catcher{replayed("FloorForVotes", lost)},
	},
	{
		name: "a campaign below the floor", file: multiraftDir + "election.go",
		old: "belowFloor := !r.rejoin.Supports(r.lastEntry())", new: "belowFloor := false",
		caughtBy: []catcher{replayed("FloorForStanding", lost)},
	},
	{
		name: "a forgotten term", file: multiraftDir + "rejoiner.go",
		old: "r.raft.RaiseTerm(term)", new: "",
		caughtBy: []catcher{replayed("EnterTerm", lost)},
	},
	{
		name: "a second vote", file: multiraftDir + "rejoiner.go",
		old: "r.raft.Abstain()", new: "",
		caughtBy: []catcher{replayed("SpendVote", twoLeaders)},
	},
	{
		name: "an answer from an earlier round", file: multiraftDir + "rejoiner.go",
		old: "nonce != j.nonce", new: "nonce == 0",
		caughtBy: []catcher{replayed("Nonce", lost)},
	},
	{
		name: "an answer that hides a doubt", file: multiraftDir + "rejoiner.go",
		old: "Trust: r.host.evidence.trustOf(r),", new: "",
		caughtBy: []catcher{replayed("HonestAnswers", lost)},
	},
	{
		name: "no fence", file: rejoinDir + "state.go",
		old: "o.unheard && q.fence == 0 ||", new: "",
		caughtBy: []catcher{replayed("FenceTheUnheard", lost), searched("five/old_disk_and_its_own_campaign", "is lost")},
	},
	{
		name: "a fence that is not entered", file: multiraftDir + "rejoiner.go",
		old: "r.raft.RaiseTerm(q.fence)", new: "a := j.answer(); a.Term = max(a.Term, q.fence); r.host.answer(e, q, a); return",
		caughtBy: []catcher{replayed("Fence", lost)},
	},
	{
		name: "an answer before its sync", file: multiraftDir + "rejoiner.go",
		old: "h.log.Sync(func() {\n\t\treply :=", new: "h.loop.Defer(func() {\n\t\treply :=",
		caughtBy: []catcher{replayed("SyncBeforeAnswer", lost)},
	},
	{
		name: "a request for votes before its sync", file: multiraftDir + "replica.go",
		old: "r.afterSync(voteRequests, false)", new: "r.release(voteRequests)",
		caughtBy: []catcher{replayed("SyncBeforeStanding", twoLeaders)},
	},
	{
		name: "a pre-vote that raises no term", file: multiraftDir + "election.go",
		old: "r.raft.RaiseTerm(term - 1)", new: "",
		caughtBy: []catcher{replayed("PreVoteRaises", twoLeaders)},
	},
	{
		name: "a commit before the leader's sync", file: multiraftDir + "leader.go",
		old: "min(l.r.hard.Commit, max(l.synced, l.r.applied))", new: "l.r.hard.Commit",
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
		old: "configs = append(configs, prior)", new: "_ = prior",
		caughtBy: []catcher{replayed("PriorConfig", lost)},
	},
	{
		name: "no pending configuration", file: rejoinDir + "quorum.go",
		old: "configs = append(configs, a.Pending)", new: "",
		caughtBy: []catcher{replayed("PendingConfig", lost)},
	},
	{
		name: "a forgotten replica is made anew", file: rejoinDir + "doubts.go",
		old: "case gapRun == 0 || addedLater || declaredLater:", new: "case true || addedLater || declaredLater:",
		caughtBy: []catcher{replayed("DoubtOnCreation", lost), judged("queue/suspension", "is sound")},
	},
	{
		name: "no search", file: rejoinDir + "quorum.go",
		old: "if unattested {", new: "if false {",
		caughtBy: []catcher{replayed("Search", lost), searched("move/a_whole_move_and_a_wipe", "is lost")},
	},
	{
		name: "the commit index is not stored", file: multiraftDir + "replica.go",
		old: "r.stream.Append(r.hard, m.Entries)", new: "r.stream.Append(raftpb.HardState{Term: r.hard.Term, Vote: r.hard.Vote, Commit: r.stream.HardState().Commit}, m.Entries)",
		caughtBy: []catcher{replayed("CommitWithEntries", lost)},
	},
	{
		name: "one reserve without the other", file: "internal/raft/member/reserves.go",
		old: "voters == 1 && reserves == 2", new: "voters == 1 && reserves >= 1",
		caughtBy: []catcher{searched("reserves/one_election", "is lost")},
	},
	{
		name: "a waiver without an era", file: rejoinDir + "state.go",
		old: "q.fence = member.NextEra(highest, random)", new: "",
		caughtBy: []catcher{searched("waiver/old_disk", "(mixed|two leaders)")},
	},
	{
		name: "a tail is cut and not kept", file: multiraftDir + "receive.go",
		old: "if r.keepTail(m.claim, m.Term) {", new: "if false {",
		caughtBy: []catcher{replayed("KeepTail", "committed entry")},
	},
	{
		name: "a tail is kept only if it ends the log", file: multiraftDir + "lineage.go",
		old: "last = r.lastFork()", new: "",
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
		old: "r.raft.BeginCaretaking()", new: "",
		caughtBy: []catcher{replayed("Caretaker", deadEnd)},
	},
	{
		name: "no word of commits without a leader", file: multiraftDir + "election.go",
		old: "if committed.Index <= r.hard.Commit {", new: "if true {",
		caughtBy: []catcher{replayed("LearnCommit", deadEnd)},
	},
	{
		name: "one round of questions despite a forgetful member", file: rejoinDir + "state.go",
		old: "case q.fence == 0 && slices.ContainsFunc(o.forgetful, isNew):", new: "case false && slices.ContainsFunc(o.forgetful, isNew):",
		caughtBy: []catcher{
			replayed("AskAgainAfterALostMember", lost), searched("five/the_leader's_disk_too", "is lost"),
			replayed("AskAgainAfterAnErasure", lost), searched("move/an_erased_caretaker", "is lost"),
		},
	},
	{
		name: "an excused quorum has no other leader", file: rejoinDir + "quorum.go",
		old: "range t.quorumsOf(c) {", new: "range c.Quorums() {",
		caughtBy: []catcher{replayed("AskAReserveThatMayHaveLed", lost)},
	},
	{
		name: "an erasure commits any pending removal", file: rejoinDir + "quorum.go",
		old:      "configs = append(configs, a.Pending)",
		new:      "configs = append(configs, a.Pending)\nif slices.ContainsFunc(newest.Members, t.hasErased) { break }",
		caughtBy: []catcher{{"internal/raft/rejoin", "TestAnErasureDoesNotShowWhichChangeWasCommitted", `not asking and waiting for \[4\]`}},
	},
	{
		name: "a wait for an erased reserve", file: rejoinDir + "quorum.go",
		old: "a.Erased && removalKnown:", new: "false && removalKnown:",
		caughtBy: []catcher{replayed("AnErasedReserveIsLost", deadEnd), searched("reserves/one_is_erased", deadEnd)},
	},
	{
		name: "an orderly stop is proof", file: rejoinDir + "evidence.go",
		old: "forgotRun := registered.Boot != 0 && !h.Holds(registered.Boot, 0)", new: "forgotRun := false\nif !h.Holds(registered.Boot, 0) { return Doubt{} }",
		caughtBy: []catcher{judged("queue/restarts", "is sound")},
	},
	{
		name: "a suspension that the disk does not hold", file: rejoinDir + "evidence.go",
		old: "if h.Holds(registered.Boot, s.Position) {", new: "if true {",
		caughtBy: []catcher{judged("queue/suspension", "excuses")},
	},
}

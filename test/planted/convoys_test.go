package planted

const multiraft = "internal/raft/multiraft"

var (
	interrupting = []catcher{{multiraft, "TestAConvoyIsSafeToInterruptAnywhere", `is not on a majority|is both|has stopped|differs from its leader|out of bound`}}
	seating      = []catcher{{multiraft, "TestOnlyACopyThatIsWhereItsLeaderIsTakesASeat", `misjudged`}}
)

var convoyBugs = []bug{
	{
		name: "a copy with another log takes a seat in a convoy", caughtBy: seating,
		file: multiraft + "/convoyfollow.go", old: " && r.lastApplied() == t.last", new: "",
	},
	{
		name: "a copy in doubt takes a seat in a convoy", caughtBy: []catcher{{multiraft, "TestACopyInDoubtTakesNoSeat", `may take a seat`}},
		file: multiraft + "/seat.go", old: "r.Status() == rejoin.Active && !r.rejoin.Inquiring()", new: "r.Status() != rejoin.Halted",
	},
	{
		name: "a convoy answers before it has synced", caughtBy: interrupting,
		file: multiraft + "/convoy.go", old: "c.host.log.SyncSoon(synced)", new: "c.host.loop.Defer(synced)",
	},
	{
		name: "a convoy votes before it has synced", caughtBy: interrupting,
		file: multiraft + "/convoy.go", old: "c.host.log.Sync(synced)", new: "c.host.loop.Defer(synced)",
	},
	{
		name: "a convoy counts an answer for copies that have left", caughtBy: interrupting,
		file: multiraft + "/convoylead.go", old: "c.keepOnly(answer.aboard)", new: "",
	},
	{
		name: "a convoy takes steps for copies whose leader has left", caughtBy: interrupting,
		file: multiraft + "/convoyfollow.go", old: "c.keepOnly(step.aboard)", new: "",
	},
	{
		name: "a convoy counts the answer to an earlier step", caughtBy: []catcher{{multiraft, "TestAnyStepsInConvoysAreSafe", `is not on a majority`}},
		file: multiraft + "/convoylead.go", old: " || answer.round != c.round", new: "",
	},
	{
		name: "a leader that leaves a convoy forgets its change", caughtBy: interrupting,
		file: multiraft + "/seat.go", old: "c.hasPendingEntry() && l.change", new: "false && l.change",
	},
}

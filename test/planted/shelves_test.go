package planted

const (
	multiraft = "internal/raft/multiraft"
	unsafe    = `(is not on a majority|is both|has stopped|differs from its leader|out of bound|created beside)`
)

var (
	interrupting = []catcher{{multiraft, "TestAShelfIsSafeToInterruptAnywhere", unsafe}}
	replacing    = []catcher{{multiraft, "TestOnlyACopyThatIsBehindItsSeatIsReplaced", `misjudged`}}
	seating      = []catcher{{multiraft, "TestOnlyACopyThatIsWhereItsSeatBeginsBoards", `misjudged`}}
)

var shelfBugs = []bug{
	{
		name: "a copy with another log boards a shelf", caughtBy: seating,
		file: multiraft + "/boarding.go", old: " || r.lastApplied() != last", new: "",
	},
	{
		name: "a copy in doubt boards a shelf", caughtBy: []catcher{{multiraft, "TestACopyInDoubtTakesNoSeat", `may take a seat`}},
		file: multiraft + "/boarding.go", old: " || r.Status() != rejoin.Active {", new: " {",
	},
	{
		name:     "a shelf acts on a message for seats that it does not name",
		caughtBy: append([]catcher{{multiraft, "TestAnyStepsOfShelvesAreSafe", unsafe}}, interrupting...),
		file:     multiraft + "/shelves.go", old: "leaving := s.aboard.Minus(named)", new: "leaving := seat.Set{}",
	},
	{
		name: "a seat wakes without its shelf's doubt", caughtBy: []catcher{{multiraft, "TestASeatWakesWithItsShelfsDoubt", `without its shelf's doubt`}},
		file: multiraft + "/waking.go", old: "h.evidence.disk.AddToAll(groups, doubt)", new: "_ = doubt",
	},
	{
		name: "a seat that has woken answers before its shelf has synced", caughtBy: interrupting,
		file: multiraft + "/waking.go", old: "if len(shelf.writer.unsynced) > 0 {", new: "if false {",
	},
	{
		name: "a seat wakes without its shelf's vote", caughtBy: []catcher{{multiraft, "TestAShelfStandsForExactlyWhatSingleStepsDo", `differs from single steps|Vote:0 .* and woke as`}},
		file: multiraft + "/waking.go", old: "Vote: log.hard.Vote, ", new: "",
	},
	{
		name: "a leader that wakes forgets its shelf's change", caughtBy: interrupting,
		file: multiraft + "/waking.go", old: "len(c.tail) == 1 && r.lead.change", new: "false && r.lead.change",
	},
	{
		name: "a seat is erased without a tombstone", caughtBy: []catcher{{multiraft, "TestTheProofOfRemovalErasesOnlyTheSeatsThatItNames", `tombstones`}},
		file: multiraft + "/shelf.go", old: "h.log.EraseReplica(s.table.Group(i), s.replica.replica)", new: "_ = i",
	},
	{
		name: "any run of the first member leads in the first term", caughtBy: []catcher{{multiraft, "TestOnlyTheRunThatIsNamedLeadsInTheFirstTerm", `misjudged`}},
		file: multiraft + "/birth.go", old: " && first.AddedIn == h.evidence.disk.Boot()", new: "",
	},
	{
		name: "a seat replaces a copy with a longer log", caughtBy: replacing,
		file: multiraft + "/boarding.go", old: " || r.LastIndex() > end.Index {\n\t\treturn false\n\t}\n\tif r.applied < end.Index {", new: " {\n\t\treturn false\n\t}\n\tif r.applied != end.Index {",
	},
	{
		name: "a seat replaces a copy with a higher term", caughtBy: replacing,
		file: multiraft + "/boarding.go", old: "r.hard.Term > end.Term || ", new: "",
	},
	{
		name: "copies board without their doubt", caughtBy: []catcher{{multiraft, "TestAShelfTakesTheDoubtOfTheCopiesThatItReplaces", `without their doubt`}},
		file: multiraft + "/boarding.go", old: "h.evidence.disk.AddToAll([]ident.Group{o.group}, b.doubt)", new: "_ = b",
	},
}

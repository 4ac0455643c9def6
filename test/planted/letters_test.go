package planted

var letterBugs = []bug{
	{
		name: "letters that a cursor is owed are forgotten by the next leader",
		file: "internal/queue/deadletter/plan.go",
		old:  "c.owed.read(r)",
		new:  "new(set).read(r)",
		caughtBy: []catcher{
			{"test/sim", "TestLetterStorms", `has not (been consumed|reached)`},
		},
	},
	{
		name: "letters that a full target refuses are not owed again",
		file: "internal/queue/deadletter/cursor.go",
		old:  "range c.parcel[c.taken:] {",
		new:  "range c.parcel[min(c.taken+1, len(c.parcel)):] {",
		caughtBy: []catcher{
			{"test/sim", "TestLetterStorms", `(has not been consumed|has not reached)`},
		},
	},
	{
		name: "letters of a target that is unbound go nowhere",
		file: "internal/queue/deadletter/route.go",
		old:  " || lost > 0",
		new:  "",
		caughtBy: []catcher{
			{"test/sim", "TestLetterStorms", `heir: message \d+, .* has not been consumed`},
			{"internal/queue/queuehost", "TestLettersThatAFullTargetRefusedFollowItsBinding", `got`},
		},
	},
	{
		name: "letters that come late are not flagged",
		file: "internal/queue/deadletter/cursor.go",
		old:  "l.Position < c.takenBelow || ",
		new:  "",
		caughtBy: []catcher{
			{"test/sim", "TestLetterStorms", `reordered`},
			{"internal/queue/queuehost", "TestASoundTargetThatTakesOverFromOneThatIsDownGetsThoseLettersLateAndFlagged", `got`},
		},
	},
	{
		name: "letters are sent before their parcel is committed",
		file: "internal/queue/deadletter/cursor.go",
		old:  " || !c.isCommitted",
		new:  "",
		caughtBy: []catcher{
			{"internal/queue/queuehost", "TestDeadLettersArriveOnceAndInOrder", `got`},
		},
	},
	{
		name: "letters are routed again to a queue that has them",
		file: "internal/queue/deadletter/cursor.go",
		old:  "had.put(position, true)",
		new:  "_ = had",
		caughtBy: []catcher{
			{"internal/queue/queuehost", "TestLettersThatAFullTargetRefusedFollowItsBinding", `got`},
		},
	},
	{
		name: "letters pass those that an heir takes over",
		file: "internal/queue/deadletter/review.go",
		old:  "c.epoch <= r.checked && (!c.isHeir || position < r.barrier)",
		new:  "true",
		caughtBy: []catcher{
			{"internal/queue/queuehost", "TestAQueueThatIsBoundInAStalledTargetsPlaceGetsItsLettersInOrder", `in place of`},
		},
	},
	{
		name: "letters in pages keep their cursors after a salvage",
		file: "internal/queue/loss.go",
		old:  " || o.hasCursors &&",
		new:  " || false &&",
		caughtBy: []catcher{
			{"internal/queue/queuehost", "TestASalvageInTheMiddleOfABacklogLosesNoOtherLetter", `(got|took more)`},
		},
	},
}

package planted

var onceBugs = []bug{
	{
		name:     "remembered IDs are garbled by a snapshot",
		file:     "internal/queue/dedup.go",
		old:      "		s.pushUnindexed(id)\n",
		new:      "		id.digest[11]++\n		s.pushUnindexed(id)\n",
		caughtBy: []catcher{{"test/sim", "TestRepeats", `(has stored \d+ messages|differs from another copy)`}},
	},
	{
		name:     "remembered IDs include those of refused messages",
		file:     "internal/queue/publish.go",
		old:      "published > before",
		new:      "published >= before",
		caughtBy: []catcher{{"test/sim", "TestRepeats", `was not stored`}},
	},
	{
		name:     "transactions are carried out one queue at a time",
		file:     "internal/frontend/transaction/atomic.go",
		old:      "if sizeBytes > t.b.AtomicBytesMax {",
		new:      "if sizeBytes >= 0 {",
		caughtBy: []catcher{{"test/sim", "TestCommits", `(took effect in part|has \d+ results)`}},
	},
	{
		name:     "transactions are answered before their results are saved",
		file:     "internal/queue/deadletter/passed.go",
		old:      "passed.RemoveRange(c.parcel[0], c.parcel[n-1]+1)",
		new:      "",
		caughtBy: []catcher{{"test/sim", "TestCommits", `was answered before`}},
	},
	{
		name:     "transactions commit although their job has gone to another worker",
		file:     "internal/queue/publish.go",
		old:      "!s.holdsAll(t.Acks) || ",
		new:      "",
		caughtBy: []catcher{{"internal/frontend/broker", "TestACommitWhoseJobWasTakenBackHasNoEffect", `the answer is`}},
	},
	{
		name:     "transactions lose a result to a delete with if-empty",
		file:     "internal/queue/close.go",
		old:      " || q.inbox.ExpectsResults()",
		new:      "",
		caughtBy: []catcher{{"test/sim", "TestCommitsBesideDeletes", `neither stored`}},
	},
	{
		name:     "transactions are all promised the same room",
		file:     "internal/queue/publish.go",
		old:      "more = more.plus(q.inbox.totalExpected())",
		new:      "",
		caughtBy: []catcher{{"test/sim", "TestCommitsBesideDeletes", `past its limit`}},
	},
	{
		name:     "transactions that have failed are expected for ever",
		file:     "internal/queue/queuehost/leader.go",
		old:      "	l.watchExpected()\n",
		new:      "",
		caughtBy: []catcher{{"internal/frontend/broker", "TestAQueueLearnsFromTheSourceThatACommitHasFailed", `not empty`}},
	},
}

package planted

var keyBugs = []bug{
	{
		name:     "keys: a message that pauses passes its key on",
		file:     "internal/queue/work.go",
		old:      "		b.work.pauses.add(e, m, millis)\n",
		new:      "		b.finish(e, &m)\n		m.tag &^= ownsKey\n		b.work.pauses.add(e, m, millis)\n",
		caughtBy: []catcher{{"test/sim", "TestKeys", `(of its key|an owner and no lane)`}},
	},
	{
		name:     "keys: a message with a priority passes older ones of its key",
		file:     "internal/queue/priority.go",
		old:      " && !m.HasKey()",
		new:      "",
		caughtBy: []catcher{{"test/sim", "TestKeys", `has passed message`}},
	},
	{
		name:     "keys: a busy key holds up the others",
		file:     "internal/queue/work.go",
		old:      "return b.parkNext(e)",
		new:      "return false",
		caughtBy: []catcher{{"test/sim", "TestOtherKeysPassABacklogOnDiskBehindABlockedKey", `the other keys pass`}},
	},
	{
		name:     "retries: a pause counts half",
		file:     "internal/queue/retry.go",
		old:      "e.nowMillis+1+millis,",
		new:      "e.nowMillis+1+millis/2,",
		caughtBy: []catcher{{"test/sim", "TestKeys", `was retried after`}},
	},
	{
		name:     "retries: a crash counts against all that was prefetched",
		file:     "internal/queue/settings.go",
		old:      "		return Return\n",
		new:      "		return o\n",
		caughtBy: []catcher{{"test/sim", "TestAWorkerThatCrashesTakesOnlyItsPoisonWithIt", `was blamed`}},
	},
}

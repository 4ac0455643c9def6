# `safe-to-stop` refused for a minute because of a wait that had ended

**Problem.** An independent check cut the power of one of four nodes during a drain of 4,000 queues. Afterwards status said "Converged", but for about 70 s
`drover safe-to-stop` said that one healthy queue would lose its majority. It did not count the copy on the node that had restarted.

**Cause.** The steward reports a copy when its state differs from what it last *asked* to have reported. But a report is made later, and also for other reasons, such as the periodic report of all copies.
So one can say that a copy waits, although the steward has never noted that. If the wait ends before the steward's next look, it sees no change, and the metadata believes in the wait until the node next reports all of its copies.
With a debugging log, 127 of about 2,300 reported waits were of this kind in three power cuts. The gap was there in 4debcfc, by reading, but the steward then looked at a copy in the turn in which it changed. Now that look can wait behind thousands of others.

We did not catch the original case again with that log, so the link between the two rests on the test, which gives the same verdict.

**Fix.** A report of a wait is noted when it is made, so the end of the wait is always reported.
We did not have the metadata drop waits when a leader reports, because a leader may not yet know that a copy has restarted.

**What failed.** Pausing a node again and again after a simulated blackout did not show it. `TestSafeToStopCountsACopyWhoseWaitHasEnded` puts many groups ahead of the copy in the steward's line instead.

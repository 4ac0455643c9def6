# Status called sound disks old after a blackout

**Problem.** Eight nodes with 3,000 queues lost power together. For 2 to 5 s after their start, status listed hundreds of queues as blocked because most of their disks were old or damaged. None was.

**Cause.** A rejoining copy notes an answer at once, and counts it at the end of the turn. In between, that member is both awaited and not silent, which is how an old disk looks.
The steward used to look again in the same turn. Since it looks at [only 256 groups in a turn](../cheap-moves.md), its timer can fire in that gap, and the second look can wait behind thousands of others. The wrong reason was reported meanwhile.

**Wrong guesses.** One run on real processes did not show it, and we blamed the pacer of campaigns, which had a fault of its own. The simulator's turns take no time, so an answer and a timer almost never share one.
`TestASlowNodeCallsNoDiskOldAfterABlackout` pauses a node again and again to make them do so, and failed at once.

**Fix.** The steward keeps a copy's last reason while that copy has uncounted answers.

`Evidence.Waits` reads the same two facts. By reading, a timer in that gap can make one of its samples wrong. We have not seen that happen.

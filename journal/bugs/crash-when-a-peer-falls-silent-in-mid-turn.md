# A node crashed after a blackout, when a peer fell silent in the middle of a turn

**Problem.** An independent check cut the power of seven nodes of 4debcfc, with 10,000 queues, that shared one core. Seconds after the restart one node panicked with "index out of range [0] with length 0".
The trace ended in `iter.Pull`, because the turn was running in a connection's coroutine, so it did not show where.

**Cause.** We read every `[0]` on the path of a peer's frame. The steward asked twice which nodes a rejoining copy waits for, tested the second answer, and indexed the first.
That list leaves out peers that were heard lately, so it depends on the clock. A real loop's clock runs on within a turn, and by much if the thread loses its processor.
The simulator's clock stands still within a turn, so no seed could find this.

**Fix.** The steward asks once. `TestANodeSurvivesAPauseWhileItLooksAtARejoiningCopy` makes the clock jump at each of the first readings in that turn, and gave the same panic before the change.
We cannot prove that the real crash was this one.

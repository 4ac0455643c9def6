# Status, `drover recover` and a runbook gave advice that misled

Status: fixed

## How it showed

- A queue without a leader was said to have "a majority of the copies unreachable" while all its nodes were up.
- `drover recover` listed healthy nodes, which had no copy, as given up.
- The runbook said that a queue replaces diverged copies by itself. With most of them diverged it cannot.
- Earlier: a queue that waited for a restarted copy pointed to `recover`, which refused; and `converged` was true while spare copies remained.

## Cause

One reason stood for every queue without a leader. Where no copy answered, every node that had been asked counted as a voter.

## Fix

Such a queue has a reason of its own, which `recover --all-blocked` also selects. A node that answers that it has no copy is not listed. The runbook names `recover` for a diverged majority.
The last two were mended with [the waiver](../answer-or-waiver.md) and [the planner](../making-room.md).

## Test

`TestAQueueWhoseNodesAreAllUpIsNotSaidToBeUnreachable`, `TestARecoveryDoesNotSayThatItGivesUpANodeWithoutACopy` and `TestASpareCopyIsNotConvergence`.

## Cost

None.

## Attack

An independent check reran the scenes that first showed this, on real processes, and they passed. It tried no variant.

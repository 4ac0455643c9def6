# A copy that was seconds behind replaced a sound one

Status: fixed

## How it showed

Seed 4 of `TestHalfDeadMachines` failed at `ca091d60`: "replica 8 is promoted with a log that ends at 215, before 225". A move that only evened out replaced a sound voter of the metadata by one on a failing disk, which was 6 s behind.
Nothing was lost, since the other two voters had every entry. But the group then had no copy to spare.

## Cause

Since v0.6.0 a copy that [trails](../slow-copies-in-a-move.md#when-a-copy-counts) by up to 10 s counts as ready, once it has the move's last change. The simulator's ledger allows a promoted copy 3 s.
The two had never agreed, and no scene had a target that was slow enough to show it.

## Fix

While a move waits, its leader notes what it has applied. A trailing copy that is not yet a voter is ready only if it has all that was applied 3 s ago. The ledger is unchanged, and that seed passes at that commit with the fix.

The price is that a node whose syncs take over about 3 s gets no copy of a queue that is never idle. If no other node will do, the drain waits, and status names that node.
`TestATargetThatIsAlwaysSecondsBehindReplacesNoSoundCopy` failed in the same way without the fix.

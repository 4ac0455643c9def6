# A queue cannot be consumed while one voter is gone and the other's disk is completely full

Status: open

## How it showed

`Cramped` seeds 34563473 and 7202210 never came to rest. No message was lost.

## Cause

The leader has uncommitted entries of an earlier term, and the only other voter has no room for them. The leader may not withdraw them, since the absent voter may have committed them.
So nothing commits, not even an ack. It takes a dead voter, a disk with no free byte, and a change of leader with messages on their way.

## Fix

None yet. Making room on the full disk ends it, and so does the return of the absent voter, or `drover recover`.
Left to try: once the absent voter is waived, let the full one take those entries as holes. That leaves bodies on one disk, so it needs the model first.

## Test

`TestAQueueIsConsumedThoughItsOnlyOtherVoterHasNoRoomForOldEntries`, which is expected to fail.

## Cost

None.

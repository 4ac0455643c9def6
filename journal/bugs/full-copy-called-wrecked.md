# Status called a queue wrecked, and advised a salvage, when one copy was sound and the other only lacked room.

Status: fixed

## How it showed

Found by a developer who tested the rule that [withholds entries from a full voter](full-voter-refuses-old-entries.md), which the model does not have.
In the simulator, the leader was killed or lost power, or the voter or both were killed, at twelve moments from 0 to 200 ms after the voter had stored such an entry. None of the 144 runs lost a message.

If the leader alone died within the first millisecond, the queue waited until there was room. Status said that its messages were damaged on every copy, and advised `drover salvage`.
By reading, that command would have given nothing up, since it asks every copy. But the advice was false, and did not end the wait.

## Cause

A queue counts as wrecked if it has no sound leader, and a copy whose repair gets nowhere. That included a copy which had been sent the entry, and had no room for it.

## Fix

Such a copy no longer makes its queue a wreck, and its `damage_unrepaired` says that room is needed.

The wait itself stays. A copy that has stopped does not vote, so the other cannot commit the entry, nor checkpoint past it.

## Test

`TestAQueueIsNotCalledWreckedWhenItsLeaderDiesJustAfterWithholding`, in `test/sim`.

## Cost

If the same queue also has damage that no copy can make good, it may be called wrecked only once there is room.

## Attack

By an independent tester, at `57976e6`. Not staged on real processes, since it needs a kill within a millisecond. Its test passes, and fails with the fix taken out.

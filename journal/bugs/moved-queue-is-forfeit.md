# A non-durable queue that had just moved was deleted, because its old node died while its new one was silent

Status: fixed

## How it showed

Found by reading, and then staged in simulated time. A drain moved a non-durable queue. Just as the move ended, the old node died and the new one was paused for 20 s.
The metadata deleted the queue with its confirmed messages, in 12 seeds of 12, although its only copy was whole on the new node.

## Cause

The metadata's last news was from the middle of the move. It took the lack of a leader to show that the queue had not got away. A declare that found the old node stopped reasoned in the same way.

## Fix

Silence is no evidence. A queue that was moving is given up only once each other node that may hold it has reported since the death, and the members that they know of have no majority
([controller/interrupted.go](../../internal/control/controller/interrupted.go)). The metadata asks them for that report. A declare takes the metadata's word for that.

## Test

`core`: `TestAQueueThatHasJustMovedIsNotForfeitWhileItsNewNodeIsSilent` fails without the fix. The same loss by a declare was not staged.
`TestADrainGivesUpATemporaryQueueWhoseNodeDiesAtAnyStepOfItsMove` shows that a drain still ends.

## Cost

A queue whose node really died in the middle of its move is given up a report later. If its new node is silent too, a drain waits until that is back or has been given up. This is a part of format 9 of the metadata.

## Attack

By an independent tester, at `c61ed04`. The loss itself was only read, since its moment could not be aimed at on real processes. In four drains of 300 non-durable queues, the old node was killed in mid-drain and another node frozen for 20 s. Each drain ended, and every queue was either whole or deleted. Those runs cannot show whether a deleted queue had just arrived.

# Non-durable queues lost confirmed messages in a pause or a cut, stalled responders, and repeated committed jobs

Status: fixed

## How it showed

Independent checks showed four cases on real processes.

| fault | what happened |
|---|---|
| The node of an auto-delete queue was paused for 15 s | The queue was deleted with 50 of 50 messages. |
| A firewall rejected a live node's peers for 6 s | A declare elsewhere, even a passive one, deleted the queue with 50 of 50. |
| The node of a reply queue was killed | The responder served nobody else for 61 s. |
| The node of a transaction's source was killed 20 times | 13 to 33 of 4,700 results were repeats, and one job got `tx.commit-ok` twice. |

## Cause

Such a queue had one copy, which confirmed before it synced.

## Fix

Under cluster version 4 [it is replicated](../replicating-non-durable-queues.md), unless it is exclusive. Under any version, no declare deletes a queue.

## Test

`core`: `TestANonDurableQueueLosesNothingAndHoldsUpNobodyWhenItsNodeFails`, `TestADeadSubscribersReplicatedQueueEndsWithoutStoppingABroadcast`, `TestANonDurableQueueGetsItsCopiesAtTheUpgrade` and `TestADeclareDeletesNoQueueOfANodeThatRefusesConnections`.
`interop`: `TestANonDurableQueueOutlastsItsNode`. `sim`: the storms `Policies` and `Upgrade`.

## Cost

Three copies and their syncs. [The decision](../replicating-non-durable-queues.md#cost) has the figures. Until an upgrade is finalized, the declare of such a queue on a dead node waits until that is given up, where it took 3 s.

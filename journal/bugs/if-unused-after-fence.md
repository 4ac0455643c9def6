# A delete with `if-unused` deleted a queue whose only consumer was on a node that was paused or cut off.

Status: fixed

## How it showed

In a test only. The consumer stayed connected and never cancelled. Its node was silent for long enough to be fenced, another client deleted the queue if it was unused, and the queue went with its messages.

## Cause

A fence ends a node's consumers, and `if-unused` counted only those that were left. Only auto-delete and expiring queues [awaited their fenced consumers](pause-deletes-queue.md).

## Fix

Every queue awaits them, and the refusal says so. The leader no longer probes such a node every second. It sends nothing until the mesh says that the node is back, looks at its own
clock every 30 s, and writes one entry at the end.

A node that refuses connections has usually died, but a firewall does the same to one whose clients are still connected. So that case waits its 30 s too.

A declare's count of consumers leaves the awaited ones out. AMQP defines it as the active consumers, and an application that has reconnected elsewhere would otherwise be counted twice.

## Test

`queuehost`: `TestAPlainQueueWhoseConsumerWasFencedIsNotUnused`, `TestAQueueIsUnusedOnceItsConsumerCannotComeBack`, `TestAQueueIsUnusedOnceItsFencedConsumerHasLeft`, `TestAwaitingADeadGatewayCostsOneEntryAndNoProbe`.

## Cost

After its consumer's node has died, `if-unused` is refused until that node restarts, for 30 s if only its process has ended, or for 5 minutes. A new leader starts that wait again. A plain delete does not wait.
Each queue that had a consumer there writes one more entry. A result between nodes has a new code.

## Attack

By an independent tester, at `8c08065`. Deletes were tried each second through a pause of 40 s, and through one-way cuts in each direction that dropped or rejected. None succeeded while the consumer was connected.

# An abandoned exclusive queue that the metadata took back belonged to its closed connection again.

Status: fixed

## How it showed

Found by a developer, by reading, and then shown in a test. An exclusive queue was [kept for its dead letters](letters-lock-an-exclusive-name.md), and the metadata was recovered from a copy that had never heard of it.
A declare of its name then got 405. By reading, so did a delete, and a restart of the former owner's node would have deleted the queue with its letters.

## Cause

`Readmit` took the owner from the record that the queue's node held, but not the mark that this owner had closed.

## Fix

It takes the mark too.

The mark is in the metadata only, so it can still be lost like any other change that a recovery gives up: if the surviving copy knew the queue but not the mark, or the queue's node has restarted since.
The queue is then an exclusive one like any other. It ends when its letters have left, or goes with its former owner's process.

## Test

`TestAnAbandonedQueueIsStillAbandonedWhenItIsTakenBack`, in `internal/frontend/broker`.

## Cost

None.

## Attack

By an independent tester, at `57976e6`. The metadata forgot 20 abandoned queues. All ten that were declared again were taken over, and all 20 letters arrived after a kill of the former owner's node.

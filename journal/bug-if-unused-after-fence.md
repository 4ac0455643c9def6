# A delete with `if-unused` deletes a queue whose only consumer is on a node that is paused or cut off.

Status: open

## How it showed

In a test only. The consumer stays connected and never cancels. Its node is silent for long enough to be fenced, another client deletes the queue if it is unused, and the queue goes with its messages.
The consumer is sent `basic.cancel` when its node returns.

## Cause

A fence ends a node's consumers, and `if-unused` counted only those that were left.

## Fix

Only in part. An auto-delete or expiring queue [awaits its fenced consumers](bug-pause-deletes-queue.md), and `if-unused` now counts those. Other queues keep no such list.

What is left to try is to have every queue keep it. The leader of each would then probe a dead node every second for up to 5 minutes, and write an entry at the end. That needs a test with many queues first.

## Test

`queuehost`: `TestAQueueThatAwaitsAConsumerIsNotUnused`, and `TestAPlainQueueWhoseConsumerWasFencedIsNotUnused`, which is expected to fail.

## Cost

After its consumer's node has died, `if-unused` is refused for an auto-delete or expiring queue until that node restarts, or for up to 5 minutes.

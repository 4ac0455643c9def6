# A commit failed for a queue that was deleted before the publish

Status: fixed

## How it showed

In an independent check of applications on five nodes, a responder replied to 20 queues that had been deleted 3 s earlier. Ten commits failed, and said that the delete had followed the publish. No release had this bug.

## Cause

The scout believed a cached record, which a node without a copy keeps for good.

## Fix

At the publish, the scout has the metadata confirm the record of a queue that is addressed by name. A commit waits for that answer only if it misses the queue.

## Test

`broker`: `TestAQueueDeletedBeforeThePublishFailsNoCommit`. `TestALateAnswerDoesNotProveThatAQueueWasDeletedBeforeThePublish` guards the other side.

## Cost

Each transaction asks the metadata about each lasting queue that it names. That was 9% of the CPU, so a node's transactions now [share their questions](../tail-of-a-message.md#transactions). The needless refusal remains while the node has 1,024 such questions open. A slow answer [no longer causes it](needless-refusals.md).

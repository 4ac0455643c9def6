# A non-durable auto-delete queue was deleted before its node had been given up.

Status: fixed

## How it showed

Found by an independent reading of what the documents had promised before. At `5234f1b` and at `58260c3` a temporary queue lasted until its node was given up, and a non-durable one came back with its node.
Since [the fix for a dead subscriber](dead-subscriber-stops-a-broadcast.md), an auto-delete one went after 20 s of refused connections, with its confirmed messages.

## Cause

That fix took a refusal to mean that the queue's consumers had gone. They may be on other nodes, or have yet to come, and a firewall refuses too.

## Fix

A refusal no longer shortens the wait, which is `--repair-after`. Since then, [a lease](../subscribers-lease.md) has shortened it for a queue that no other node consumes from.

## Test

`core`: `TestAnAutoDeleteQueueComesBackWithANodeThatHasNotBeenGivenUp`.

## Cost

After a node's process has been killed, the publishers of such a queue wait for 60 s and not 24, and are nacked meanwhile, as they always were after a power cut. So that bug was open again.
The promises allow a nack while a queue has no majority, and do not allow the loss.

## Attack

By an independent tester, at `912a208`. The queue came back with all 50 messages after its node had been dead for 45 s. When the node stayed dead, publishers were nacked twice and then confirmed after 61 s, as documented (one run of each). The new test fails with the fix taken out.

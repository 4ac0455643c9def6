# A crashed worker took along a queue that was declared after its crash

Status: fixed

## How it showed

In an independent check of applications a successor declared an auto-delete queue half a second after its worker's crash, and lost 10 of 10 confirmed messages. The worker's ack was waiting for a result. A pause of the queue's leader did the same to 3 to 18 of 80 queues.

## Cause

A consume and a get waited for the clients that had gone, and a declare did not. It saved the queue only from consumers that had been fenced.

## Fix

The declare of an auto-delete queue passes the same barrier, on its own node and at the leader. That replaces the rule which fenced for it. A closed channel whose acks still wait now holds that barrier for all of its auto-delete queues, and not only for those of the acks.
At first the declare also waited for its own channel, whose close was waiting for the declare. An independent check lost a successor's queue to that in 7 of 8 rounds (`TestADeclareDoesNotWaitForItsOwnChannelsClose`).

## Test

`broker`: `TestADeclareWaitsForTheEndOfACrashedWorkerWhoseAckWaits`.

## Cost

Each repeated declare of such a queue takes an entry, and a round trip to the other nodes that have its consumers. It waits up to 2 s for a worker that has gone, and until a silent node counts as down. Its node's later publishes to that queue wait with it.
A crash that no node can see yet, as of a whole machine, still ends the queue later. Its messages are then quarantined.

# After a very short cut, a subscriber's old queue takes along the auto-delete exchange that it has declared again

Status: fixed

## How it showed

An independent check of [an earlier fix](failed-subscriber-takes-a-redeclared-exchange.md) found it. A node was cut off for 3 s. A subscriber dropped its connection there, and declared its exchange through another node. At the heal its old queue ended, and its next bind got 404, six times of six.

## Cause

A queue calls its end late only if it has fenced the consumer's node, which takes 5 s, or if that node has stood still. A farewell that waits out a shorter cut looks like any other.

## What was tried

For 10 s after it has marked a silent node down, the metadata calls the end of every auto-delete queue late, as it does in a drain. That mends cuts of 2 s and more.
The price is that an unrelated exchange which was declared again can stay, until it has had a binding again. A node that refuses connections is left out, since it has nearly always been killed, and queues tell that case exactly.

The gateway could mark a farewell that has waited. But the first copy is already in the socket, unmarked, and may arrive first.

## Fix

The subscriber's node knows when its client left. Its request to delete the queue's record now names that as a moment of [the fence](../fencing-commands.md), also if the client only dropped its socket.
The end is late if an exchange that it could take along has been declared since. The same holds for an exclusive queue, and for a delete whose client has gone.

The metadata's leader, or another node, may hear of the seal first. If such an exchange was declared in the last 20 s, their deletion waits a second for that request, and is otherwise late.
No declare of an auto-delete exchange is answered from a lease any more, since the leader must know its time.

To spare every exchange that was declared since its last binding would have needed none of this. But a publisher's declare would then keep an exchange that RabbitMQ deletes.

## Test

`core`: `TestAQueueThatEndsAfterACutOfSecondsSparesARedeclaredExchange` and `TestAQueueThatEndsAfterAnUnnoticedCutSparesARedeclaredExchange`.
On three real nodes, with short cuts and pauses, 6 of 8 exchanges went before the fix, and none after it.

## Cost

Every declare of an auto-delete exchange is a command of the metadata. The end of a queue that is bound to one takes up to four more round trips. A dropped socket costs each of its auto-delete queues one question.

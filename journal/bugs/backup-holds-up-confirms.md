# A backup stopped the confirms of all queues in use

Status: fixed

## How it showed

An independent check of a fleet saw a cluster's confirms stop for 4 s. On one machine, beside 600,000 idle queues, a publisher waited 2 s.

## Cause

A held ack kept back every publish behind it, from any node. And the busy queues stayed held while all idle ones were frozen, or in a late pass read.

## Fix

Publishes through a node that has no held ack pass. Busy queues are released as soon as they are frozen, since every queue has its mark by then. A queue that only takes messages now counts as busy, or a pipeline's last queue would have a result whose job is in the backup too. If a letter is found twice all the same, later passes hold as before.

## Test

`queuehost`: `TestAnotherNodesPublishesPassHeldAcksUnlessTheyNeedTheirRoom`. `backup`: `TestABusyQueueIsReleasedBeforeTheQuietOnesAreCaptured`.

## Cost

Publishes still wait for the short hold if their node has an ack for that queue, since a node's commands are numbered, or if the queue has a length limit, since they could push out messages that the acks would have made room for.

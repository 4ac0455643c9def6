# One restart of a RabbitMQ node made `migrate --follow` give up that node's classic queues for good.

Status: fixed

## How it showed

Found by an independent tester of clients and migrations. One of two RabbitMQ nodes was restarted. The 100 messages that were published afterwards stayed at the source, while the mover ran on.

## Cause

RabbitMQ answers 404 for a queue whose node is down, and the mover took each 404 as final.

## Fix

`--follow` tries a queue again in each round if the text of its 404 says that it exists. The try is a passive declare, which costs no delivery attempt. The bound on lost consumers stays.
The queue still fails at once, since a worker that waited for it would hold up the round for all others.

## Test

`migrate`: `TestAQueueWhoseNodeWasAwayIsTriedAgain`.

## Cost

A passive declare in each round for each such queue.

## Attack

By an independent tester, at `4c7ff79`. Holds, at `4c7ff79`. In one run, the 100 messages that were published after the restart of one of two RabbitMQ nodes were all moved. The test fails without the fix.

# After a recovery of the metadata, dead letters were dropped before their exchange could be declared again.

Status: fixed

## How it showed

An independent tester of recovery had seen that the messages of [a renamed queue](renamed-queue-drops-messages.md) still expire. We followed that lead to a retry queue, in simulated time.
A recovery forgot its dead-letter exchange, and its messages expired before anybody could declare that again. They were dropped, in all 12 seeds, whether or not the queue had been forgotten too.

## Cause

By default a letter without a route is dropped, as in RabbitMQ. But here it was the cluster that had lost the route.

## Fix

For an hour after `drover recover --metadata`, every queue keeps its letters that have no route, as with `at-least-once`. The hour also begins when a queue with a dead-letter exchange is taken back, as after a restore from backups.
A renamed queue keeps them until they have a route, since it may be in a vhost that has no exchanges.

A message still expires when its TTL ends. Its publisher or its queue asked for that, and to deliver it later would be a wrong answer.

## Test

`TestADeadLetterWaitsForARouteThatARecoveryHasForgotten` and `TestTheDeadLettersOfAQueueThatIsTakenBackWaitForTheirRoute`, in `internal/server/core`.

## Cost

The format of the metadata is now 9. In that hour, letters that never had a route take room, and more than 1,023 of them hold up the others of their queue. A binding that comes later is too late.
A letter that still has some route goes by the bindings that are left, as a publish does. A waiver for the metadata begins no such hour unless a queue is taken back.

A letter without a route [now goes to the quarantine](forgotten-routes-drop-after-a-wait.md) when the wait is over.

## Attack

By an independent tester, at `c61ed04`. On nine real nodes, `recover --metadata` forgot a dead-letter exchange while 3,600 messages were expiring, and it was declared again about 20 s later. All arrived, once each, whether or not their queues had been forgotten too (one run of each). The earlier build delivered 121. The end of the hour and a renamed queue were not staged.

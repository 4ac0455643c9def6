# With `--allow-last-attempts`, a mover that was killed made the source drop the messages on their last attempt

Status: fixed

## How it showed

The project's own audit listed it. A queue of RabbitMQ has the argument `x-delivery-limit`, and the operator accepts the risk. The mover is killed while it holds such a message. The source counts that as its last attempt.

## Cause

RabbitMQ counts every delivery that ends without an ack, and an argument cannot be lifted.

## Fix

The mover cannot spare the attempt, but the source can keep the message. So the flag now moves only a queue whose every dead letter is sure to reach another queue there ([catchers.go](../../internal/server/migrate/catchers.go)).
Any other is refused, in the dry run too, with the policy that mends it. After a kill such a message is in that dead-letter queue, which the next run moves.

A spool on the mover's disk was not built: a kill between the delivery and the write would still drop the message.

## Tests

`interop`: `TestRabbitMQ4LosesNoLastAttemptToAKilledMover`, `TestAKilledMoverLosesNoLastAttempt` and `TestAQueueWhoseLimitCountsTheMoverIsMovedOnlyWithConsent`. `migrate`: `TestAQueueIsCaughtOnlyIfEveryLetterReachesAnother`.

## Cost

A route that depends on a message's own key or headers, or leads through a second exchange, is refused although it may be sound. A policy's `dead-letter-routing-key` mends that, and is copied to the target.
The dead-letter queue's own limits still apply at the source. The other flags that begin with `--allow` accept the limits and TTLs that the operator has set at RabbitMQ.

# The way back to RabbitMQ took a queue's dead-letter route, keys and de-duplication without a word

Status: fixed

## How it showed

An independent check of the operator's runbooks moved an untyped queue with the policy `{delivery-limit, dead-letter-exchange}`. It became a classic queue, which skips that policy, and 20 of 20 rejected messages were dropped.
The dry run also passed queues that the move then failed. A later check deleted a TTL policy at the source between two runs, and its copy at the target dropped the backlog.

## Cause

The mover asked whether the target has a policy, and not what the target makes of it. It asked only in a real run.

## Fix

`imports.Compare` resolves each queue as each broker does. The survey and the run both call it.

## Test

`interop`: `TestRabbitMQ4IsNotGivenMessagesThatItWouldDrop` and `TestTheDryRunFailsTheQueuesThatTheMoveFails`.

## Cost

Each run reads the target's definitions a second time.

# `migrate --follow` went on moving a queue that had been declared anew without its TTL

Status: fixed

## How it showed

An independent check of the latest fixes deleted three queues at RabbitMQ during a move, and declared them again without `x-message-ttl`. The mover named the change, but moved all 300 later messages into the old queues, where they expired.

## Cause

To keep the queues' types, the mover judged the danger by the queues of its first export, and so by their old arguments.

## Fix

A queue that has changed is judged as it is now, and fails. That first fix still moved what was published in the seconds before the next comparison.
So did a change of policy in the middle of a turn or of a single run, and any change while the API was out.
The mover now [reads the settings after it has taken a batch](../migrate-copies-definitions-once.md#checking-after-taking), in the one function that every message passes.

## Test

`interop`: `TestAQueueFailsOnceTheSourceHasDeclaredItWithoutItsTTL`, `TestNothingMovesUnderATTLThatWentJustBeforeItWasTaken`, `TestOnlyWhatCouldExpireWaitsForTheSourcesAPI` and `TestRabbitMQIsNotExportedForEachBatch`.

## Cost

Two small requests for each batch, which workers share, and one for each consumer. What could expire waits while the source's API is out, so `--from-http` takes several nodes.

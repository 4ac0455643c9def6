# `migrate` exited with 0 beside RabbitMQ's delayed exchanges, and after a late limit on the way back

Status: fixed

## How it showed

Both were known from reading, and [the first](migrate-strands-a-skipped-queues-letters.md) was in the runbook. A message could also hop among skipped queues by a longer route than the mover had counted.

## Cause

The plugin keeps its messages in no queue. The mover looked at RabbitMQ's limits only while it sent a queue's batches.

## Fix

A delayed exchange that leads to a moved queue makes it exit with 3, until `--skip amq.delayed.` says that its longest delay has passed. Before it ends, it reads the settings of every queue that it has filled at RabbitMQ. It counts the longest route among skipped queues, up to four steps if they lead in a circle.

## Test

`migrate`: `TestWhatRabbitMQDoesNotShowIsLeftBehindUnlessItIsSkipped`, `TestALimitThatComesAfterTheLastBatchFailsItsQueue` and `TestTheFiguresAreReadOnceForEachStepOfTheLongestRoute`. We still have no plugin to test with.

## Cost

One request for each filled queue, and 11 s for each further step. What RabbitMQ drops under a limit that is set during or after the move stays dropped.

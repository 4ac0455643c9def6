# `migrate --dry-run` exited with 0 for an empty queue that the move would refuse

Status: fixed

## How it showed

An independent check of the manual ran the dry run against a quorum queue of RabbitMQ 4 with a delivery limit, whose consumers kept up. It exited with 0, and only the last of eight notes named the queue.
An operator would have moved the consumers, and only then found that the mover brings them nothing. No message is lost.

## Cause

The dry run predicted a run at that same moment, and a run fails a queue only once it has a message to move. But the dry run comes before the consumers leave, when a healthy queue is empty.

## Fix

The dry run prints `Job.Forecast`, which also fails such a queue, in its own row. That covers every reason for which the mover takes nothing, and not only the delivery limit.
A real run still passes over an empty queue with a note, because nothing is left behind in it.

## Test

`interop`: `TestADryRunRefusesAnEmptyQueueThatTheMoveWouldRefuse`, against RabbitMQ 4.

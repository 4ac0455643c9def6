# `migrate` deleted a non-durable queue whose Drover node was stopped, with all that it had moved there.

Status: fixed

## How it showed

Found by an independent tester of clients and migrations. Six non-durable queues were moved, a node was killed, and the mover was run again. Both queues of that node lost all of their 3,000 messages, and the run exited with 0.

## Cause

The mover counts and renews by passive declares, and any declare deletes such a queue. That held for a Drover that is the source too. The last count at the target took the 404 for a queue that the import had refused.

## Fix

A passive declare with `x-drover-spare: true` deletes nothing, and gets the 404 that RabbitMQ gives for a classic queue whose node is down. The mover always sends it, and fails such a queue. A note names the non-durable queues.
To ask the HTTP API first would have left a gap between that answer and the declare.

## Test

`interop`: `TestTheMoverDoesNotDeleteANonDurableQueueWhoseNodeIsStopped`.

## Cost

One more argument that Drover knows. A Drover from before this fix ignores it. A run exits with 1 until the node is back or has been given up.

## Attack

By an independent tester, at `4c7ff79`. Holds, at `4c7ff79`. In one run with a stopped node, the mover failed the two non-durable queues of that node and exited with 1, and all six queues had their 3,000 messages once the node was back. The test fails when the mover does not ask to spare the queue.

# An orderly stop leaves a temporary queue that cannot move in time, and its publishers wait for the node

Status: open

## How it showed

It is what remains of [a bug that an independent tester of clients found](bug-stop-leaves-temporary-queues.md). A non-durable queue is too large to move in 10 s, or moves are paused, or no node has room.
Its node stops all the same, with a warning in the log. Every publisher with a route to the queue waits until the node is back, and is nacked after 30 s. No message is lost.

## Cause

The queue has one copy, and a publish is confirmed only once all its queues have it.

## Fix

None yet. Start the node again, or delete or unbind the queue. To avoid it, make the queue durable, or drain the node first.

The node could delete the queue, as RabbitMQ does, but that would lose messages that now come back with it. It could wait for the move, but its supervisor would kill it. Neither was tried.

## Test

`TestAStopHoldsUpNoPublisherWhenATemporaryQueueCannotMove` in `internal/server/core` is expected to fail.

## Attack

By an independent tester, at `858eb14`. It is open, and was not tried.

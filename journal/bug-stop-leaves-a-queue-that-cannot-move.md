# An orderly stop left a temporary queue that could not move in 10 s, and its publishers waited for the node

Status: fixed

## How it showed

It is what remained of [a bug that an independent tester of clients found](bug-stop-leaves-temporary-queues.md). A non-durable queue was too large to move in 10 s, or moves were paused.
Its node stopped all the same. Every publisher with a route to the queue waited until the node was back, and was nacked after 30 s. No message was lost.

## Cause

The queue has one copy, and a publish is confirmed only once all its queues have it.

## Fix

A pause of moves no longer holds a temporary queue on a node that is stopping. The node waits for as long as such a queue is moving, and serves its publishers meanwhile.
Every 10 s its log says so, and what ends the wait: a higher `drover moves limit`, the queue's deletion, or a second signal. It leaves 10 s after the last move was blocked or had stalled.

A queue that no other node can take, or whose new node dies on the way, is still left. Its publishers then wait, as they do after a crash, until its node is back or the queue is deleted or declared anew. The log and `drover status` say so.
A node that must stop can otherwise only delete confirmed messages, or have publishes confirmed that the queue lacks. We prefer the wait to both.

## Test

`core`: `TestAStopHoldsUpNoPublisherWhenATemporaryQueueCannotMove` was expected to fail, and passes. `TestAStoppingNodeKnowsWhetherItsTemporaryQueuesAreGettingAway` has a move of 32 s, with and without the death of its target.

On three real nodes, a publisher had waited 30.8 s and been nacked, both with moves paused and with 50 MiB to move at 2 MB/s. Now it waits less than 0.1 s in both, and the queue has every message.
The second stop takes 26 s, and a second signal ends it at once. The wait in `node.go` has no automatic test.

## Cost

A stop takes as long as the node's non-durable queues take to move. The systemd unit now allows an hour, where it allowed a minute. `drover roll` gives up after its `--timeout`.

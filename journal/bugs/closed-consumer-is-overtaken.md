# A consumer whose connection was closing got later messages elsewhere before its own

Status: fixed

## How it showed

An independent check on twelve machines drained a node with a capped link, which closed its clients with 320. In six queues the only consumer reconnected, and got later messages before up to 503 that it had never seen.

A record of clients showed the same from the other side. A consumer sent `connection.close` behind 2,500 requests, and subscribed elsewhere while its node was still reading those.

## Cause

A queue holds a new consumer back until each other node vouches that it has nothing to give back. A node withheld that only for [a hang-up that its kernel showed](busy-node-vouches-for-a-client-that-left.md).
But a connection also ends by a close from either side, and the node puts off its release while the socket is behind, or while requests are ahead of the close.

## Fix

`gateway/leaver.go` is the one place that says whether a client may have left.

- A connection that the node has closed has left. Its release comes within the 10 s that it has to answer.
- Otherwise the node first serves the input that had arrived, and a close that waits in the channel. It stops if the client goes on sending, if publishes are blocked, or after a second without progress.

## What I guessed wrong

I first counted every closing channel as having left. A channel's close has no time limit: its acks may wait for a full disk. New consumers, who would make room, would then have waited for ever.
Two workers that close at once, each with a get under way, would also have waited for each other. So that wait belongs to the gateway, which bounds it, and only an end that is sure to come is left to the queue.

To peek at the socket's last bytes for a close would cost a busy client nothing, but cannot work with TLS. The test for further input does the same job: a client that has closed is quiet.

## Cost

A new consumer or a get waits about a millisecond longer if another holder of that queue's messages has unread input. Beside a closed connection whose client does not read, it waits for up to 10 s.

A close that [has not reached the node](busy-node-vouches-for-a-client-that-left.md#what-remains) still cannot be seen.

## Tests

`gateway`: `TestAConnectionThatTheNodeHasClosedHasLeftBeforeItIsReleased`, `TestACompetitorWaitsForACloseThatLiesBehindOtherRequests`, and the two beside them, which bound the wait.

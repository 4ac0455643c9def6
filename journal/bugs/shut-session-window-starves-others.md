# One session with a shut window stopped all of a node's deliveries

Status: fixed

## How it showed

An independent check attached 90 links on one session of AMQP 1.0, gave them credit, and kept the session's window shut. Each queue then got a message of 2 MiB.
On a node with 1 GiB they filled the account *receiving*. A consumer of another queue was still waiting for its messages 10 s later, and nothing would have ended that.

## Cause

A client that does not read its socket is closed by the writer's timeout. Deliveries that wait for a session's window never reach the writer, and heartbeats keep the connection alive.

## Fix

The first fix evicted a session that had taken no frame for a minute on a node that was short of memory. A review found it partial: others waited for up to two minutes,
one frame a minute escaped it, and a client could be evicted for what others held. To evict after 10 s was turned down, since a slow worker might then never finish a job.

Now such a node gives back the deliveries that have waited for a second and have not begun. They keep their places, and the links their credit, which the queues hear of again when the window opens.
Only a delivery that has begun must stay. Its connection is evicted if it stays unfinished for a minute of the shortage, however many frames were taken, and only if that connection holds over 256 KiB.
The same applies after a fence, when the waiting deliveries may not be the queue's latest, and so cannot be undone in one step.

A shut window is ordinary flow control, so on a node with room it may last for ever.

## Test

`TestDeliveriesThatWaitForAWindowGoBackWhenMemoryIsShort`, and `TestAShutSessionWindowDoesNotStarveOtherConsumers`, which also requires that the client is left alone while there is room.

## Cost

During a shortage, a slow session's messages are fetched again. A client that begins a large message on each of many sessions [can still hold that memory](unfinished-deliveries-starve-others.md) for a minute, as can one that stops reading its socket.

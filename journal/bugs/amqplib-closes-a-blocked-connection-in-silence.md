# On a blocked connection, amqplib's close returns normally although its unconfirmed publishes are dropped

Status: open

## How it showed

An independent check of [closes](close-ok-drops-the-rest.md) sent 100 publishes without confirms into a full vhost, and closed. amqplib reported success, and none was stored.

## Cause

Once amqplib 2.3.1 has had `connection.blocked`, its `toClosing` reports success and ends the connection without waiting for any frame. The node drops what a connection that has ended still has waiting.

## Fix

In part. A connection of amqplib that only publishes now lingers after such a close, without its socket, until the block ends and its messages are saved. It gives up its places under
`max-connections` and `max-channels`, so that it cannot keep out the consumers that would make room. All such connections may hold an eighth of the account *incoming*.

Channels that have nothing left to carry out are closed first, as the connection's close would do. So a worker that consumes on one channel and publishes on another lingers too, and its unacked jobs go back at once.
With amqplib 2.3.1 on three nodes, such a worker's 100 results were all stored once there was room. Before, none was.

A second attempt added a channel that both publishes and consumes, and a connection with an exclusive queue. Such a connection now gives those back, and its acks that wait for the publishes are undone.

The messages are still dropped beyond that share, or if the node stops, or if the close lies behind more than the 1 MiB that a blocked connection reads. So they are if a channel with publishes waiting uses confirms or transactions.

## Can a broker avoid the rest?

No. We set amqplib 2.3.1's own flag for a block, while the node in fact read everything, and published and closed:

| publishes of 100 bytes | bytes that the library wrote at its close | stored |
|---|---|---|
| 100, and a pause of 200 ms before the close | 33 | 100 |
| 100, and the close at once | 33 | 0 |
| 5,000, and the close at once | 33 | 0 |
| 100, with no block, and the close at once | 16,133 | 0 |

So the library throws away what it has buffered, and no broker ever sees it. Even without a block its `connection.close` overtakes the publishes, which AMQP says are then discarded.
An application of amqplib is safe only with confirms, or if it waits for its channel's close.

The library takes that path only after `connection.blocked`. To withhold that frame would end the bug, but applications that pause at it would then publish on into their own memory. We did not build that.

## Test

`gateway`: `TestAmqplibsPublishesOutlastItsCloseOfABlockedConnection` and `TestAmqplibsPublishesOutlastItsCloseThoughAnotherChannelConsumes`.
`TestAPublishOutlastsACloseThatDoesNotWaitForItsAnswer` and `TestALingeringWorkerGivesBackItsJobAndItsExclusiveQueue` have the second attempt.

## Cost

Such messages can be stored long after their client has gone, and behind those of its next connection. A job that was not acked comes again, flagged, although its result may yet be stored.

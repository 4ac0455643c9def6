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

The messages are still dropped beyond that share, or if the node stops, or if the close lies behind more than the 1 MiB that a blocked connection reads.
So they are if the connection has an exclusive queue, or if a channel with publishes waiting also consumes, or uses confirms or transactions. Others would wait for its deliveries and queues, and its acks may not pass its publishes.

The library takes that path only after `connection.blocked`. To withhold that frame would end the bug, but applications that pause at it would then publish on into their own memory. We did not build that.

## Test

`gateway`: `TestAmqplibsPublishesOutlastItsCloseOfABlockedConnection` and `TestAmqplibsPublishesOutlastItsCloseThoughAnotherChannelConsumes`.
`TestAPublishOutlastsACloseThatDoesNotWaitForItsAnswer` consumes on the channel that publishes, and is expected to fail.

## Cost

Such messages can be stored long after their client has gone, and behind those of its next connection. A job that was not acked comes again, flagged, although its result may yet be stored.

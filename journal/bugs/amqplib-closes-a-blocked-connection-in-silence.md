# On a blocked connection, amqplib's close returns normally although its unconfirmed publishes are dropped

Status: open

## How it showed

An independent check of [closes](close-ok-drops-the-rest.md) sent 100 publishes without confirms into a full vhost, and closed. amqplib reported success, and none was stored.

## Cause

Once amqplib 2.3.1 has had `connection.blocked`, its `toClosing` reports success and ends the connection without waiting for any frame. The node drops what a connection that has ended still has waiting.

## Fix

In part. A connection of amqplib that only publishes now lingers after such a close, without its socket, until the block ends and its messages are saved. It gives up its places under
`max-connections` and `max-channels`, so that it cannot keep out the consumers that would make room. All such connections may hold an eighth of the account *incoming*.

The messages are still dropped beyond that, or if the node stops, or if the close lies behind more than the 1 MiB that a blocked connection reads.
So they are if the connection also consumes, has an exclusive queue, or uses confirms or transactions. Others would wait for its deliveries and queues, and its acks may not pass its publishes.

The library takes that path only after `connection.blocked`. To withhold that frame would end the bug, but applications that pause at it would then publish on into their own memory. We did not build that.

## Test

`gateway`: `TestAmqplibsPublishesOutlastItsCloseOfABlockedConnection`. `TestAPublishOutlastsACloseThatDoesNotWaitForItsAnswer` adds a consumer, and is expected to fail.

## Cost

Such messages can be stored long after their client has gone, and behind those of its next connection.

# On a blocked connection, amqplib's close returns normally although its unconfirmed publishes are dropped

Status: open

## How it showed

An independent check of [closes](close-ok-drops-the-rest.md) sent 100 publishes without confirms into a full vhost, and closed. amqplib reported success, and none was stored.

## Cause

Once amqplib 2.3.1 has had `connection.blocked`, its `toClosing` reports success and ends the connection without waiting for any frame. The node drops what a connection that has ended still has waiting.

## Fix

None yet. No answer of a broker can change what that library reports. To keep a vanished client's publishes until the block ends would hold memory without a limit in time,
and could store them behind those of its next connection. A client that waits for confirms is not affected.

## Test

`gateway`: `TestAPublishOutlastsACloseThatDoesNotWaitForItsAnswer`, which is expected to fail.

# On a blocked connection, amqplib's close returns normally although its unconfirmed publishes are dropped

Status: open

## How it showed

An independent check of [closes](close-ok-drops-the-rest.md) sent 100 publishes without confirms into a full vhost, and closed. amqplib reported success, and none was stored.

## Cause

Once amqplib 2.3.1 has had `connection.blocked`, its `toClosing` reports success and ends the connection without waiting for any frame. The node drops what a connection that has ended still has waiting.

## Fix

None yet. Once it has been told of the block, no answer of a broker can change what that library reports. To keep a vanished client's publishes until the block ends would hold memory without a limit in time,
and could store them behind those of its next connection. A client that waits for confirms is not affected.

An independent review tried to refute that, from the library's source, and ran nothing. The first sentence holds. **But the bug is not impossible to fix:**

- The library takes that path only after the broker has sent `connection.blocked`. Without that frame it waits for `close-ok`, and does not call a close that the node refuses a success. The price is that its applications would never hear of a block.
- Publishes that are kept would be bounded in bytes, if not in time, and those that full disks hold [do arrive after such a close](close-ok-drops-the-rest.md#attack).
  But a bound for the whole vhost is needed, or each new connection adds more. Past that bound the bug is back.

## Test

`gateway`: `TestAPublishOutlastsACloseThatDoesNotWaitForItsAnswer`, which is expected to fail.

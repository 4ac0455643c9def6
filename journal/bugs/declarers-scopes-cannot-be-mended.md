# No change of scopes could free the letters of a queue that a token had declared

Status: fixed

## How it showed

In an independent check of permissions, a token with `write:*/*` declared a queue, and then its dead-letter exchange, of the type topic. Every letter went to the quarantine, as it should.
But 20 of 20 were there again after the token had gained `write:*/*/*`, declared again, and they were moved back. No release had this bug.

## Cause

The queue's record kept the scopes of its first declare for good. Its leader also kept the first record that it had seen.

## Fix

When the same user declares the queue with other scopes, which would let it make the route anew, `meta.RenewDeclarer` stores them. The leader reads the latest record.

Another user's declare changes nothing, or an administrator's script would lift the limit by accident. We did not exempt tokens without routing keys: one could then pass the guard by declaring its queue first.

## Test

`broker`: `TestADeclareRenewsItsDeclarersScopes`.

## Cost

The first declare after a change of scopes waits for the metadata. It succeeds even if that fails.
If the declarer never returns, the queue must be deleted and declared again.

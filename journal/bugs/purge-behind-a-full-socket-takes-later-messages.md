# After a long pause, an abandoned purge whose close is behind a full socket takes later messages

Status: fixed

## How it showed

An independent check of abandoned requests paused a node for 9 s. Each of 20 clients sent it a purge, published until its socket was full, and hung up.
After the pause all 20 purges dropped a message that had been confirmed through another node meanwhile. Without the publishes none did. v0.4.0 has it too.

## Cause

[A connection's thaw](busy-nodes-pause-lets-a-bind-undo-an-unbind.md) pings its client only if an operation waits for it, and only commands to the metadata did. A purge sends none, and a temporary queue's delete sends its first after the seal.

## Fix

Both now wait for the thaw. In the real scene none of 20 purges then took a message.

That fix and its tests have since been [replaced](../abandoned-requests.md).

## Test

`core`: `TestARemovalThatIsReadLongAfterAPauseTakesMessagesOnlyIfItsClientStillWaits`.

## Cost

Just after a standstill, they wait as a bind does.

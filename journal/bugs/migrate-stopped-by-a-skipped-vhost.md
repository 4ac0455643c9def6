# A skipped queue with an expiry, in a vhost that had no connection left, stopped the whole migration.

Status: fixed

## How it showed

Found by an independent tester of [the fix that caused it](migrate-lets-bindings-expire.md). Nothing moved in any vhost, and the run failed after two minutes.

## Cause

The mover looked at the target for every queue that expires, and took a refused connection for a target that was down.

## Fix

For a skipped queue it tries once, and goes on if it gets no connection.

## Test

`interop`: `TestASkippedVHostWithoutAConnectionLeftDoesNotStopTheMover`. The tester's scene ends well in 11 s. An independent tester, at `16b0e82`, played that scene again.

## Cost

Such a queue is not made again if it has expired during the import.

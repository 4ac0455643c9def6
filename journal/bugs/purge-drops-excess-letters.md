# A purge or a delete dropped messages that a length limit had taken, and that were owed to the dead-letter queue.

Status: fixed

## How it showed

Found by an independent tester of the core. An operator emptied a queue of 30,000 messages into another, with a policy of `max-length: 0` and a dead-letter exchange. A declare then said 0, and so did the delete.
About 19,000 never arrived. A purge did the same.

## Cause

Messages in cold files die only as their pages are loaded. Every count already left them out, but a purge or a seal cleared them with the rest.

## Fix

A claim says so while there is such an excess, and the gateway claims again for as long as it shrinks. If it stands still, as behind a damaged page, the removal [is refused](standstill-drops-letters.md).
A queue does not expire while its first page waits to be loaded, nor is it auto-deleted while it has such an excess.

## Test

`core`: `TestAPurgeOrADeleteWaitsForWhatALimitHasTaken`. `queue`: `TestAQueueDoesNotEndWhileItsExcessWaitsToBeLoaded`. In both of the tester's scenes every message is now accounted for.

## Cost

Such a purge or delete waits until the excess has been read. A claim has one more answer, under this release's formats.

## Attack

By an independent tester, at `f2c8017`. Holds. All of 30,000 messages were accounted for in the finder's three scenes, and also with a limit in bytes, priorities, a busy publisher, a full dead-letter queue, a purge and a delete over HTTP, `if-empty` and an expiry of 200 ms. An idle queue with a long backlog and a dead-letter exchange still expires.

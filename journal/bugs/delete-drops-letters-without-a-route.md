# A plain delete dropped `at-least-once` letters that had no route just then

Status: fixed

## How it showed

The project's own checks had found it, and it was chosen. An independent check of clients' histories then deleted a source while its dead-letter queue was being declared again, and lost 20 of 20.

## Cause

A letter without a route never leaves, and the letters behind it are not freed. So a delete dropped it, in order to free the disks.

## Fix

Such a letter waits for a route for a minute, and then goes to the quarantine. It is dropped only if the leader that took the delete found the disks full, and only while the queue has over 1 MiB. A copy that only lags is no full disk.
Two other rules failed in the simulator. To wait for ever left closed queues that no client could end. To quarantine the first MiB on full disks freed nothing, since those letters found no room, and held all the rest.

## Test

`broker`: `TestNoDeleteDropsALetterThatWaitsForARoute`. `sim`: `TestADeleteFreesDisksThatLettersWithoutARouteHaveFilled`.

## Cost

**Letters that have filled the disks [are still dropped](delete-on-full-disks-drops-letters.md).** If the leader changes just then, they are kept, and an operator's second delete frees the room.
In a vhost at its `max-stored-bytes` they count until the quarantine is purged.

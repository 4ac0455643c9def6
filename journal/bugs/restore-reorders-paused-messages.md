# A restore puts messages that waited for a retry behind newer ones

Status: fixed

## How it showed

An independent check of backups restored a priority queue with delayed retry and no keys. 21 to 28 messages came back behind newer ones of their priority. Each key kept its order, and nothing was lost.

## Cause

A paused message keeps the time at which it is due where it had the number of its first delivery. So a restore could not sort it among the delivered ones, and listed it after them, by the length of its pause.

## Fix

We first thought that this needed a new format. But the fix of `drop-head` had since given every message [an ordinal](../drop-head-by-age.md). Restore and salvage now sort all held, returned, paused and parked messages by that.

Their payloads are then out of order, and a backup is read in large chunks. So they are read 32 MiB at a time, in the order in which they are stored.

The long line of one busy key is not merged in. It follows the others, which had passed it in the queue too. To merge up to 256 such lines would read each chunk dozens of times.
Messages that were already paused under v0.4.0 [have no ordinal](old-retries-have-no-age.md), so they are sorted by their places in the log. If one of them has been spilled, nothing that is stored gives its age, as that entry shows, and they stay behind the delivered ones.

## Test

`backup`: `TestAMessageThatWaitedForARetryIsRestoredInItsPlace`. `queue`: `TestPausedMessagesAreExportedAsPublishedAndReadAsStored` and `TestRetriesFromBeforeAnUpgradeAreExportedAsPublished`.

## Cost

The command holds about 60 bytes for each paused message of a queue, and up to 32 MiB of payloads. If gigabytes have failed in a wholly random order, it reads their chunks once for each 32 MiB.

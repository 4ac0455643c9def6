# A repeated restore skipped some queues, filled others twice, and lost limits

Status: fixed

## How it showed

An independent check of backups interrupted restores and repeated them. A queue that restored letters had reached was skipped, with its 500 messages. A delay queue that had expired was filled again. After `--again`, 8 of 20 queues had the backup twice. A user lost its limit on connections.

## Cause

The only record of progress was a receipt in each queue. It ended with the queue, did not say which run had made it, and knew nothing of definitions.

## Fix

Each restore has [a record in the metadata](../restore-under-a-hold.md), with the queues that it has admitted, the receipts that are older than it, and the definitions that it set out to make.

## Test

`backup`: `TestARepeatFillsAQueueThatHasBeenFedSinceTheRestoreBegan`, `TestAnInterruptedAgainIsSafeToRepeatWithOrWithoutTheFlag`, `TestARepeatFillsAQueueThatWasDeletedButNotOneThatExpired` and `TestARepeatFinishesAUserThatTheRestoreHasHalfMade`.

## Cost

The metadata keeps a few words for each restored queue, within a bound. A restore of another backup into the same queues is refused until the first is finished or released.

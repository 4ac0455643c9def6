# A restore that stopped at one queue dropped another's letters, which a recovery was keeping

Status: fixed

## How it showed

An independent check of upgrades and backups restored a backup from the hour after `recover --metadata`. One queue stopped at a length limit, and another lost its 50 letters.

## Cause

The wait for forgotten routes began only when all queues were filled. The others were released before that.

## Fix

It begins before any is released.

## Test

`backup`: `TestTheWaitForRoutesBeginsBeforeAnyQueueIsReleased`.

## Cost

None.

# After a restart on full disks, vhosts that hoard borrow again, and leave the others less room.

Status: fixed

There are no loans any more. The floors of [the ledger](../room-ledger.md) are derived from what the copies hold. The test below passes unchanged. The rest of this entry is from when the bug was open.

## How it showed

Seen by an independent tester of [the loans of room](one-vhost-fills-the-disks.md), and then shown in simulation. Twelve vhosts took all that they could, and left 800 KiB on disks of 32 MiB. After a restart they took more, and left 320 KiB.
A message of 32 KiB in another vhost then waited. Each further restart costs less: after ten, 60 to 225 KiB were left, a small message was still confirmed, and the hoarders could be deleted. Nothing is lost.

## Cause

A vhost's debt is only in its leaders' memory.

## What was tried

A queue that was on disk at the start counted all that it held as debt. That passes the test. But a queue with an ordinary backlog could then borrow nothing at any later alarm, once its node had ever restarted, so one hoarder stopped it. That is worse, and was not kept.

## What is left to try

Keep the queue's size at the start of its loan in its log, and clear that when the alarm ends. Until then, give each vhost a `max-stored-bytes`.

## Test

`sim`: `TestHoardersDoNotBorrowAgainAfterARestart` is expected to fail. `TestHoardersBorrowOnlyOnce` is the same without the restart, and passes.

## Cost

None.

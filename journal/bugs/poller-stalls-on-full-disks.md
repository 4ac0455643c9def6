# One republished job stopped a polling worker on full disks

Status: fixed

## How it showed

An independent check of the new loans of room filled three disks, and worked the backlog off with `basic.get`. The worker published one job again. None of its 3,691 later acks took effect.

The same check saw a worker that republishes a whole backlog use up the reserve, and stand still for 15 s or more, in 3 runs of 6. That is not traced, and is among [the open bugs without a test](../where-we-stand.md).

## Cause

Only a queue with consumers or outgoing letters could borrow, and a poller is no consumer. Its acks then waited behind the held publish.

## Fix

Unacknowledged messages also count as a way to repay.

## Test

`test/sim`: `TestAPollerRetriesAJobOnFullDisks`.

## Cost

None.

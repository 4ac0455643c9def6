# A dead letter of over half a disk's free space waits until there is room

Status: open

## How it showed

An independent check saw a letter that never reached its target. [Status now names it](large-letter-waits-in-silence.md), but it still waits, although it would fit and its consumer would free it.

## Cause

No write may take over half of a disk's free space, since other leaders send there too. A letter that a majority could not write would hold up the acks behind it.

## Fix

Make room on the disk. A [loan](../loans.md) does not help, since it keeps to the same bound on one write. The leader would have to reserve the room on each copy's disk before it proposes the letter, and that has not been built.

## What was tried

In the simulator, a lone letter was allowed seven eighths of the free space of a disk without an alarm. The test's letter then arrived, on three seeds.
We expected several leaders to write such a letter each, and leave no follower room for any. But five letters of 15 MiB that died together with 18 MiB free all arrived, on eight seeds. We did not find out why.

It was not kept. Nothing in it rules that standstill out, which would stop acks too. One letter would take most of the room that the alarm keeps for other vhosts, and the wait would remain once an alarm is on.

## Test

`sim`: `TestADeadLetterOfOverHalfTheFreeSpaceArrives`, which is expected to fail.

## Cost

None.

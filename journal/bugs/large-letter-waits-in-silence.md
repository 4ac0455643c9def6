# A dead letter that was too large for a nearly full disk waited while the status was `ok`

Status: fixed

## How it showed

An independent check saw a letter that never reached its target. In the simulator, one of 2 MiB waits for as long as a copy's disk has 3.8 MiB free.

## Cause

No write may take over half of a disk's free space, since other leaders send there too. That disk can still be short of its alarm, and a letter has no publisher that would show as blocked.

## Fix

The wait [stays](large-letter-waits-for-room.md): a letter that a majority could not write would hold up the acks that make room. The target's leader now raises `no_room` after 5 s, with the queue, the size and the node. The letter moves once there is room.
With the default bound of 16 MiB on a message, this takes a disk under 640 MiB, or one whose room a drain has reserved.

## Test

`sim`: `TestStatusNamesADeadLetterThatIsTooLargeForADiskWithoutAlarm`.

## Cost

None.

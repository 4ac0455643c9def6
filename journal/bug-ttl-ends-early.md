# Wrong wall clocks could end a TTL early after an outage of all of a queue's copies

Status: fixed

## How it showed

The documents admitted it, and the simulator excused it. Two clocks of three that ran an hour ahead during a restart ended a TTL of ten minutes at once. So did one clock that was behind, if its leader had not heard the others.

## Cause

The outage was timed by the median of whichever clocks had been heard, even if that was only one.

## Fix

It now begins by the latest of the copies' clocks and ends by the earliest, and is not counted unless most copies were heard at both ends ([queuehost/clock.go](../internal/queue/queuehost/clock.go)).
A clock that reads earlier than the last entry is passed over, but only if most are later and agree.

No fix exists for what is left: every clock in reach is wrong, or most of them jump ahead together while the rest seem to have been set back. No process ran during such an outage, so it cannot be told from a long one.
Never to count an outage would deliver messages that have long expired, and would make a delay of a day up to a day late after each restart of the cluster.

## Test

`queuehost`: `TestWrongClocksEndNoTTLEarlyWhileOneInReachIsRight`.

## Cost

One clock that is ahead before an outage, or a little behind after it, makes TTLs and delays late by as much, up to the time since the queue's last entry. A queue's first timer costs one more entry.

## Attack

An independent check narrowed the simulator's excuse for an early TTL, which no longer covers a rolling restart. The simulator's tests pass with that, as do 2,300 fresh seeds of its storms.

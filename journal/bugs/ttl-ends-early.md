# Wrong wall clocks could end a TTL early after an outage of all of a queue's copies

Status: fixed

## How it showed

The documents admitted it, and the simulator excused it. Two clocks of three that ran an hour ahead during a restart ended a TTL of ten minutes at once. So did one clock that was behind, if its leader had not heard the others.

## Cause

The outage was timed by the median of whichever clocks had been heard, even if that was only one.

## Fix

It now begins by the latest of the copies' clocks and ends by the earliest, and is not counted unless most copies were heard at both ends ([queuehost/clock.go](../../internal/queue/queuehost/clock.go)).
A clock that reads earlier than the last entry is passed over, but only if most are later and agree.

A later check found two more cases that could be told apart: two clocks that were ahead, and ran further ahead beside a right one; and clocks that all ran ahead while no machine rebooted.
So the log now records each machine's own wall clock and its uptime. An outage is no longer than the uptime of any machine has advanced, or after a reboot its wall clock, unless that has run backwards.
One machine that is heard before and after the outage is therefore enough, if it has not rebooted or if its clock is right both times.

[What is left](wrong-clocks-end-a-ttl-early.md) has no fix that keeps every TTL on time: every machine in reach has rebooted or is new, and each has a wrong clock at one end. Take a reboot of one minute in which all clocks gain an hour, and a power cut of 61 minutes with right clocks.
Disks, clocks and uptimes then read the same on every node. The first must not end a TTL of ten minutes, and the second must.
Never to count an outage would deliver messages that have long expired, and would make a delay of a day up to a day late after each restart of the cluster.

## Test

`queuehost`: `TestWrongClocksEndNoTTLEarlyWhileOneInReachIsRight`.

## Cost

One clock that is ahead before an outage, or a little behind after it, makes TTLs and delays late by as much, up to the time since the queue's last entry. A queue's first timer costs one more entry for each other copy, and so does a new leader of a queue that has timers.
The formats of queues' entries and snapshots, and of the copies' messages about the time, have changed. Only Linux tells the uptime.

## Attack

An independent check narrowed the simulator's excuse for an early TTL, which no longer covers a rolling restart. The simulator's tests pass with that, as do 2,300 fresh seeds of its storms.

By an independent tester, at `8c08065`. A TTL of 15 s ended after 15.0 to 15.3 s across outages of all nodes, with the same or a new boot ID, and with uptime moved by an hour. Wrong wall clocks were not staged.

# A TTL could end early if all of a queue's machines rebooted with wrong clocks

Status: fixed

## How it showed

[An earlier fix](ttl-ends-early.md) left this case. If every clock gains an hour in a reboot, a TTL of ten minutes ends within seconds.

## Cause

The nodes read the same disks, clocks and uptimes as after an outage of an hour, and an outage counts towards a TTL.

## Fix

We had called a fix impossible, and an independent review tried to refute that.

| attack | result |
|---|---|
| Tell the two cases apart on the queue's own machines | It failed: nothing there differs. |
| Ask the cluster's other nodes too | That helps only while one of them has not rebooted, or has a right clock. Not built. |
| Do not count the outage | **It works.** In a trial the test below passed. Two other tests of clocks in `queuehost` failed, since their TTLs were late by the length of the outage. |

So no rule is both never early and never late. But the guarantees allow a late TTL, and only an early one loses a message. To count the outage is a choice.

So under cluster version 4, `takeover.finish` counts only as much as the uptime of some machine vouches for.

The kernel's uptime alone would not do. A quiet queue would lose the time from its last entry to the blackout, so a power cut of a minute could make a delay a day late.
An entry at intervals would mend that, but an idle queue must cost nothing. Instead each node saves its uptime every second, and goes on from there after a reboot ([node/odometer.go](../../internal/server/node/odometer.go)).
It does not add the time since the new boot, because the disk may have come to a machine that was up all along. No format of an entry or a message has changed.

The rule begins with a queue's first entry of version 4. At first it began with the finalize. But v0.4.0 saved no uptime, so a cluster that was finalized right after its start lost all the time since each queue's last entry.
`TestEveryReleasesDataDirectoryStillServes` showed that.
An independent review staged what that left: a queue that had been idle since before the finalize lost its message. So the leader of a queue with timers now makes one entry when it hears of version 4, or takes over under it.

Delays could have kept the old rule, since their queues have no TTLs. But they too are promised never to be early, and may be late by an outage.

## Test

`queuehost`: `TestClocksThatAreAllWrongAfterARebootEndNoTTLEarly`. `core`: `TestWrongClocksEndNoTTLEarlyInAQueueThatHasBeenIdleSinceBeforeTheFinalize`. `node`: `TestAnOdometerCountsOnlyTheTimeThatItsMachineSaw`. On stock machines under version 4, the simulator no longer excuses any early wait.

## Cost

With right clocks too, a blackout makes timers late by its length and up to a second, so messages that expired in it are delivered. Each node syncs one small file every second.
The finalize wakes every queue that has timers, for one entry.
A fixture of version 4 cannot be made to show an outage by setting the wall clock alone, so its test adds to the saved uptime too.

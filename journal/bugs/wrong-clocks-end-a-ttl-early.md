# A TTL can end early if all of a queue's machines reboot with wrong clocks

Status: open

## How it showed

[An earlier fix](ttl-ends-early.md) left this case. If every clock gains an hour in a reboot, a TTL of ten minutes ends within seconds.

## Cause

The nodes read the same disks, clocks and uptimes as after an outage of an hour, and an outage counts towards a TTL.

## Fix

None yet. We had called a fix impossible, and an independent review tried to refute that.

| attack | result |
|---|---|
| Tell the two cases apart on the queue's own machines | It failed: nothing there differs. |
| Ask the cluster's other nodes too | That helps only while one of them has not rebooted, or has a right clock. Not built. |
| Do not count the outage | **It works.** In a trial the test below passed. Two other tests of clocks in `queuehost` failed, since their TTLs were late by the length of the outage. |

So no rule is both never early and never late. But the guarantees allow a late TTL, and only an early one loses a message. To count the outage is a choice.

The fix is for `takeover.finish` to count only as much as the uptime of some machine vouches for. Messages that expired in a blackout would then be delivered, and a delay of a day could be up to a day late.
A quiet queue would also lose the time from its last entry to the blackout. Delays could keep today's rule, but only with a second clock in each queue.

## Test

`queuehost`: `TestClocksThatAreAllWrongAfterARebootEndNoTTLEarly`, which is expected to fail.

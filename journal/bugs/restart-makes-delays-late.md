# After a restart, delayed messages were late by all the time that they had already waited.

Status: fixed

## How it showed

Found by an independent tester of the core. One node of three was down while messages were published with a delay of 60 s. 40 s later the others were stopped, and all three were started, that one first.
Every message came 43 s late, in 3 runs of 3. A TTL was late in the same way. Nothing was lost.

## Cause

A copy that applied entries from a live leader took its reading of the queue's time for a recent one, however old those entries were. That reading kept the new leader from asking the wall clocks how long ago the last entry was.

## Fix

A new leader asks them unless some copy has had the time from a leader's own clock ([queuehost/clock.go](../../internal/queue/queuehost/clock.go)). The [bounds on that answer](ttl-ends-early.md) are unchanged.

The same tester saw by reading that the time was also lost if the other copies' clocks took over 500 ms to arrive. The leader now asks again, for up to 5 s, while it needs most of them and their nodes are alive.

## Test

`queuehost`: `TestACopyThatCatchesUpDoesNotSetItsQueuesClockBack` and `TestANewLeaderWaitsForSlowReadingsAfterARestartOfAll`.

## Cost

After a restart of all copies, a queue with timers takes no publish until it has heard most of their clocks, or for 5.5 s.

## Attack

By an independent tester, at `4edd2b7`. Holds, at `4edd2b7`. In the finder's scene all 30 messages came within 0.06 s of their time (one run). In four runs of 130 s on three nodes, with kills, staggered restarts, pauses and copies that had been away, none of 1,575 delays and TTLs and none of 217 queue expiries came early, and no confirmed message was missing. Wrong wall clocks were not staged. The test fails without the fix.

By an independent tester, at `a69d725`. Its later part stalled nothing, at `a69d725`. After six restarts of all nodes, three of them with one left down, and after a rolling restart, all 60 queues with a TTL had confirmed a publish within 2 s. Slow readings were not tried on real processes. The test fails without the further questions.

# When CPU was short, a drain took the p99 of confirms from under 1 s to between 10 and 28

Status: fixed

## How it showed

An independent check of starved clusters ran six nodes on one core beside busy loops, with 40,000 queues and 700 messages a second, and drained two nodes. The p99 was 15 to 18 s in the drain, and up to 28 s if one leaver was dead.

## Cause

The door held clients back because loops lagged, and moves took the CPU that this freed. Slow confirms raised the moves' least rate, a leaver that got no answer from the pool in 50 ms sped up, and nothing bounded the moves in flight.

## Fix

The moves in flight have a window for each node that serves clients and has little to spare. At first there was one, which followed the worst node. Silence counts as harm, and slow confirms raise no least rate. [The design](../a-window-for-moves.md) has the options and the figures.

The p99 is now 1.0 to 2.1 s on a quiet machine, and has been 6 s on a disturbed one, which is listed with [the other stalls under overload](single-queues-stall-under-overload.md).

## Test

`core`: `TestMovesYieldToANodeThatLagsAndTheDrainStillEnds`. `sched`: `TestTheWindowFollowsTheLagThatMovesAdd`, `TestANodeWithoutClientsTakesSilenceForHarm` and `TestSlowConfirmsDoNotRaiseTheLeastRate`. `node`: `TestAStrainedNodeDoesNotCollectToGiveMemoryBack`.

## Cost

The moves that a node takes part in are slow while it serves clients and lags by 100 ms more than before them, also if they are not the cause. A node that lags keeps the garbage of a drain for longer, up to an eighth of its memory limit.

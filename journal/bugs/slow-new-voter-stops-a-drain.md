# A drain waits for a very slow node that is to become a voter of the metadata

Status: fixed

## How it showed

An independent check of half-dead machines drained a voter of six nodes. The only node for its seat took 2.7 s for a sync. The queues moved in under a second, and the drain had not ended after 200 s.
Status names that node. A disk that hangs for good costs only 0.4 s. v0.5.0 did the same.

## Cause

A node whose syncs take over 2 s is down for a moment in each, so its copy never becomes ready. But it is never down for long, so it keeps its seat.

## Fix

During a drain, a node that is already known to be slow gets no fourth or fifth seat. To deny it that seat at all times left clusters with a failing disk on three voters, which five seeds of the simulator refused.

If the drain begins before the verdict, the node has the seat already. It now loses it, unless it votes.
I expected that [a longer limit for slow disks](very-slow-copy-counts-as-down.md) would end this too. It did not: with syncs of 2.1 s the drain still had not ended after 90 s.

## Test

`placement`: `TestADrainGivesASlowNodeASeatOnlyIfThreeAreNeeded`. `core`: `TestADrainEndsAlthoughTheMetadatasNewVoterIsVerySlow`, with syncs of 2 to 12 s.
That replaces a test of `MetaVoters` alone, which was expected to fail, and could not say which nodes vote.

# A message that no client had been sent was charged an attempt, and dropped at its delivery limit.

Status: fixed

## How it showed

Found by an independent tester of this round's fixes. A channel with a global prefetch was full, so its node held a message back. The channel closed while new consumers of two nodes
waited at the barrier for a paused node. With a delivery limit of 0 the message was lost, in 5 runs of 5.

## Cause

A closing channel sends a `Withhold` for what it held back, and then a `Release`. The leader let only the `Release` pass the barrier early, and that counted the withheld deliveries as seen.

## Fix

The `Withhold` passes too. Unlike the others, it would do harm if it were repeated after its consumer had resumed. So a `GiveBack` now has its commands' numbers, and leaves out those that have applied.

## Test

`queuehost`: `TestAWithheldMessageIsNotChargedByAReleaseBehindTheBarrier`, and `TestAGiveBackLeavesOutCommandsThatHaveApplied` for the numbers.

## Cost

The format of a `GiveBack` has changed, and with it that of the shared log.

## Attack

By an independent tester, at `858eb14`. The finder's scene (a full global prefetch, and a close behind the barrier) lost nothing in 5 rounds of 5. Nor did 70 s of kills, pauses and cuts, with consumers coming and going, some with a global prefetch: no loss, gap or unflagged repeat in about 21,000 confirmed messages.

# A consumer that never read could hold its node's memory for deliveries for good

Status: fixed

## How it showed

The simulator found it, in seeds 1249 and 1459 of `Lifetimes` near `184caa40`. Such a consumer never timed out, and its node's other consumers got nothing more.
In seed 1222 of `UpgradeFromThird`, a node's sessions each got deliveries only once in many seconds.

## Cause

A delivery that its queue had taken back had no deadline, although it stayed in memory until it was written.
In the other seed, each session that had waited was granted 1 MiB and kept it for a second. That was more than the whole account, so every other session had to wait, and got such a grant in turn.

## Fix

An unwritten delivery times out even after its queue has taken it back, and charges nothing. A grant is at most a quarter of the account.

## Test

`broker`: `TestAConsumerThatNeverReadsTimesOutAlsoAfterAFence`. `session`: `TestAnUnusedGrantShutsOutNoOtherSession`.

## Cost

None.

# A busy queue stopped the scrub, so damage to other queues was never found

Status: fixed

## How it showed

Beside a queue that took 12 MiB/s, a flipped bit in an idle queue was still there after 120 s.

## Cause

The scrub read a queue's cold files to their end, which moved away faster than it reads.

## Fix

A pass reads only what the queue held when the pass reached it.

## Test

`TestAScrubGetsPastASpaceThatGrowsFasterThanItIsRead`.

## Cost

None. Newer blocks wait for the next pass.

## Attack

An independent check saw the test fail without the fix, and the scene pass on real processes.

# A limit on moves let many small copies pass at once

Status: fixed

## How it showed

`TestTheLimitOnMovesCountsSingleQueuesWithFewBytes` failed when [another change](../snapshots-in-parts.md) shifted the simulator's random numbers. Copies that the limit should have held for about 15 s moved in 4.8.

## Cause

A request for entries was paid for only when its answer came. So whenever the limit had any credit, up to 128 such requests left together, and the last such burst was never waited for.

## Fix

Under a limit, a filling copy pays for what it lacks, up to one answer, before it asks. The answer corrects that. Without a limit nothing changes.

## Test

The same, unchanged. It now takes 14.6 and 15.6 s.

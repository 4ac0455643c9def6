# Returned messages stay in memory after hundreds of returns that are each ahead of the last

Status: open

## How it showed

We found it by reading [the fix for returned messages](waiting-messages-exhaust-memory.md), and a test shows it. It takes consumers that each read less of one backlog than the one before, and give it all back.

## Cause

Each such return needs a line of its own, which keeps up to two pages in memory. A queue has 256. Further returns are counted in the account *waiting*, but nothing bounds them.

## Fix

Not built. Lines would have to be merged, which writes their bodies again.

## Test

`queue`: `TestReturnsThatAreEachAheadOfTheLastLeaveMemory`, which is expected to fail.

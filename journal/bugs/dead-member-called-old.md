# Status said that a dead node's disk was old or damaged, when a copy only waited for its answer.

Status: fixed

## How it showed

Seed 62004075 of `TestAmbush`, at `8c08065`, never came to rest. No message was lost. One copy of a queue was still asking after a power cut when a move added D, which then died for good.
The copy had to wait for D. Status blamed an old disk, so the simulator's operator, who gives up only what is really gone or old, did nothing.

## Cause

D had answered once, as a holder that had no copy yet. That answer does not count for the member that D then became, but it made D pass for a node that had answered.

## Fix

A node is silent if the answer of any of its members is missing. With that the seed passes at its commit.

## Test

`TestAMemberIsSilentThoughItsNodeAnsweredBeforeItHadACopy`, in `internal/raft/rejoin`.

## Cost

None.

## Attack

By an independent tester, at `57976e6`. The seed's own order was not staged; the change was read and its test run. With a copy rebooted in mid-move and two others dead, status named the dead nodes as missing, not as old.

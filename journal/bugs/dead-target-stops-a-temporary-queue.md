# A queue with one unreplicated copy stops if the target of its move dies while both vote

Status: open

## How it showed

It is what remains now that such a queue is [no longer deleted](dead-target-deletes-a-temporary-queue.md). The queue, its publishers and the drain wait for the target or for an operator.

## Cause

The source is no majority of the two voters.

## What was tried

Nothing was built. The source's steward could call `Assess` and `Recover` once the target is given up. But the metadata records no begun era for a temporary queue, and the target may have gone on alone, so its return needs simulating first.

## Test

`controller`: `TestADrainEndsThoughATargetDiesWhileBothVote`, which is expected to fail.

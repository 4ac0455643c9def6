# The orderly stop of a lone node loses a waiting commit's results, if its vhost has no quarantine yet

Status: fixed

## How it showed

An independent check of the last fixes of commits had ten workers hold jobs of a queue that was then deleted. Their commits waited for a full target, and the only node got SIGTERM.
It exited with 0, and 7 of 10 results were nowhere, in 3 of 3 runs. No worker had got `tx.commit-ok`. With an empty quarantine in place, all were kept. v0.4.0 loses 9 of 10.

Three nodes that get SIGTERM together lose 7 of 10 even with a quarantine, since the idle nodes exit first. That is a case of [the wider bug](failed-commit-is-not-always-kept.md).

## Cause

[The fix for orderly stops](orderly-stop-loses-a-waiting-commits-results.md) declares the quarantine only when it closes the channel, which is after `StepDown`.
By reading, the controller places no queue on a stopping node, so the quarantine gets no copy. The stop waits 10 s for it in vain.

## Fix

[A queue now closes, and is sealed later](../closed-queues.md). The job stays in its own log until the quarantine has it, also through a restart. This needs cluster version 5.

## Test

`core`: `TestAStoppingLoneNodeMakesTheFirstQuarantine`.

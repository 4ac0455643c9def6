# `upgrade finalize` waited for a minute on a cluster of v0.4.0 with a node down

Status: fixed

## How it showed

An independent check ran this release's command against nodes of v0.4.0, of which one was down. It timed out, and said that some queues lack copies. With all nodes up it reported success, although no node had been upgraded.

## Cause

The old nodes know no newer version, so they accept the request and change nothing. The command then waited for `carried_out`, which they never report, or for a whole cluster.

## Fix

If the request changes nothing and the cluster's version is older than the command's own, it refuses at once with exit code 3. It waits for copies only under version 4, since no earlier one adds any.

## Test

`cli`: `TestFinalizeRefusesAtOnceIfNoNodeHasBeenUpgraded` and `TestFinalizeAwaitsNoCopiesOfAVersionThatGivesNone`.

## Cost

To repeat the finalizing of an earlier release with exit code 0 takes that release's command.

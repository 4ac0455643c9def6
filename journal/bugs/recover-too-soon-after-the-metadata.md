# Straight after a recovery of the metadata, `recover --all-blocked` refused some queues and left out others

Status: fixed

## How it showed

An independent tester of [an earlier fix](removed-node-returns-after-a-waiver.md) saw it in 5 runs of 9, where lost entries had moved queues to a retired node. A second command recovered them all.

## Cause

The list of queues was answered before that node's copies had reopened its drain, so their recovery was refused. And the command chose queues by the metadata's reasons, which come up to 5 s after a leader has gone.

## Fix

The list waits for such copies, for at most 5 s, as it does for forgotten queues. The command asks the copies of every queue that has no leader, and leaves out those whose majority answers.

## Test

`core`: `TestAQueueOnARetiredNodeIsRecoveredStraightAfterTheMetadata`. `cli`: `TestAQueueIsRecoveredBeforeTheMetadataCallsItBlocked`.

## Cost

When a retired node with old copies starts after a recovery, lists of queues can take 5 s.

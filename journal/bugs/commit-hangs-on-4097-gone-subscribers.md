# A commit never ended once over 4,096 of its subscribers had gone

Status: fixed

## How it showed

An independent check of sizes committed results for 5,000 exclusive queues, which then left. The commit got no answer, the node used 77% of a core, and a restart changed nothing.

## Cause

The courier emptied its list of deleted queues at 4,096, and then owed the results to those queues again.

## Fix

It remembers each until the results that the source had at the time have left. The list is not stored: a new leader learns it again from one answer of each queue. So a queue that is stuck frees itself under a leader of this release.

## Test

`broker`: `TestACommitEndsHoweverManyOfItsSubscribersHaveGone`.

## Cost

About 40 bytes for each such queue, which is less than its name takes in the results.

# Commits that fail together all pass the vhost's bound

Status: fixed

## How it showed

An independent check of requeues and failed commits let 40 workers of one node commit 1 MB each, with jobs of a deleted queue, to a deleted exchange. The vhost could store 2 MiB.
The quarantine took 2.9 to 4.3 times that, and 19 times if the metadata's leader stood still for 0.4 s. No release has this bug.

## Cause

[A failed commit](refused-commit-loses-a-deleted-sources-result.md) looked for room before it declared the quarantine, and took the room after the answer. All that failed within that round trip saw the same room.

## Fix

It looks again after the answer, and in the same turn takes the room for all of its messages. It used to take that for 4,096 at a time.
As with any publish, a node learns late of what other nodes have stored. So the bound holds for each node's commits, and [several nodes can pass it](several-nodes-letters-pass-a-vhosts-bound.md).

## Test

`broker`: `TestCommitsThatFailTogetherStopAtTwiceTheVHostsLimit`.

# A subscriber with an exclusive queue left, and a worker's commit failed

Status: fixed

## How it showed

In an independent check of applications, 42 of 108 commits to a fanout failed while short-lived subscribers came and went. No release had this bug.

## Cause

The scout took a bound queue for a lasting one until its record said otherwise. The record never came if the queue had just gone, and the commit did not wait for it.

## Fix

A queue that the metadata promptly reports as gone counts as deleted before the publish. A commit that misses a queue waits for the scout's open questions. See [the design](../commits-fail-closed.md).

## Test

`broker`: `TestASubscriberThatLeavesAtAnyMomentFailsNoCommit`.

## Cost

If the metadata takes over half a second, Drover cannot tell what kind of queue went or when. It then refuses the commit, and the job comes again.

# A job of a deleted queue can leave two results after 32,768 later fences

Status: fixed

## How it showed

An independent review staged, in simulated time, what [an earlier fix](delete-hides-that-a-job-went-back.md) left. A queue takes a job back from a node that is cut off, another worker commits it, and the queue is deleted.
Other deleted queues then save 32,768 fences. The node returns, and the first worker's commit stores its result too.

## Cause

The metadata forgot the oldest fence, and then answered as if there had been none.

## Fix

For each node, the metadata remembers the latest session whose fence it has forgotten, and says so with its word that a queue is gone.
A session up to that one cannot tell whether its job went back, unless it has heard the seal or been given its own fence. It refuses the commit, and [the messages go to the quarantine](refused-commit-loses-a-deleted-sources-result.md).

| option | why it lost |
|---|---|
| Refuse without the quarantine | A sound worker's job would go with its queue, and leave no result. |
| Keep a fence until its node has heard it or restarted | A node that stays cut off could make the metadata grow without bound, and each fence would need a second entry. |

## Test

`broker`: `TestADeleteDoesNotHideThatAJobWentBackAfterVeryManyLaterFences` and `TestAForgottenFenceNeverCostsASoundWorkerItsResult`. `meta`: `TestTheLatestFencesAreKeptOnceAndOutlastASnapshot`.

## Cost

In a cluster that has forgotten fences, a sound worker with an old session can find its result in the quarantine, if its node missed the delete of its job's queue.
The answer that a queue is gone grows by about 20 bytes for each such node.

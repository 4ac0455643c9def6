# A job of a deleted queue can leave two results after 32,768 later fences

Status: open

## How it showed

An independent review staged, in simulated time, what [an earlier fix](delete-hides-that-a-job-went-back.md) left. A queue takes a job back from a node that is cut off, another worker commits it, and the queue is deleted.
Other deleted queues then save 32,768 fences. The node returns, and the first worker's commit stores its result too.

## Cause

The metadata forgets the oldest fence, and then answers as if there had been none. The manual states the limit, but nothing is refused beyond it.

## What is left to try

Nothing was built. The metadata could remember, for each node, the latest session whose fence it has forgotten, and that node could refuse the commits of sessions up to it.
But that also refuses a sound worker with an old session, whose job then goes with its queue. Or a fence could be kept until its node has heard it or restarted, which needs no limit.

## Test

`broker`: `TestADeleteDoesNotHideThatAJobWentBackAfterVeryManyLaterFences` is expected to fail.

# A purge, or a delete with `if-unused`, took a paused worker's jobs back and dropped them

Status: fixed

## How it showed

An independent check of the core paused a worker's node for 3 s, which a consumer otherwise rides out. A delete with `if-unused` then dropped the 10 jobs that it held, and so did a purge. A plain delete kept them.

## Cause

Both passed the barrier of a new consumer, which fences a silent node at once. That made the jobs ready.

## Fix

Each command now says what it needs of the barrier. Such a delete passes a silent node that has no consumer. A purge waits until the node answers, or is fenced after the usual 5 s. One that refuses connections is still fenced at once.
We first let a purge pass too. But a dead worker's messages would then arrive after the purge.

## Test

`queuehost`: `TestNeitherAPurgeNorADeleteTakesBackWhatAPausedWorkerHolds`.

## Cost

A purge, or a delete with `if-empty`, can take 5 s beside a silent node. Other commands for that queue from the same node wait with it.

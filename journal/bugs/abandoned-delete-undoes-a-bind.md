# An abandoned delete undid a later bind

Status: fixed

## How it showed

An independent check of the core cut a node off amid 150 deletes, whose clients hung up. Of about 35 queues that were then bound through another node, 3 to 8 were deleted when the cut healed.

## Cause

A use of the queue ends a delete's claim, but a bind asked only the metadata.

## Fix

A bind of a queue with an open delete first asks the queue for its counts. Under cluster version 7 the metadata refuses the short way, by a cached record, for such a queue.

## Test

`broker`: `TestTheSealOfAnAbandonedDeleteDoesNotUndoABind`.

## Cost

After an abandoned delete, binds of that queue need its majority, as its declares do.

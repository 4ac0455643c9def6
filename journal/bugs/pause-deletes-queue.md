# A pause of 8 s of its consumer's node deleted an auto-delete queue, with its messages.

Status: fixed

## How it showed

The consumer stayed connected and never cancelled. Of 100 confirmed messages, 88 to 99 were lost. `x-expires` had the same fault.

## Cause

The queue fenced the silent node, and took that for the last consumer leaving.

## Fix

Such a queue *awaits* the consumers that it has fenced, and is in use until they subscribe again or are cancelled. Its leader dismisses them when their node has restarted or has forgotten the session.

A node that never returns must not keep the queue, which would fill for ever. So they are also dismissed once no client can still be connected: after 30 s of refused connections,
or 5 minutes of silence. A node that is cut off lets its clients go after 15 s, and clients give up on a frozen one after two heartbeats, which is 2 minutes by default.
Only a client without heartbeats, on a node that is frozen for over 5 minutes, is still connected then. It is sent `basic.cancel`.

## Test

`queuehost`: `TestAQueueThatDeletesItselfOutlastsAPauseOfItsConsumersNode`, `TestAnAutoDeleteQueueEndsOnceItsConsumerCannotComeBack`. `queue`: `testdata/seal.txt`.

## Cost

The auto-delete queue of a dead node's consumer lasts 35 s or 5 minutes, and not 5 s. Formats change: entries have the op `Dismiss`, and snapshots list the awaited consumers.

## Attack

An independent check ran the pause again, and saw the first test fail without the fix. [A delete with `if-unused`](if-unused-after-fence.md) did not await a fenced consumer, which is fixed too.

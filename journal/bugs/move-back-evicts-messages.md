# `drover move-back` into a full queue pushed its live messages out

Status: fixed

## How it showed

Found by an independent tester of the operator's tools. Ten letters were moved back into a queue that was at its `max-length` of ten. The command said that all had moved,
and the ten live messages were then in the dead-letter queue. The documents say that a letter stays if its queue is full. None was lost.
Another tester saw each run double the letters of a full queue with `reject-publish-dlx`.

## Cause

A letter went back as an ordinary publish, which only `reject-publish` refuses without harm. The default drops the oldest message, and `reject-publish-dlx` made a second copy of the letter.

## Fix

The publish says that it moves a letter back, and a full queue then refuses it whatever its overflow.

## Test

`broker`: `TestALetterIsNotMovedBackIntoAFullQueueWhateverItsOverflow`.

An independent check took the fix out again, and the test failed.

## Cost

A queue's entries have one more value for a message's delay. It needs cluster version 2, which every new cluster has.

## Attack

By an independent tester, at `928eb7d`. Holds. With `drop-head`, `reject-publish-dlx`, a priority queue and a limit on bytes, exactly the three letters that had room moved, and the other seven stayed.

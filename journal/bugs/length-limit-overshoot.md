# A queue that was limited to 4,000 messages reported 6,250.

Status: fixed

## How it showed

With `x-max-length` and no fault, when a burst came after the queue's messages had lain for a few seconds. A consumer that came just then was also given the excess.

## Cause

The head was in a cold file, and could be dropped only once it had been read. Until then it was counted, and after that consumers had the first claim on it.

## Fix

The excess is dropped as soon as it is read, before any delivery. Counts leave out what exceeds `x-max-length`. How many messages exceed `x-max-length-bytes` is not known before they are read,
so a declare waits for that, for up to a second.

## Test

`queuehost`: `TestALengthLimitIsExactWhileTheHeadIsOnDisk`.

## Cost

A declare of such a queue takes an entry or a few while it has an excess.

## Attack

An independent check sent a burst to full queues that had lain for 5 s, on three real nodes: limited by length, by bytes, and by length with priorities. Each count was exact.

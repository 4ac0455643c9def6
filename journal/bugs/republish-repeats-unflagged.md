# A second `drover republish` stored unflagged copies

Status: fixed

## How it showed

A check of the promise that every command is safe to repeat ran it twice. Consumers got each message twice, and neither copy was flagged.

## Cause

A republished message was a new one to its queue.

## Fix

Under cluster version 4 the queue flags every republished message. That is true of a first run too, since a consumer of the lost queue may have had any of them.

A receipt beside the file would miss a copy of that file, and the files of a queue's other copies. A header would alter the message. Neither was built.

## Test

`interop`: `TestASecondRepublishStoresNoUnflaggedCopy`. The next check found that delayed messages had been left out: `TestRepublishKeepsAPriorityOfZeroAndDelayedMessages`.

## Cost

One more option of a publish. Another kind of broker still flags nothing.

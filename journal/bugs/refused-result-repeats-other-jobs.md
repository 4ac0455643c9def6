# A result that is always refused repeats an AMQP 1.0 worker's jobs without end

Status: open

## How it showed

An independent check of [withheld rejections](ack-crosses-its-results-rejection.md) gave a Qpid JMS listener one result that was larger than its queue's whole limit. In 20 s, 99 good jobs left 990 results, and none finished. Nothing was lost.

## Cause

The rejection undid every ack that followed it, and an undone ack counts no attempt.

## What is fixed

A redelivered job is spared if the result cannot be its own. The 99 now come once more, flagged, and finish.

## What is left

The bad job comes again for ever, since [a lack of room cannot be charged safely](hopeless-batch-blocks-its-queue.md). So do the jobs behind it, if a client other than Qpid JMS works on several at a time or sends several results for each.
The withholding stays, because without it a full target loses jobs.

## Test

`broker`: `TestAResultThatIsAlwaysRefusedRepeatsOnlyTheJobsThatCanBeItsOwn`, and `TestARefusedResultSparesLaterJobsThatHaveSeveralResults`, which is expected to fail.

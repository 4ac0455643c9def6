# A result that is always refused repeats an AMQP 1.0 worker's other jobs

Status: fixed

## How it showed

An independent check of [withheld rejections](ack-crosses-its-results-rejection.md) gave a Qpid JMS listener one result that was larger than its queue's whole limit. In 20 s, 99 good jobs left 990 results, and none finished. Nothing was lost.

## Cause

The rejection undid every ack that followed it, and an undone ack counts no attempt.

## What v0.5.0 did

A redelivered job is spared if the result cannot be its own. The 99 now come once more, flagged, and finish.
Under cluster version 4, a job whose ack is still being undone after five minutes goes to the quarantine. So does what a worker holds, every five minutes, while its target stays full.

## What that left

If a client other than Qpid JMS works on several jobs at a time, or does not send one result for each, the jobs behind the bad one share its fate. Their results repeat for those five minutes. A job that is acked after some result was saved is [never quarantined](retried-result-quarantines-finished-jobs.md), so it can repeat for as long as the refusals last.
The withholding stays, because without it a full target loses jobs.

## The fix

[A written outcome counts as told](../a-written-outcome-counts-as-told.md), so a refusal undoes no ack of a client that is sent it, and nothing goes to the quarantine.
With Qpid JMS, only the jobs that are acknowledged together with the bad one come again. Those are its batch, and any jobs without results that directly follow it.

## Test

`broker`: `TestEveryAckCountsOnceTheRefusalsBeforeItAreWritten`. `interop`: `TestAMQP10QpidJMSRepeatsOnlyTheJobWhoseResultNeverFits`.

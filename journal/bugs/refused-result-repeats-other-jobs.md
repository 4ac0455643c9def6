# A result that is always refused repeats an AMQP 1.0 worker's other jobs

Status: open

## How it showed

An independent check of [withheld rejections](ack-crosses-its-results-rejection.md) gave a Qpid JMS listener one result that was larger than its queue's whole limit. In 20 s, 99 good jobs left 990 results, and none finished. Nothing was lost.

## Cause

The rejection undid every ack that followed it, and an undone ack counts no attempt.

## What is fixed

A redelivered job is spared if the result cannot be its own. The 99 now come once more, flagged, and finish.
Under cluster version 4, a job whose ack is still being undone after five minutes goes to the quarantine. So does what a worker holds, every five minutes, while its target stays full.

## What is left

If a client other than Qpid JMS works on several jobs at a time, or does not send one result for each, the jobs behind the bad one share its fate. Their results repeat for those five minutes. A job that is acked after some result was saved is [never quarantined](retried-result-quarantines-finished-jobs.md), so it can repeat for as long as the refusals last.
The withholding stays, because without it a full target loses jobs.

## Test

`broker`: `TestAResultThatIsAlwaysRefusedRepeatsOnlyTheJobsThatCanBeItsOwn`, `TestAJobWhoseResultIsAlwaysRefusedIsSetAsideInTheEnd`, and `TestARefusedResultSparesLaterJobsThatHaveSeveralResults`, which is expected to fail.

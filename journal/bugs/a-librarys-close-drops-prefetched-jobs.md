# A delivery limit drops the jobs that a library gives back before it cancels

Status: open

## How it showed

An independent check of [the fix for crashes](unseen-refusals-use-up-attempts.md) let a pika worker with a prefetch of 10 raise an error, close its connection and start again.
Under a delivery limit of 20, 9 of 10 jobs were dropped. The application had seen none of those. v0.4.0 drops all 10.

## Cause

pika sends `basic.reject` with requeue for each message that it has not dispatched, and then `basic.cancel`. Other libraries give such messages back after the cancel, or after draining a link.
Drover took each for the application's verdict on the job.

## What is fixed

Under cluster version 4 such a requeue puts its message in doubt, so at the limit it goes to the quarantine. It still counts, and pauses for a retry, as before.
A requeue is in doubt if it follows its consumer's end or its link's drain, or if it names no message (`basic.recover`, or a nack of tag 0). That does not cover pika.

## What was tried

In `a2d52db3`, a channel held back each requeue under a delivery limit, to see whether a cancel or a close came next. It waited 20 ms, or 250 ms if the message would be dropped. That kept all 10 jobs.
The next independent check found that it was worse, so it was taken back:

- A message that was published after a nack was delivered before the nacked one, in 10 of 10 tries.
- A delete on another channel overtook a last nack, and its dead letter was lost.
- With a prefetch of 1 and one bad job in ten, a worker fell from 315 to 10 jobs a second.
- A worker that nacked a few jobs before it closed still lost over a third of 2,000.

These options were weighed, and not built.

| option | why it lost |
|---|---|
| Doubt a requeue that passes an older delivery | A worker that acks its job and then closes gives back the rest in order. |
| Mark the messages at the queue when the cancel arrives | Under a limit of 0 they have gone by then. Others may be paused on disk. |
| Hold back only the last attempt | Twenty closes and one nack would drop a good job. |
| Send it as a crash | That changes which retry type pauses it, and whom `x-crash-blames` charges. |
| Charge nothing | A worker that nacks a bad job and leaves would get it for ever. |

## Test

`broker`: `TestJobsThatALibraryGivesBackAsItLeavesAreKept`, `TestABadJobIsDroppedIfItsWorkerNacksItAndGoesOn` and `TestARequeueInDoubtStillPausesForItsRetry`. `TestJobsThatALibraryGivesBackBeforeItsCancelAreKept` is expected to fail. It has the five cases that needed the wait.

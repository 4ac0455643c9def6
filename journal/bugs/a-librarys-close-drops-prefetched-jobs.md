# A delivery limit dropped the jobs that a library gave back as it closed

Status: fixed

## How it showed

An independent check of [the fix for crashes](unseen-refusals-use-up-attempts.md) let a pika worker with a prefetch of 10 raise an error, close its connection and start again.
Under a delivery limit of 20, 9 of 10 jobs were dropped. The application had seen none of those. v0.4.0 drops all 10.

## Cause

pika sends `basic.reject` with requeue for each message that it has not dispatched, and then `basic.cancel`. Other libraries give such messages back after the cancel, or after draining a link.
Drover took each for the application's verdict on the job.

## Fix

Under cluster version 4 such a requeue puts its message in doubt, so at the limit it goes to the quarantine. It still counts, and pauses for a retry, as before.
A requeue is in doubt if it follows its consumer's end or its link's drain, if it names no message (`basic.recover`, or a nack of tag 0), or if a cancel, detach or close comes next.

To learn what comes next, a channel holds back a consumer's requeue on a queue with a delivery limit. Any other settlement, publish, credit or operation of the channel sends it on first,
and so do 20 ms of silence, or 250 ms if it would drop the message. The leader says with each delivery whether there is a limit, since a policy may be newer than the consumer.

These options were weighed, and not built.

| option | why it lost |
|---|---|
| Doubt a requeue that passes an older delivery | A worker that acks its job and then closes gives back the rest in order. |
| Mark the messages at the queue when the cancel arrives | Under a limit of 0 they have gone by then. Others may be paused on disk. |
| Hold back only the last attempt | Twenty closes and one nack would drop a good job. |
| Send it as a crash | That changes which retry type pauses it, and whom `x-crash-blames` charges. |
| Charge nothing | A worker that nacks a bad job and leaves would get it for ever. |

## Test

`broker`: `TestJobsThatALibraryGivesBackAsItLeavesAreKept`, `TestABadJobIsDroppedIfItsWorkerNacksItAndGoesOn`, `TestNothingOvertakesARequeueThatWaits` and `TestARequeueInDoubtStillPausesForItsRetry`.

## Cost

Under a delivery limit, a consumer with a prefetch of 1 can requeue at most 50 messages a second, and have at most 4 a second dropped by the limit.
A bad job whose worker nacks it and leaves at once now waits for an operator. [A requeue long before its cancel](requeue-long-before-a-cancel.md) is still taken for the application's.

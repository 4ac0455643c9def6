# A delivery limit drops the jobs that a library gives back before it cancels

Status: fixed

## How it showed

An independent check of [the fix for crashes](unseen-refusals-use-up-attempts.md) let a pika worker with a prefetch of 10 raise an error, close its connection and start again.
Under a delivery limit of 20, 9 of 10 jobs were dropped. The application had seen none of those. v0.4.0 drops all 10.

## Cause

pika sends `basic.reject` with requeue for each message that it has not dispatched, and then `basic.cancel`. Other libraries give such messages back after the cancel, or after draining a link.
Drover took each for the application's verdict on the job.

## What v0.5.0 did

Under cluster version 4 such a requeue puts its message in doubt, so at the limit it goes to the quarantine. It still counts, and pauses for a retry, as before.
A requeue is in doubt if it follows its consumer's end or its link's drain, or if it names no message (`basic.recover`, or a nack of tag 0).

For pika, a consumer's requeue takes effect at once, but the queue remembers it as undecided, by the message's ordinal. If the consumer ends first, the message is in doubt, even if it is paused or with another consumer by then.
The requeue is the application's once the consumer settles a later delivery, or its node says that it has stayed for a second. That word travels in order with the cancel, so an election cannot hasten it.
A message that the limit would drop is kept unseen until then. The pika worker now loses none of its 10 jobs, and one that nacks before it closes loses none of 2,000.

A bad job whose worker leaves within a second of a nack now goes to the quarantine. A consumer that stops nacking costs its queue one more command.

## What that left

- A library that cancels over a second after its last requeue looks like an application that nacks and waits. No frame tells them apart, and the documents let that application have its job dropped.
- A dead letter leaves at once, before its last requeue is decided. If no earlier attempt was in doubt and its exchange has no route, it is dropped. To hold it back let deletes overtake it, as below.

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
| Take any ack or operation to show that a consumer goes on | Another thread may finish its job while the library closes. |
| Hold back only the last attempt | Twenty closes and one nack would drop a good job. |
| Send it as a crash | That changes which retry type pauses it, and whom `x-crash-blames` charges. |
| Charge nothing | A worker that nacks a bad job and leaves would get it for ever. |

## The fix

[A delivery limit never drops](../a-delivery-limit-never-drops.md), so nothing depends on whose requeue it was. The guessing above is gone from the gateway, and a queue keeps it only to replay older entries.

## Test

`broker`: `TestJobsThatALibraryGivesBackAreKeptIfItsCancelIsLateOrTheirLettersHaveNoRoute`, and the others in `requeues_test.go`. `queue`: `TestEveryPromiseHoldsUnderAnySettings`.

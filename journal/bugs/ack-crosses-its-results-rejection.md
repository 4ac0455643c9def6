# An AMQP 1.0 worker that does not wait for outcomes can lose a job with its result

Status: fixed for an ack that overtakes the outcome, by [taking the result in exchange for its job](../a-result-in-exchange-for-its-job.md). [The rest is open.](late-ack-follows-an-unread-rejection.md) What follows is the earlier history.

## How it showed

An independent check ran a stock Qpid JMS listener with non-persistent results, whose `reject-publish` queue was full for 10 s. Of 100 confirmed jobs, 90 were gone without a result. With no route, all were.

## Cause

[Only the acks that have arrived before a rejection are undone](ack-counts-before-its-results-rejection.md). Each redelivery runs that race again, and a job lost it after about 12 rounds.

## What v0.5.0 did

A worker that waits for the outcome sends no ack before it. So the rejection of a possible result is withheld for 2 s, and the acks that come meanwhile are undone. That covers only jobs which the session had when the result arrived.
After three such delays, a session that has never acked ahead of a rejection gets them at once.

Our first version undid all those acks. One result that was always refused then repeated 99 other jobs for ever: 495 results in 10 s. Now a redelivered job is spared if, between the refused result and its own, the session's settlements had caught up with its results.
With Qpid JMS, whose sessions are serial, any settlement counts as that.

The cost is those 6 s. Another client that works on several jobs at a time, or sends several results for each, repeats the jobs behind a result for as long as that is refused, flagged.
Nothing is spared once such a client has acked a job without a result, since the count then shows nothing. Each possible result also takes a place in its channel's order of confirms.

**A later ack** may be from a slow worker, or from one that has read the rejection and gives the result up. Their frames are the same. Under cluster version 4 its job goes to the quarantine, so the first loses nothing and the second is not held up.
That also covers a result that is invalid or over the size limit, whose ack used to count at any time. The ack does count if any result has been saved since, or if the worker has given a job back: [a stricter rule hit sound workers](retried-result-quarantines-finished-jobs.md).
A session that has ever acked ahead of a rejection gets the job again instead, so that a short fault needs no operator.

| option | why it lost |
|---|---|
| Undo late acks too | A worker that gives a result up would repeat its job for as long as that is refused. v0.4.0 served it. |
| Do that only for Qpid JMS | It can be set to wait, and other clients need not wait. |
| Quarantine the result, and not the job | It needs no guess of whose result it is. But a worker that does not wait would pour its results past `reject-publish`, and one for a missing exchange could not move back. |

The cost is that a worker which gives a result up, or saves it by another session, has one job repeated or quarantined for each rejection.

## What that left

- **No route.** A worker that announces each job to an exchange without subscribers sends the same frames as one whose binding is missing. To undo its acks would stop it for good, and to keep its jobs would store every one for ever.
- **The wrong job.** No frame says whose result a message is. A client that works on several jobs at a time, and acks over 2 s late, can still lose one: if it gives another job back meanwhile, has another result saved, or first acks one without a result. So can a job with several results, of which one is saved.
  To keep all that it held would end that, but would also quarantine the finished jobs of every sound worker that answers a rejection by giving its job back.

## Attack

An independent review tried to refute both arguments.

| attack | result |
|---|---|
| The client is told `released`, so a sound worker would not ack | It failed. The manual says that this only means "no route", and an announcer is right to go on. |
| Keep only the jobs that are acked ahead of `released` | It failed. An announcer has no reason to wait. |
| Keep them only if the exchange has other bindings, or the link has had a route | It failed, by reasoning. A subscriber that leaves and a binding that is removed by mistake are the same command. |
| Keep them only if the result names a missing queue | It failed, by reasoning. So does each reply to a caller that has gone. |
| Let as many acks count as results were saved | It failed, by reasoning. That keeps the right number of jobs, but not the right one. |
| Keeping all that a session held costs only a prefetch for each rejection | True, but that can be nearly every job: see below. |

It then built both cures, each as one condition in `lateack.go`. In the first, `noteFate` takes an unroutable result for a rejected one. In the second, giving a job back ends a refusal only in a session of Qpid JMS.
Sound workers did 1,000 jobs in simulated time, 100 at a time. The last three rows had one result in 100 rejected, and rejected its job, as the manual asks. These are their finished jobs that went to the quarantine.

| worker | today | first cure | second cure |
|---|---|---|---|
| announces to nobody, and waits for outcomes | 0 | 1,000 | 0 |
| the same, and does not wait | 0 | 1,000 | 0 |
| one job at a time, each with a result | 0 | 0 | 0 |
| one at a time, and only half have a result | 0 | 0 | 990 |
| sends a batch's results, and then settles it | 0 | 0 | 990 |

The second cure did keep the job in the scene of the wrong job. Neither was kept: such workers would fill their vhost or their disks, and a `move-back` would repeat all their work.
A bound on what is kept would only put the loss off. Both arguments stand.

## How it was closed

The rescue above harmed sound sessions, and is gone: [a written outcome counts as told](../a-written-outcome-counts-as-told.md). **A worker that sends unsettled and ignores outcomes now loses its job whenever its result is refused,** which is more often than in v0.5.0.
Qpid JMS loses none to a refusal with its default settings, also with several results. A result without a route is dropped for every client.

## Test

`broker`: the tests in `lostresult_test.go`. `interop`: `TestAMQP10QpidJMSLosesNoJobWhoseResultIsRefusedUnseen`.

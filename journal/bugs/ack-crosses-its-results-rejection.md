# An AMQP 1.0 worker that does not wait for outcomes can lose a job with its result

Status: open

## How it showed

An independent check ran a stock Qpid JMS listener with non-persistent results, whose `reject-publish` queue was full for 10 s. Of 100 confirmed jobs, 90 were gone without a result. With no route, all were.

## Cause

[Only the acks that have arrived before a rejection are undone](ack-counts-before-its-results-rejection.md). Each redelivery runs that race again, and a job lost it after about 12 rounds.

## What is fixed

A worker that waits for the outcome sends no ack before it. So the rejection of a possible result is withheld for 2 s, and the acks that come meanwhile are undone. That covers only jobs which the session had when the result arrived.
After three such delays, a session that has never acked ahead of a rejection gets them at once.

Our first version undid all those acks. One result that was always refused then repeated 99 other jobs for ever: 495 results in 10 s. Now a redelivered job is spared if, between the refused result and its own, the session's settlements had caught up with its results.
With Qpid JMS, whose sessions are serial, any settlement counts as that.

The cost is those 6 s. Another client that works on several jobs at a time, or sends several results for each, repeats the jobs behind a result for as long as that is refused, flagged.
If jobs without results run beside others in one session, the count can spare the wrong ack. Each possible result also takes a place in its channel's order of confirms.

## Why the rest cannot be told

- **An ack that comes later.** Until it acks, a slow worker sends the same frames as one that waits for the outcome. The second must get its rejection at some time, and may then give the result up and ack.
  The first can send that same ack at that same time. A rule can only choose the time. Asking the client for an echo does not help, since the library of JMS reads the rejection and its application does not.
- **No route.** A worker that announces each job to an exchange without subscribers sends the same frames as one whose binding is missing. The first must finish its jobs.

## What is left to try

A review points out that Qpid JMS names itself, and by default does not wait for a non-persistent message. To undo its late acks too would save them, and would stall one that is set to wait and gives a result up. That was not built.

## Attack

By an independent review, by reasoning alone. It stands that an unknown client's late ack cannot be judged by its frames. But the loss does not follow: a rule that undoes it for every client only repeats a job for as long as its target refuses the result.
The case of no route stands. There that rule would stop, for good, every worker whose announcements have no subscriber.

## Test

`broker`: `TestAnAckThatCrossesItsResultsRejectionLosesNoJob`, and `TestAnAckLongAfterItsResultsRejectionLosesNoJob`, which is expected to fail.

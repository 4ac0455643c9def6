# One place decides which deliveries are charged an attempt

**The problem.** Six places gave deliveries back: the close, the close behind waiting acks, the undoing of those acks, a failed commit, a timeout and a detach. Each chose its own outcome.
A delivery limit drops what is charged, so each disagreement was a loss: [a failed commit](bugs/failed-commit-charges-the-other-jobs.md), [a waiting one](bugs/waiting-commit-times-out-the-other-jobs.md),
[several consumers](bugs/timeout-blames-one-job-of-each-consumer.md) and [a large message](bugs/oversized-message-charges-unsent-ones.md).

**The design.** Whoever knows a cause records it as the channel's culprits, which may be none. `ending.isCharged` in `broker/blame.go` reads that, and what was sent. With no known cause, all that was sent is charged.

| question | chosen | not chosen, and why |
|---|---|---|
| Who picks the oldest under `x-crash-blames`? | The queue, from one command | The gateway does not know the queue's current policy. |
| A consumer is overdue while its commit waits | The clock stops | To time out without a charge would report a timeout for a commit that may take effect. To restart the clock would spare a forgotten delivery for ever on a slow disk. |
| It is overdue while a confirm waits, or while its connection is blocked | It times out, without a charge | To stop the clock could hang a full vhost, if a hung consumer shares its connection with a blocked publisher. |
| How much waiting excuses a timeout? | A quarter of the delivery's age, in waits of 100 ms or more | Any one long wait: under a timeout of 30 minutes, a busy connection would never charge a message that hangs its worker. Every wait: a steady publisher always has one. |
| How are waits measured? | In rounds, with a few counters for each connection | A time for each publish would need a heap to find the oldest that is unanswered. |

## Wrong guesses

- We meant to send every close as a list of deliveries. But a consumer's `Release` also covers deliveries that are on their way to the gateway, and a list would let later messages pass a redelivery among those.
  So a release still carries the outcome if one consumer holds all, and all have the same.
- A timeout used to charge a consumer's oldest delivery even if none of it was written, since it "may be what has stopped" the client. A message that a client has not seen cannot have stopped it.

## What it cannot know

A worker that waits for Drover on another connection looks idle. So does one that takes over 2 s to crash after a nack.

So a job that such charges take to its limit [is kept](bugs/unseen-refusals-use-up-attempts.md). After a refusal that the node has seen, [the charge is also put off for five minutes](bugs/nacked-result-blocks-its-queue.md). That is timed for each job. One period for a whole queue would lose its backlog in seconds once it had ended.

## The default was wrong

We first had each error charge unless its place said otherwise. Three checks in a row found a place that had not. Now [an error charges only if it is marked as the client's mistake](bugs/refusals-use-up-a-workers-attempts.md).

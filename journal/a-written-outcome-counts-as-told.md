# Over AMQP 1.0, a written outcome counts as told

## The problem

A worker sends a result unsettled, does not look at its outcome, and accepts its job. If the result is refused, both are gone. v0.5.0 tried to rescue such a worker.
It withheld each rejection for 2 s, undid the acks that came meanwhile, guessed by rounds and sweeps which jobs to spare, and quarantined a job whose ack came later.
That [still lost jobs](bugs/ack-crosses-its-results-rejection.md), and it harmed sound clients. An independent review gave one session a consumer and an unrelated publisher whose queue was full: 10 of 10 finished jobs were quarantined.
One result that never fitted also [repeated the jobs behind it](bugs/refused-result-repeats-other-jobs.md).

Those two sessions send the same frames, and RabbitMQ's Java client puts a whole application on one session. So whatever rescues the one harms the other.

## The rule

**An ack is undone only if its client cannot have read the refusal.** An unsettled message gets its outcome, and once that is written the acks behind it count, as they do behind a nack. Two kinds of client cannot read it:

- One that sends settled. Its session ends, as before.
- Qpid JMS, for a non-persistent message, whose `send` returns at once. A JMS session has one thread, so the job is among those that it settles before it sends again. Those come again, and no others.
  That thread also gives a proof: a session that settles while a persistent message has no outcome does not wait for those either, and is treated so from then on.

## Options

The scene is a real Qpid JMS 2.9.0 listener with 100 jobs and two results for each. Their queue takes 21, and is full for 10 s. Each figure is from one run on one node.

| option | results at the end, of 200 | a sound session |
|---|---|---|
| Void the ack of every delivery that the session held, which the review built | not run | finished 0 of 10 jobs |
| Undo any client's acks that arrive before the rejection is written ([patch](a-written-outcome-counts-as-told.patch)) | 21, even if it acks at once | repeats each job whose ack crosses any rejection |
| Take a non-persistent message of JMS for a settled one, and so end its session | 21. No job is lost, but the listener stops for good, also with `failover:` | is not touched |
| **Return the jobs that JMS settles next, and keep its session** | **200** | is not touched |

We had planned the second and the third together. The second looks safe, since such an ack cannot have seen the refusal. But it rescues nobody: the job comes again at once, the race is run again, and one lost race is enough.
The listener did 13,704 jobs in those 10 s, and at their end the queue was empty. Only withholding the rejection made that rule work in v0.5.0.
The third failed because the library does not open a session again that the broker has ended. So a JMS session that sends settled now goes on too.

## What it costs

- **A hand-written worker that ignores outcomes loses its job whenever its result is refused,** as it does on RabbitMQ. v0.5.0 kept most such jobs. This holds from the upgrade of its node, and not from finalizing, since no other node takes part.
- With `jms.forceAsyncSend`, a listener that acks at once kept 200 of 200. One that works for 5 ms after its sends kept 145, since nothing shows that it does not wait until an ack has overtaken an outcome.
- A JMS application that waits for non-persistent messages, by `jms.forceSyncSend`, and accepts a job after a refusal, gets that job again. So does one whose refused message was no result.
- Jobs that are acknowledged one by one, out of order and between other sends, are beyond the rule. That takes Qpid's own mode of acknowledgement.
- While its target is full, a JMS listener repeats its jobs as fast as it can. So does one whose `send` throws.

## Tests

`broker/lostresult_test.go` plays every sequence of up to five results, pauses and settlements, for a client that is sent outcomes and for one that sends settled. For JMS it plays every three jobs with up to two results each, singly and in batches.
`interop/amqp10_results_test.go` has the real library.

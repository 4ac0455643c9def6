# Jobs that come again

Three leads were left from the checks of v0.5.0. One was a wrong answer, and two are harmless.

## A job comes again after `tx.commit-ok`

Two independent checks saw this under faults, with 10 and 12 jobs. Each repeat was flagged, and none took effect twice. We found two causes.

**The commit did not wait for its acks.** Only a transaction that also published had them saved, and only those of its first queue. The others were ordinary acks, which wait up to a second for company.
If the queue had given the node up, they did nothing at all, and the answer was still `tx.commit-ok`. The manual listed that as an exception. In simulated time, each of three kinds of commit was answered while its queue was stalled.

Now every commit waits until each queue has applied its acks. It is refused if a delivery has gone back, or if a queue does not answer.

| option | why it lost |
|---|---|
| Send the acks as an atomic commit without messages | It covers one queue only. That command can also wait for room on a full disk, where acks are what makes room. |
| Wait for the queue, but answer `tx.commit-ok` if it had taken the job back | No channel would close. But that is the very case that the checks saw, so the answer would stay wrong. |
| Let a late ack remove its message wherever that is | It needs a new replicated command, and another worker may have the job by then. |

The cost is one round of the queue's log for each such commit, where there was none. A transactional consumer also loses its channel if its node is given up while it holds a job, as one that publishes already did.
That happened in 21 of the 40 seeds of a storm with pauses and cuts of up to 9 s, and before the change 95 jobs came again there after `tx.commit-ok`. If the queue gives the node up just after it has applied the acks, the commit is refused although it counted. The error says that the job *may* come again.

**A node that thaws writes what it had been sent.** Meanwhile the queue has given that job to another worker, which has committed it. The second check traced one repeat to this.
It is harmless, and no broker can prevent it, since the same bytes could have been waiting in the client's socket. The delivery is flagged, and a commit of it is refused, now also one that only settles.

## A get returns a message that its channel holds

We reproduced this with a pause of 8 s, after which the queue has taken the message back. A channel hides the repeat, and lets the old tag stand for it, only if both came to the same consumer, or both by a get that needs an ack.
So a get does return a message that a consumer of its channel holds, and a get without an ack returns one that any tag holds.

That is harmless. The repeat is flagged. An ack of the old tag does nothing, and the message stays until the new tag is acked. To hide these too, a delivery would have to move between a get and a consumer's prefetch.
The guarantees now say that it is the consumer which gets no second copy.

## Three of 420 sequences differ from v0.4.0

That check's harness and seeds were not kept, so **we could not replay those three.** We played `interop/differential` with v0.5.0 against v0.4.0, one node each, and shrank every difference.

| of the seeds 0 to 1,259 | what v0.5.0 does differently | verdict |
|---|---|---|
| 29 | It counts no attempt when a channel ends after a refusal, such as a get from a missing queue. | It is meant: see [blame](blame.md). |
| 3, such as 426 | It takes `x-quorum-initial-group-size` for a non-durable queue. | It is meant, since those are replicated. |
| 195 | A closing channel gives five messages back to a queue with a limit of four, and its next consumer gets all. v0.4.0 dropped one. | It is harmless. |
| 1,174 | One nack gives back the messages of a cancelled consumer and of a running one, and a length limit drops the first and not the second. | It was a small fault. The guess about libraries split that nack into two commands. It has gone with [the guess](a-delivery-limit-never-drops.md), and this seed now agrees with v0.4.0. |
| 923 | It differed in one run, and not when we played it again. | We did not find out why. |

So each difference that repeats has an explanation, and none loses a message that a limit had not asked to drop. This tree against v0.5.0 differed in one of 420 seeds. That is a race of a waiting dead letter with a policy, in which v0.5.0 also differs from itself, 3 times in 8.

## Tests

`broker`: the tests in `commitacks_test.go`, and `TestConsumersOfEveryKindOutlastPausesAndOneWayCuts`, which now also requires that no job comes to a consumer after its `tx.commit-ok`.

# An ack overtook the publish before it, which was then dropped.

Status: fixed

The postponement that is described here still lost jobs in an outage, and has been replaced by [one rule for all publishes](../acks-behind-publishes.md).

## How it showed

Found by an independent tester of clients. A worker took a job, published its result and acked, on one channel and without waiting for a confirm. At an orderly stop of its node, up to 138 jobs were
in neither queue. If the result's exchange did not exist, 20 of 20 were. RabbitMQ lost none. The results were never confirmed, but nothing had failed.

## Cause

Acks may pass publishes that are held back, since they free the disk. An eviction holds publishes back too, and drops them. And an ack ran at once while the publish before it waited to hear that its exchange was missing.

## Fix

In an eviction no ack passes a publish. An ack or a reject that follows a publish whose exchange has yet to be checked is postponed (`broker/postpone.go`), and undone if a publish before it is refused.

An independent tester found two faults in the first form of this. Any later error undid the acks, so that finished jobs came again. And an ack did not wait for a publish that stood behind another wait. Both are mended:
`TestALaterRefusalDoesNotUndoAnAck`, `TestAnAckWaitsForAPublishThatIsBehindALane`.

At first the ack was still carried out if the client hung up before the answer, or made a second mistake. RabbitMQ loses no job so. Now such a close gives back at once all that the client has not settled. The postponed acks go on waiting,
and the channel's consumers stay, paused, until they are decided. Meanwhile their queues serve no new consumer or get, so the client overtakes nothing if it reconnects.
For that the node puts off its answers to the queue's probes, and has its own clients wait. If a closed channel's publish still stands behind another method after 2 s, the acks after it are undone, since that method may be waiting for them.
An ack also waits for a publish whose costly permission has yet to be checked.

On a blocked connection acks still pass, as [capacity.md](../../docs/capacity.md#when-a-disk-fills) promises: the node cannot take the publishes, and without the acks it may never be able to.
The postponement ends after 2 s, since consumers must go on without the metadata. [The first cannot be fixed, and the second is a choice](../promises-that-conflict.md#an-ack-behind-a-publish-that-waits).

## Test

`gateway`: `TestEvictionFollowsOutstandingConfirms`. `broker`: `TestAnAckTakesEffectOnlyIfThePublishBeforeItIsTaken`, with `TestAnAckThatWaitsForAnExchangeOutlastsItsConnection` and `TestAnAckDoesNotWaitLongForTheMetadata`.
The tester's scenes now lose 0 of 20, and 0 of 20,000 in four stops.

For the ends that cannot wait: `TestAnAckDoesNotPassARefusedPublishHoweverItsChannelEnds`, `TestAHangUpGivesBackAllButTheAcksThatWait` and `TestARejectThatWaitsAtAHangUpReachesItsAutoDeleteQueue`.
On real processes a hang-up, a double ack and a bad expiration each lost 8 jobs of 8, and now lose none. For the permission: `TestAnAckWaitsForAPublishWhosePermissionHasYetToBeChecked`.

## Cost

An eviction repeats, flagged, the jobs whose results it drops. An ack can wait for a round trip to the metadata, or 2 s while that has no leader. For so long a consumer that has hung up can keep out an exclusive one, or a single active consumer's successor.
Any new consumer, get, purge or delete of that queue can wait as long, with what its node sends to the queue behind it.

## Attack

By an independent tester, at `f2c8017`. The finder's scenes lose 0 of 20, and 0 of 20,000 in four orderly stops. Six workers without confirms lost none of 52,192 jobs through 16 orderly stops and a drain. The fix is incomplete: the ack still passes a publish to a missing exchange if the client hangs up at once (15 of 16), behind 5,000 other publishes (9 of 16), or behind a wait for a queue's name (16 of 16). It also has a regression: a later error on the channel undoes postponed acks whose results were delivered, so 50 finished jobs came again, or were dead-lettered under a delivery limit of 0 (8 of 8 each). RabbitMQ does none of this, and the earlier build undoes no ack.

By an independent tester, at `f25eda3`. On real processes both faults of the first form are gone: an ack waits behind 5,000 publishes or a wait for a queue's name, and a later error undoes none (8 of 8 each). When a refusal fell in the middle of ten jobs, exactly the five behind it came back. The finder's scenes lose 0 of 20, and 0 of 20,000 in four stops. Six workers without confirms lost none of about 53,000 jobs through 16 orderly stops and a drain. A client that hangs up at once still loses its job, as documented. One exception is not documented: if a second error, such as a double ack, fails the channel before the missing exchange is known, the ack is carried out (16 of 16).

The undone acks, the publishes behind another wait, the hang-up and the second mistake are mended as described above.

By an independent tester, at `912a208`. In 240 scenes with six ways to end a channel, no ack was lost when the exchange existed, every job came back when it did not, and no connection or exclusive queue stayed behind. Behind a costly permission all 36 scenes were right, where the earlier build lost the job in 24 of 24 refusals. Four workers that ended 2,402 connections abruptly saw no acked job again and overtook nothing among 15,480. In four further runs, with orderly stops or pauses, no job was lost among about 30,000, none was overtaken, and no repeat was unflagged. A pause of the worker's node just after its hang-up now repeats acked jobs, flagged (40 in 11 pauses, against none in the earlier build), which the documents allow. One claim does not hold: a worker that reconnects overtakes the jobs whose acks are undone, in 6 of 30 scenes after a second error and in 3 of 3 after a hang-up while the metadata's leader was paused. The earlier build lost those jobs, and a single active consumer is not affected. Three of the four new tests fail when their part of the fix is taken out. The one for a reject passes either way, and only guards the new code.

The overtaking is mended as described above: `TestAWorkerThatReconnectsDoesNotOvertakeItsUndoneAcks` and `TestAnAckIsUndoneIfItsClosedChannelNeverGetsToItsPublish`.
With the first form below, the tester's scenes were in order, in 240 of 240 without a fault and 12 of 12 with the metadata's leader paused.

A first form also kept the unsettled messages back until the decision. With seven clusters on five cores, workers that reconnected within a millisecond then overtook them about 3 times in 1,000 reconnects, against about 0.5 before.
So they go back at once, and the rate is as before (2 in 3,550). The overtaking that remained was [older](reconnect-overtakes-a-hang-up.md).

By an independent tester, at `5080a22`. The mend holds at `58814f6`. A worker that reconnected got the right jobs in order in 240 scenes of 240 without a fault, and in 10 of 10 with the metadata's leader paused, where it waited at most 2 s. In 8 further scenes a consume or a get on the same node waited for the decision, and in 6 of them its client hung up meanwhile. No message was lost and no consumer stayed behind. In one run with 2,137 abrupt ends and 9 pauses or orderly stops, none of about 14,000 jobs was lost or overtaken. Twenty acked jobs came again, flagged, each at a fault of the worker's node. The test of overtaking fails without the mend.

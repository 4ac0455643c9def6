# An ack overtook the publish before it, which was then dropped.

Status: fixed

## How it showed

Found by an independent tester of clients. A worker took a job, published its result and acked, on one channel and without waiting for a confirm. At an orderly stop of its node, up to 138 jobs were
in neither queue. If the result's exchange did not exist, 20 of 20 were. RabbitMQ lost none. The results were never confirmed, but nothing had failed.

## Cause

Acks may pass publishes that are held back, since they free the disk. An eviction holds publishes back too, and drops them. And an ack ran at once while the publish before it waited to hear that its exchange was missing.

## Fix

In an eviction no ack passes a publish. An ack or a reject that follows a publish whose exchange has yet to be checked is postponed (`broker/postpone.go`), and undone if a publish before it is refused.

An independent tester found two faults in the first form of this. Any later error undid the acks, so that finished jobs came again. And an ack did not wait for a publish that stood behind another wait. Both are mended:
`TestALaterRefusalDoesNotUndoAnAck`, `TestAnAckWaitsForAPublishThatIsBehindALane`.

At first the ack was still carried out if the client hung up before the answer, or made a second mistake. RabbitMQ loses no job so. Now such a close gives back at once all that the client has not settled, so that
it overtakes nothing if it reconnects. The postponed acks go on waiting, and the channel's consumers stay, paused, until they are decided. An ack also waits for a publish whose costly permission has yet to be checked.

On a blocked connection acks still pass, as [capacity.md](../docs/capacity.md#when-a-disk-fills) promises: the node cannot take the publishes, and without the acks it may never be able to.
The postponement ends after 2 s, since consumers must go on without the metadata. [Neither can be fixed](promises-that-conflict.md#an-ack-behind-a-publish-that-waits).

## Test

`gateway`: `TestEvictionFollowsOutstandingConfirms`. `broker`: `TestAnAckTakesEffectOnlyIfThePublishBeforeItIsTaken`, with `TestAnAckThatWaitsForAnExchangeOutlastsItsConnection` and `TestAnAckDoesNotWaitLongForTheMetadata`.
The tester's scenes now lose 0 of 20, and 0 of 20,000 in four stops.

For the ends that cannot wait: `TestAnAckDoesNotPassARefusedPublishHoweverItsChannelEnds`, `TestAHangUpGivesBackAtOnceAllButTheAcksThatWait` and `TestARejectThatWaitsAtAHangUpReachesItsAutoDeleteQueue`.
On real processes a hang-up, a double ack and a bad expiration each lost 8 jobs of 8, and now lose none. For the permission: `TestAnAckWaitsForAPublishWhosePermissionHasYetToBeChecked`.

## Cost

An eviction repeats, flagged, the jobs whose results it drops. An ack can wait for a round trip to the metadata, or 2 s while that has no leader. For so long a consumer that has hung up can keep out an exclusive one, or a single active consumer's successor.

## Attack

By an independent tester, at `f2c8017`. The finder's scenes lose 0 of 20, and 0 of 20,000 in four orderly stops. Six workers without confirms lost none of 52,192 jobs through 16 orderly stops and a drain. The fix is incomplete: the ack still passes a publish to a missing exchange if the client hangs up at once (15 of 16), behind 5,000 other publishes (9 of 16), or behind a wait for a queue's name (16 of 16). It also has a regression: a later error on the channel undoes postponed acks whose results were delivered, so 50 finished jobs came again, or were dead-lettered under a delivery limit of 0 (8 of 8 each). RabbitMQ does none of this, and the earlier build undoes no ack.

By an independent tester, at `f25eda3`. On real processes both faults of the first form are gone: an ack waits behind 5,000 publishes or a wait for a queue's name, and a later error undoes none (8 of 8 each). When a refusal fell in the middle of ten jobs, exactly the five behind it came back. The finder's scenes lose 0 of 20, and 0 of 20,000 in four stops. Six workers without confirms lost none of about 53,000 jobs through 16 orderly stops and a drain. A client that hangs up at once still loses its job, as documented. One exception is not documented: if a second error, such as a double ack, fails the channel before the missing exchange is known, the ack is carried out (16 of 16).

The undone acks, the publishes behind another wait, the hang-up and the second mistake are mended as described above.

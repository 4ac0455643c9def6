# An ack overtook the publish before it, which was then dropped.

Status: fixed

## How it showed

Found by an independent tester of clients. A worker took a job, published its result and acked, on one channel and without waiting for a confirm. At an orderly stop of its node, up to 138 jobs were
in neither queue. If the result's exchange did not exist, 20 of 20 were. RabbitMQ lost none. The results were never confirmed, but nothing had failed.

## Cause

Acks may pass publishes that are held back, since they free the disk. An eviction holds publishes back too, and drops them. And an ack ran at once while the publish before it waited to hear that its exchange was missing.

## Fix

In an eviction no ack passes a publish. An ack or a reject that comes while an exchange is being looked up is postponed (`broker/postpone.go`), and undone if the channel fails.

On a blocked connection acks still pass, as [capacity.md](../docs/capacity.md#when-a-disk-fills) promises: the node cannot take the publishes, and without the acks it may never be able to.
The postponement ends after 2 s, since consumers must go on without the metadata. [compatibility.md](../docs/compatibility.md) says both.

## Test

`gateway`: `TestEvictionFollowsOutstandingConfirms`. `broker`: `TestAnAckTakesEffectOnlyIfThePublishBeforeItIsTaken`, with `TestAnAckThatWaitsForAnExchangeOutlastsItsConnection` and `TestAnAckDoesNotWaitLongForTheMetadata`.
The tester's scenes now lose 0 of 20, and 0 of 20,000 in four stops.

## Cost

An eviction repeats, flagged, the jobs whose results it drops. An ack can wait for a round trip to the metadata, or 2 s while that has no leader.

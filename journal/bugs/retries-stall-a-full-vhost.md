# In a vhost at its `max-stored-bytes`, a retry loop that had no room kept for it stopped until the limit was raised

Status: fixed

## How it showed

An independent tester found that retries could stall in a full vhost. Their scenes, in which the letters go on to another queue, are [fixed](first-deaths-take-all-the-room.md). This is what was left, as a test written with that fix showed.

A queue holds 20,000 small messages under a limit of 1 MiB. Only then does a policy give it a retry queue that leads back to it. Its consumer rejects each message twice, and the retries stop. None is lost, and `vhost_full` shows.

## Cause

The room that a publish keeps for its deaths is for one copy, and is kept only if its queue has a dead-letter exchange by then. So first deaths can take the vhost to twice its limit.
Later deaths have more room, but in a loop they wait in line behind the first ones.

By reading, a chain can stall too: if one of its queues has first deaths ahead of later ones, or if the room of a later step is taken by letters that were not held.
Those are letters that are mostly body, and those that other nodes sent in the last four seconds.

## Fix

A vhost with a limit [packs its letters](../loans.md#packing-in-place-of-the-loan), and one that a client has given up may take it to two and a half times the limit. The first fix was a loan from the disk, which [passed the limit](loan-passes-a-vhosts-limit.md).
A letter for one queue that only raises the count of a record never waits. Records no longer count as growth against workers' results, and `vhost_full` says when consuming cannot help.

Letters still wait, by design, if the loop multiplies them, or if other queues hold the room for consumers. A loop whose records [outgrow that room](late-retry-loop-outgrows-its-loan.md) still stops.

## What was tried before

More room for later deaths ended only the stalls of chains.

No rule about when letters go can end this one. A queue's letters [leave in the order of their deaths](../../docs/guarantees.md), so the last message must go round once before the first goes round twice.
All 20,000 are then stored at once with their records, which is several times the limit, and longer names make it more. They must wait, or pass the limit many times over, or lose their order or their records.
To let later deaths pass first ones would not help: a retry joins its queue behind the backlog, so the consumer must reject all of that before it sees one.

The bound on letters was then lifted, as a trial. The test passed, and the vhost stored 9,288,890 bytes on the way: nine times its limit, and 27 times what had been published.
A loop that fans out has no such figure at all, so any user could fill the disks from a vhost with a limit, which was [a worse bug](letters-fill-the-disks.md).

What is left is to count every message as 1 KiB when it is published, in case its queue should get a dead-letter exchange. A vhost that never has one would then hold a thirtieth as many small messages, so that was not done.

To refuse a dead-letter policy for a backlog that has no such room was weighed too. It would refuse the chains that now get through, and a loop can be closed later by a binding.

## Test

`broker`: `TestABacklogGetsThroughARetryLoopThatWasSetUpAfterIt`, `TestARetryLoopThatAlsoFeedsAnAuditGetsThroughAFullVHost`, `TestAWorkerThatRejectsSomeJobsAndPublishesResultsEmptiesAFullVHost`
and `TestALetterThatHasItsRecordsGoesRoundWhateverElseTheVHostStores`. `TestARetryLoopThatMultipliesStaysWithinThreeTimesTheLimit` and `TestARetryLoopWithoutRoomGoesOnOnceTheLimitIsRaised` guard the bounds.

## Cost

Both need cluster version 4.

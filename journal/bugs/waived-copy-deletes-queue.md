# A copy that `drover proceed-without` had given up deleted the living queue when it came back.

Status: fixed

## How it showed

An independent check staged it in simulated time. Two copies sealed a queue behind a partition. One was put back to an old disk, and the operator proceeded without the other, which stayed cut off.
The queue went on, and confirmed messages. When the partition healed, all its copies were erased, on 12 of 12 seeds. And if the queue was deleted first, the given-up copy was erased, and not set aside as promised.

## Cause

The metadata recorded only the eras of recoveries. So it believed a gateway that had heard of a seal, and a deletion named no era.

## Fix

The record also notes that a leader has reported from a waiver's era. Such a queue is deleted only once a leader has reported the seal, and its deletion names that era.
A sealed copy that has had no leader for 2 s no longer tells gateways of the seal, since they would confirm messages to it as unroutable.

Waivers' eras have no order, so any leader from after the first waiver is believed. A given-up node that was frozen could still tell a gateway of its seal, which [was mended later](stale-seal-drops-a-publish.md).

## Test

In `internal/server/core`: `TestACopyThatAWaiverGaveUpDoesNotEndTheLivingQueue` and `TestWhatAWaiverGaveUpIsSetAsideEvenIfTheQueueWasDeletedSince`.

## Cost

Records have a new field, and a waiver costs one command of the metadata for each queue. Deleting such a queue takes about 40 ms longer, and leaves 20 bytes in the metadata.
A sealed queue that loses its majority before the metadata has heard of the seal is listed as blocked.

## Attack

An independent check played both tests after an earlier waiver of the same queue, and the first also with a restart of the metadata's leader, on 12 seeds each. Nothing was erased.

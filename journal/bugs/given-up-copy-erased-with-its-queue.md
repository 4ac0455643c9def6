# Messages that were promised for salvage were erased, if their queue had been deleted since

Status: fixed

## How it showed

`drover recover` gave up two copies with 100 messages, and said that they would be set aside if their nodes returned. The queue was then deleted and declared again.
When one of those nodes was started, it erased its copy.

## Cause

A deletion erased every copy of the group. But whoever deleted the recovered queue had never seen what those copies held.

## Fix

The metadata remembers the last era of each deleted queue that had been recovered, and a deletion names it. A copy that missed that era and holds messages, or has diverged, is set aside first.

## Test

`TestWhatARecoveryGaveUpIsSetAsideEvenIfTheQueueWasDeletedSince`.

## Cost

About 20 bytes of metadata, for ever, for each such queue. The metadata's snapshot and its updates to nodes changed.

## Attack

An independent check reran the scene on real processes, which held. It found that [a copy which a waiver had given up](waived-copy-deletes-queue.md) was still erased, which is now fixed.

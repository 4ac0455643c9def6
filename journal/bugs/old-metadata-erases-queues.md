# Metadata that had lost entries erased intact queues, or gave their messages to another vhost.

Status: fixed

## How it showed

`drover recover --metadata` erased 66 of 66 intact copies, with no old disk involved. Voters that returned from backups erased 91 of 91.
If another vhost declared queues first, its user received 100 of the old queues' messages.

## Cause

A queue's ID came from a counter, and any ID below the counter that had no record counted as deleted. Metadata that had lost entries counted
through the same IDs again. A recovery did so too, by applying declarations and deletions that its survivor had only proposed.

## Fix

- Each leader of the metadata continues from a random distance, of up to 2^43, above the last ID. The ID is in every copy, record and message, so every use checks it.
- The metadata lists the IDs that it has issued, as spans. Only a listed ID without a record is deleted, so a deletion names what it erases.
- Any other group that has copies is readmitted, and the audit list names it. That no longer needs an operator's recovery.
- A deletion among a survivor's unproven entries takes the ID off the list. If the queue was really deleted it is sealed, and goes again.
- A record whose group has carried out a later placement than the metadata remembers is moved past it. That group could never move again.

A second, wholly random ID beside the counter was rejected. Two queues with one group ID could not both be kept on a node.

## Test

In `internal/server/core`: `TestMetadataFromABackupNeitherErasesQueuesNorGivesThemAway`, `TestRecoveredMetadataErasesNothingForWhatItsSurvivorOnlyProposed`
and `TestAQueueThatMovedInLostEntriesCanMoveAgain`.

## Cost

The metadata's entries, records and snapshots change their format. A group's ID takes 7 to 9 bytes in each message and log record, where it took 1 to 3.
The metadata keeps one span for each leader that has declared a queue. Two histories that each declare 100,000 queues share an ID about once in 40 million times.

## Attack

An independent check reran the scenes on real processes, which held. In simulated time it then broke what happens to a forgotten queue in four ways, all since fixed:
[its arguments](forgotten-queue-loses-arguments.md), [its policies](queue-ignores-its-policy.md), [its vhost](forgotten-queue-changes-tenant.md) and [a waiting declare](declare-deletes-forgotten-queue.md).

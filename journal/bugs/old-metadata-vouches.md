# Two old disks of the metadata vouched for an old copy of a queue, which then lost confirmed messages.

Status: fixed

## How it showed

Two of three voters returned from a cold backup, beside the third, which had been off. Queues with only one of those disks went on without their current copy, and lost 426 of 440 messages.

## Cause

A disk is sound if the metadata's registration names the run that it last stopped in order. The registration had gone back together with the disk.

## Fix

A copy of the metadata that rejoins without a sound answer from every quorum enters a new *stage*: its term moves to the next multiple of 1,000. Terms are durable, and spread to every later leader.
The first entry of a stage marks all registrations as rewound, as a waiver does. Every rebooted disk is then in doubt, and its copies ask.

A flag on the voter's disk was rejected, since that voter could die before a leader had logged it. A new era was rejected because it would place every queue anew after each power cut.

## Test

`TestOldMetadataDoesNotVouchForAnOldCopy`, in `internal/server/core`. The model in `test/model/evidence` covers rewound registrations. Stages themselves are not modelled.

## Cost

Entries and snapshots of the metadata have a new field. After a majority of the metadata's voters has rebooted together, even in order, the queues on rebooted nodes wait for a copy whose node is missing.
They also waited for one that was dead already, which [was mended later](blackout-waits-for-long-dead-nodes.md).

## Attack

An independent check reran the scene on real processes, and lost nothing. It also restored clusters of three and six by the runbook, twice from the same backup, and they served.

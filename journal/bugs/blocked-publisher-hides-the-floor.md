# On full disks with one vhost, letters and workers' results wait behind a blocked publisher of the same queue and node

Status: fixed

## How it showed

An independent check found it while tracing [a related bug](hold-outlives-its-message.md). On real processes, one empty publish to each target stopped all letters, with `4debcfc` too. Closing the connection did not help, since its publishes stay held. Nothing is lost, but the letters or the jobs that have filled the disks stay there.

## Cause

A node has one session for each queue, and that keeps all its held messages in one line. An ordinary publish may not use the [floor](../room-ledger.md) in a cluster with one vhost, so the letters and results behind it never get to ask.

## Fix

The publishes ahead of a letter or a result inherit its right to the floor, once the upgrade is finalized. So at worst their publisher is treated as it always is in a cluster with several vhosts. Later publishes are held as before.

The other way is to let letters pass the held publishes. The session would then have to keep some messages back while it sends others, and a hold covers all or none.
We also tried to end the hold once a gone client's publish had failed. That passed its test and changed nothing on real processes, where such a publish does not fail.

## Test

`queuehost`: `TestAMessageUsesItsFloorBesideABlockedPublisher`.

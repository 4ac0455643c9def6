# On full disks with one vhost, letters and workers' results wait behind a blocked publisher of the same queue and node

Status: open

## How it showed

An independent check found it while tracing [a related bug](hold-outlives-its-message.md). On real processes, one empty publish to each target stopped all letters, with `4debcfc` too. Closing the connection did not help, since its publishes stay held. Nothing is lost, but the letters or the jobs that have filled the disks stay there.

## Cause

A node has one session for each queue, and that keeps all its held messages in one line. An ordinary publish may not use the [floor](../room-ledger.md) in a cluster with one vhost, so the letters and results behind it never get to ask.

## What is left to try

They could pass the held publishes of other channels. The session would then have to keep some messages back while it sends others, and a hold now covers all or none.
Or the publishes ahead could inherit their right to the floor, which would let a busy publisher take all of it.
Until then, free enough room to end the alarm.

## Test

`queuehost`: `TestAMessageUsesItsFloorBesideABlockedPublisher`, which is expected to fail.

# A queue that the metadata had forgotten came back without its arguments, and dropped confirmed messages.

Status: fixed

## How it showed

An independent check staged it in simulated time. A policy limited a queue's length, and its argument said `reject-publish`. The metadata returned from a backup, and the queue's nodes restarted.
The queue was taken back with the policy alone, and dropped its oldest message for each new one.

## Cause

A copy knew only its queue's name. The record also had no policies until the name had been matched, a moment later.

## Fix

Each copy keeps the declaration beside the name. The metadata's leader matches the policies before it takes the queue back, as for any declaration.

The bindings are still lost. They change, and only the metadata ever has them.

## Test

`TestAForgottenQueueKeepsItsArgumentsAndPoliciesThroughARestart`, in `internal/server/core`.

## Cost

The format of a checkpoint has changed. Each copy holds about 25 bytes more, and its queue's arguments, in memory and in each checkpoint.

## Attack

An independent check lost messages in two more ways, which are mended: the metadata had also forgotten [the policy that exempted the queue](old-policy-drops-messages.md), or [the name had been taken](renamed-queue-drops-messages.md).

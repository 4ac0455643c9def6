# A restore's dry run promises messages that the restore refuses over a policy

Status: open

## How it showed

An independent review backed up a queue on a real node. It then purged the queue, and deleted its policy, which left it under one with a lower `max-length`.
`restore --dry-run` said that it would restore one message, noted that the policy is left out, and exited with 0. The restore added none, held the live queue still, and exited with 1. Nothing is lost.

## Cause

`rehearse` only counts messages. The four guards over policies (`lacksKeys`, `lacksRoute`, `lacksLooserLimits` and `undoesLoosening`) run as a queue is filled, after the import. Only the third was staged.

## Fix

Not attempted. Try working out each queue's settings from the cluster's definitions and those that would be added, and running the same guards on them.

## Test

`backup`: `TestADryRunPredictsARefusalOverAPolicy` is expected to fail.

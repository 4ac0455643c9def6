# A restore's dry run promises messages that the restore refuses over a policy

Status: fixed

## How it showed

An independent review backed up a queue on a real node. It then purged the queue, and deleted its policy, which left it under one with a lower `max-length`.
`restore --dry-run` said that it would restore one message, noted that the policy is left out, and exited with 0. The restore added none, held the live queue still, and exited with 1. Nothing is lost.

## Cause

`rehearse` only counts messages. The four guards over policies (`lacksKeys`, `lacksRoute`, `lacksLooserLimits` and `undoesLoosening`) run as a queue is filled, after the import. Only the third was staged.

## Fix

The dry run works out the definitions that the import would leave, and then takes the restore's own steps. Only the queue's answer to a batch is predicted.
So it also names missing routes and length limits that would be reached, and ends with the same exit code. It reads a queue's messages only if a limit may refuse some, or if its letters need a closer look.

It cannot foresee what clients do meanwhile, or a full disk. What the import itself declines is [rehearsed too](declined-policy-passes-a-restores-guards.md).

## Test

`backup`: `TestADryRunPredictsARefusalOverAPolicy`. `runbooks`: `TestARestoredClusterDeliversWhatTheFirstDoes` compares a dry run with its restore.

## Attack

A later check found that a dry run promised every message of a backup in which `verify` had found damage. It now reads such a backup, and goes by the damage that `--accept-loss` finds: `TestADryRunForeseesDamageThatIsKnown`.

# Status did not say that queues had been taken back without their bindings, although messages for them were being dropped.

Status: fixed

## How it showed

By reading. `drover recover --metadata` states that loss before it is accepted. But if most of the metadata's disks go back in time unnoticed, no operator accepts anything.
The forgotten queues were taken back, and only a node's log and `drover audit` said so. A publish that needed one of their bindings was confirmed as unroutable.

## Cause

The metadata is the only record of bindings, and no warning followed the loss.

## Fix

Status has the warning `bindings_lost` for a day after a queue was taken back, and an alert goes with it.

The bindings themselves cannot be brought back, and such publishes cannot be refused. A binding changes only the metadata's disks. Once most of those have gone back to before it, and the others never had it,
every disk is as in a cluster where it was never declared. That cluster must confirm the publish as unroutable. This is the failure of a majority, which the first promise excludes.

## Test

`TestMetadataFromABackupNeitherErasesQueuesNorGivesThemAway`, in `internal/server/core`.

## Cost

Entries of the audit list have a new field.

## Attack

By an independent tester, at `8c08065`. The warning started after a recovery, for 30 queues. But a queue that is taken back without a leader is said to be empty ([its entry](readmitted-queue-said-to-be-empty.md)).

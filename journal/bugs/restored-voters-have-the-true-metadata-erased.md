# A report from restored machines had the true voters erase the metadata

Status: fixed

## How it showed

`TestRestoredVotersThatWereDrainedKeepWhatTheyConfirmed` failed for one of its seeds when [another change](../snapshots-in-parts.md) shifted its timing. All three true voters erased their copies of the metadata, and set nothing aside.
That took restored machines with a history of their own, which met the true cluster. It happened for 1 of 80 seeds, and has not been shown on real processes.

## Cause

The restored leader replaced a member again and again, so its configuration's version passed the true one. A restored node then reported that configuration to the true leader.
That took it for newer, found that it lacked the true voters, and told each of them, itself included, that it had been removed.

## Fix

The metadata's leader judges who has been removed from the metadata by its own configuration, and never by a reported one. That costs nothing.

Two things were not examined. Its view of the group still takes the reported configuration, and a restored voter can also answer a true one directly that it has been removed.

## Test

The same, unchanged.

# A complete backup of over 131,072 queues with messages could not be read

Status: fixed

## How it showed

An independent check of the operator's tools gave 131,073 queues a message each. The backup was `complete`, and `verify`, a restore and the next backup all failed in the decoder. An interrupted restore of as many sessions could be neither repeated nor released.

## Cause

Three packages each configured the library's decoder, and two had left its bound on the pairs of a map. No writer had that bound. The index has a map by queue, and so has the record of a restore.

## Fix

One package decodes, with no bound but the length of its input, and a test of the layout keeps it the only one. The old backups were sound, and are now read. A backup reads its index back from the store before it writes the summary that says `complete`. A prune reads the index of each backup that it counts, or its checksum if it has no key.

## Test

`codec`: `TestLongListsAndMapsAreReadBack`. `layout`: `TestOnlyOnePackageDecodesCBOR`. `backup`: `TestAnIndexOfVeryManyQueuesIsRead`, `TestABackupWhoseIndexCannotBeReadIsNotComplete` and `TestAPruneCountsOnlyTheBackupsThatItCanRead`.

## Cost

A backup reads its index once, and a prune one for each backup that it keeps. Without the key, a prune still takes an encrypted backup of an earlier release at its word.

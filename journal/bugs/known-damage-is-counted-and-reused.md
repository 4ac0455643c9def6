# After a failed `verify`, `prune` deleted the last sound backup, and new backups reused the damage

Status: fixed

## How it showed

An independent check of backups flipped a bit in a pack that three backups shared. `prune` counted the two that had not been verified. A new backup reused the pack if the verified one had been deleted, or an interrupted one was newer.

## Cause

`verify` marked the backup that it read, and the damage belongs to the pack.

## Fix

It marks the pack too. Every backup that needs a marked pack is listed as damaged, is not counted, and is not built on. The mark lists the chunks, and goes when a `verify` can read them again, or with its pack.

## Test

`backup`: `TestNoPruneCountsABackupThatSharesADamagedPack` and `TestNoBackupBuildsOnAPackThatWasFoundDamaged`.

## Cost

A backup that needs only the sound part of such a pack is listed as damaged too.

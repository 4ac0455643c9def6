# `prune` deleted every backup after an odd answer, and `restore` took an older one

Status: fixed

## How it showed

An independent check against the documents of S3 put a proxy before the bucket. After an empty 200 for a listing, `prune --keep 14` left 0 of 3 backups intact. After the proxy's own 404, `restore` took the backup before the newest, and exited with 0.

## Cause

Any 200 counted as a listing, and any 404 as an absent object. Whatever no listed backup needed was garbage.

## Fix

Only S3's own answers count. An object is deleted only if the backup that made it has a tombstone, and an index without its summary is a damaged backup. See [the design](../backup-store.md).

## Test

`store`: `TestOnlyTheServersOwnWordSaysThatAnObjectIsAbsent` and `TestAProxysPageIsNeitherAListingNorAnObject`. `backup`: `TestABackupThatAListingOmitsIsNeitherDeletedNorPassedOver`.

## Cost

`prune` must be allowed to write. Packs that an interrupted prune of v0.4.0 has left without any index are no longer freed.

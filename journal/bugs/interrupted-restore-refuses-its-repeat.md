# A restore that was interrupted among its definitions refused every repeat

Status: fixed

## How it showed

An independent check of upgrades and backups interrupted one, and had an application declare a missing queue with another argument. Each repeat was told that the import of another file had not finished.

## Cause

A queue that differs was left out of the import, and a hold knows its file by the names in it.

## Fix

The import has the cluster's own queue or exchange in the place of one that differs, which changes nothing. [Another trigger](old-backups-queue-counts-as-different.md) is mended too.

To let any repeat take over the hold would commit policies that the first run had staged with `--overwrite-definitions`.

## Test

`backup`: `TestARepeatImportsTheSameNamesAfterAnApplicationsDeclare`.

## Cost

None.

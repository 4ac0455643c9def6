# A restored queue dropped the letters that its recovered original put in quarantine

Status: fixed

## How it showed

An independent check of upgrades and backups found it by reading. An hour after `recover --metadata`, a letter without a route goes to the quarantine. In a cluster that was restored from a backup of that one, it was dropped.

## Cause

Only a queue from before the recovery did so, and a restored queue is new.

## Fix

A backup says whether it has such a queue. Its restore notes the cluster's newest queue in the metadata, and all up to that one count as from before a recovery. A backup of those says so in turn.

## Test

`backup`: `TestARestoreKnowsThatItsBackupMayLackForgottenRoutes`. `core`: `TestARestoredQueueKeepsLettersWhoseRouteMayBeForgotten`.

## Cost

The queues that the cluster had before such a restore keep their letters without a route too.

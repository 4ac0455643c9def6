# A restore brings back an expiry that a recovery had lifted

Status: open

## How it showed

An independent check of upgrades and backups had `recover --metadata` forget the deletion of an `expires` policy. The live queue kept its looser setting. Its restored copy expired with 50 messages, after exit code 0.

## Cause

A restore takes a queue's settings only from the definitions.

## Fix

Not attempted. Try leaving the messages in the backup if its snapshot keeps more than both its own definitions and the cluster's, by `dropsMoreRestored`.

## Test

`backup`: `TestARestoreBringsBackNoExpiryThatARecoveryHadLifted` is expected to fail.

## Cost

None.

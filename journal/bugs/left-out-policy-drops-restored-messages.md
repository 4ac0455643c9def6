# A restored queue dropped its head for want of a policy that was left out

Status: fixed

## How it showed

An independent check of upgrades and backups restored into a vhost that had one queue. The policy with `reject-publish` was left out, the restore exited with 0, and 60 publishes evicted 60 of 100 messages.

## Cause

A restore asked whether a queue needs such a policy for its route or its keys, but not for its limits.

## Fix

The messages wait in the backup if their queue drops more than it did, by a length limit, an expiry or a delivery limit, and would not with the backup's policies. The vhost's default counts too.
To fill it and hold it still would not do, since a still queue takes publishes.

## Test

`backup`: `TestAQueueIsNotFilledUnderALimitThatALeftOutPolicyWouldLoosen`.

## Cost

If such a policy was tightened on purpose since the backup, the restore needs `--accept-loss`.

# A restore filled a queue without a policy that the import had declined

Status: fixed

## How it showed

An independent check of moves restored one queue with `--overwrite-definitions`. Its policy gave order by key, a length limit and a dead-letter exchange, and the import declined it for want of the route. The dry run exited with 0. The restore stored all 10 jobs without keys, and two workers later held jobs of one key at once. No release had this.

## Cause

The guards over keys, routes and limits acted only for policies that the restore itself had left out.

## Fix

If the import lists anything, the restore reads the cluster's policies back. One that is missing or differs counts as left out, so the messages that need it wait in the backup.
A dry run that would change policies runs the real import on metadata of its own, as that of `migrate` does, and goes on from the result.

## Test

`interop`: `TestJobsWaitInTheBackupForAPolicyThatTheImportDeclines`.

## Cost

Such a restore exits with 1 and not 3, and holds the queue until its route and policy are restored, or `--accept-loss` is given.

# A restore doubled a closed queue's letters, and the next backup had two queues of one name

Status: fixed

## How it showed

An independent check of backups restored a vhost that still had a deleted queue with letters, under `--if-not-empty=skip`. The next backup's first restore failed with "the queue does not answer".

## Cause

A closed queue is saved under the name of its stand-in. The restore looked only for that name, and the backup then saved both under it.

## Fix

A closed queue that the cluster still has counts as a queue with messages. A restore gives the second of two namesakes a name of its own, which also mends earlier backups.

## Test

`interop`: `TestARestoreDoesNotDoubleTheLettersOfAQueueThatIsStillClosed`.

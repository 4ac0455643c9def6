# On full disks, a queue's waiting dead letters stopped all of its transactions

Status: fixed

## How it showed

In an independent check of clients, a queue held 100 dead letters for a full target, and its backlog filled the disks. A transactional worker finished none of about 3,590 jobs, so nothing emptied the disks.

## Cause

A commit may use its vhost's floor for the results that are on their way. The leader counted the dead letters with those, although they have a line of their own, and may wait for ever.

## Fix

It counts only the results.

## Test

`sim`: `TestTransactionsEmptyFullDisksThoughDeadLettersWaitInTheirSource`.

## Cost

None.

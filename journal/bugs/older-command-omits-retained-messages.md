# An older `backup` or `restore` left out retained messages, and exited with 0

Status: fixed

## How it showed

An independent check of the operator's tools ran the commands of v0.6.0 against a cluster of v0.7.0. Neither knew of retained messages. The old `prune` then deleted the last whole backup.

## Cause

Requests carried no version, and the format had stayed 1 when the index gained a field.

## Fix

Each request names the newest cluster version that its command knows, and a node refuses a backup or restore by one that does not know the active version. The format is 2, so older commands refuse the whole store.

## Test

`admin`: `TestAnOlderCommandCanNeitherBackUpNorRestore`. `backup`: `TestOlderCommandsDoNotTakeABackupForTheirOwn`.

## Cost

Nothing in a request tells v0.7.0's command from v0.6.0's, so it is refused too, from the first upgraded node on. Scheduled jobs need the new command before the roll. An older `migrate` is not stopped, since it uses only RabbitMQ's API.

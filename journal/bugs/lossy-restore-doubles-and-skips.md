# A repeated `restore --accept-loss` doubled some messages, skipped others, and exited with 0

Status: fixed

## How it showed

An independent check of backups restored past a missing pack, put the pack back, and repeated the restore. The last 1,169 messages came again, and the pack's never did.

## Cause

Damage can hide how many messages it has taken, so such a restore counts only the readable ones. That position meant something else once the damage had changed.

## Fix

With `--accept-loss` a restore first finds all the damage of a queue, and keeps to it. Its receipts have a digest of that. A repeat goes on only past the same damage, and otherwise names the queue and how to start over. Damage before the place that a plain restore had reached stops the queue.

## Test

`backup`: `TestALossyRestoreGoesOnOnlyPastTheSameDamage` and `TestDamageBehindARestoreMakesItSkipNoSoundMessage`.

## Cost

Such a restore reads the backup twice. To get the mended messages one must start over, which repeats the others. We did not count unreadable messages instead, since a lost page of a backlog does not say how many it had.

## Attack

An independent check lost all the messages of some small queues. They got no receipt, so the record called them filled, and a repeat exited with 0 without them. The record now has a stage for a queue that was passed over, and a repeat fills it: `TestARepeatFillsAQueueThatALossyRestoreLeftEmpty`. Before cluster version 7 that stage is lost for a queue that can expire, so [the receipts count too](repeated-restore-skips-a-lossy-queue.md).

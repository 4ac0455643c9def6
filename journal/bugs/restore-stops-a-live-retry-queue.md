# Restoring one queue stopped its dead letters, for a subscriber that was not on their route

Status: fixed

## How it showed

An independent check of the operator's tools restored a retry queue whose letters go to a topic exchange under `job.run`. A subscriber of `metrics.#` had gone since the backup. The queue stayed still, and none of 100 jobs left it.

## Cause

The check of routes ignored the key at a topic exchange, and took every queue that had gone for a missing one.

## Fix

A fixed key is matched by the broker's own topic table. In the cluster of the backup, a bound queue that deletes itself or expires is not missed if it was empty and passed nothing on. In another cluster it still is, since it may only await its restore.

## Test

`internal/server/backup`: `TestAMissingSubscriberHoldsAQueueOnlyIfItsLettersNeedIt`.

## Cost

None. Letters that keep their own keys, or pass an exchange of another type, are still taken to need every lasting queue that is bound.

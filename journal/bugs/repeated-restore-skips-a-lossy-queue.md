# Before the finalize, a repeated restore skipped a queue that a lossy one had left empty

Status: fixed

## How it showed

An independent check saw it by reading, and a test then showed it. At cluster version 6, `restore --accept-loss` passes over all messages of a queue that can expire. The backup is mended, and the restore repeated. It reported no gap, and restored nothing.

## Cause

At that version the end of a restore calls every queue that it still holds filled. A repeat believed that against the queue's own receipts, unless the queue had been recovered.

## Fix

A queue whose receipts count fewer messages than the backup has is a gap, whatever the record says. `--again` fills it. This removed the question whether the queue was recovered.

## Test

`backup`: `TestBeforeTheFinalizeARepeatNamesAQueueThatALossyRestoreLeftEmpty`.

## Cost

A queue that over 16,000 others have since sent dead letters can forget its receipt. A repeat then names it without need.

# A dead subscriber's auto-delete queue blocked a vhost with limits for five minutes

Status: fixed

## How it showed

An independent check of ordinary use paused a subscriber's node. Its queue collected a broadcast up to `max-stored-bytes`, and a publish to another queue then waited for 276 s.
At `max-queues`, the subscriber could not declare its next queue for 306 s. With v0.4.0 those took 1 s and 12 s.

## Cause

The queue [awaits its consumer](pause-deletes-queue.md), and went on counting for its vhost meanwhile.

## Fix

A queue that is [marked as unattended](dead-workers-queue-swallows-its-share.md) counts for neither limit. To drop its messages, or to end it once the vhost is full, would lose what a paused subscriber was promised.

## Test

`core`: `TestAnUnattendedQueueTakesNoShareOfItsVHostsLimits`. On real nodes the two waits are now 1 s and 6 s.

## Cost

A vhost can pass its limits by the queues of a failed node's subscribers, with five minutes of broadcasts. The disks' own limits hold.
If the subscriber returns, its queue counts again, and publishers wait until it has worked the excess off.

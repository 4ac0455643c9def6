# A delete dropped the jobs that a worker of AMQP 1.0 held

Status: fixed

## How it showed

An independent check of clients' histories deleted a queue under a worker that held 10 jobs. The delete reported none. When the worker then crashed or rejected them, all 10 were gone. A worker of AMQP 0-9-1 kept them.

## Cause

The node detached the link at once, and the library answered by itself. That answer counted as the worker's choice to give its jobs up. Nor could the application settle anything after it.

## Fix

The link stays until it holds nothing, and answers drains meanwhile. If it settles nothing for a minute, it is detached, and the queue quarantines its jobs first. So it does at any detach with an error.
To detach at once and quarantine all would have kept every job, but also each one that its worker was about to finish.

## Test

`gateway`: `TestALinkOutlastsItsQueueUntilItHoldsNothing`. `broker`: `TestADeleteDropsNoMessageWhoseHolderThenFails`.

## Cost

A consumer that acks in batches hears of the delete up to a minute late. A job that takes longer than that minute is quarantined although it is finished.

# The end of a subscriber's queue cost a relay its own auto-delete queue

Status: fixed

## How it showed

An independent check of [the spare copy](spare-copy-fails-its-publish.md) had a relay without confirms read its own auto-delete queue, and publish to an exchange with an alternate. The only subscriber's node was killed.
When that queue ended, the relay's channel was closed, and 2,366 of 7,000 events went with the relay's queue. v0.4.0 did the same.

## Cause

A publish that meets the end of its queue fails if an alternate or hash exchange might have taken it instead. Without confirms, the next ack then closes the channel, so that the job comes again.
A job of an auto-delete queue does not come again.

## Fix

If the channel acks the jobs of an auto-delete queue, such a publish goes to the quarantine, as the messages of a failed commit do. It then counts as saved. That holds however the queue has ended.

| design | why not |
|---|---|
| The queue takes messages until routing has left it out | It needs a round through the metadata and every lease, which a declare would have to undo before its answer. An ordinary end would still close the channel. |
| Route the message again | Later ones may have reached the alternate already. |

Neither was built.

## Test

`core`: `TestARelayKeepsItsAutoDeleteQueueWhenADeadSubscribersQueueEnds`. On real nodes none of the 7,000 is lost.

## Cost

A few letters wait for an operator, and another subscriber may have had them too. Where subscribers come and go, [they can fill the vhost](relays-spare-copies-fill-the-vhost.md). A publisher with confirms is [still nacked at a queue's end](ending-queue-nacks-the-alternates-jobs.md), as the guarantees say. P207 now says so.

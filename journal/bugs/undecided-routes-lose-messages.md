# To keep a paused worker's keys in order, a hash exchange refused them, and messages were lost elsewhere

Status: fixed

## How it showed

An independent check of [the fix for dead workers' queues](dead-workers-queue-swallows-its-share.md) paused or killed the node of a worker with an auto-delete queue. It found six bugs, none of them in v0.4.0.

| scene | then | now |
|---|---|---|
| A relay's publish failed, which closed its channel, and so ended its own auto-delete queue | 644 of 1,000 lost | 0 |
| An earlier stage requeued on each nack, and used up `x-delivery-limit` | 48 of 100 lost | 0 |
| A fanout fed both the hash exchange and a durable queue, without confirms | that queue lacked 386 of 727 | 0 |
| A queue was deleted while its dead letters waited for the worker | 40 of 40 lost | 0 |
| A publish came just after the worker's consume-ok on another node | 20 of 20 nacked | 0 of 10 |
| An alternate exchange's spare copy was dead-lettered back | 50 of 50 came twice, unflagged | once, by [a later fix](spare-copy-returns-unflagged.md) |

## Cause

The first five came from the *undecided* route. If an exchange chose an unattended queue, the whole publish failed at once, or the dead letter waited.
We had assumed that a refusal is always safe, since the sender still has the message. But a refusal also closes channels, spends attempts and withholds other queues' copies, and not every sender hears of it.

## Fix

That route is gone. A hash or random exchange passes over an unattended queue as if it were unbound, so no live queue loses a key.
If all are unattended it chooses among them, and an alternate exchange got a spare copy, [until that was deleted](spare-copy-fails-its-publish.md).

The mark now moves keys, so it comes once the consumer's node has been down for 10 s, in place of 5 s. That is when v0.4.0 deleted a non-durable queue. A new leader of the queue keeps a mark that is already set.

| design | why not |
|---|---|
| Hold the publish | It would stop its channel, with the healthy workers' keys, for up to 5 minutes. |
| Route to the queue as usual | That is the first loss again. |

Neither was built.

## Test

`core`: `TestAHashExchangePassesOverAnUnattendedQueue`, `TestAShortCutMovesNoKeys`, `TestAnUnattendedQueueIsChosenIfNoOtherIsBound` and `TestDeadLettersPassOverAnUnattendedQueue`.
`routing`: `TestAnUnattendedQueueMovesTheSameKeysAsItsUnbind`. The table's figures are from real nodes.

## Cost

After a pause of over 10 s, two workers can have jobs with one key.
A dead worker's queue [takes its share](dead-workers-queue-still-confirms.md), and counts for its vhost's limits, for 5 s longer.

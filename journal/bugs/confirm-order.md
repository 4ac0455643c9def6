# On one channel, a queue's messages were confirmed in another order than its consumers got them.

Status: fixed

## How it showed

An independent check saw it 150 to 400 times in each run. A message for several queues was confirmed after a later message for one of them, and delivered before it.

## Cause

A publish was answered as soon as its own queues had answered. One for several queues waits for the slowest of them, and a later one for a quicker queue did not wait for it.

## Fix

A publish is answered only after the channel's earlier publishes with which it shares a queue ([sequence.go](../../internal/frontend/publisher/sequence.go)). Other confirms do not wait.

## Test

`broker`: `TestConfirmsFollowTheOrderOfEachQueue`.

## Cost

A queue without a majority can now delay the confirms of a sound one, on a channel that has sent one message to both. That lasts until the message is nacked, which is 30 s.
A message for several queues, and one that waits behind it, takes one allocation and one write to a map for each queue. A channel that sends each message to one queue pays a lookup in an empty map.

Three runs in turn on a busy machine, in microseconds for a publish through a broker and its queues, without Raft, disks or sockets:

| queues | before | after |
|---|---|---|
| 1 | 1.1, 1.3, 0.9 | 1.2, 1.1, 1.1 |
| 3 | 2.0, 1.9, 1.4 | 2.0, 2.0, 2.3 |
| 100 | 86, 82, 70 | 91, 78, 88 |

## Attack

An independent check found, by reading, no way for a confirm to wait for ever: a publish waits only for earlier ones, and each of those is answered. The test fails without the wait.

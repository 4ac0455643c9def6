# Consumers of large messages fall behind for as long as publishers saturate their queue

Status: fixed

## How it showed

[A benchmark](../acks-pass-waiting-publishes.md) with bodies of 100 KiB found it. An independent review staged it in simulated time: a consumer that reads at once had 148 of 640 messages when the last was confirmed. Nothing is lost.

## Cause

In one round trip a node's session with a queue publishes 8 MiB, and a consumer takes 2.

## The first attempt

While a session's own consumers lacked only credit, its publishes of 32 KiB or more got a window of 1.5 MiB for each consumer. The consumer then had 640 of 640, and the last confirm came 50 ms later in simulated time.

That window alone made it worse: 81 of 640. Credit passed publishes only if the window was full, and the answer that brings deliveries has just emptied it. Now it passes whenever publishes were left waiting. That change alone gave 148.

That did nothing for publishers on another node, which have another session.

## Fix

Under cluster version 6, a consumer that lacks only credit gets [a window of 8 MiB](../busy-queues-at-a-distance.md), which is what one node may publish in a round trip. The smaller window for publishes is gone.
Several nodes that all saturate one queue still outrun a single consumer, as they may anywhere.

## Test

`core`: `TestAConsumerOfLargeMessagesKeepsUpWithTheirPublishers` and `TestAConsumerOfLargeMessagesKeepsUpWithPublishersOnAnotherNode`.

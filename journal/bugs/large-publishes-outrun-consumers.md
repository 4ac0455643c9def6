# Consumers of large messages fall behind for as long as publishers saturate their queue

Status: open

## How it showed

[A benchmark](../acks-pass-waiting-publishes.md) with bodies of 100 KiB found it. An independent review staged it in simulated time: a consumer that reads at once had 148 of 640 messages when the last was confirmed. Nothing is lost.

## Cause

In one round trip a node's session with a queue publishes 8 MiB, and a consumer takes 2.

## Fix

None yet. Credit already passes publishes that wait. A smaller window for publishes, while consumers lack only credit, was not tried.

## Test

`core`: `TestAConsumerOfLargeMessagesKeepsUpWithTheirPublishers`, which is expected to fail.

# 120 small broadcasts to 21,000 idle queues blocked every vhost for minutes

Status: fixed

## How it showed

An independent check of the limits found it. One vhost had 21,000 offline MQTT sessions on nodes of 512 MiB, and sent 120 notices of 100 bytes to all. After about 30, `memory_low` started on every node. Another vhost's publishers waited for 372 s, and the nodes took up to 602 MiB. A fanout over AMQP did the same.

## Cause

The catalog charges 4 KiB for a copy. A heap profile showed 9 KiB for one that is awake, and about 110 bytes for each message in its tail. No account had either. The alarm stops only publishes that have not begun, and the notices came too often for any queue to go back to sleep.

## Fix

Copies pay into an account. As it fills, the heavy vhost's queues board at once, and its broadcasts wait before they wake others. See [the decision](../awake-queues-pay.md).

## Test

`TestABroadcastWakesNoMoreQueuesThanThereIsMemoryForAndHoldsUpNobodyElse`, `TestOneCrowdedFollowerSlowsABroadcast` and `TestANodeWithTooManyQueuesAwakeRecovers` cover the account. Only the second was seen to fail without its fix. `TestABroadcastThatWaitsForMemoryOutlastsACrash` checks the order of what had to wait, and `TestNoPublishWakesAQueueWhileThoseAwakeCannotMakeRoom` the last step.

## Cost

Beyond the account, each notice wakes and boards most of its queues. On four shared cores for three nodes, a notice to 21,000 sessions took 1 s at first, and up to 10 s once each held 90 messages.

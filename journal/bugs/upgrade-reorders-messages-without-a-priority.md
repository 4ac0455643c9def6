# An upgrade reordered the messages of one AMQP 1.0 publisher

Status: fixed

## How it showed

An independent check of applications sent 0 to 4 without a priority to a queue with `x-max-priority`, rolled the cluster from v0.4.0, and sent 5 to 9. They came as 5 to 9, and then 0 to 4. No release had this bug.

## Cause

[The fix of the default priority](default-priority-counts-as-zero.md) had the gateway rank such a message as 4 under any cluster version. Those that waited, or came through an old gateway, had rank 0.

## Fix

The gateway sends the 4 as an implied priority, which v0.4.0 reads as none. The queue decides whether it counts. It does from the first publish that finds the queue
without ready or unacknowledged messages under cluster version 4. Snapshots keep that flag.

| option | why it lost |
|---|---|
| Have gateways wait for version 4 | The backlog is passed at the finalizing instead. |
| Raise the waiting messages to 4 | The queue cannot tell them from those of AMQP 0-9-1 without reading them all. |
| Fix the rule when a queue is declared | An old queue would keep the wrong default for good. |

## Test

`broker`: `TestMessagesOfAMQP10WithoutAPriorityKeepTheirOrderAcrossAnUpgrade`. `queue`: `TestASnapshotSaysWhetherImpliedPrioritiesCount`.

## Cost

One byte in a snapshot. A queue from v0.4.0 that is never empty keeps that release's rank.

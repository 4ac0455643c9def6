# A failed commit's messages can be read by a user who may read none of their queues

Status: fixed

## How it showed

An independent check of requeues and failed commits let two teams share a vhost. Each could read its own names and `amq\..*`.
One team's commit failed with a job of a deleted queue. The other got its result from the quarantine, and removed the only copy with an ack. No release has this bug.

## Cause

[The fix that keeps such messages](refused-commit-loses-a-deleted-sources-result.md) marked all of them as from `amq.uncommitted`, and the quarantine checked only that name.

## Fix

The mark names a queue for which the message was meant, and it takes the right to read that queue. With several, it was the first of the route, which [was not enough](subscribers-queue-opens-an-uncommitted-message.md).
If no queue is known, as for a missing or delayed exchange, or if the name is too long for the mark, it takes the right to read the message's exchange and key. That is what a binding needs.

| option | why it lost |
|---|---|
| Mark it as having died in its queue | `move-back` would deliver it, and double a live job's result. |
| Always check the exchange | Both teams may read `amq.direct`. |
| Keep a copy for each queue | A broadcast would multiply what passes the vhost's limit. |

## Test

`broker`: `TestAnUncommittedMessageIsShownOnlyToThoseWhoMayReadWhereItWasGoing`.

# Three kinds of message can pass a `reject-publish` limit, which P20 calls exact

Status: fixed

## How it showed

An independent check of the promises found it by reading, and the tests below stage each kind. Nothing is lost.

## Cause

Each is new since v0.4.0, and is the price of another fix.

| what passes | by how much | v0.4.0 | if it were refused |
|---|---|---|---|
| [The results of a job whose queue was deleted](large-commit-loses-a-deleted-sources-result.md) | to twice the limit, and one commit more | refused the commit | Job and result are both lost. P195 and P210 forbid that. |
| [A restore](restored-full-queue-drops-messages.md) of a queue under its own limit | to what the saved queue had, with what its consumers held | stopped at the limit | Messages of the backup are left out. A requeue passes the limit in the same way. |
| [Broadcasts to a subscriber whose node is down](dead-subscriber-nacks-a-broadcast.md) | up to five minutes of them | had deleted the queue | Publishers are nacked meanwhile, and a paused subscriber misses what was sent without confirms. |

In v0.4.0 the limit was already passed by delayed messages that are due, and by a commit's messages that were saved.

## Fix

[A queue now closes, and is sealed later](../closed-queues.md). A deleted queue's job is safe there, so its results obey the limit like any others. This needs cluster version 5.

The other two stay, and P20 now speaks of publishes. A restore brings back what was held, which is a requeue, and that passes the limit in RabbitMQ too.
To pass it for broadcasts is a choice, so that a dead subscriber does not fail those of others.

## Test

`broker`: `TestACommitWithADeletedSourceIsRefusedWholeAndItsJobsAreKept`. The other two have their tests in the entries above.

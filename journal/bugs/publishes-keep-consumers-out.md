# On an overloaded node, waiting publishes kept a queue's new consumers from starting.

Status: fixed

## How it showed

It was found by reading, in a search for [backlogs that stayed unread](../load-scenes.md#backlogs-that-stayed-unread) on overloaded machines, and then shown in simulated time. Nothing shows that it caused those.

- While one node had a consumer of a queue and more publishes for it than it could send, no other node could start a consumer or a get there, nor resume a fenced consumer.
  That lasted as long as the publishing did. The waiting node's own publishes and acks for that queue waited too.
- A node that started a consumer and then published a burst to the same queue could wait for itself, until its requests failed after 30 s.

## Cause

A new consumer waits at the barrier until each gateway has answered a probe. A gateway withheld that answer while any publish of the session waited for its sending account,
which is small under [overload](../overload.md). With steady publishing one always waits. And publishes behind the barrier keep their part of the account, so they could hold up the very answer that they waited for.

## Fix

- An answer waits only for the commands that give something back, such as a requeue or a cancel, and only for those made before the probe came. It has since come to wait for [the acks of gets and cancelled consumers](last-ack-overtaken.md) too.
- If such a command is behind waiting publishes, and the session has made no progress for a second, those are sent beyond the account and the window.

Sending the command ahead of the publishes was rejected. A client may publish a message again and then reject the first, and that order must hold.

## Test

`queuehost`: `TestAGatewayWithWaitingPublishesDoesNotKeepNewConsumersOut` and `TestAConsumerIsNotKeptOutByThePublishesBehindIt`.
`TestNewConsumerDoesNotOvertakeAReleaseBehindWaitingPublishes` guards what the wait was for.

## Cost

A node may exceed its sending account by one session's window, 8 MiB, once a second. So a consumer that has both many publishes and a cancel behind it waits about a second for each 8 MiB of them.

## Attack

An independent check brought the stall back by another way. With a full window, each update from the leader let the gateway send a little, and it then replaced its waiting answer by one that vouched for more.
So a node that published faster than the queue took it, and whose consumer kept requeueing or rejecting, kept every new consumer and get out. A waiting answer is now sent or kept, and never replaced
(`TestAGatewayWithAFullWindowDoesNotKeepNewConsumersOut`). That change has not been attacked.

By reading, `giveUp` and a hold can only leave the vouched number too high, which delays an answer, and a new epoch drops the answer. No command that returns a message is missing from `givesBack`.

By an independent tester, at `8c08065`. Beside four flooding publishers and a consumer that requeued everything, 67 gets from another node took at most 0.4 s each.

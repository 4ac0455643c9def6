# `migrate` and `republish` gave messages a TTL that they never had

Status: fixed

## How it showed

An independent check of upgrades and backups moved 100 messages that were older than their queue's TTL policy. Both commands exited with 0, and all 100 then expired.

## Cause

A queue gives its TTL to whatever is published. Only a restore said otherwise.

## Fix

The leader marks the delivery of such a message, and a salvage marks its line. A target of cluster version 4 then leaves out its queue's TTL. With any other target the command stops at that message.

A message with a longer TTL than its queue's is treated alike, and [keeps what is left of that](move-takes-a-ttl-away.md).
A source that is RabbitMQ, or below cluster version 4, marks nothing. [There the move is refused.](move-from-an-older-source-gives-a-ttl.md)

An independent check of restores found that `republish --queue` left the mark out, and lost 100 of 100. It now sends it too.

The mark is not behind cluster version 4. A gateway of v0.4.0 ignores it, and a leader of v0.4.0 sends none, but `migrate` asks for it only of a finalized cluster.
To send it only under version 4 was tried, and lost: a leader that has yet to hear of the finalization leaves it out for a mover that has heard.

An independent review found the same gap at the target, by reading: such a leader logged the message in the older format, where it took the TTL. The command now needs the fourth format.

## Test

`protocol`: `TestAMoversMarkChangesNoDeliveryBetweenReleases`. `queuehost`: `TestALeaderMarksAnOldMessageBeforeItHearsOfVersionFour`.
`queue`: `TestAMovedMessageOutlivesTheTTLOfAQueueThatIsStillAtTheThirdVersion`.
`salvage`: `TestAMessageThatIsOlderThanItsTTLTakesNoneInANamedQueue`.
`interop`: `TestAMessageThatIsOlderThanItsQueuesTTLGetsNoneByAMove`. `broker`: `TestNothingIsPutBackThatVersionThreeCouldDrop`.

## Cost

One comparison for each delivery.

# In a vhost that small messages had filled to its `max-stored-bytes`, those that had to die twice stopped until the limit was raised

Status: fixed

## How it showed

In a test, 3,000 empty messages fitted a limit of 100,000 bytes, and had to pass through two delay queues. They had not all arrived after an hour, although a consumer waited.
A retry queue met the same when its consumer rejected a backlog of small messages. None was lost.

## Cause

Each death adds a record to a message, and [letters wait](letters-fill-the-disks.md) before they would take the vhost past twice its limit. First deaths could use all of that room.
Every message was then a letter that waited for more, so nothing could be consumed.

## Fix

The room is kept when the message is published. One in a queue with a dead-letter exchange counts as at least 1 KiB, so each can grow to 2 KiB ([broker/growth.go](../../internal/frontend/courier/growth.go)).
That is about ten deaths in different queues with names of ordinary length. Further deaths in the same queues only raise a count.
A limit under 1 MiB still admits a thousand messages, whose letters may take 2 MiB unless messages that have arrived fill the limit.

The fix at first let an attack on three nodes store over 10 MiB under a limit of 2. The vhost now held few bytes when its letters began, so each node saw twice the limit as free.
A node's letters therefore add at most the limit in four seconds, as its publishers do.

More room for later deaths alone would not help a retry queue, where those wait in line behind first ones. To let a few letters through regardless would let any user fill the disks again.

What is left follows from having a limit. After a message is confirmed, its application can still send it through any number of queues, until its records take 128 KiB.
If a full vhost's messages all outgrow their reserve, they must wait, or pass the limit, or lose records that retry limits rely on. They wait, and `vhost_full` shows.
Only a reserve of 128 KiB for each message would prevent that, and a limit of 1 GiB would then admit 16,000.

## Test

`broker`: `TestSmallMessagesGetThroughTwoDelaysInAVHostThatTheyFill`, `TestABacklogOfSmallMessagesGetsThroughARetryQueue` and `TestOneNodesLettersAddNoMoreThanTheLimitAtATime`.

## Cost

A vhost with a limit and a dead-letter exchange holds about one small message for each KiB of its limit, and a node sends at most so many in four seconds. Other vhosts are unchanged. The format of the census has changed.

## Attack

By an independent tester, at `8c08065`. One retry queue got through. A fanout to 2 to 8 retry queues, or a dead-letter policy that is set after the backlog, stalled until the limit was raised ([its entry](first-deaths-take-all-the-room.md)).

# A dead-letter exchange that was set during a queue's outage was ignored, and the messages expired without it

Status: fixed

## How it showed

Found by an independent tester of the operator's tools. While some queues with a TTL had no majority, an operator gave them a dead-letter exchange. The messages were due 6 s later.
When the nodes returned, all 12 such queues dropped them. After a freeze, a length limit that had been deleted meanwhile dropped messages too.

## Cause

One entry brought both the new settings and the time of the whole outage, and a queue expired messages before it looked at an entry's ops.
A leader that had been frozen or restarted could also make that entry before its node had heard of the change.

## Fix

Settings at the front of an entry apply before anything expires, if they have a dead-letter exchange. Those without one still apply afterwards, so what is overdue keeps its old route.
To give the settings an entry of their own with the old time would start the wait for `x-expires` before the outage.

After an outage, a restart or a freeze, the leader of a queue that can drop messages asks the metadata for its record before it proposes anything ([queuehost/outage.go](../../internal/queue/queuehost/outage.go)).
It waits for at most 3 s, since queues must work without the metadata. A queue that cannot hear of a change cannot follow it, so [the command names such queues](policy-answered-too-soon.md), and does not succeed.

## Test

`core`: `TestAQueueTakesUpThePolicyOfItsOutageBeforeItDropsAnything`.

## Cost

Such a queue returns one round trip later, or 3 s later if the metadata is down too. An entry that expires messages and sets a dead-letter exchange means something else than before.

## Attack

By an independent tester, at `d512050`. The original script lost nothing in 15 queues without a majority, after a kill and after a pause. It was changed to run its two commands together and to ignore their exit codes, since each now waits 5 s and fails.

By an independent tester, at `57976e6`. A dead-letter exchange was set while two of seven nodes were killed, frozen or each cut off, and the TTL ran out before they returned. All 576, 365 and 19 queues without a majority dead-lettered their message.

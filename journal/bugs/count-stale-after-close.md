# After a close was answered, another node could still count the queue as it had been.

Status: fixed

## How it showed

An independent tester of clients found it. One client held a queue's only message, and closed its channel or connection, or called `basic.recover`. After the answer, a declare on another node
counted no message in 78 of 90 tries, and a consumer that had gone in 192 of 200. It was right 50 ms later. That breaks P16.

## Cause

The answer was given once the messages had been sent back, and not once the queue had them.

## Fix

A close waits for those queues, for 3 s at most, and the tester's script now finds no stale count. So does a `basic.recover` on a channel without consumers. On one with consumers it does not: Java's client, for one, takes
each delivery before that answer for one that will come again.

## Test

`TestWhatAClientGivesBackIsInItsQueueWhenItIsAnswered` in `internal/frontend/broker`.

## Cost

To close a channel that has consumers or unacknowledged messages takes a commit, or 3 s if such a queue has no majority.

## Attack

By an independent tester, at `928eb7d`. Holds for messages that are held at a close or a recover (0 of 45 in each of five ways). The count is still stale after a nack and a close (35 of 90), a committed nack (60 of 90), or a channel error and a close (18 of 90).
Those three are now mended: a channel remembers the queues that it has given messages back to, and a commit waits for those of its gets. The tester's script finds none in 90 each.

By an independent tester, at `d512050`. Only the original script was run again. It found no stale answer.

By an independent tester, at `3dd5a69`. The finder's script saw no stale count in 450 tries, and no 404 in 180. By reading, a commit waits only for what `basic.get` took, and not for a consumer's nack.

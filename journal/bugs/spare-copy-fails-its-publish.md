# An alternate exchange's spare copy failed its publish, or evicted other messages

Status: fixed

## How it showed

An independent check paused a subscriber's node for 25 s. The alternate's queue had a length limit. With `reject-publish` a relay's channel was closed, and about 500 of 1,000 events went with its auto-delete queue.
With `drop-head`, 50 messages that really had no route were pushed out. A topic permission at the alternate closed the channel too. v0.4.0 lost none.

## Cause

What matched only [unattended queues](dead-workers-queue-swallows-its-share.md) also went to the alternate, whose queues were targets like any other.

## Fix

The spare copy is deleted. Such a message goes where its bindings say, and nowhere else. If the subscriber is dead, its queue [hands it to the quarantine](dead-workers-queue-still-confirms.md).
To ignore a spare copy's refusal would not stop evictions or [repeats](spare-copy-returns-unflagged.md), and would lose the message if the subscriber were dead.

P207 said that the alternate gets those jobs. It now says that the quarantine does, and its act checks that.

## Test

`core`: `TestASubscribersPauseDoesNotInvolveTheAlternate` and `TestWhatAnAlternateWouldHaveGotIsKept`.

## Cost

For up to five minutes after a subscriber's node has died, its messages end in the quarantine, and need an operator. v0.4.0 sent them to the alternate after 10 s.
While the queue hands them over, such a publish is nacked, as it is at the end of any queue that has an alternate behind it.
A relay without confirms [no longer loses its own queue](ending-queue-closes-a-relay.md) by that.

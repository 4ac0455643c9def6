# An HTTP get acknowledged its messages, and then answered 503 without them.

Status: fixed

## How it showed

An independent tester of clients found it. While 24 clients polled with `ack_requeue_false`, two of three nodes were away for 35 s. Up to 13 confirmed messages were neither shown nor left in the queue.

## Cause

The request sent its acks, and waited for the queue to apply them. If that failed it gave only the error, but the acks still applied when the majority returned.

## Fix

Once the acks have been sent, the request waits a second at most, and then shows the messages whatever the queue says. The tester's script now loses none.

## Test

`TestAnHTTPGetShowsAllThatItAcknowledges` in `interop`, on real processes.

## Cost

If the acks are lost after all, the messages come again, flagged.

## Attack

By an independent tester, at `928eb7d`. Holds. Sixteen clients polled while two nodes were paused for 35 s and then killed; each of 40,000 messages was shown or still in the queue (one run).

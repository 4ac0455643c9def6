# An HTTP get loses its messages if its answer is cut off, and can show repeats unflagged

Status: fixed

## How it showed

An independent check of clients polled with `ack_requeue_false` through eight orderly stops, and lost 20 to 55 confirmed messages. After a pause of 1.6 s, a get showed 100 messages unflagged that another consumer had acked. v0.4.0 has both faults.

## Cause

The get acked first, waited up to a second for the queue, and only then wrote its answer. It checked each message's lease when it took that message, and not when it wrote it.

## Fix

It now writes the whole answer first, and acks only if that has worked, as auto-ack does. That also covers a kill, which a graceful stop of the server would not have.
We thought that it covered a client that has hung up too, but the first write to such a socket succeeds. The next check lost 8 of 100 messages so. The get now looks at the socket before each message.
The answer states its length, or its end would be written only after the ack. Each lease is checked as its message is written.

A get that requeues still settles first, or the next get might find the queue empty. It checks its leases just before that.

## Test

`interop`: `TestAnHTTPGetWhoseAnswerBreaksOffTakesNothing`, `TestAnHTTPGetTakesNothingForAClientThatHasGivenUp` and `TestAnHTTPGetFlagsWhatOthersHaveHadMeanwhile`.

## Cost

Such an answer is encoded twice. A request on another connection can still count its messages for a moment.

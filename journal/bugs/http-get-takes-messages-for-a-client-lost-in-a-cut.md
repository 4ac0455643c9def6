# An HTTP get that waits out a cut takes later messages for a client whose close the cut has hidden

Status: fixed

## How it showed

A review of the promises noticed that a get that has waited for a second needs an answer from its client's machine, and that an HTTP get asked for none.
On real nodes, a cut also dropped what the clients sent. Eight of them asked for five messages without requeue, and closed their sockets. Ten messages were then confirmed for each queue.
After the heal each queue had lost five. With the closes let through, none had. v0.4.0 has it too.

## Cause

The HTTP channel answered the broker's ping at once, unless the kernel had seen a close. The write of the answer succeeded, and the get acked.

## Fix

The answer serves as the ping. A get that the broker wanted to ping acks only once the client's machine has acknowledged the whole answer. After a reset, or 5 s without progress, its messages go back, flagged, and no attempt is counted.
Until then it is a competing consumer.

None of the other options was built. A closed socket whose FIN is still to be sent again answers a keepalive probe. Not every HTTP library expects an interim answer.
To wait for the receipt of every get would delay each ack, and might repeat messages forever behind a proxy that ends its connections with a reset.

## Test

`interop`: `TestAnHTTPGetThatHasWaitedTakesMessagesOnlyIfItsClientGetsThem`.

## Cost

Only a get that has waited pays, with a round trip before its ack. If its client reads the answer and resets the connection at once, the messages can come again, flagged.

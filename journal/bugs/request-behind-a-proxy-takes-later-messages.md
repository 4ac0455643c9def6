# A purge, delete, unbind or cancel that a proxy holds back takes effect after its client has given up

Status: open

## How it showed

A client's purge times out behind a proxy that holds its bytes. The client closes, connects again, repeats the purge and publishes. The proxy then passes the first purge on, which takes the confirmed message. An HTTP purge does the same, and so does a cancel that ends an auto-delete queue which was declared again.

## Cause

The node looks for a hang-up before it runs such a request, but the proxy shows none until it has passed the bytes on. The request carries no time, so it looks like a fresh one.

## What was tried

A round trip, for amqp091-go ([the patch](../request-behind-a-proxy-roll-call.patch)). The node sends `channel.flow` before a purge, delete or unbind, and acts once the client has answered. These scenes ran on a real node:

| scene | without it | with it |
|---|---|---|
| The proxy begins to hold bytes before the purge | loses the later message | keeps it |
| It begins just after the purge, and so holds the answer | keeps it | **loses it** |
| A client purges, and at once publishes 3 MB to a full vhost | the purge is answered | **it hangs,** since the answer is behind publishes that the node has stopped reading |

So it makes the loss rarer, and moves it. To end it, each request would have to act on the state from before the question: a purge up to a position, and a delete only if nothing has come since. A queue with a steady publisher could then be deleted only while its publishers are held for a client's round trip.
The hang needs a way past the question, and a client that was given that way has the loss again. RabbitMQ does not send `channel.flow`, so each library's answer to it is also little used. The patch was not kept.

## Why no fix covers every client

A client sends a purge at noon and gives up, a proxy holds its bytes, others publish, and the purge arrives at five past. Or it sends the purge at five past, and waits. Until the node answers, it reads the same bytes at the same times, if the client answers no question and the proxy holds the close too.
The second client is owed a purge, and the first is owed none. pika and amqplib answer no question that leaves their channel open, HTTP has none, and a cancel cannot be declined.

An earlier purge by another connection is a hint, since a client that gives up repeats its request. But two connections that purge in turn, as test suites do, look the same. To refuse those, or to quarantine what they purge, harms them at each run.

## Tests

`interop.TestAPurgeThatAProxyHoldsBackTakesNoLaterMessage`.

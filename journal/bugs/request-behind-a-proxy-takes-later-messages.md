# A purge, delete, unbind or cancel that a proxy holds back takes effect after its client has given up

Status: open

## How it showed

A client's purge times out behind a proxy that holds its bytes. The client closes, connects again, repeats the purge and publishes. The proxy then passes the first purge on, which takes the confirmed message. An HTTP purge does the same, and so does a cancel that ends an auto-delete queue which was declared again.

## Cause

The node looks for a hang-up before it runs such a request, but the proxy shows none until it has passed the bytes on. The request carries no time, so it looks like a fresh one.

## Fix

None yet. A round trip to the client after the request has arrived would show that it is still there. `channel.flow` could be that, for libraries which answer it, and pika and amqplib do not. [An earlier argument](../what-no-broker-can-do.md) has the rest.

## Tests

`interop.TestAPurgeThatAProxyHoldsBackTakesNoLaterMessage`.

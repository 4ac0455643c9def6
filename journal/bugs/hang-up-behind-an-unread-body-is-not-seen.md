# An abandoned HTTP purge, unbind or exchange delete takes what comes later if its request has a body

Status: fixed

## How it showed

An independent check of abandoned requests cut a node off for two seconds. Its clients sent a `DELETE` with a small body, timed out and hung up.
After the heal, 4 of 4 purges dropped ten messages that had been confirmed after the hang-up, and 2 of 8 unbinds took a later binding. Without a body none did. v0.4.0 has it too.

## Cause

[The earlier fix](abandoned-http-request-outlives-its-client.md) closed the request's channel when Go's server saw the hang-up. That server watches a socket only once the body has been read to its end, and no handler of a `DELETE` reads one.

## Fix

Wherever the broker asks whether a client still waits, it now asks an HTTP request's channel too, which asks the kernel. Commands that go straight to the metadata already did.

To read each body in advance lost: the server also stops watching at the first byte of a pipelined request, and a long body would have had to be refused. To poll the socket would have left a gap between two looks.

## Test

`interop`: `TestRequestsThatAreAbandonedInACutUndoNothingLater` has a purge with a body.

# Over HTTP, an abandoned get, bind, unbind, declare or exchange delete goes on after a cut as if it were new

Status: fixed

## How it showed

An independent check of clients cut a node off for some seconds. Its HTTP clients timed out, hung up and went to another node.
After the heal, the unbinds of a user with the tag `management` removed bindings that had been made again, and confirmed messages of up to 7 of 11 applications reached no queue.
An abandoned bind or declare undid a later unbind or delete every time. An abandoned get took the queue's head, so that the only reader got messages out of order after 7 of 8 cuts. v0.4.0 has all this too.

## Cause

These requests work on a broker channel, and the broker takes an open channel for a client that still waits. A request lingers for 35 s after a hang-up, and closed its channel only when it ended.
Only a queue's purge and delete closed theirs at the hang-up.

## Fix

`ask.Call`, through which every operation goes, closes the channel if the client hangs up while it waits. Between operations nothing is needed, since none begins after a hang-up.
A get that has waited also asks the kernel whether the client has gone, because after a pause the server may not have noticed yet.

To close the channel at every hang-up, whatever it does, lost for three reasons. A close drops a publish that waits for room. It can part the two halves of a dead letter's move before cluster version 3.
And a client may hang up as soon as it has read a get's answer, before the ack. So the first two use `ask.Finish`, and the ack's context has no client.

The node acts on a close that has reached it. It does not probe an HTTP client as it does an AMQP client, since it can send nothing before its answer. A get [waits for that answer's receipt](http-get-takes-messages-for-a-client-lost-in-a-cut.md) instead.

## Test

`interop`: `TestRequestsThatAreAbandonedInACutUndoNothingLater`. `ask`: `TestAHangUpClosesTheChannelUnderAllButAPublishAndADisposal`.

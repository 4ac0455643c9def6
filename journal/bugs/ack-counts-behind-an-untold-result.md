# An ack counted although its result was lost untold, over AMQP 1.0

Status: fixed

## How it showed

An independent check of AMQP 1.0 sent a result without a route, detached its link, and accepted the job while the metadata was slow. The worker got no outcome, and the job was gone.
A check of clients noted that an ack could also pass a message of several frames that had begun.

## Cause

A message without a route counted as saved when the session asked whether a loss had gone untold. And a message took its place before acks only with its last frame.

## Fix

Any outcome but `accepted` that cannot be sent undoes later acks. A message takes its place with its first frame. If a detach or an end cuts it off, the acks behind it are undone. If its client aborts it, they count.
Its last frame may pass other events of the session, since those may be waiting for it.

## Test

`gateway`: `TestAnUnroutedResultAfterItsLinksDetachUndoesTheAck` and `TestAMQP10/unfinished`.

## Cost

One more event for each message of several frames.

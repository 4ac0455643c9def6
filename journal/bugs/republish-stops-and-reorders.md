# `drover republish` could not get past a delayed message, and put messages of priority 0 before those of 1 to 3.

Status: fixed

## How it showed

Found by an independent tester of the operator's tools. A file of all a node's queues stopped at the first message of `amq.delayed.EXCHANGE` with 404, and the `--skip` that the command advised began at that same message.
And messages of the priorities 0, 1 and 2 were restored to a `quorum` queue in the order 0, 2, 1.

## Cause

No client can name an exchange's own queue. And the client library never sends a priority of 0, while a `quorum` queue counts a message without one as 4.

## Fix

A delayed message is published to its exchange, with its routing key, `CC` and `BCC`. A layer under the client library puts a priority of 0 back into the content header.

## Test

`TestRepublishKeepsAPriorityOfZeroAndDelayedMessages`, in `interop`.

## Cost

A restored message waits for its whole delay again, so it may be late, but never early. The command ignores `connection_timeout` in its URL, and waits 30 s.

## Attack

An independent tester found that it still stopped at an internal exchange, to which no client may publish, and gave no reason. It now gives the broker's reason, and says to send those lines to a queue with `--queue`.

By an independent tester, at `57976e6`. From real salvage files, 1,500 messages kept their priorities and order, and delayed ones waited again and followed `CC` and `BCC`. A message of an internal delayed exchange still stops the command, with a `--skip` that begins at it again.
That is the attack which the paragraphs above answer.

By an independent tester, at `3dd5a69`. At an internal exchange it stops with the broker's 403 and the advice, as the journal says. Following that advice was not tried.

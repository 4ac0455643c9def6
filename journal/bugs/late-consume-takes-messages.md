# A consume that waited through a short cut or a pause took messages for a client that had left.

Status: fixed

## How it showed

Found by an independent tester of the fences. A node was cut off for 3 s, just as a client sent it `basic.consume`. The client gave up and closed, and the cut lost the close.
After the heal the node wrote the queue's messages to the dead socket. With auto-ack, 8 queues of 9 were emptied. If the node was paused instead, a get did the same.

## Cause

[A consume that has waited for a second](ghost-after-cut.md) was only followed by a pause. That undid it at the leader's barrier, but the barrier holds nothing unless another gateway has consumers.
The session handed on whatever the queue had assigned in between.

The wait was also noticed only by a timer, which an answer could precede after a pause. And the time for which a request lay unread in a paused node's socket was not counted at all.

## Fix

Such a consumer ignores its deliveries, and has the queue take them back, until its client has answered a ping. They stay unflagged unless a competitor has passed them.

The wait is checked again when the answer to a consume comes, and when a get's message does. For a second after a standstill of a second or more, every new consume or get waits for a ping.

## Test

`queuehost`: `TestARequestThatWaitedThroughAShortFaultTakesNothingUntilItsClientAnswers`.

## Cost

A get whose message takes over a second to arrive, as when it waits for a dead node's lease, costs two more commits and a ping. So does a request just after a pause cost a ping: 25 to 100 ms, or up to 1.3 s without heartbeats.

## Attack

By an independent tester, at `d512050`. It held in 384 of 384 cases: consumes and gets, with and without auto-ack and heartbeats, whose clients left or stayed, through pauses and cuts of 1.4 to 7 s in each direction. The original script passes.

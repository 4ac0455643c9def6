# A get that was sent into a cut can take one message from a later consumer, which then sees a gap.

Status: open

## How it showed

In a test only. A client asks a node that has just been cut off, gives up, and subscribes at another. The cut also loses its close. After the heal the get takes a message,
which comes back flagged once the node has found the connection closed. Nothing is lost, but later messages may have passed it.

## Cause

The get never reached the queue, so no fence concerned it, and only a fence makes a get [wait for a sign of its client](bug-ghost-after-cut.md).

## Fix

None yet. A consumer that is slow to start is now paused until its client answers, but a get cannot be paused. What is left to try is to cancel a get that has waited for a second,
and to ask again once the queue and then the client have answered, within the get's old time limit. That changes every get that meets an election, and there was no time to test it.

## Test

`queuehost`: `TestAGetThatBeganInACutTakesNothingUntilItsClientAnswers`, which is expected to fail.

## Cost

None.

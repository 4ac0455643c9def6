# A get that was sent into a cut took one message from a later consumer, which then saw a gap.

Status: fixed

## How it showed

In a test only. A client asked a node that had just been cut off, gave up, and subscribed at another. The cut also lost its close. After the heal the get took a message,
which came back flagged once the node had found the connection closed. With auto-ack it would not have come back.

## Cause

The get never reached the queue, so no fence concerned it, and only a fence made a get [wait for a sign of its client](ghost-after-cut.md).
A get or a consumer that spent the cut waiting for the metadata, to find its queue, had the same fault.

## Fix

A get that has gone unanswered for a second is withdrawn. If it was sent, a cancel follows it, and the leader's barrier drops the two together. It asks again once the queue and then the client
have answered, within its old 30 s. Each further try gets as much more time as the get has waited so far, or a slow queue could never answer one.

A get or a consumer that reaches its session a second late waits for its client first. So does one that has waited as long behind a method that was sent with `no-wait`.

A client that gives up within about a second is not noticed. It is then a competing consumer, like any that has walked away from an open connection.

## Test

`queuehost`: `TestAGetThatBeganInACutTakesNothingUntilItsClientAnswers`, `TestAGetThatBeganInACutIsServedOnceItsClientAnswers`, `TestAGetOutlastsAQueueThatIsSlowOrHasNoLeader`, `TestAGetThatWasWithdrawnFailsAtItsOldTime`.
`broker`: `TestAClientThatLeftDuringASlowLookupTakesNothing`, `TestAClientThatWaitsThroughASlowLookupIsServed`, `TestASlowGetThatMeetsWhatItsChannelHoldsPingsOnce`.
`gateway`: `TestAGetThatWaitedLongBehindAnotherMethodFollowsAPing`.

## Cost

A get that meets an election or a slow queue takes one more commit and 25 to 100 ms more, or up to 1.3 s more without heartbeats. If it had been given a message that competitors have since passed, that comes flagged.

## Attack

By an independent tester, at `8c08065`. Gets held in 6 cuts (both ways and each way, 2.5 and 8 s), with and without heartbeats, also behind a `no-wait` method. A *consume* that had already been sent took messages for a client that had left (8 of 9 with auto-ack), and so did a get that waited in a paused node's socket ([its entry](late-consume-takes-messages.md)).

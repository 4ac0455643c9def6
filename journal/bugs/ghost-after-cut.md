# After a heal, a consumer that had left took messages from its successor, which saw gaps.

Status: fixed

## How it showed

A node was cut off from peers and clients for 4 s, and its consumer went elsewhere. Five such cuts made 16 to 40 gaps.

## Cause

A gateway that heard of a fence subscribed its consumers again, unasked. It had not seen the client's close, which was lost in the cut.
A node that thawed before it was fenced could likewise tell the queue that it lived before it had read its clients' closes.

## Fix

A fenced consumer subscribes again paused, and resumes when its client has answered a ping. A get that was under way waits for one too.
So does a consumer whose first subscription has gone unanswered for a second, since the queue may have had nothing of it to fence. So does [a get that never reached the queue](get-after-cut.md).

| what counts as an answer | |
|---|---|
| Nothing: close the connection | Not built. A pause would cost every consumer its connection, and an auto-delete queue its life. |
| Any frame from the client | Not built. An idle client sends none for 30 s, or ever. And a frame may have been sent before the client left. |
| The answer to `channel.flow` | Not built. Not every client answers it. |
| **TCP's acknowledgement of a new heartbeat** | A closed socket answers new bytes with a reset, and an open one needs no help from the application. |

A client that has turned heartbeats off gets a keepalive probe, since one such client failed on the frame. Where the kernel does not count, as on macOS, the client gets a second to reset the connection.
For 200 ms after a standstill, a node answers no queue's probe.

TCP cannot show all. A proxy answers for its client, and a socket whose orderly close is still being sent again answers a keepalive probe. Such a connection is open for all that the
node can know, like one that its client has walked away from.

## Test

`sim`: `TestAConsumerThatLeftACutOffNodeIsNotLedPastMessagesAfterTheHeal`. `broker`: `TestAFencedConsumerWhoseClientHasGoneTakesNothing`.
`queuehost`: `TestAFencedConsumerGetsNothingUntilItsClientAnswers`, `TestAGatewayThatThawsReadsItsClientsBeforeItVouchesForThem`,
`TestAConsumerThatBeganInACutGetsNothingUntilItsClientAnswers`, `TestAConsumeThatItsGatewayHasSincePausedPassesTheBarrierPaused`.
`gateway`: `TestAPingIsAnsweredForAClientThatSaysNothing`. `socket`: `TestProgressShowsWhetherTheOtherEndIsStillThere`.

## Cost

After a fence or a slow start, a consumer resumes one entry and 25 to 100 ms later, or up to 1.3 s later without heartbeats. A new consumer can wait 200 ms for a node that has just thawed.

## Attack

An independent check found that a consumer which began during the cut was not checked, and [nor was a get](get-after-cut.md). Both are fixed. It paused and cut a node three times under 36 kinds of consumer: plain, TLS and
proxied, with and without heartbeats, with auto-ack, batches, transactions and a global prefetch. All got every message.

One earlier run on an overloaded machine had left 95,963 messages unread after 60 s. The check found no stall by reading, nor in four more runs, one of them on a third of a core. That run stays unexplained.

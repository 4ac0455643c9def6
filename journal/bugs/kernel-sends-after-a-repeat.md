# An unflagged delivery that waited in a node's kernel could reach a slow client after its flagged repeat had reached another.

Status: fixed

## How it showed

By reading, and in a test of the first case. Nothing was lost.

- The node closed a channel with an error, and gave its messages back at once.
- The node closed a socket whose client had not read for 10 s, or its process ended. The kernel went on sending what it held.
- The node was fenced while it lived.

## Cause

A flag cannot be set once it has been written to the socket, and the kernel takes megabytes that the client has no room for. It sends them whenever the client reads, however late.

## Fix

**An unflagged delivery is written only when the client's TCP window has room for its flag,** and its lease is checked after that. So it waits in the node's own memory, where it can still be flagged, and dies with the process.
That covers all three cases. To reset the socket would have covered only the second, and would have destroyed confirms, returns and the reason for the close.

Those must not be stuck behind a delivery either. So once the connection begins to close, or the client has taken nothing for a minute, what does not fit is flagged and handed to the kernel as before.

A failed channel also waits until the kernel has sent the rest of its last delivery, as [a closing one does](repeat-passes-a-socket.md). Its client's `close-ok` ends that wait at once, so the messages are back
before it can consume again. A `close` that crosses the error is answered only then.

## What cannot be fixed

A client can still *read* an unflagged delivery after another has read its repeat. No broker can prevent that, unless it flags every delivery or never repeats one.

A node sends message M unflagged to client A, at a time when nothing has failed. Then A falls silent. Take two histories.

1. A's machine has died. The queue must give M to another client, B, after some finite time, or M is never consumed.
2. The packet is delayed in the network or a proxy, or lies in A's buffer while A is frozen. A reads it after that same time.

Every node sees the same in both until A reads, so it gives M to B in the second too. The bytes are out of its reach by then. AMQP has no frame that takes a delivery back, and any frame or reset would travel behind them.
Nor could the node have known beforehand, since the delay can begin after any answer that it might ask of A. A consumer that has the message in hand and is slow to look at it is the same case.

**So promise 2 means this.** The flag of a message's only unflagged delivery is given to TCP, within the window that the client has offered, before any repeat is sent. From then on only the network delays it.
That includes TCP's own retransmissions and congestion control. The rest of that one message may follow later, since a message can be larger than any window.
An application that sees no flag knows that nobody was *sent* the message before it. It does not know that nobody has been sent it since.

Only Linux from 5.4 on reports the window. Elsewhere the kernel's send buffer counts as part of the network.

## Test

`gateway`: `TestNoUnflaggedDeliveryWaitsInTheKernelForASlowClient`, `TestAClientThatIsOnlySlowSeesNoFlag`, `TestWhatWaitsForTheWindowIsFlaggedAndSentWhenTheNodeCloses`,
`TestAFailedChannelGivesNothingBackThatItsKernelHasYetToSend`, `TestAFailedChannelGivesBackBeforeItsClientConsumesAgain`, `TestACloseThatCrossesAFailureIsAnsweredOnceAllIsGivenBack`.
`socket`: `TestAWindowIsAwaitedUntilItOpensOrPatienceEnds`.

## Cost

Three system calls for each window of bytes, and about five more when it is full. [Saturated throughput](../one-way-cuts.md) did not change. A slow client's deliveries wait in the node's memory, under the same bounds, and no longer in the kernel's.
A client that takes nothing for a minute sees flags on first deliveries, and is dropped a minute later than before. A failed channel whose client does not read keeps its messages for two to three minutes.

## Attack

By an independent tester, at `8c08065`. Losing a client's window updates for 0.1 s stalled it for 1.2 s and flagged nothing (3 runs). The argument of what cannot be fixed is sound, by reading. The order on the wire for a slow client was not captured again.

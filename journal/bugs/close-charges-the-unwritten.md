# A close counted an attempt for messages that were never written, and so could drop them.

Status: fixed

## How it showed

Found by an independent tester of [the fix for `no-ack` consumers](no-ack-consumer-charged.md), and at first only documented. A consumer without a prefetch read little, and hung up.
Under a delivery limit of 0, all 1,500 messages of its queue were dropped, although about 150 had reached its socket. So it was after a `channel.close`, an error of the channel or the connection, and a consumer timeout.
RabbitMQ 3.10.8 drops all 1,500 too, at each kind of close.

## Cause

A close gave back all that the node had received for the channel with one outcome, and a timeout all that the queue had assigned. The node knew which deliveries it had written in full, but a message
that kills its consumer may be written only in part, or be read before the writer has reported it.

## Fix

The writer notes before each write which deliveries it may begin, and corrects that afterwards. A close counts an attempt only for those that had begun when the channel began to end, since no other can be its cause.
The rest go back behind them, flagged. A message whose properties do not fit the client's frames still counts, so that a delivery limit gets it out of the way.

When a timeout is due, the node names each consumer's deliveries that it has not begun to write, except the oldest that the consumer holds. They time out like any other, but the queue counts no attempt for them.

## Test

`broker`: `TestACloseCountsAnAttemptOnlyForWhatTheClientCanHaveSeen`, `TestWhatAClosedChannelNeverWroteDoesNotPassWhatItDid` and `TestAConsumerTimeoutCountsNoAttemptForWhatWasNeverWritten`.
`gateway`: `TestAClientThatHangsUpHasSeenWhatItReadAndNotWhatWasNeverWritten`, `TestWhatIsWrittenAfterAClientsCloseDoesNotCountAsSeen` and `TestAWriteThatFallsShortHasBegunOnlyWhatItReached`.
On real processes each of the five scenes now drops only what had gone to the socket, and the rest come in order.

## Cost

The log's format is now 11, and the handshake's 16, since a timeout applies differently. The writer makes one atomic store for each delivery, which was not measured.
What lies unread in a socket still counts, since no node can tell that from what the application has read.

## Attack

By an independent tester, at `912a208`. A poison message under a limit of 2 was seen exactly three times and then dead-lettered in 90 of 90 scenes (eight ways to end, three sizes up to 3 MB, with and without TLS). No message that had been read came again unflagged. With 3,000 messages and a consumer that read 40, a close dropped about 50, and the rest came in order. There are two regressions, both from the change to timeouts. What a cancelled consumer holds no longer goes back at its timeout if its client has stopped reading: 499 of 500 messages stayed held (4 of 4), for 61 s where that was waited out, against 2 s in the earlier build. And a timeout counts no attempt for messages that the client has read from a write that is not yet complete, so one was read twice under a limit of 0 (6 of 6, and never in the earlier build). The fix is also incomplete: after an error of the connection, 834 or 980 messages were dropped instead of about 50 in 3 of 111 runs, probably because the writer is woken before the channel notes its end. Five of the six new tests fail with the fix taken out. The one for order passes either way, and only guards the new code.

All three are mended. What was never written is now told apart from what is spared, so it goes back on time: `TestWhatACancelledConsumerNeverWroteGoesBackAtItsTimeoutWithNoAttempt`.
A timeout goes by what has begun, as a close does: `TestATimeoutCountsAnAttemptForWhatAnUnfinishedWriteHasBegun`. The channels note their end before the writer is woken: `TestWhatAConnectionsErrorLetsTheWriterWriteDoesNotCountAsSeen`.
In the tester's scenes all 500 are back after 2 s (2 of 2), the message is read once (6 of 6), and an error of the connection drops at most 52 (90 of 90). No independent tester has attacked these mends.

By an independent tester, at `5080a22`. The mends of timeouts hold at `58814f6`. All 500 messages of a stalled consumer went back at its timeout, cancelled or not (3 of 3), and under a delivery limit of 0 a message was read only once (6 of 6). The mend for a connection's error was not measured on real processes. The three new tests fail without the mends.

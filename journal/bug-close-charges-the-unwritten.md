# A close counted an attempt for messages that were never written, and so could drop them.

Status: fixed

## How it showed

Found by an independent tester of [the fix for `no-ack` consumers](bug-no-ack-consumer-charged.md), and at first only documented. A consumer without a prefetch read little, and hung up.
Under a delivery limit of 0, all 1,500 messages of its queue were dropped, although about 150 had reached its socket. So it was after a `channel.close`, an error of the channel or the connection, and a consumer timeout.
RabbitMQ 3.10.8 drops all 1,500 too, at each kind of close.

## Cause

A close gave back all that the node had received for the channel with one outcome, and a timeout all that the queue had assigned. The node knew which deliveries it had written in full, but a message
that kills its consumer may be written only in part, or be read before the writer has reported it.

## Fix

The writer notes before each write which deliveries it may begin, and corrects that afterwards. A close counts an attempt only for those that had begun when the channel began to end, since no other can be its cause.
The rest go back behind them, flagged. A message whose properties do not fit the client's frames still counts, so that a delivery limit gets it out of the way.

When a timeout is due, the node spares each consumer's deliveries that it has not written in full, except the oldest that the consumer holds. The queue counts no attempt for what is spared.

## Test

`broker`: `TestACloseCountsAnAttemptOnlyForWhatTheClientCanHaveSeen`, `TestWhatAClosedChannelNeverWroteDoesNotPassWhatItDid` and `TestAConsumerTimeoutCountsNoAttemptForWhatWasNeverWritten`.
`gateway`: `TestAClientThatHangsUpHasSeenWhatItReadAndNotWhatWasNeverWritten`, `TestWhatIsWrittenAfterAClientsCloseDoesNotCountAsSeen` and `TestAWriteThatFallsShortHasBegunOnlyWhatItReached`.
On real processes each of the five scenes now drops only what had gone to the socket, and the rest come in order.

## Cost

The log's format is now 11, and the handshake's 16, since a timeout applies differently. The writer makes one atomic store for each delivery, which was not measured.
What lies unread in a socket still counts, since no node can tell that from what the application has read.

# A consumer that had acked in time still timed out, behind publishes, in a commit, or after a pause and an election.

Status: fixed

## How it showed

Found by an independent tester of [the first fix](timeout-counts-outage.md). A queue had a consumer timeout of 3 s and a delivery limit of 0, and its consumer acked within a second. In each of these
scenes its channel was closed with 406 and the message was dead-lettered, in 3 runs of 3:

1. The queue had no majority for 6 s, while other connections of the consumer's node published to it.
2. The ack was in a transaction, whose publish went to a queue that had no majority for 6 s.
3. The consumer's node was paused for 4 s. Meanwhile the message was delivered, and the queue's leader was killed.

## Cause

1. The leader waited only for the commands that had been sent before the answer to its probe. The ack was behind a full window.
2. A commit keeps its acks until its publishes are saved, and the leader knew nothing of them.
3. A new leader could not tell when a delivery had arrived, and so never postponed its timeout.

## Fix

This fix and its tests have since been replaced: [timeouts belong to the gateway](../timeouts-in-the-gateway.md).

The gateway knows all three, and now says them (`session/alibi.go`). Its answer names its last `Settle`, sent or not, and the `TimeOut` waits behind that. Later acks do not put it off.
The answer also names each consumer's first delivery whose commit has been asked for, and the `TimeOut` stops short of that for that consumer. Each request says when deliveries last began to arrive after a lull,
and a new leader postpones those if that was 2 s late or more. After the node has stood still for a second, all that it holds counts as newly arrived, since it may not have been written.

An ack can also wait in its own connection: behind a method that an outage holds up, or unread behind publishes. The answer spares such a channel's deliveries in the same way, from when the wait
has lasted 250 ms. A reader that was stopped then gets 2 s to catch up.

## Test

`broker`: `TestADeliveryDoesNotTimeOutWhileItsNodeIsBehindWithItsClient`. `gateway`: `TestAChannelLagsWhileAnAckWaitsForTheBroker`.
`queuehost`: `TestAnAckBehindPublishesThatAnOutageHeldUpIsNotTimedOut`, `TestADeliveryThatLayUnreadThroughAnElectionGetsItsWholeTimeout`,
`TestADeliveryGetsItsWholeTimeoutAfterItsGatewayHasStoodStill`. `broker`: `TestADeliveryDoesNotTimeOutWhileItsCommitWaitsForAnotherQueue`.
`TestAcksThatAlwaysWaitDoNotPutOffATimeout` and `TestAnAckThatIsNeverCommittedTimesOut` show that timeouts still come.

The tester's three scenes then passed on real processes, but for 2 runs of 33 of the third. In the one that was examined, the pause had begun only after the delivery was written.
That led to the rule for a node that has stood still.

## Cost

A request has four more fields, about 9 bytes, and an update has one, so the peers' handshake has a new format number. While a commit waits, that consumer's later deliveries do not time out either.
At first this held for all of the node's consumers, which [was a bug](timeout-counts-outage.md#attack).

## Attack

By an independent tester, at `858eb14`. The finder's three scenes passed in 10 rounds of 10, an ack behind up to 4 MiB of blocked publishes no longer timed out, and hung consumers of eight kinds still timed out, also under kills, pauses and cuts. But the fix brought a regression: in a full vhost, one worker whose commit or method is blocked stops the timeout of a hung consumer on another connection of its node, so the vhost does not drain (4 runs of 4, watched for 50 s; before the fix it timed out after its 10 s).
That is mended by `80721b0`, which spares each consumer by itself. One lead is left: a client that sends methods without end, and never reads, seemed to escape its timeout.

By an independent tester, at `6a83c7e`. None of 15 workers timed out whose ack waited behind publishes, in a full vhost or an outage. 20,000 spared gets did not noticeably slow another client's gets.

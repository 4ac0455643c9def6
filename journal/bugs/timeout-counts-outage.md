# A consumer timeout counted an attempt, and could drop a message, when it was Drover that had been away.

Status: fixed

## How it showed

Found by an independent tester of the core promises. A queue had a consumer timeout of 3 s and a delivery limit of 0. Its consumer's node was killed, and then a message was confirmed. It was dropped, although no client
ever got it. So was one that had been delivered just before all nodes were killed. And a consumer that acked in time, while its queue had no majority, had its channel closed.

## Cause

Any entry that was made after the deadline timed the delivery out. That came before a dead gateway's fence, which counts no attempt, and before a living gateway's acks. It did not matter whether the delivery had ever arrived.

## Fix

This fix and its tests have since been replaced: [timeouts belong to the gateway](../timeouts-in-the-gateway.md).

Time alone no longer ends a delivery. At the deadline the leader probes the gateway, which sends its acks ahead of its answer. Only after those does the leader propose a `TimeOut`, and only for deliveries that the gateway has seen.
A gateway that does not answer is fenced. For a delivery that reaches its gateway 2 s late or more, the leader proposes a `Postpone`, which starts its timeout again.

To start all timeouts again after an outage would not have covered a gateway that dies just before a deadline, nor an ack that waits for company.

A delay of under 2 s still counts towards the timeout. An independent tester found [three ways round this fix](timeout-still-counts-outage.md).

## Test

`queuehost`: `TestATimeoutCountsNoAttemptAgainstAGatewayThatIsAway`, `TestAnAckThatWasInTimeIsNotTimedOut`, `TestADeliveryThatAnOutageHeldUpGetsItsWholeTimeout`,
`TestATimeoutIsNotPutOffByLaterDeliveriesOrByANewLeader`, `TestATimeoutThatAPolicyBringsInNeedsNoOtherTraffic`.

## Cost

A timeout comes a round trip later, and up to 250 ms later just after another. What a dead node held comes back at its fence, after 5 s, even if the timeout is shorter.
A queue with a timeout probes a quiet gateway once a second while it delivers to it. A queue's log has two new kinds of op, so the shared log and the peers' handshake have new format numbers.

## Attack

An independent tester found that the later fix stopped other consumers' timeouts. The gateway named only its first spared delivery, and the `TimeOut` stopped there for all of the node's consumers of that queue.
In a full vhost that was a deadlock: one worker's commit waited for room, the room for the messages of a hung consumer, and that consumer's timeout for the commit.

Now the gateway names the first spared delivery of each consumer (`queue.Spared`), and the `TimeOut` carries that list and passes over only those. `broker`:
`TestAConsumerThatIsSparedDoesNotStopTheTimeoutsOfOthers` fails without this. On real processes the hung consumer now times out at 10 s, where it had not after 50 s. The scenes with a commit
and with publishers in an outage still pass, in 3 runs of 3 each.

The log's format is now 9, and the handshake's 14. While a spared delivery is overdue, each answer to a probe, four a second, has a few bytes for each spared consumer or `basic.get`.

By an independent tester, at `6a83c7e`. In both of the finder's scenes the hung consumer timed out after its 10 s. With 12 blocked workers beside 12 hung clients on one node, all the hung ones lost their messages and no worker did, also with a node killed and with 4,000 messages for each worker; the counts were the same after all nodes were killed and restarted.

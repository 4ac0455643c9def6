# At a limit, an AMQP 1.0 session that publishes while it holds deliveries cannot consume its way out

Status: open

## How it showed

[The fix for lost jobs](rejected-results-lose-their-jobs.md) brought back this part of [an older bug](full-vhost-stops-a-sessions-consumers.md), and its author staged it.
In a full vhost, a session with three unsettled deliveries sent 30 messages, and then accepted every delivery. It stood still. Nothing is lost.

## Cause

Each of those messages may be the result of a delivery, so it cannot be rejected, and promise 7 lets no ack pass it. The acks that would make room wait for room.

## Fix

None yet. [The design](../consuming-at-a-limit.md#results-are-kept) says why the deliveries are not given back instead. One way is left to try: let an ack pass the messages that arrived before its delivery was sent.
That would narrow promise 7, and help only once the client stops publishing. A client avoids the bug by consuming on another connection.

## Test

`gateway`: `TestASessionEmptiesTheVHostThatHoldsWhatMayBeItsResults`, which is expected to fail.

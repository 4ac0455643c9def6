# A consumer whose close a proxy holds back gets later messages before its own

Status: open

## How it showed

A consumer holds message 1, and closes behind a proxy that holds the close back. It subscribes again at another node, and gets message 2. Message 1 follows, flagged, when the close arrives.

## Cause

Until the close arrives, the old consumer looks like a live one that works on its message. [A close that has arrived](closed-consumer-is-overtaken.md) is waited for.

## Fix

None yet. A new consumer could wait for a round trip to each holder's client, but AMQP 0-9-1 has no ping that all libraries answer, and one slow holder would delay every subscription.

## An attempt to refute that

Somebody who did not write this tried the following, by reasoning.

| idea | result |
|---|---|
| A new consumer waits until the others have settled what they hold | A second worker could not start while the first has a long job |
| Only if it has the same user, address and connection name | The workers of one fleet share those, and behind a proxy all share the address |
| It waits for each holder's next frame or heartbeat | The proxy passes on earlier frames meanwhile, and they carry no time |
| It waits until each holder has answered a `channel.flow`, or a `flow` with `echo` | That is exact, since a client that has closed before the subscription cannot answer a question from after it |

**The claim stands for pika and amqplib,** which answer nothing. A holder that has closed and one that is working then look the same, and the second must not hold up a new worker.
**For libraries that answer, it is a choice.** Each subscription and each get would wait for the slowest holder, and [a holder whose publishes are blocked cannot be heard at all](request-behind-a-proxy-takes-later-messages.md#what-was-tried). New consumers are what ends such a block, so that wait would need a limit, and the bug would be back beyond it.
A queue with a single active consumer, or an exclusive consumer, already waits for the close.

## Tests

`interop.TestAConsumerWhoseCloseAProxyHoldsBackDoesNotPassItsMessages`.

# A consumer whose close a proxy holds back gets later messages before its own

Status: open

## How it showed

A consumer holds message 1, and closes behind a proxy that holds the close back. It subscribes again at another node, and gets message 2. Message 1 follows, flagged, when the close arrives.

## Cause

Until the close arrives, the old consumer looks like a live one that works on its message. [A close that has arrived](closed-consumer-is-overtaken.md) is waited for.

## Fix

None yet. A new consumer could wait for a round trip to each holder's client, but AMQP 0-9-1 has no ping that all libraries answer, and one slow holder would delay every subscription.

## Tests

`interop.TestAConsumerWhoseCloseAProxyHoldsBackDoesNotPassItsMessages`.

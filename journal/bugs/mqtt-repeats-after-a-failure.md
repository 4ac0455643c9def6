# After a failure, an MQTT publish with QoS 2 comes twice, and a will can follow a DISCONNECT or come again

Status: open

## How it showed

Independent checks of MQTT found four forms.

1. A publish with QoS 2 that is resent on a new connection comes twice.
2. A will follows a DISCONNECT if the node fails just then, 25 times in two runs under faults.
3. It also does if the client closes while its DISCONNECT is unread behind blocked publishes.
4. A stalled sender's copy of a will can follow "online" in a queue without de-duplication, or after 10 minutes.

## Cause

Packet identifiers are remembered for one connection. A DISCONNECT counts once the metadata has it. Only an ID fences a will.

## What was tried

A DISCONNECT now counts even if the node has begun to close the connection. No test covers that. The rest was weighed and not built.

The first form needs the identifiers in replicated state, saved together with the message in each of its queues. De-duplication cannot stand in, since clients use an identifier again at once. The second has no cure, since the fact dies with the node. The third needs the reader to take bytes that it has no memory for. The fourth needs a fence in every queue.

## Test

`core`: `TestAPublishWithQoS2ComesOnceAlthoughItIsResentOnANewConnection` is expected to fail.

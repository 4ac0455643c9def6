# After the failure of a node, an MQTT publish with QoS 2 comes twice, and a will can follow a DISCONNECT or come again

Status: open

## How it showed

Independent checks of MQTT found four forms.

1. A publish with QoS 2 that is resent on a new connection comes twice.
2. A will follows a DISCONNECT if the node fails just then, 25 times in two runs under faults.
3. It also does if the client closes while its DISCONNECT is unread behind blocked publishes.
4. A stalled sender's copy of a will can follow "online" in a queue without de-duplication, or after 10 minutes.

## Cause

Packet identifiers were remembered for one connection. A DISCONNECT counts once the metadata has it. Only an ID fences a will.

## What is fixed

The first form, where only the connection fails, or a drain ends it. A persistent session's connection leaves the identifiers that are saved and not released with the metadata's leader, and the next claim to its client ID takes them.
A publish with one of them counts as a repeat if it has DUP and the same topic and payload, since many clients begin with the same identifier after a restart.

The leader keeps them only in memory. To lose them repeats a message, while a stale one could drop a new message. So only the holder of a client ID can leave any, and every claim clears them.
De-duplication cannot stand in for this, since clients use an identifier again at once.
On three real nodes, a client closed 0 to 7 ms after each of eight publishes, and sent it again at the next node. All eight came twice before, and once now.

A DISCONNECT now counts even if the node has begun to close the connection. No test covers that.

## What is left

The first form remains if the client's node fails or the metadata's leader changes, for a publish that is still unsaved 3 s after its connection's end, and beyond 256 identifiers. That needs them in replicated state, saved together with the message in each of its queues.
The third needs the reader to take bytes that it has no memory for. The fourth needs a fence in every queue.

**The second has no cure.** In one run a node reads a DISCONNECT and dies before it sends anything. In another it dies just before the DISCONNECT arrives, and its client then crashes. The other nodes see the same in both, and the second run must have the will.

## Tests

`core`: `TestAPublishWithQoS2ComesOnceAlthoughItIsResentOnANewConnection` and `TestANewPublishWithQoS2IsNeverTakenForARepeat` pass. `TestAPublishWithQoS2ComesOnceAlthoughItsNodeDies` is expected to fail.

## Cost

A publish with QoS 2 in a persistent session takes a CRC-32. A connection that ends with such identifiers asks the metadata once more, which delays its will by up to a second.

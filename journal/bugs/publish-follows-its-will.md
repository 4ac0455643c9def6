# A device's publish to another topic can follow its will, if its node is cut off

Status: open

## How it showed

The fifth independent check of MQTT paused or cut off a node for 7 to 14 s, so that the others sent its clients' wills. For 24 of 24 devices that published meanwhile, a subscriber saw "online" after the will, and no further will.

## Cause

A node went on taking publishes without knowing whether its connections still held their client IDs. A queue does not know of client IDs, so nothing fenced a publish that is not retained.

## What is fixed

A connection with a will takes no publish unless a roll call of the last 3 s has shown the node as up, and the connection as the holder. That ends the bug for pauses, except for a publish that is on its way at that instant.

In a cut, what the node takes in the first 3 s waits in its sessions with the queues, and goes on when the cut heals. Under cluster version 7, a publish to the will's own topic therefore names the will's ID, in the header `x-mqtt-will-id`.
A session remembers the IDs of wills already, to store each once. If it has had that will, it refuses the publish, so the client gets no PUBACK. That needs no new state, and ends the check's scene.
On three real nodes with a cut of 12 s, six of six such publishes followed their wills and were acknowledged. Now none does, whether the cut's bytes arrive late or never.

To drop the publish as a duplicate was simpler, but would have acknowledged a message that nobody gets. To send the will again would break the promise that it comes once. To ask the metadata before each such publish costs an entry for each.

## What is left

A publish to another topic is not fenced, since every publish of a fleet would pay for that. Nor is one to a queue that does not remember the will: an AMQP queue without de-duplication, or any after 10 minutes or while memory for IDs is short.

## Tests

`core`: `TestNoPublishFollowsItsWillAfterAStandstill` and `TestNoPublishFromTheStartOfACutFollowsItsWill` pass. `TestNoPublishToAnotherTopicFollowsItsWill` is expected to fail.

## Cost

If the metadata does not answer for 3 s, the publishes of clients with a will wait. A publish to the will's topic is 44 bytes longer, and each session's leader takes one SHA-256 of the ID.

# A device's publish can follow its will, if its node is cut off

Status: open

## How it showed

The fifth independent check of MQTT paused or cut off a node for 7 to 14 s, so that the others sent its clients' wills. For 24 of 24 devices that published meanwhile, a subscriber saw "online" after the will, and no further will.

## Cause

A node went on taking publishes without knowing whether its connections still held their client IDs. A queue does not know of client IDs, so nothing fences a publish that is not retained.

## What was tried

A connection with a will now takes no publish unless a roll call of the last 3 s has shown the node as up, and the connection as the holder. That ends the bug for pauses, except for a publish that is on its way at that instant.
In a cut, what the node takes in the first 3 s waits in its sessions with the queues, and goes on when the cut heals. That is the part which is open. Three cures were weighed and not built.

- To send the will again would mend the presence, and break the promise that it comes once.
- To ask the metadata before each publish to a will's topic costs an entry for each, and some fleets report on that topic.
- To withdraw a command from a session needs a fence for publishes in the queue. That is the sound cure.

## Test

`core`: `TestNoPublishFollowsItsWillAfterAStandstill` passes. `TestNoPublishFromTheStartOfACutFollowsItsWill` is expected to fail.

## Cost

If the metadata does not answer for 3 s, the publishes of clients with a will wait.

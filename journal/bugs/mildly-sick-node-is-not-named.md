# A node that is only a little slow is named late or never, and other nodes' clients feel it

Status: open

## How it showed

Of [200 random faults of one machine](../half-dead-table.md#the-misses), 30 were named late or never, and 12 were felt by other nodes' clients, at up to 569 ms. A leaver with syncs of 2.6 s took 43 s to erase its files.
In the other direction, one of 30 sound nodes that were all starting on a single core was called sick for its links. That was seen once, with v0.8.0.

## Cause

A round trip counts as slow only from 150 ms on, and a node is named once it has lost 750 ms within a minute. A drain waits for about thirteen of its leaver's syncs. Slow round trips are not compared with how long the peers wait for a processor.

## Fix

None yet for these. A lower limit for links would take a distant zone for sick. The misses in which a node's own clients waited over 10 s have [a fix](sick-node-strands-its-clients.md), but those draws were not repeated.

## Test

`core`: `TestANodeWhoseLinkAddsATenthOfASecondIsNamed` is expected to fail.

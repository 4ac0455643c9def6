# When the whole network slows down at once, nodes blame their own links

Status: open

## How it showed

[An independent search for false verdicts](../sick-links.md#an-independent-search-for-false-verdicts) saw `links_slow` name a sound node for 13 s, as a flood began. Such a node hands over its leaders.

It repeats with the load of `scenarios/drain-overloaded.yaml`, on nine nodes in three zones and three cores. No run lost a message.

| between the zones | nodes named, in each run |
|---|---|
| the lab's proxies, 30 ms a round trip | 1, 7, 6, 4 |
| no proxies | 0, 0, 0 |

## Cause

The proxies share the starved cores, so most links do become slow together. At the verdicts, round trips had waited up to 0.9 s, and the node's own loop only 27 to 185 ms.

A node excuses a slow round trip by the lag that its peer reports, or if most peers call themselves sick. Both reports are late: a lag must last two beats, and then cross the slow link.
At each of 17 traced verdicts, some peer's last report was still under 5 ms. A verdict then stands for at least 10 s, whatever the node hears next.

## Fix

None yet, and none was built. To wait for newer reports would also delay the true verdict on a lossy link, which bounds how long its queues crawl.
Next, try withdrawing a verdict once most peers report a like lag.

## Test

`core`: `TestNoNodeBlamesItsOwnLinkWhenAllBecomeSlowAtOnce`, which is expected to fail. Four nodes of six name themselves.

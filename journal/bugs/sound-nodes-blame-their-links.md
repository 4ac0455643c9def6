# On a large and crowded network, sound nodes blame their own links

Status: fixed

## How it showed

A run on 56 machines had 500,000 messages a second, and bare round trips of 31 ms, with a p99 of 110. In three minutes, nodes called their own links slow 56 times.
In most cases the host withheld under a tenth of the CPU, and a bare program's median round trip on that machine was as usual. When 8,000 clients reconnected, 22 of 48 nodes were sick at once.
Each handed over 25,000 leaders. Four were the gateways of [the busiest queues](../busy-queues-on-a-crowded-network.md), whose confirms were late for another reason, and so they let all their clients go.

## Cause

A node is suspect if most of its links have had a slow round trip in 3 s, and two of them another. [That rule](../sick-links.md) was made with four links, and each cell here had about 200.

- A link in a *crowd* counted only when it was slow, although it carried a gateway's traffic. About two thirds of the links are such, so a quarter of all passed for "most".
- Two links of 200 always have slow round trips, on such a network. So one hiccup was enough.

The nodes did not log their counts, so the causes were found by reading, and confirmed by the replay below.

## Fix

A link in a crowd counts while it carries messages. Slow round trips must recur on a share of the links that grows with the peers' lag, to a half at 25 ms, and on two at least. So nothing changes for five nodes of one cell, or on a quiet network without crowds.
The line that a suspect node logs now has its counts.

Two minutes of the bare program's round trips, by node and second, were replayed on 48 simulated nodes of one cell. A verdict is *false* if under 15% of that machine's CPU was withheld; the others had 35 to 65%.
The last three columns are the median seconds, over five seeds, until a node that loses 20% of its packets is suspect.

| rule | verdicts: false; others | 16 quiet nodes | 48 quiet nodes | 16 nodes that lag |
|---|---|---|---|---|
| before | 5; 3 | 0.9 | 0.6 | 1.2 |
| only the crowd counts | 1; 3 | 0.9 | 0.9 | 1.2 |
| only: it recurs on half of all links | 0; 3 | 1.4 | 1.5 | 2.3 |
| only: a wait must be 24 times the peer's lag, and not 8 | 0; 1 | 0.9 | 0.6 | 9.5 |
| **the crowd counts, and the share grows with the lag** | 0; 3 | 0.9 | 0.9 | 2.1 |

My first rule asked for half of the links from a lag of 6 ms on, and had the same figures. But ten real nodes of five cells lag by about that much on a shared machine, and one that lost 10% of its packets was then found after 9.6 s, in place of 2.8 (one run each).
With the final rule both builds found it after 1.5 to 1.6 s, in two runs each on a quieter machine, where the lag was 2 ms.

The real run had about five times as many verdicts as the replay. It had four busy cells on each machine, of which any one convicts it, and their loops add to the round trips.

A sick node's idle queues were not in the drain's way. They are handed over by the shelf, in the scheduler's last class, and the two nodes that fell sick in mid-drain ended their drain's moves after 8.1 and 8.5 s, like the others.

A node whose own traffic fills the paths to several peers can still be called slow. The fix has not yet run at full size.

## Tests

`peer`: `TestAFewSlowLinksInACrowdAreNotTakenForMost`, `TestOneHiccupOnANetworkThatLagsConvictsNobody` and `TestALossyLinkIsFoundAmongManyNodesWhetherOrNotTheyLag`.

## Cost

The table has it for a loss of 20%. Among peers that lag, a loss of 5% was found after 5.5 s, and now is not within 10. Among 48 quiet ones it takes 2.3 s in place of 1.3. A capped or delayed link is found at most 0.2 s later.

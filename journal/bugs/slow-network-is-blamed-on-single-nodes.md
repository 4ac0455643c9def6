# When the whole network slows down at once, nodes blame their own links

Status: fixed

## How it showed

[An independent search for false verdicts](../sick-links.md#an-independent-search-for-false-verdicts) saw `links_slow` name a sound node for 13 s, as a flood began. Such a node hands over its leaders.

It repeats with the load of `scenarios/drain-overloaded.yaml`, on nine nodes in three zones and three cores, with the lab's proxies at 30 ms a round trip. Four runs named 1, 7, 6 and 4 nodes, and three without proxies named none. No run lost a message.

## Cause

The proxies share the starved cores, so most links do become slow together. At the verdicts, round trips had waited up to 0.9 s, and the node's own loop only 27 to 185 ms.

A node excuses a slow round trip by the lag that its peer reports, or if most peers call themselves sick. Both reports are late: a lag must last two beats, and then cross the slow link.
A verdict then stood for at least 10 s, whatever the node heard next.

## Fix

Under cluster version 4, a node at once tells each peer if most of its links to other machines are slow. That needs less evidence than a verdict does.
The peer counts such a node as it counts a sick one. If most peers give notice within 3 s of a verdict, it is withdrawn.

In simulated time we slowed every link of three and of six nodes, in six ways and with six seeds each. That is 324 nodes.

| rule | false verdicts | their length in all |
|---|---|---|
| before | 164 | 1,805 s |
| withdraw a verdict once half of the peers report a lag of 150 ms | 186 | 297 s |
| notices, on the evidence that makes a link slow for a verdict | 9 | 14 s |
| **notices, also for one late round trip or one unanswered question** | 7 | 0.7 s |

In the real scene, two runs before named 6 and 5 nodes, for 10 to 13 s each. Two runs after named 1 and 2, for 0.3 to 0.7 s.

One bad link causes no notice to its own node. We timed the true verdict on a lossy, a capped and a slow link, in 96 simulated runs of three and five nodes. The times were the same whether the notices counted or not.

## The second fix

Until a notice arrives, a node hears exactly what it would hear if only its own link were bad. So the handover, which must be prompt, can still be needless, and may cost some elections.
The warning need not be prompt. Bad links now make a node only [suspect](../one-verdict-on-health.md#links) for 3 s, and no warning names it meanwhile.
Once most peers have given notice, and for as long as most of them lag, status says that links are slow, and names nobody. A network on which the notices need over 3 s can still have a node named until they arrive.

## Test

`core`: `TestStatusBlamesNoNodeForASlowNetwork`, `TestNoNodeBlamesItsOwnLinkWhenAllBecomeSlowAtOnce` and `TestAVerdictOnALinkIsWithdrawnOnceThePeersSayThatAllAreSlow`. `peer`: `TestTheCellsOfOneSlowMachineAreNotTakenForASlowNetwork`.

## Cost

While its links are slow, a node sends each peer four empty messages a second. A node with a bad link is not named while half of its peers give notice.

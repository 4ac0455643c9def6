# Keeping a burst from holding up light connections

**Problem.** A turn runs every event that waits. When one connection sends a message to each of 3,000 idle queues, each loop on the way gets a turn of 1,000 to 3,000 entries, and another client's confirm waits for several of those.
In `scenarios/burst.yaml` the light connections' p99 rose from 3 ms to 85.

| option | verdict |
|---|---|
| End a turn after so many events, or so long | Not built. A frame from a peer is one event, and a link keeps its order, so a light message would still wait behind the burst on every link. |
| Serve the newest events first | Not built. It needs a rule for order in every layer. |
| Charge every entry to the node's account of bytes on their way, as for fanouts of over 1,024 queues | Not built. That account knows tenants and queues, so it cannot tell two connections of one vhost apart. |
| **Hold the burst at its gateway** | Chosen. A channel may have publishes on their way to only so many idle queues, and each answer admits the next. Nothing downstream changes. |

Queues that do not answer give up their places after 20 ms, so a channel always reaches 6,400 idle queues a second.

These are single runs on a quiet 32-core machine, with eight bursts each. The steady p99 was 3 to 6 ms.

| idle queues at once | one message to a fanout: light p99, ms | its confirm, ms | 3,000 publishes: light p99, ms | their last confirm, ms |
|---|---|---|---|---|
| any number | 84 | 99 | 86 | 109 |
| **128** | 22 | 173 | 53 | 300 |
| 48 | 11 | 220 | 56 | 245 |

**The burst pays for it,** by taking about twice as long. We kept 128 and not 48 because a burst takes a round trip for each part, and round trips between zones are several times as long as here.

The log also asks for 64 checkpoints in a turn, where it asked for 1,000. That was not measured alone.

## What did not help

Separate publishes still delay light connections more than a fanout does. We guessed at the gateway's own turn, which may hold 4 MiB of one connection's frames, and limited a connection to 256 KiB (branch `drain-connection-turn`).
In one run each, the light p99 was 41 ms with that limit and 35 without, and the bursts took 139 and 144 ms. So it was left out. The first burst also looks up all of its queues in the metadata, which nothing bounds; that is the next suspect.

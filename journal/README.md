# Journal

One file for each decision, written when it was made: the problem, the options and their numbers, and the wrong guesses.
Figures in these files belong to the commit of their day. The current ones are in [docs/performance.md](../docs/performance.md).

| the main job | |
|---|---|
| [single-server-changes](single-server-changes.md) | the order of steps in a move, and its exhaustive check |
| [pacing](pacing.md) | a rate beat a window; the metadata leader was the rest of the tail |
| [snapshots-off-the-loop](snapshots-off-the-loop.md) | freeze on the loop, encode and decode off it |
| [silent-stalls](silent-stalls.md) | a stall that was the lab's error, two that were real, and the pace of repair |
| [placement](placement.md) | few neighbours, without losing balance |
| [metadata-feed](metadata-feed.md) | a node's cost follows what it hosts |
| [scale](scale.md) | what broke first at each size |
| [baseline](baseline.md) | the first whole version, and its figures |

| the way of a message | |
|---|---|
| [one-loop](one-loop.md) | batching by turns, Raft without ticks, snapshots that are pulled |
| [sessions](sessions.md) | why an election or a move is invisible to clients |
| [delayed-acks](delayed-acks.md) | one entry a message, against eager acks and commit notices |
| [routing](routing.md), [routing-leases](routing-leases.md) | routing on knowledge that may be stale |
| [cut-off-nodes](cut-off-nodes.md) | when a node should let its clients go |
| [gateway](gateway.md), [transport](transport.md) | what a connection and a frame cost |
| [cpu](cpu.md) | waking threads, and fresh memory |
| [polling](polling.md) | one thread reads all the peers, in rounds |

| disks | |
|---|---|
| [shared-log](shared-log.md), [log-or-pebble](log-or-pebble.md) | one log for all groups, against Pebble |
| [sync-spacing](sync-spacing.md) | syncing less often, to confirm sooner |
| [crash-recovery](crash-recovery.md) | telling a tear from corruption |
| [old-disks](old-disks.md) | telling an old disk from a crash |
| [recovery](recovery.md) | going on from a minority |

| checking, and people | |
|---|---|
| [bugs](bugs.md) | each bug, and what found it |
| [checking](checking.md), [fault-runs](fault-runs.md), [simulator](simulator.md) | the three ways that it is attacked |
| [final-black-box-check](final-black-box-check.md) | the last independent check, with its failed runs |
| [test-changes](test-changes.md) | every change to a fault test, judged by someone else |
| [compatibility](compatibility.md) | what real clients found |
| [operator-surface](operator-surface.md) | the commands, the API and the console |

## Targets that were missed

| target | measured | why, and what to try |
|---|---|---|
| confirm p99 of 20 ms during a drain | 27 to 48 ms, by machine | 48 nodes share one disk and 20 of 32 cores before anything moves, and a new metadata leader has long turns. Spread its reports over more turns; make a move cost fewer entries. [pacing](pacing.md) |
| the same with 6 GB of backlog | 43 to 204 ms | The copy competes for that disk. This was measured while a deep queue's snapshot still stopped its leader's loop. [snapshots-off-the-loop](snapshots-off-the-loop.md) |
| 10 ms steady, and 20 ms at 60,000 a second | 6 to 16 ms; 85 ms | Waking threads, and one sync for next to every message. [cpu](cpu.md) |
| twice the steady p99, on 48 machines | 5.6 times in one run of four | Not traced. [scale](scale.md) |
| a node's cost flat up to 1,000 nodes | flat when idle, not under load | Clients at random nodes need a link to every leader. [scale](scale.md) |
| a rack cut off: three copies 10 s after the grace period | 10.8 s on a busy machine; since then 8.5 and 4.7 s, with data in memory | Probably the CPU that the lab's proxies take. [cut-off-nodes](cut-off-nodes.md) |

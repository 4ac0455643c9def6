# Placing by disk and by load, and holding only the publishers concerned

## The problem

At `97d89e8` the planner counted copies and knew nothing of disks. On 48 machines with 8 GB disks and 60 GB of uneven backlog, a routine drain took one node past its alarm while the
median node held 4.3 GB. One alarm blocked every publisher of the cluster, nothing was logged, and status said "Converged". With disks of two sizes, the small ones filled at 45% in all.

So there were three faults: moves ignored room, a local shortage was made global, and status answered only "is anything moving?".

## Planning

Bytes and traffic now cause moves. Before, bytes only chose among moves that were due anyway. [docs/capacity.md](../docs/capacity.md) has the rules.
Each has one threshold to start and a lower one to stop, and a queue that alone explains its node's excess is left where it is.

Planning for 1,000 nodes and 250,000 queues, in ms, as medians of three on a machine that ran nothing else
(`go test ./internal/control/placement -run xxx -bench 'Plan.*/1000_nodes' -benchtime 3x`):

| | nothing | lose a node | drain a rack | drain a tenth | add a node | add a rack | add to each | replace a rack |
|---|---|---|---|---|---|---|---|---|
| `97d89e8` | 75 | 64 | 192 | 191 | 69 | 230 | 230 | 213 |
| now, the same input | 105 | 83 | 249 | 252 | 86 | 303 | 253 | 251 |
| now, with disks, bytes and traffic | 74 | 86 | 263 | 284 | 114 | 374 | 412 | 355 |

The worst is 1.8 times, against a target of 2.

**A wrong guess.** I shed bytes first and evened out the counts afterwards, since bytes matter more. An empty new node then took the large queues of whoever was fullest: it got 133
neighbours, and planning took 2.6 times as long. In the other order it gets 35, and the counts have evened out most of the bytes before shedding begins.

## What load is

A regression of each node's CPU on its counters, with 12 nodes on one 8-core machine, gave 111 µs for an entry on a leader, 37 for one on a follower, 5.3 for a message at its leader, and 17 for
a message to or from a client (R² 0.71). The same fit on a busy shared machine had an R² of 0.19. An entry costs twenty times as much as a message in it, so ten quiet queues outweigh one
that batches well, and counting messages would rank them wrongly. The cost of bytes is an estimate.

The first version measured each replica where it ran. The simulator showed a follower that was catching up being taken for a busy one. Only leaders measure now.

The busiest node's CPU over the median, 60 s after the busy queues changed, in three alternating runs (`drover-lab run scenarios/shifting-traffic.yaml --set rate=8000`):

| | `97d89e8` | `925f991` |
|---|---|---|
| as in the file | 1.20, 1.16, 1.13 | 1.06, 1.06, 1.03 |
| one publisher a queue, `zipf=1.1` | 1.17, 1.12, 1.12 | 1.05, 1.09, 1.04 |

Two full runs had 1.02 and 1.14, and then no move in ten minutes. The old commit also meets the target of 1.3 here, because a node's fixed cost of about 0.3 cores dominates at this
rate, so the scene shows a gain but is not a hard test. These runs came before the weights were refitted to the regression above.
Afterwards, at `1e71ad6`, four runs had 1.06, 1.04, 1.07 and 1.02. The last went on for eight minutes, with no move.

## Holding publishers

Only the last of these was built. The others were rejected by reasoning.

| | |
|---|---|
| The leader stops taking a session's requests | Acks are in the same numbered stream, so it would block what frees the disk |
| Nack | A publisher without confirms loses its messages |
| The gateway holds a credit for each disk | It does not know where a queue's copies are, or which queues a dead letter will reach |
| **The leader replicates "deferred" in place of the publish; the session keeps the message, and sends it again when told** | Order and deduplication survive an election, and acks pass |

A flag in the metadata is too slow at 300 MB/s, and is not there without a majority. So every frame between peers says how many more bytes that disk may be sent.

## What the simulator found

`make sim STORM=Cramped SEEDS=0:300` plays the usual storm on small, uneven disks that backlogs fill.

- A dead letter that was refused for want of room was read as taken, and lost.
- Refused dead letters could wait for good, because their session did not look for the new leader.
- The window lets one message too many in. A follower can drop it, but a leader must write what it has proposed, so it now asks its own log first.
- Blocks that a receiver had pulled were not counted until the disk was next measured. The room of a copy that had just arrived was reserved again, and transfers filled disks to 100%.
  Fixing that took the failing seeds from 7 in 120 to 2.
- A full disk took a snapshot of up to 16 MiB if that made its copy smaller, even when its log could not write it.

**Open at the time, and [fixed since](tiny-disks.md).** Every third seed has tiny disks, on which one entry can outweigh a segment and the whole reserve. Of seeds 0 to 599, 15 of those 200 fail, and none of the other 400. In one, an orderly stop
returns "no space left". In the rest no check of safety fails, but the cluster does not come to rest.
The two kinds that I traced:

- A log whose pending batch is larger than its spare files and the free space stalls until somebody frees a few bytes. It cannot free its own cold files, since that must be logged first.
- Two of a queue's three voters are both full, and both lack an entry that they cannot afford. Their replacement has caught up, but its promotion is behind that entry.

The second came back in `make test`. The window ignored a batch's size, so 266 KB was proposed to two followers with 120 KB free, and even the consumer's
subscription waited behind it. Now each node also says how large a write it can take, and the leader holds the publisher back instead. Another program that fills
two disks after the proposal can still cause it.

At real sizes each needs tens of megabytes to be in flight to a disk that has lost its whole reserve within a second, which another program could do. A cure for both is to let
the leader send a snapshot to a follower that refuses entries, and to keep one spare file as large as the largest message.

## The drains

Each run checked every message, and found no violation. One run each on virtual machines with 2 cores and 8.35 GB disks, at `1e71ad6`, with `drover-lab load --scenario` and `drover-lab await`:

| `scenarios/` | machines | cluster before, after | fullest before, after | moved of needed, GB | took; the dry run said | confirm p99 before, during | blocked |
|---|---|---|---|---|---|---|---|
| `drain-rack-half-full.yaml` | 48 | 48.3%, 57.5% | 54.1%, 57.6% | 30.5 of 30.6 | 22.8 s; 49 | 15, 37 ms | 0 |
| `drain-rack-nearly-full.yaml`, with 23 GB of backlog | 12 | 71.2%, 85.1% | 75.9%, 85.8% | 11.7 of 11.8 | 21.2 s; 66 | 8, 28 ms | 0 |

The first is the drain that began all this, with 59 million messages. No node raised an alarm in either. The dry runs foretold 58% and 87% for the fullest node. Their times were two and three times too long:
I had guessed 30 MiB/s for the node that receives most, and it was about 65 and 95. The estimate now assumes 50.

On one shared machine, with the disks in memory, so the times mean little:

| `scenarios/` | cluster before, after | fullest before, after | moved over needed | blocked |
|---|---|---|---|---|
| `uneven-disks.yaml` | 62.4%, 71.2% | 69.0%, 72.9% | 1.05 | 0 |
| `drain-rack-nearly-full.yaml` | 72.0%, 86.5% | 77.6%, 89.3% | 1.00 | 0 |

The first was asked to fill at 300 MB/s, and reached 248 (744 with the copies).

Shedding is not free while disks fill fast, and "moved over needed" covers only the drain. While these two filled, 35 and 24 GB were written, and 5.8 and 5.5 GB were moved.
On the virtual machines, where the disks filled in about a minute, it was 23 GB for 180, and 18 for 69.

A harder run blocked a publisher (`drain-rack-nearly-full.yaml --set 'disks=[1500MB]' --set backlog.bytes=3950MB --set queues=600 --set rate=300`). It fills 5% of every disk a second, up to 80%.
Near the end of that, nodes touched their alarms for under half a second each, probably because a message is in the log and in a cold file for a while, and hundreds of moves were planned and taken back.
One connection was blocked, and the fullest disk reached 95.5%; before the reservation was fixed, five and 97.6%. The drain that followed raised no alarm, and left the cluster 91% full.

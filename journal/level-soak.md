# Why the soak was not level

## The problem

The hour-long soaks passed their limits, but every third used more than the last. For seed 9302, which restarts no node, a node had
81, 88 and 94 MiB of memory, and 44, 54 and 61 MiB of disk ([checking](checking.md#is-it-level)).

We ran that soak again, and took every node's heap profile and metrics once a minute. Beside it ran variants, each changed in one way.

## Disk: the soak itself fills four queues

Four of its queues start with 8 MiB between them. They are written to like the others, and **have no consumer until the end**. After 47 minutes
they held 54 MB. With three copies on about nine nodes, that is 6 MiB more for each node in each third of an hour. The log lets old files be up to half
dead, which accounts for the rest. So the disk is right to grow, and no broker could be level in this soak. We did not change its workload.

The control sends those queues nothing after filling them. It is now `--fixed-backlog`, and is run beside the soak, not in its place.

## Memory: two things that were kept for no use

- **Send buffers only grew.** A spare buffer of `peer`, or a pooled one of `transport`, sooner or later met a large message or a piece of a snapshot.
  It kept that size, up to 2 MiB, because heartbeats kept it in use. `peer`'s alone were 7 MiB a node after 6 minutes and 9 after 43: about
  40% of the live heap. Now it drops its spares each second, and `transport` pools large buffers apart, where they can fall out of use.
- **A backlog that was being moved stayed in the log's cache** for 10 s, up to 32 MiB, though nobody was about to read it. So memory followed
  the four queues. A chunk that is mostly staged or copied bodies now goes at the next tick.

| with a fixed backlog of 48 MiB, 6 to 9 minutes | memory, MiB | live heap, MiB |
|---|---|---|
| cached for 10 s | 80 | 21 |
| **until the next tick** | 75 | 14 |
| only until it is durable | 74 | 15 |

The last gains nothing more, and would send the fresh entries that share such a chunk to the file every time.

## After

Seed 9302, means for a node. The last three rows were stopped early, before their histories were judged, and shared a busy machine.

| | minutes | memory, by thirds | disk, by thirds | live heap, by sixths | live log, by sixths |
|---|---|---|---|---|---|
| before | 60 | 81, 88, 94 | 44, 54, 61 | | |
| before, control | 39 | 71, 75, 77 | 36, 40, 41 | | |
| after | 30 | 66, 69, 70 | 41, 47, 52 | 12, 12, 12, 12, 12, 12 | 8, 11, 12, 13, 15, 17 |
| after, control | 30 | 65, 67, 68 | 37, 39, 40 | 11, 12, 12, 11, 11, 12 | 7, 8, 8, 8, 8, 7 |

A soak now prints the last two columns. Disk less live log was 34, 32, 37, 35 and 37 MiB after the first sixth. Resident memory still gains about 1 MiB in the last third
while the live heap does not; we did not trace that. Goroutines stayed at 75 to 80.

No cost in speed could be told from the noise, which was large. Before and after, in alternate runs:

| | before | after |
|---|---|---|
| `saturate-1000-queues`, messages a CPU-second, median of 3 | 31,000 | 34,000 |
| the same with 32 KB messages, median of 6 | 1,750 | 1,670 |
| `drain-rack-backlog`, seconds, 2 runs | 36.8, 24.6 | 32.8, 17.7 |
| its nodes' memory, GiB | 6.0 | 4.9 |
| that on 8 nodes, at idle priority on a full machine, median of 14 | 3.7 | 4.1 |

## What does grow without bound

Five nodes were put through 20,000 each of three cycles, and their heap profiles compared: connect, consume, publish and drop; declare, bind, use and delete a queue and an exchange;
and use an exclusive queue. Connections left nothing, and goroutines did not grow.

- **A tombstone** stays for each queue of which a node has ever erased a copy: 53 bytes of heap, and a record of about a dozen bytes. It keeps a late message from reviving
  the copy. Moving the same queue again adds none. A million deleted queues cost a cluster 160 MB in all. [They are merged now.](bugs/tombstones-grow-for-ever.md)
- **A session record** stays in a queue for each node that has ever used it, so that no duplicate is late enough to apply twice. Reconnecting or restarting adds none;
  replacing a node's disk does. That is from reading the code: we did not measure it.

## Wrong guesses

We suspected tombstones, sessions, and log files that the soak "had not yet filled". The log reaches its size in the first five to ten minutes. Nobody had asked the queues how deep they were.

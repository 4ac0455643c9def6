# Our log, or Pebble

## The problem

[shared-log.md](shared-log.md) chose to write a storage engine, by reasoning alone. That is about 2,500
lines which must never lose a byte, where Pebble has years of production behind it. So the other side
was built, and both were measured under the same broker.

## The other side

Commit `f72939a` serves `internal/raft/wal`'s API from Pebble v2.1.7 under `-tags pebble`, in half as many
lines. The next commit removes it. It was given what we could think of:

- One synced batch for all that waited, encoded off the loop. One hard state per group and batch.
- Range deletes. Checkpoints are asked for after 16 MiB, so that dead bodies go before a flush.
- Memtables of 64 MiB, values from 512 bytes in blob files, no compression, up to 3 compactions.
- Our cache of recent writes in front, so a consumer that keeps up never reads from it.
- cgo, which keeps its memtables out of Go's heap.

Only this one tuning was tried. It passed the lab's checks in every run below, and in
`every-event.yaml`, which restarts, wipes and cuts off nodes.

## Numbers

An otherwise idle 32-core virtual machine; a sync took 0.19 to 0.37 ms. The two builds ran in turn, three
times each. Each cell has **the three runs in order**. CPU and memory are all brokers together. Bytes
are all that the disk wrote in a run. The change was measured on top of `f79f1b1`, so both sides lack
the later speed-ups, of which `aa754a8` bears on this. To repeat: `compare/store.sh` at `f72939a`.

| | our log | Pebble | Pebble's median over ours |
|---|---|---|---|
| **`saturate-1-queue`, 8 s** | | | |
| 1,000 messages a second | 168, 176, 192 | 240, 241, 254 | **1.37** |
| confirm p99, ms | 105, 106, 82 | 42, 42, 40 | **0.40** |
| CPU per message, µs | 35, 35, 31 | 29, 30, 28 | **0.84** |
| memory, MiB | 328, 295, 257 | 896, 848, 871 | 2.95 |
| kB written per message | 3.30, 3.30, 3.30 | 3.84, 3.86, 3.86 | 1.17 |
| **`saturate-1000-queues`, 8 s** | | | |
| 1,000 messages a second | 127, 138, 154 | 140, 163, 174 | **1.18** |
| confirm p99, ms | 393, 293, 270 | 367, 222, 224 | **0.76** |
| CPU per message, µs | 50, 47, 42 | 61, 53, 50 | 1.13 |
| memory, MiB | 775, 806, 783 | 1,255, 1,312, 1,234 | 1.60 |
| kB written per message | 3.30, 3.29, 3.30 | 6.27, 6.32, 6.35 | 1.92 |
| **`steady`, 48 nodes, 8 s** | | | |
| confirm p50, ms | 9.6, 8.6, 7.2 | 8.0, 7.7, 6.9 | **0.90** |
| confirm p99, ms | 28.9, 18.7, 15.9 | 19.1, 19.3, 14.1 | 1.02 |
| CPU per message, µs | 1,451, 1,447, 1,460 | 1,543, 1,517, 1,538 | 1.06 |
| memory, MiB | 2,370, 2,393, 2,383 | 3,411, 3,427, 3,444 | 1.44 |
| kB written per message | 12.8, 13.2, 14.1 | 12.3, 12.6, 13.3 | **0.96** |
| **`drain-rack-backlog`, at 3 GB** | | | |
| done, s | 7.2, 7.5, 8.9 | 15.7, 9.4, 9.0 | 1.25 |
| worst 5 s of confirm p99, ms | 255, 173, 116 | 317, 167, 124 | **0.97** |
| longest stall, ms | 525, 351, 310 | 530, 387, 315 | 1.10 |
| cores while moving | 20.9, 20.1, 21.0 | 19.7, 21.7, 21.5 | 1.03 |
| memory while moving, MiB | 7,082, 7,267, 6,807 | 13,468, 13,266, 13,211 | 1.87 |
| filling, 1,000 messages a second | 260, 383, 410 | 225, 269, 279 | 0.70 |
| emptying, 1,000 messages a second | 261, 279, 294 | 249, 274, 280 | 0.98 |
| GB written | 14.8, 15.1, 15.6 | 26.6, 26.7, 25.7 | 1.76 |

Bold is where Pebble is ahead. The host was busy during Pebble's first drain (its virtual CPUs waited
163 s in all, against 2 to 67 s in the other runs), so 15.7 s says little. Our first two runs of
the other scenarios waited more than Pebble's did (19 and 15 s, against 6 and 10).

## The wrong guess

We expected a purpose-built log to win everywhere. **On three saturated nodes Pebble was faster.**

Most of the gap on one queue is not the store. Our log drops cached buffers as soon as they are
dead, which leaves a tiny heap, which Go then collects all the time. The Pebble build keeps its whole
cache, and so collects less often. The same scenario for 4 s with `GOGC=400`:

| | our log | Pebble |
|---|---|---|
| 1,000 messages a second | 235, 230, 253 | 245, 256, 265 |
| confirm p99, ms | 54, 55, 56 | 40, 40, 38 |
| CPU per message, µs | 28, 28, 25 | 29, 28, 27 |
| memory, MiB | 807, 769, 762 | 1,573, 1,595, 1,576 |

At equal memory the two are about level in rate, and Pebble's p99 is still better. A profile of the leader
shows two costs that only ours has: `growTail` allocates and moves the open batch on the loop (5% of all
CPU, against 1.5% for the other's cache), and `evacuation.scan` reads old segments (6%).
Why Pebble is ahead with 1,000 queues was not looked into.

## The rematch

After the memory fix of [cpu.md](cpu.md): `f72939a`'s store on top of `bc502b4`, this time without cgo, against our log at
`2159858`. The same kind of machine, in turn, 5 s each, no violation. Cells are the **median (worst) of three**.

| | our log | Pebble |
|---|---|---|
| **`saturate-1-queue`** | | |
| 1,000 messages a second | 270 (263) | 268 (61) |
| confirm p99, ms | 38 (39) | 36 (432) |
| CPU per message, µs | 25 (25) | 28 (65) |
| memory, MiB | 1,286 (1,517) | 1,288 (1,302) |
| **`saturate-1000-queues`** | | |
| 1,000 messages a second | 148 (101) | 161 (54) |
| confirm p99, ms | 289 (389) | 237 (758) |
| CPU per message, µs | 39 (54) | 51 (110) |
| memory, MiB | 1,318 (1,684) | 1,374 (1,575) |

On one queue they are now level. On 1,000 Pebble's median is 8% ahead, which is within our spread, for 30% more CPU per
message. Our lead in memory at saturation is gone. The host was busy, most of all in the first round, which gave both sides'
worst rates on 1,000 queues, and Pebble's on one; those say little about either store.

## Why ours stays

- **The main job.** With a backlog it fills 1.4 times as fast, and its slowest drain was as quick as
  Pebble's quickest, with 53% of the memory and 57% of the writes.
- **A body is written once.** Pebble writes it again whenever it outlives a memtable. This disk takes
  gigabytes a second, which hides that. A cloud volume with a cap on throughput would not.
- **The simulator** replays the real log from a seed, with power lost at any write. Pebble runs its
  own goroutines and timers, so the simulator would have had to test a stand-in.
- **A drained disk holds no body.** Pebble's side had to copy itself into a new database for that.

Without the last two it would be a close call. Neither store is where a 48-node cluster spends its CPU.
Not measured: slow disks, restart time, and runs long enough for Pebble's compactions to settle.

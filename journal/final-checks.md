# What the final commit was put through

The product is `9fb2dea`. Later commits change only documents, comments and tests. Every check below ran on it, on new seeds, and all passed at the first try.
We froze the product seven times, because each of the first six freezes turned up a bug ([simulator](simulator.md#4-million-more), [black box](final-black-box-check.md), [bugs](bugs.md)).

| check | how much |
|---|---|
| simulator, half of it ambushes | 400,000 seeds |
| `drover-lab chaos --seed 18000 --runs 75` | 3.1 million confirmed |
| the same from 18100, with `--nodes 16 --racks 4 --queues 1000 --rate 2500` | 20 runs, 5.3 million |
| the same from 18200, with `--nodes 48 --racks 6 --queues 12000 --rate 3000` | 5 runs, 2.3 million |
| [the independent black-box check](final-black-box-check.md), with six old seeds | 279 runs, 15.7 million |
| [true power loss](../docs/performance-scale.md#power-loss), on 6 machines | 5 cuts, 1.0 million |
| four soaks of an hour | 6.0 million |
| `make planted` | six bugs, all caught |

A pass is not a proof. The simulator's last two finds came once in about 600,000 seeds, and the black box's once in about 150 runs.

## The soaks

Means for a node, by thirds of the hour. Two seeds never restart a node, which would hide a leak.

| seed | backlog | restarts | memory, MiB | disk, MiB | open files |
|---|---|---|---|---|---|
| 9473 | fixed | yes | 63, 65, 64 | 37, 37, 37 | 47, 48, 48 |
| 9474 | fixed | no | 72, 74, 76 | 38, 43, 37 | 48, 49, 49 |
| 9471 | growing | yes | 64, 66, 69 | 42, 54, 60 | 48, 49, 49 |
| 9472 | growing | no | 71, 76, 77 | 41, 56, 61 | 48, 49, 49 |

With a fixed backlog, disk and open files are level, and so is the live heap, at 11 or 13 MiB. Without restarts, resident memory still gained 2 MiB in each third.
The four deep queues of those soaks are moved, but get no publishes. In the usual soak [they grow](level-soak.md), from 9 to 25 MiB of live log a node, and the disk follows.
Four such soaks on d4f74d1 gave nearly the same figures.

## Earlier, at b691ee7

All of this ran on seeds that had not been used, and no failed run was repeated.

| check | how much | result |
|---|---|---|
| simulator, `make sim SEEDS=2000000:2020000` | 20,000 seeds | passed |
| `drover-lab chaos --seed 11000 --runs 75` | 3.0 million confirmed | passed |
| the same from 11100, with `--nodes 16 --racks 4 --queues 1000 --rate 2500` | 20 runs, 4.8 million | passed |
| the same from 11200, with `--nodes 48 --racks 6 --queues 12000 --rate 3000` | 5 runs, 2.2 million | passed |
| the independent black-box check, with two kept seeds | 265 runs, 19 million | one failed, [by the checker's own error](test-changes.md) |
| [true power loss](../docs/performance-scale.md#power-loss), on 6 and 16 machines | 10 cuts, 2.5 million | passed |
| two soaks of an hour, as in `make soak`, seeds 9301 and 9302 | 3.1 million | passed |
| two shorter soaks, [overloaded](#is-it-level) | 13.5 million | one failed its limit on disk |
| `make planted` | six bugs | all caught |

**Twenty thousand seeds were too few to meet the failure that we then knew of**, which came about once in 40,000 ([simulator.md](simulator.md)). And the 666,750 seeds
just before the freeze found five other bugs, one of them two leaders of the metadata. So more are likely to remain.

### Is it level?

Means for a node, by thirds of each soak:

| soak | memory, MiB | disk, MiB | open files |
|---|---|---|---|
| 9301: an hour of every fault, at 400 messages a second | 68, 71, 75 | 44, 51, 62 | 47, 49, 49 |
| 9302: the same with no restarts | 81, 88, 94 | 44, 54, 61 | 47, 49, 49 |
| 9303: 24 minutes of that, at 5,000 a second | 110, 117, 122 | 97, 129, 163 | 54, 56, 57 |
| 9304: 7 minutes, at 15,000 a second on 7 queues | 124, 162, 187 | 319, 718, 1,153 | 63, 90, 117 |

The two long soaks are within the lab's limits, but disk is not flat in them. We added the other two to find where it stops, and they
were the wrong experiment: a soak's consumers have a prefetch of 16, and at those rates they fall behind. **9304 failed the rule `leak`**, and no other.
Partway through, it had a million messages ready and 750 MB left to move; all were consumed in the end. A 7-minute repeat of 9303, made to read its metrics,
passed and went from 35,000 ready to 67,000.

Where consumers keep up, disk is flat. Six nodes at 20,000 a second, with no faults or moves, each stayed at 80 to 96 MiB while writing 1.1 to 1.8 GB.
That is five or six log files, which the hour-long soaks had not yet filled. So we believe that nothing leaks from the log, but **no soak has shown the plateau
under faults, and none explains the 3 to 7 MiB of memory gained in each third.** Tombstones and session records are never removed. Both were [traced later](level-soak.md).

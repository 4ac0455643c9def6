# The four targets for a half-dead machine, measured

[The verdict on health](one-verdict-on-health.md) was tuned on faults with fixed rhythms. So before v0.7.0 I drew others at random. **None of the four targets holds for every fault.** The misses are of four kinds, and are named below.

## In simulated time

[This patch](half-dead-table.patch) has both sweeps. Lengths and gaps were drawn on a logarithmic scale. Outside a drain, each stall, pause, sync and frame also varied from half of its mean to one and a half.

- **Alone,** five nodes took 110 publishes a second for 75 s. There were 50 draws each of stalls (0.1 to 20 s), syncs (0.05 to 8 s), pauses (0.1 to 5 s) and delays of the link (0.05 to 2 s each way). Gaps were up to 20 s.
- **In a drain,** 70 draws in each of three roles added slow reads, losses of 2 to 31%, and caps of 16 to 512 KiB/s. Without a fault that drain takes 0.1 s.

| with one half-dead node | target | v0.5.0 | met in | the worst |
|---|---|---|---|---|
| other nodes' clients, in each 5 s from the third second on | twice the steady p99 | 1.3 s | 188 of 200 | 569 ms, against 2.3 |
| its own clients | served, or closed within 10 s | nacked for ever | 197 of 200 | served after 12.0 s |
| a drain, as the target | 10 s more | never | 70 of 70 | 8.6 s |
| as a bystander | | never | 70 of 70 | 8.1 s |
| as the leaver | | 87 s | 69 of 70 | 11.6 s |
| status names the node and the part | 10 s | often never | 170 of 200 | never |

No sound node was ever named. No leaver drew syncs of over 1.8 s. The fixed sweep has those, and takes 13.6 s at 2.2 s and 28.4 at 4.8.

## On real processes

Five nodes shared three cores of a busy machine. Stalls froze the file system, syncs were slowed with `strace`, and pauses were signals. Lengths and gaps varied as above. Each figure is one run.
Alone, the nodes had 30 queues and about 230 publishes a second, with their files in memory. The drain moved 25 queues with 200 MiB, on a disk.

| fault, s | others' p99 before; worst 5 s from the third second, ms | its own clients' longest wait, s | named after, s | drain as target; bystander; leaver, s |
|---|---|---|---|---|
| none | 7; 8 | 0.1 | | 3.6; 1.2; 1.4 |
| stalls of 0.7, gaps of 2.3 | 7; 12 | under 0.1 | 0.9 | 3.7; 2.1; 1.0 |
| stalls of 4.5, gaps of 9 | 5; 5 | under 0.1, and closed at 5.7 | 0.9 | not run |
| syncs of 0.45 | 4; **10** | 0.2 | 0.9 | 1.4; 1.0; 9.0 |
| syncs of 2.6 | 4; **18** | 0.2, and closed at 26 | 0.9 | 1.6; 1.4; **42.9** |
| pauses of 0.35, gaps of 1.7 | 9; **19** | 0.4 | 5.6 | 1.0; 1.2; 1.0 |
| pauses of 1.8, gaps of 4 | 4; 5 | 2.4 | 2.8 | 1.1; 2.5; 1.2, and said that it had not erased |

Three rows are over twice the steady p99, by 1 to 10 ms. This machine cannot settle that: without a fault its 5 s went from 4 to 8 ms.
A first series had its files on the disk that others were using. Its p99 was 6 to 46 ms before the faults, and its worst were 11, 20, 223, 32, 48 and 120 ms. The 223 came 18 s into the fault, and was not traced.

## The misses

| kind | draws | why | what it would take |
|---|---|---|---|
| A link that adds 50 to 70 ms each way | 7 felt, with a p99 of about 300 ms; 4 of them never named, and 2 late | A round trip counts as slow only from 150 ms on. | A lower limit, relative to the peers. A distant zone looks the same, and would lose its leaders. Not built. |
| Short or rare stalls and pauses | 22 named late or never; 5 felt in one period of 5 s | Status names a node once it has lost 750 ms, and its leaders leave at 250. These had lengths of 0.1 to 0.5 s, or gaps of over 12 s. | Naming a node at its first hiccup. That pages operators, and gives up targets, for nothing. |
| A link that adds over 1 s each way | 3 of its own clients' waits were 10.5 to 12 s; 1 was named after 12 s | A first confirm needs several round trips of 3 to 4 s. | Closing such a node's clients. Not built. |
| A leaver whose syncs take over about 0.7 s | see below | A drain ends only once the messages are gone from the disk. | |

One more node, which ran for 23 ms in every 4 s, was named in time, but its link was also blamed for a while.

## The slow leaver

Its copies have moved within about a second. The rest is erasing, for which [the roofline](what-the-system-knows.md#drains) is six syncs in a row. So with these files 10 s cannot be met beyond syncs of 1.7 s.
A trace of one real node had thirteen, and its cold files needed eight beside those:

| syncs | for |
|---|---|
| 3 | the one under way, the tombstones, and one more batch |
| 1 | the recycled files, which go first |
| 2 | the new segment's file and name |
| 2 | the end of a segment that had been prepared from a recycled file, and the first batch of the new one |
| 3 | the catalogs, one at a time, of which the new one must be durable before the old files go |
| 2 | the removal of the old catalogs, and of the files |

[This patch](half-dead-table-erasing.patch) prepares the new segment as erasing begins, and turns to it only once it is ready. So the log never waits for it, which had spoilt the first attempt.
It also writes no catalog for a segment that is about to go, and does not sync a directory from which nothing was removed. These are three runs each, side by side, and no file held a body after any of them.

| syncs of | today, s | with the patch, s |
|---|---|---|
| 0.7 s | 10.1, 10.7, 11.2 | 7.5, 7.8, 7.9 |
| 1.2 s | 15.2, 16.1, 17.7 | 11.2, 11.6, 12.1 |

The three parts were not measured singly. The log's own tests pass with it, but no storm or power cut was run.
**It is not in the product.** It moves the limit only from syncs of 0.7 s to about 1, and the cold files would be next. That did not seem worth three special cases in the code that deletes a log, on the day of a release.
The next thing to try is to write an empty node's few values into a new directory, and to remove the old one whole. That needs about four syncs, and a rule for a start that finds both.

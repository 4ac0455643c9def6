# What the fixes after v0.4.0 cost

Several fixes touch the path of a publish. A message takes 8 more bytes, its header is searched for reserved names, a confirm updates two counters, and every atomic commit has a fourth entry.
We timed `e20a5c5b` and `e21ce47c` in turn, three times each, on a machine with 32 cores that ran nothing else. The fixes were measured only together. No run had a violation.

| | `e20a5c5b` | `e21ce47c` | medians |
|---|---|---|---|
| `saturate-1-queue`, thousands a second | 239, 265, 276 | 254, 281, 262 | 0.99 |
| `saturate-keys`, thousands a second | 189, 184, 183 | 165, 183, 167 | **0.91** |
| `BenchmarkCommits`, one worker, jobs a second | 384, 395, 369 | 315, 332, 319 | **0.83** |
| the same with 64 workers | 6,689, 7,451, 7,097 | 5,264, 5,772, 5,730 | **0.81** |
| `drain-rack`, seconds | 2.90, 2.88, 2.67 | 2.14, 2.47, 2.24 | 0.78 |
| its p99 on nodes that stay, ms | 19.6, 18.2, 18.2 | 19.8, 15.2, 17.8 | 0.98 |

The scenarios ran with `--set steady=5s --set settle=0s`.

Transactions lose about a fifth, which is what [one more entry in four](commits-fail-closed.md) should cost. Order by key loses about a tenth. We keep both.
We did not look for the reason why the drain is quicker. Non-durable queues have [their own figures](replicating-non-durable-queues.md).

## Later fixes

We timed `57a477ab` in the same way, on a slower day. Since `e21ce47c`, a delivery's headers are checked for its library, a queue learns what has been written, and large publishes give way to consumers. No run had a violation.

| | `e20a5c5b` | `57a477ab` | medians |
|---|---|---|---|
| `saturate-1-queue`, thousands a second | 198, 221, 219 | 203, 218, 212 | 0.97 |
| the same with 100 KiB bodies, confirms a second | 2,325, 3,107, 3,009 | 3,628, 3,528, 3,858 | 1.21 |
| its deliveries a second | 772, 1,129, 1,056 | 3,627, 3,528, 3,854 | 3.43 |
| `saturate-keys`, thousands a second | 148, 152, 145 | 140, 140, 138 | 0.94 |
| `BenchmarkCommits`, one worker, jobs a second | 310, 280, 328 | 231, 219, 232 | **0.74** |
| the same with 64 workers | 5,834, 5,709, 5,526 | 4,091, 3,721, 4,030 | **0.71** |
| `drain-rack`, worst p99 on nodes that stay, ms | 23.3, 33.3, 21.4 | 26.8, 30.8, 38.9 | **1.32** |

The large bodies ran with `--set size=100KiB --set window=64 --set prefetch=128`. The drain's length was not read.

Transactions have lost another tenth, and we did not find out to which fix. The ranges of the drain's p99 overlap. We keep all of it.

## With the quarantine of worn-out jobs, and packed letters

We timed `4842acda` in the same way. No run had a violation. The host kept the second run of the new commit waiting for its processors, for 99 s in all.

| | `e20a5c5b` | `4842acda` | medians |
|---|---|---|---|
| `saturate-1-queue`, thousands a second | 243, 265, 265 | 228, 247, 245 | **0.92** |
| `saturate-keys`, thousands a second | 184, 186, 174 | 159, 152, 181 | **0.86** |
| `BenchmarkCommits`, one worker, jobs a second | 346, 390, 397 | 278, 241, 274 | **0.70** |
| the same with 64 workers | 6,396, 7,508, 6,813 | 4,813, 4,688, 4,465 | **0.69** |
| `drain-rack`, worst p99 on nodes that stay, ms | 26.0, 16.9, 21.8 | 20.1, 39.9, 19.8 | 0.92 |

We keep it. None of these loads has a vhost with a limit, so [packing](loans.md#packing-in-place-of-the-loan) is not in them.
Nor is a client that declares an auto-delete exchange before each publish. That now asks the metadata each time, and fell from 1,527 to 286 a second in one run on busy cores.

## v0.5.0

We timed the release, `6f75ac73`, in the same way, but read each scenario's total of confirms, and not its rate. No run had a violation. The host kept the first run of the old commit waiting, for 201 s in all.

| | `e20a5c5b` | `6f75ac73` | medians |
|---|---|---|---|
| `saturate-1-queue`, thousands of confirms | 888, 1,727, 1,867 | 1,743, 1,649, 1,656 | 0.96 |
| `saturate-keys`, thousands of confirms | 992, 1,168, 1,200 | 1,166, 1,083, 1,164 | 1.00 |
| `BenchmarkCommits`, one worker, jobs a second | 373, 375, 399 | 280, 287, 270 | **0.75** |
| the same with 64 workers | 7,188, 6,994, 7,013 | 4,432, 4,957, 4,949 | **0.71** |
| `drain-rack`, seconds | 1.87, 2.52, 2.98 | 3.21, 2.35, 2.53 | 1.00 |

So transactions lose a quarter or more. The loss of order by key is within what runs differ by. We keep all of it.

An earlier try, at `0fbbbf04`, was spoilt: the host kept four of its six runs waiting for 310 to 880 s. The new commit did far worse in two of those, with 682 and 762 thousand confirms on one queue against 1,787 and 1,695.
Its one undisturbed pair had 1,666 against 1,440. Whether the new code suffers more from a starved host was not looked into.

## v0.6.0

We timed it in turn with `6f75ac73`, in the same way. No run had a violation. "Withheld" is how long the host kept each run's processors waiting. The changes were measured only together.

| | commit | `6f75ac73` | withheld, s | that commit | withheld, s |
|---|---|---|---|---|---|
| `drain-rack-dead`, seconds for queues with a majority | `427c2488` | 4.23, 2.95, 4.16 | 2, 33, 10 | 2.18, 3.73, 3.55 | 12, 34, 43 |
| its worst p99, ms | | 21.0, 23.6, 18.9 | | 20.2, 27.8, **55.8** | |
| `BenchmarkCommits`, one worker, jobs a second | | 259, 247, 279 | | 252, 251, 297 | |
| the same with 64 workers | | 4,811, 4,680, 4,642 | | 4,707, 4,466, 4,635 | |
| `drain-rack-dead`, seconds | `395650dc` | 4.32, 3.08, 3.24 | 64, 8, 6 | 3.08, 3.11, 3.27 | 56, 7, 29 |
| its worst p99, ms | | 27.3, 17.9, 16.4 | | 23.4, 25.3, 17.3 | |
| `drain-rack-leader-killed`, seconds | | 3.62, 3.65, 3.45 | | 3.87, 3.15, 4.66 | |
| `drain-rack-dead`, seconds | `2360ef76` | 4.48, 2.31, 2.68 | 11, 15, 12 | 2.70, 2.81, 2.31 | 1, 7, 10 |
| `saturate-1-queue`, thousands a second | `695a2490` | 206, 238, 235 | 2, 1, 5 | 250, 254, 243 | 5, 0, 2 |
| `saturate-keys` | | 158, 175, 165 | | 163, 169, 164 | |
| `saturate-1000-queues` | | 386, 396, 385 | | 392, 404, 384 | |
| `saturate-1-queue` | `3c4c9c46` | 176, 220, 222 | 31, 16, 37 | 202, 208, 249 | 61, 90, 46 |
| `saturate-1000-queues` | | 307, 385, 334 | | **263, 214, 279** | |
| `saturate-1000-queues`, again | `3c4c9c46` | 282, 368, 339, 349 | 36, 4, 24, 12 | 339, 365, 343, 341 | 13, 8, 22, 11 |

We find no cost that is larger than what runs differ by. The low rates of 1,000 queues made us suspect the log's new loads, but those runs had the most withheld, and the next series did not show it.
The one p99 of 56 ms also came with the most withheld, and we did not look into it. A commit that only acks now waits for its queue, and was not timed.

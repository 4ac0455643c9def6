# What an idle node and a saturated loop spend

**Problem.** Forty-eight idle nodes had come to take 1.7 times the CPU that they once did, and three saturated nodes had lost a sixth of their rate.
We guessed at the scans of all replicas for the first, and at many small checks for the second. Both guesses were wrong.

**How it was measured.** Other work kept the machine's load between 80 and 290, on 32 cores, and it counts no instructions. So the builds ran *side by side*,
with their disks in memory, and only figures in one row can be compared. Two builds that should not differ were within about 3% in CPU and 10% in rate.
None of this has run on a quiet machine, or on separate ones.

## Idle: wake-ups

`idle-48-nodes`, with `perf stat` on the brokers for three spells of 4 s. A profile put the runtime's monitor at 29%, its scheduler at 29%, and all the
recurring chores together, scans included, at 3%.

| each on top of the last | cores | context switches a second |
|---|---|---|
| before | 2.35 to 2.39 | 68,000 |
| **delay acknowledgements with a raw system call** | 1.62 to 1.74 | 32,000 |
| **read a quiet link on the poller's thread** | 1.34 to 1.40 | 21,000 |
| **put all chores on one 50 ms grid** | 1.20 to 1.26 | 18,000 |
| again, after a merge: before, after | 2.32 to 2.43, 1.06 to 1.11 | 75,000, 17,700 |

- `TCP_QUICKACK` was set for every heartbeat with an ordinary system call. That wakes the monitor, which then polls every 20 µs.
- [polling](polling.md) feared that reading on the poller would slow one saturated queue. It now does so only for a link that was silent for 16 ms, which a busy one is not.
- A chore may run early, and never late. When a leader's node was paused, queues stalled for 775 to 799 ms before and 790 to 809 after (six nodes, four runs).

At 20 messages a second on three nodes, a message also takes a quarter less CPU: 5.0 and 5.9 ms against 7.0 and 7.6.

**What is left** is mostly heartbeats: four a second to each peer. To write them is 25% of the profile, and most of the rest is waking to read them.
Every scan is still there. The largest, the steward's meter, is 2%. **Not tried:** answering a heartbeat at once in place of the next own one, which would save
up to half of the wake-ups and no packet; and the three 250 ms timers outside the loop, which we estimate at 5%.

## Saturated: entries

`saturate-1000-queues`. The loop is half of the CPU. A queue's entry costs, by these figures, about as much as four of its messages. Each row is one pair of runs.

| an entry that is not full waits | messages an entry | CPU for a message, µs | against |
|---|---|---|---|
| behind one other, for up to 2 of the loop's lags | 8.8 | 64.8 | 6.6 and 67.1, behind three as before |
| **behind one other, for up to 4 lags** | 9.7 | 58.8 | 6.7 and 66.5, as before |
| the same as committed, three pairs | 9.2 to 9.4 | 62.1 to 64.7 | 6.6 to 6.8 and 67.7 to 71.0, as before |
| behind one other, without a bound | 10.5 | 55.2 | 9.4 and 56.2, with 4 lags |
| 4, 8 or 16 lags after the last, even behind none | 12.3, 15.6, 18.2 | 52.5, 52.3, 50.7 | 54.3, 58.0, 56.8, with 4 lags behind one |
| the same with 8, only if requests overlap and the lag has lasted; two pairs | 9.2, 9.0 | 62.5, 69.0 | 66.4, 64.7 |
| behind one other, with a lag that at most doubles from turn to turn | 8.4 to 8.6 | | 9.4 in other runs |

In the three pairs as committed the rate rose by 5, 10 and 34%. Waiting even behind no entry gave 17% more again, but p99 rose by a quarter,
a lone publisher would pay for it, and one long turn would become a wait eight times as long. With guards against those two the gain was gone.
The rule that won never waits longer than for the entry before. It does not wait at all while consumers lack credit.

A lone publisher is unchanged: p50 1.10 to 1.33 ms against 1.10 to 1.30, and p99 5.6 to 6.2 against 5.1 to 6.0. So is one saturated queue, whose entries were full already.

**The simulator's turns take no time,** so only the tests in `queuehost` exercise the rule. We ran the simulator's default tests once with every loop feigning
a lag of 10 ms, and one failed: `TestWithOneCopyFullAndAnotherDeadConsumingAndPurgingWork`, with segments of 64 KiB. A follower whose disk has just filled takes an append
that is larger than its spare files, and its log stalls. That is older than the rule, and is **not fixed**: over 40 seeds it fails 17 times without the rule and 29 times with the
feigned lag. With that lag and segments of 512 KiB, no seed fails.

## Saturated: checkpoints

In `saturate-1-queue`, 7 to 9% of the loops' time went on encoding thousands of unacked messages, once for every 2 MiB of log. **A state of over 16 KiB now waits
until the log is 128 times its size, or asks for the room.** That share fell to under 1%, and the CPU for a message from 29.3 and 28.8 µs to 28.4 and 27.9.
The rate's change was within the noise. A restart may replay more: the two or three segments after which the log asks.

## The thinly spread cost stayed

It is mostly copies and cache misses. `memmove` is 14% of the loop with 1,000 queues, since a body is copied about 14 times on the loops of three nodes. Shares of the loop:

| | |
|---|---|
| new chunks for the log's cache, cleared and filled | 4% |
| the hash of each entry | 3% |
| copying a frame into the transport's batch | 3% |
| all reads of the clock | 2% |
| the checks for room, with `Room()` | 2% |
| `Status()` and `LiveBytes`, each the first touch of its memory | about 1% each |

The mark after each sync and the check of a file's name did not show, since a saturated node makes few syncs. The second is not on the loop.

| tried, and not kept | result |
|---|---|
| larger cache chunks, TLS and read buffers sized at once, no clearing for a message to the node itself | 17% fewer bytes allocated; CPU 3% worse, 2% better and 1% worse |
| segments that age four times as slowly, and so fewer checkpoints and evacuations | CPU 3% better, for four times the log on disk |
| a cache three times as large | CPU 1% better |
| both | CPU 4% better |
| profile-guided optimisation | CPU 5% and 0% better, for a profile in the tree that goes stale |

**Not tried:** handing a frame's buffer to the transport in place of a copy, and writing entries from their parts.

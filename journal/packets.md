# Where a message's CPU goes on separate machines

## The profile

Twelve virtual machines of 2 cores, each at the headline's load: 1,250 msg/s, 250 queues and 208 connections a node, and no backlog.
Their network is a user-space tunnel. A machine used 1.28 cores, **a millisecond for each message**, and waited 0.2 more for its host.

| of 1.28 cores | |
|---|---|
| the tunnel and the kernel, outside Drover | 0.81 |
| Drover's system calls | 0.15 |
| of those, writes to sockets | 0.06 |
| the rest of Drover: Raft, queues, TLS, allocation, scheduling | 0.32 |

`peer`, `transport` and `session` have next to no time of their own. So nothing that Drover computes can halve the cost; only fewer packets can.
A node made 3,600 writes a second to peers, and since a link carries data one way, Linux acknowledges each read with a packet of its own.

The new [stage histograms](../docs/operations.md#tracing-a-slow-tail) showed that the tail is waiting and not working. With Drover at half a core,
p99 was 20 ms for `loop`, 30 for `link`, 31 for `sync`, 48 for `quorum` and 82 for `confirm`.

## What was tried

One run each, in turn, of 20 s. Machines this noisy differ by 10% between runs, so only the counts are firm.

| | writes a second | TCP segments a second, the tunnel's included | cores, and waiting for the host | confirm p50, p99, ms |
|---|---|---|---|---|
| `97d89e8` | 3,650 | 31,600 | 1.29 + 0.22 | 27, 95 |
| before these changes, twice | 3,560; 3,600 | 31,300; 32,300 | 1.28 + 0.25; 1.31 + 0.21 | 28, 80; 26, 71 |
| the kernel delays its acknowledgements | 3,660 | 29,000 | 1.25 + 0.21 | 25, 82 |
| and acks ride along; frames apart by half the wait | 3,400 | 27,900 | 1.28 + 0.18 | 23, 70 |
| **by the whole wait** | 2,970 | 26,600 | 1.29 + 0.12 | 22, 56 |
| by twice the wait | 2,420 | 24,300 | 1.25 + 0.08 | 22, 61 |
| by half, and the second follower's messages ride along | 3,190 | 27,200 | 1.29 + 0.10 | 19, 50 |

"The wait" is how much longer a link's round trips are than its quickest (`peer/pace.go`). Under 1 ms there is no gap, so a network with room
to spare is not slowed, however far apart its nodes are. Twice the wait saved more packets, but no more time. These runs let the wait count up to
200 ms; it now counts up to 25, so that a route which has grown longer costs little until it is learnt.

On one machine these changes made no difference that three alternate runs could show (`e66196c` against `cb04b58`, on a host that grew quieter throughout):

| | before | after |
|---|---|---|
| one saturated queue, thousands a second | 133; 220; 254 | 220; 234; 268 |
| `drain-rack`: steady p99, ms | 74; 21; 12.5 | 24; 14; 11.2 |
| its drain, s | 6.6; 3.8; 4.1 | 5.5; 4.0; 4.2 |

**The target of half the CPU is missed: it did not fall at all.** We had expected it to follow the packets. It seems that whatever is saved goes into
shorter turns and more syncs, since everything batches by waiting. What fell was latency. At 96,000 msg/s the same machines used only 1.47 cores.

## On one busy machine

Later runs did show a price. While a rack moves among 48 nodes on 32 cores, busy processors alone make a round trip take 1.3 ms at the median, so links keep gaps there too.
We raised `gapMin` from 1 ms to 5 at `fb9e78e`, and ran `drain-rack` (`steady=3s`) with each in turn:

| `gapMin` | worst 5 s of p99, ms | done, s |
|---|---|---|
| **1 ms** | 26.0; 22.8; 24.6 | 6.0; 3.7; 3.9 |
| 5 ms | 21.9; 20.9; 18.2 | 4.1; 4.8; 5.7 |

The host was a little quieter in the runs with 5 ms. It stays at 1 ms: the gain is small, and we did not measure how much of the gain on separate machines, above,
a threshold of 5 would lose. Measure that before changing it.

## What to do next, in `multiraft`

1. **Send to the second follower with `SendUnhurried`,** and have it answer so. The last row is a ten-line prototype of that, which chose the follower by
   its ID and was not committed. It had the best tail of all, although a commit then needs one particular follower, or waits up to two ticks. Choose the one whose
   link is quicker. With 48 nodes a link has too few frames for pacing to merge many, so this should matter more there: it is two of a message's seven frames.
2. Send commit notices that have found no entry to ride on in the same way.
3. Put leaders where their publishers are, which saves two frames more.

In `transport`, one connection for both directions would carry most of the remaining acknowledgements for nothing.

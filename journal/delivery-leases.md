# Why an unflagged delivery is always the first

**Problem.** An independent check froze nodes under competing consumers. A node that thawed wrote the deliveries that had been on their way to it, unflagged, up to 9 s after
another consumer had got the same messages. The black box's scene `thaw` failed in 3 of 3 runs at `5234f1b`, with 126 to 329 such deliveries in each.

| option | |
|---|---|
| Flag after a stall that the gateway notices | Not built. It misses a gateway that is cut off, a client that reads slowly, and a consumer timeout. |
| Flag unless the leader's node was heard lately | Not built. A deposed leader is heard too. And a queue gives a gateway up at once when a connection is refused, which a firewall can cause. |
| A round trip before each write | Not built. It adds messages and delay to every delivery. |
| Delay the fence until a lease has ended | Not built. Publishes behind a new consumer would wait too, and timeouts would need a rule of their own. |
| **A lease on every update, and delay only the repeats** | `thaw` passed 6 of 6 runs. [lease.go](../internal/queue/queuehost/lease.go) has the argument. |

The lease rests on the log, so it holds across elections, and covers every way in which the queue takes a message back. When the gateway gives one back itself,
it ends that lease on the spot. The writer checks after it has encoded and once the socket has room, and sets the flag in the encoded bytes. With TLS it does so for each record.

**What it costs.** The messages of a killed node's consumers used to come again as soon as its connections were refused. Now they wait up to 1.5 s.
A shorter lease would be renewed more often on a busy cluster. Its length grows with the time that commits take, up to 5 s.

Three runs in turn of `drover-lab run scenarios/saturate-1000-queues.yaml --set steady=8s`, with nodes and clients held to four cores of a shared machine:

| | a second | messages for each second of CPU | flagged |
|---|---|---|---|
| `5234f1b` | 50,300; 55,100; 56,000 | 17,200; 19,900; 20,400 | 0 |
| with leases | 51,500; 53,600; 53,700 | 17,800; 19,600; 18,900 | 0 |

**What failed.** At first a session renewed its lease for as long as any delivery was unwritten, and a leader held back deliveries whose lease was short. A consumer that had
stopped reading then cost 428 entries in five minutes, which a test of full disks caught. Now the writer asks only when it has room and finds the lease ended. That replaced both rules.

**What we missed.** The simulator now fails if a message is delivered while an earlier unflagged delivery of it could still be written. Seed 331 then showed a dead letter
that was routed again, to a new queue, while the deleted queue's lease still ran. Such letters now wait for the longest lease.
The same check failed where a transient queue's crash repeats a letter to the same target. The target now flags all that it holds, once in each term of the source.
By reasoning, we also found that the wait counted against the next consumer's timeout, and that a stream of timeouts could extend it for ever.

**What remains.** A process can be frozen between its last look at the clock and the system call. No program can close that gap. The simulator's nodes all share one
monotonic clock, so only real processes test the translation between the leader's and the gateway's.

## Answers that a dead session made wrong

Blackout 4004132 at `70adfd9` was a get that bypassed the log. The leader asked whether *another* gateway held messages, and so overlooked the last run of the gateway that asked.
A passive declare's counts had the same fault. Both now go through the log in that case, and the seed passes.

We then read every comparison of a gateway. The only other one without an epoch was the queue's record of who got the latest deliveries, which could only flag too much.
But a purge, and a delete with `if-empty` or `if-unused`, did not wait at the barrier. So `if-empty` could delete confirmed messages that a dead gateway held. They now wait there, as a get does.

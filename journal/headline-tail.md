# Whose clients feel a drain

**Problem.** With [one scheduler](scheduler.md) the headline took 25 to 28 s, its p99 was no better than before, and converging after the thaw had become four times slower.

We had blamed the nodes that receive most bytes, and planned to take leaders off them. **That was wrong.** Split by the node that a client uses, the tail was
that of the *metadata leader's* clients. In a drain that node's loop also handles every plan, and every node's reports and records.

| change | why |
|---|---|
| During a drain the metadata's leader is spared from leading queues | its loop is the scarce one |
| The metadata's leadership leaves a node whose own clients are busy (`controller/succession.go`) | a node can be spared from queues, but not from its clients. It moves only while nothing else does |
| Evening out after a drain or a return moves no large queue | the 20 s after the thaw went on moving gigabytes, only to even out the *numbers* of copies |
| A busy node collects its garbage less often, if it has the memory | on 2 cores a collection slows every client for as long as it lasts |
| The balanced pace gives a drain 7 s, and not 15 | clients' delay hardly depended on how fast bytes moved, so going slowly only made it last |

One run each, on 48 virtual machines of 2 cores. Runs of one binary differ by a fifth in time, and by more in p99.

| | rack retired, s | confirm p99 of the worst 5 s before and in the drain, ms |
|---|---|---|
| before these changes | 25.5 | 158, 578 |
| two runs on the way | 19.6; 16.9 | 117, 248; 146, 258 |
| with all of them, profiled, on disks that seemed 91% full | 17.2 | 124, 442 |

The figures of the finished code are in [figures-before-the-release](figures-before-the-release.md).

## On one machine

There the drain's p99 is now *worse* than at `5234f1b`: 54 to 77 ms against 25 to 45. We guessed at the burst of the first second, in which the staying nodes make all their moves.
So `c1f6a41` gave a small backlog a lower least rate, that all nodes should end together. Each cell is three runs of `drain-rack`, on a host that was busy for most of them.

| | done, s | p99, ms |
|---|---|---|
| as it is | 3.5, 2.6, 2.2 | 174, 106, 83 |
| a common deadline | 4.1, 2.9, 2.8 | 96, 120, 116 |
| and a level that begins at 0.4 | 3.0, 3.8, 2.9 | 111, 86, 54 |
| and at 0.2, and stays under 0.4 | 4.3, 3.6, 4.0 | 148, 78, 124 |
| a fixed rate of 0.3 | 6.0, 5.8, 5.6 | 127, 83, 31 |

**The guess was wrong,** or the noise hid it, and the experiment was removed. At every pace the worst node was the metadata's leader, whose loop had a p99 of 80 to 210 ms while all nodes' together had 15 to 29.
A profile gave a quarter of that loop to encoding records for the feed, which now allocates less, and a fifth to reports. **What we would try next** is a loop of its own for the metadata's group and its controller.
With 100,000 queues that loop probably sets the time as well.

## Two smaller things

**The forecast** used fixed rates, and said 25 s for the last run. It now uses the pace's own.

**The handover's last race.** The simulator found an heir that was cut off in the instant after it had acknowledged a change, and was handed the queue in the same turn.
Our first cure, to demand that it had the change's entry, did nothing, since it had. A handover now waits for a round trip that began after the last step, which risky changes needed already.

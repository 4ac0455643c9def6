# One verdict on a machine's health

## The problem

An independent check of v0.5.0 made single machines half dead. No confirmed message was lost, but:

| fault on one node | what happened |
|---|---|
| The disk hangs, or returns errors | It admitted a deleted user, and nacked its own clients for ever. |
| The disk stalls for 1.5 s in every 5.5 s | Other nodes' clients had a p99 of 1.3 s, against RabbitMQ's 0.02. Health was `ok`. |
| The disk stalls for 3 s in every 10 s | The same, and status blamed its network. |
| It gets 2% of a core | Status blamed its disk, and then said `ok`. |
| Reads hang | A backlog's consumer got nothing, beside two sound copies. |

Four parts each had an opinion. The scrub averaged sync times, the controller compared those averages, the mesh judged links and kept its own timer for relapses,
and the node echoed the metadata's verdict back in its headers. Nothing looked at reads or at the loop. The feed, revocations and the check for isolation each took "down" to mean "dead, or about to close".

## The design

Package `verdict` is the one judge. It counts *lost time* for each part: a wait, less what the node's own work explains, less three times what most peers wait.
[links.md](../docs/internals/links.md#when-a-node-counts-as-sick) has the rules. The controller only records the result.

### Who compares

| option | why not, or why |
|---|---|
| A fixed limit, such as 5% of a minute in waits of over 200 ms | That takes 3 s of stalls, so two more of 1.5 s are felt. And on shared storage the nodes pass the limit one by one, and leaders chase the last. |
| The metadata leader compares reports, as before | It needs a report and a commit, and its own disk may be the bad one. |
| Peers give notice when they are slow, as for links | Silence would convict. An idle peer on the same slow storage has nothing to notice. |
| A leader sees its followers sync before it | It is exact, but says nothing once the node leads nothing, and nothing of reads or the loop. |
| **The node asks a few peers, and each syncs before it answers** | It costs one round trip, and nothing while all is well. Only answers convict. |

A peer answers with its longest wait of the last 20 s, and not only with that sync. Otherwise volumes that are throttled alike, but at different moments, would take turns at being sick.
With five such nodes in simulated time, nobody is suspect after the first minute, and there are no more elections.

Peers of v0.5.0 skip the new kind of message. I first deleted the old comparison outright, since safety did not need it. An independent check then showed a slow disk keeping its leaders for a whole roll,
with a p99 of 2.8 s, where v0.5.0 cured that in 14 s. So a node asks only peers with the new binary, and the leader also compares mean sync times for as long as any node has the old one.

### Busy is not sick

The main job is a drain under heavy traffic, in which the targets' disks and the metadata leader's loop are busier than their peers' by design. A comparison alone would convict just those. So the node first subtracts its own work:

- **The loop.** A late tick is excused by four times the processor time that the process used meanwhile. A long turn burns a core, and a paused or throttled process burns none.
- **The disk.** A wait is excused by the bytes that all cells moved during it and in the second before, at 50 MB/s. A read counts as 64 KiB at least.
- **The right part.** A wait for the disk is also excused by twice the loop's lateness, since its end is noticed on the loop.

My sweep had no pause under 150 ms, and passed. A real process that ran for 2 ms in every 100, as under a quota, was never late by over 50 ms, kept its leaders, and gave a p99 of 200 ms.
So a process that gets under an eighth of a core also adds up its lateness over a second. With three times the peers' sum as the limit, 48 nodes on four cores then blamed at least seven of their number:
the busiest were late by 750 ms a second, and their peers by 240. On a machine with room, peers are late by under 1 ms a second. So the limit is 24 times their mean, and a single standstill needs ten times theirs once they are late by 10 ms a second.

The price is blindness: a machine that moves over 50 MB/s has no slow disk, until a sync stalls for 2 s.

### Two levels

Moving busy leaders is cheap, and must happen at the first stall. Giving up a drain's target, or paging an operator, must not follow one hiccup. So 250 ms make a node *suspect*, which only the headers carry, and 750 ms make it *sick*.
Both last for 30 s at first. With the links' earlier 10 s, a disk that stalls every 15 s would have its leaders back for the next stall.

A sick node stays ready. A slow disk does not slow its clients of replicated queues once it leads nothing, and a pause of 2 s would otherwise take a node out of its balancer for 30 s.

## Commit without the leader's disk, or hand over

RabbitMQ does not feel a leader's stalled disk, because two followers commit without it. Drover waits for the leader's sync, since the model
[loses a confirmed entry without that](model.md), in 11 steps with one old disk and one crash. The journal said that this wait "costs a client nothing", which is true only of sound disks.

A second round of acknowledgements might close that trace. But the rules of rejoining also excuse members that are silent or suspended, and each of those would need a new proof.
The leader would also apply entries that its own log may lose, which checkpoints and spills assume never happens. And it would cure only one of the four faults: a leader that is paused, or cannot read, must hand over anyway.
So the choice was not close, and **that design was not built or modelled.**

The followers' election for a sick leader existed already, for links. It needs nothing from the leader's disk. What is left of the difference is about 0.3 s at the first stall, and again after each return of the leaders.

## A disk that has stopped

| option | why not, or why |
|---|---|
| Count 8 s of stall as being cut off | It is three lines. But a deleted user has 10 s more, and a stall of shared storage closes every node. |
| Keep feeding the node, and keep its clients | Its publishers would notice nothing, as on RabbitMQ. But it can make no exclusive queue, and those that it has stop after 8 MiB, so it would serve some clients and silence others. Every rule that reads `Down` would need a third state. |
| **Let its clients go if the metadata works without it, and send it the rights meanwhile** | Clients are served in full, elsewhere. |

The condition is the one under which the node can miss a change: it hears a majority of voters whose disks work. The 4 s count only while that holds, so the last node to recover from a shared stall is not expelled.

At first each sync that ended began the 4 s anew. An independent check found that a node with syncs of 4.2 s then kept its clients, and failed their exclusive declares after 31 s.
Stalled time now adds up, and is forgiven over eight times its length. So such a node closes after about 8 s, and one that stalls for 3 s in every 10 stays open.

That fix bred a worse bug, which the same check found within ten minutes. Five disks stalled for 4.5 s in every 12, each at its own moment, and all five nodes closed for good: most voters worked during each stall.
Stalls now add up only while most voters have not stalled for a minute, and a node stays closed after a stall only then. Otherwise it takes one unbroken stall of 9 s.

I expected shared storage to be safe already. It was not: a stalled peer was not "heard", so after 15 s every node took itself for cut off. Company now counts peers that answer, whatever their disks do.

If the loop itself is stuck it can judge nothing, so the watchdog hangs up on its clients after 7 s. A read of the log could cause that, until [those left the loop](loading-the-log.md).

## When the sick node's vote is needed

The same check killed one node beside another with syncs of 1.5 s. Their queues had no leader for 25 to 70 s, as in v0.5.0. The sound candidate stood again after 4 s at most, before the slow voter had synced its vote.
To lengthen every wait of such a group would also delay the first campaign, and each retry of a pre-vote, which costs the voter nothing. So only a candidate that has won its pre-vote waits, for up to 8 s, and only if it has no majority without a sick node.
A refusal, or news of a lost message, ends that wait. In simulated time every queue has a leader, and its first commit, after under eight of those syncs.
On real nodes the worst confirm was 14 s, and the dead node's drain took 18 s, where it had not ended in 70 (one run each). That still misses the aim of 10 s.

## Links

The evidence is [as before](sick-links.md). Its verdict is suspect at once, and sick 3 s later, so the peers' notices arrive before anybody is named.

My first version withdrew a verdict only while notices were arriving. They end after some seconds, once the peers' lag explains most waits, and in 1 of 12 seeds a node was then blamed. The network now counts as slow until most peers stop lagging.

The test of a network at twice its capacity then failed, and I took that for my own fault. Over 70 seeds, the old code had a false verdict in 4 and mine in 9. Each time, the busiest node had a line of 0.5 to 1 s, and its peers lagged by 60 to 280 ms.

| a wait does not count if | seeds of 70 with a false verdict |
|---|---|
| it is under 8 times the peer's lag, as before | 9 |
| or its line keeps moving, and it is under 24 times that lag | 6 |
| **or the peer lags by 50 ms, and it is under 24 times that lag** | 0 |

## What was measured

In simulated time, five nodes take 100 publishes a second. There are 24 faults: stalls from 120 ms in every 500 ms to a hang, syncs of 70 ms to 4 s, and pauses from 80 ms in 100 ms to 3 s in 7 s.
In each, with three seeds, status names the node and the part within 10 s, and every 5 s from the third second on has a p99 within twice the steady one.

Five real nodes on four shared cores had 30 queues, and 300 publishes a second through a sound node. Each row is one run.

| fault on one node | worst confirm in the first 3 s, ms | p99 before, and from 3 s on | named after, s | its own clients |
|---|---|---|---|---|
| The disk hangs, with four cells | 408 | 10, 11 | 0.9 | closed at 6.1 s |
| The disk returns errors, with four cells | 159 | 12, 14 | 0.3 | closed at 6.1 s |
| It stalls for 3 s in 10, with three cells | 459 | 13, 11 | 1.0 | served |
| It stalls for 0.25 s in 1.25 | 310 | 4, 4 | 3.1 | served |
| The process stops for 0.55 s in 0.85 | 558 | 5, 6 | 1.5 | served |
| It stops for 98 ms in 100 | 300 | 6, 5 | 2.2 | served |
| All five disks hang for 22 s | 22,625 | 9, 9 after the hang | nobody | kept |

Two further runs, made at the same time as each other, both had a later p99 of 235 ms. Run alone they had 8 and 11 ms, so I blame the machine, which had such hiccups without any fault too.

No node was even suspect in `drain-overloaded` with six or nine nodes, in drains of 1 and 2 GB on twelve nodes, or in `dense-drain` with 20,000 queues, all on four cores. Those runs were before the rule for quotas.
With the final rules, none was in one run of `drain-rack` with 48 nodes on those cores, although its p99 was 11 s.

## What is left

- A fault that returns less often than its verdict lasts is felt each time, for about 0.3 s.
- Waits under 50 ms are never lost time. So a disk with syncs of 40 ms keeps its leaders.
- A publisher with a route to an exclusive queue of a hung node waits until that queue is deleted, 10 s after the node went down, as for a dead node.
- A node whose syncs take over 2 s is down for a part of each. So a queue that needs its answer, because another copy is dead, is not served, and a move to it does not end.
- An exclusive queue lives on its client's node, and goes at that disk's pace. With syncs of 1.5 s its declare takes 6 to 10 s, and publishers of large messages to it wait.
- A quota of just over an eighth of a core was taken for a busy process: at 15%, others' p99 was 72 to 113 ms, against 14 to 23. And leaders were elected anew when all disks stalled together. [Both are mended.](what-the-system-knows.md)
- A bind waits for the lease of a node that is paused.
- `--repair-after` does not apply to a node that is only sick. It keeps its copies until an operator drains it.

## Two margins that an unrelated timer exposed

A new timer shifted the random draws of `core`'s tests, and two of them failed at one seed each. Both faults were old, and both tests stayed as they were.

- With syncs of 4.2 s, two stalls came to the 4 s after which a node lets its clients go, or to one tick less. In 5 seeds of 200 it then needed a third, and 10.8 s. The limit is now 3.5 s.
- A peer got 1.25 s in place of 0.75 if a frame of its had come over 300 ms after the link's last progress. An ordinary heartbeat can come after 308 ms, having crossed our question. It now takes 400 ms.

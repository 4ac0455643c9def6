# What broke first, at each size

Until these runs Drover had only ever met one machine, where a round trip takes 50 µs and a packet is
nearly free. On the virtual machines of [figures-many-machines.md](figures-many-machines.md) a round trip
takes 2 ms at best, and the network's tunnels use twice the CPU that Drover does. Every problem below
was invisible on loopback and in the simulator, which charges no time for computing.

## 6 nodes: nothing

Fifteen true power cuts lost nothing. They did show the metadata's leadership being handed back to its
preferred node a few seconds after each restart. That looked harmless. See 1,000 nodes.

## 48 nodes: one large queue was the whole drain

All but one of a drain's possible moves were over in 11 s, and the last took 54 s. A snapshot is pulled one chunk to
a round trip, and with 256 KiB chunks and a loaded network that hardly outran the queue's publishers.

| change | the headline's drain |
|---|---|
| chunks grow with the round trip, up to 2 MiB | 86.5 s |
| the intake is a rate, with three chunks open | 72.4 s |
| the largest snapshot gets every other turn; the rate's floor no longer sinks as others finish; 4 MiB | 39.6 s |

The three in the last row were made together, so we do not know each one's share. A drain that passes 60 s is punished
twice: the unresponsive node's grace period ends, its 750 copies are replaced, and when it returns it
must be filled again.

## 250 nodes: heartbeats followed the clients

Placement gave each node 25 neighbours, as designed. But a gateway watched the leader of every queue that
its clients used, and a leader every gateway with a consumer. Under load that was 246 peers of 249, and
two thirds of all writes were heartbeats.

Now those watches are *loose*. Up to 32 such peers are treated as before, so small clusters are unchanged.
A larger crowd is asked in turn, 100 a second, and only if it has been silent.

| 25,000 msg/s | writes a second, a node | confirm p50 | p99 |
|---|---|---|---|
| every watch at 4 Hz | 1,455 | 30 ms | 84 ms |
| loose watches | 774 | 13 ms | 66 ms |

The price is that among 600 such peers a silent gateway is noticed up to 6 s later. Whoever is really waiting
(a stalled publish, a new consumer) calls `Doubt`, and gets the usual 1.25 s. Copies of a queue, and the
metadata, still watch each other at the full rate. We did not build the alternative, watching only while
a command is late: an idle consumer would then never learn of a lost frame.

## 1,000 nodes: three ways to stay down

Each was a short overload that the reaction to it made permanent.

**One listing.** `/v1/queues` was one message with 250,000 queues in it. The first try timed out, and the metadata
leader lost its leadership while it was at it. Lists now travel in parts of 5,000, and take 10 s in all.

**Every new leader.** All nodes then subscribed to the next leader at once. Each was sent the node table and
answered with 750 reports, and that kept the leader from its heartbeats until it was voted out too. When one
did survive, it handed back to the preferred node, and it all began again: 63 terms in two minutes, with no
load at all. Subscribers are now let in 16 at a time, answers to a refresh are spread, and a metadata leader
stays where it is. [metadata-feed.md](metadata-feed.md) had timed each long turn and found it short enough;
it had not added them up.

**One slow machine.** A machine whose host gave it half its CPU fell silent under load. Its 600 peers then
probed each of its ten nodes four times a second and redialled every 3 s, with a TLS handshake each time,
and it did the same to them: 440,000 dials in seven minutes. It stayed down after the load had stopped. Now a
crowd's dead are asked no more often than its living, and at most 32 redials after a timeout run at once.
A later run at that size lost a machine outright, and its drains went on. But the later runs were also easier: in the failed one,
a client's ten busiest publishers had shared a machine, and we [spread them](test-changes.md). We have neither repeated that load nor slowed
a machine on purpose, so the cure is shown only by `TestACrowdThatSeemsDeadCostsNoMore`.

## 1,000 nodes again: links that outlived a partition

A third of the machines were cut off for 120 s. Repair held back as designed, and status said "converged" 70 s after the heal.
Had we timed only that, we would have missed that some messages arrived 110 s after the heal, whenever they had been sent.

Each machine had logged its fullest socket every 5 s, to catch a slow follower that never showed up. On all 100 machines that
was a link to a peer with over 30 kB unsent, and often still growing, long after the heal. 108 s after it 96 machines had one, and 10 s later
six did. That is when the messages came, and it is when TCP retransmits for the tenth time: 0.22 s, doubled each time, adds up to 225 s.

`redialPeriod` exists to prevent just this, but only a node that *watches* a peer redials it, and links go one way. A node that only
answers goes on writing to the old connection. That cause is from reading the code; we have not reproduced it. The simulator has no TCP, and the
lab's cuts pass through a proxy whose kernel goes on acknowledging, so neither could have shown it. The measured commit, 9fa46d3, has no cure.
Links now have a `TCP_USER_TIMEOUT` of 10 s. With the kernel dropping every packet for 30 s, one link resumed 1 s after the heal,
against 24 s without it. That has not been repeated on a cluster.

## A million a second is a matter of batches

We expected to climb towards 1,000,000 msg/s. The first try did 4.2 million, and the second, at a quarter of that, failed.

| 2,160 queues | writes to peers, for a message | confirm p99 |
|---|---|---|
| 4.2 million a second, from publishers that keep 128 unconfirmed | 0.2 | 206 ms |
| 1,000,000 a second, each sent at its own random time | 2.0 | 12.6 s |
| 400,000 a second, likewise | 4.5 | 1.2 s |

These networks charge by the packet. Drover batches what arrives together, and never waits for more, so single messages
fill a machine's tunnel before they form batches. We did not try making it wait.

## What would break next

- **The metadata leader's loop.** It is no longer unseated for good, but it was still voted out once when 4,000 clients
  looked up 250,000 queues, and once as a drain of 100 nodes began. Restarting all nodes of a cluster with 100,000 queues
  also went through several leaders. In the last run it was unseated three more times: by 2,048 clients declaring, which
  cost one of them an error, in the drain, and during the partition. The first and last time its machine's tunnel was full. The declares have
  [since been made cheaper](declare-storms.md), which was not tried at this size; the rest stands. Lookups could be answered by followers; and the metadata could wait longer than
  1.25 s before it gives a leader up, since a change costs so much more there.
- **Overload sets off elections.** With half the tunnels full, heartbeats came late and there were 69,000 election attempts a second,
  which are packets too. It ended with the load, but a node could wait longer on a peer that it has lately misjudged.
- **A follower of a very busy queue** once stayed 2,000 entries behind for minutes, and one such copy keeps the whole cluster from
  being "converged". It did not recur, on other machines and with a consumer that kept up, so we still do not know why.
- **Connections.** With clients spread at random, 1,000 nodes hold 650,000 of them, and each carries too little to batch.
  Sending a client to a node near its queues would do more for a million messages a second than any tuning.
- **One snapshot still travels a chunk at a time,** so a single queue moves at 4 MiB a round trip at best.

## A wrong guess

The first idle figure at 250 nodes showed 244 peers, and we blamed sessions left over from declaring. Declaring opens none.
Two of the three client machines had simply not waited, and had connected their consumers. The mistake is what showed us the heartbeats.

# Fewer packets, and why half the CPU is out of reach

**Problem.** At the headline's load a 2-core machine uses 1.3 cores, of which Drover has 0.5. The rest is the kernel and the network's tunnel, and follows packets and not bytes.
The target was half of the whole. [Three designs](scheduler.md#a-cheaper-message-three-designs-that-lost) had saved 2% at most. These are the other three.

**One connection for both directions** (`0b4c1d4`) was kept at first, and [later taken out](one-way-cuts.md). A link used to be two one-way connections, so every read was answered by a bare acknowledgement.
Sharing one halved those between nodes. It also halves the sockets.

**Fewer busy links.** Each row is one run on the same 48 virtual machines, under 60,000 messages a second with no backlog.

| | cores of a machine | of those in Drover | waiting for the host | TCP segments a second, the tunnel's included |
|---|---|---|---|---|
| as it is, twice | 1.28, 1.29 | 0.49 | 0.16, 0.15 | 26,800, 27,300 |
| copies in few sets of nodes (`--neighbours 6`) | 1.24 | 0.49 | 0.11 | 24,700 |
| each leader on its publisher's node (`4446bb4`) | 1.25 | 0.49 | 0.11 | 24,500 |
| both | 1.23 | 0.49 | 0.07 | 22,900 |

The latencies of these runs were lost: we gave the machines back before we had checked that the clients' files had arrived. So we know what the designs save, but not what they do to p99.

The prototype was the best case for its idea, since the lab declared each queue through its publisher's node and no client ever moved. We had expected a third from the two together, and got 4%, or 10% if
waiting for the host counts. **About half of all packets are the clients' own:** a publish, a confirm, a delivery and an ack, over connections that each carry too few messages to share one.
No placement touches those. And what is saved between nodes is spent at once on shorter turns, since everything batches by waiting.

Neither was worth its price. Few sets make a drain's bytes flow between few pairs, and `--neighbours` is there for whoever wants that trade. Leaders that follow publishers would have to follow them
through every reconnect, and would fight the balancer. The prototype was removed in `1546344`.

**What we would try next.** Measure on a network with offloads, where a packet costs a tenth as much, before more work goes into packets. In Drover itself, hold a connection's confirms and
deliveries for a millisecond when the node is short of CPU.
